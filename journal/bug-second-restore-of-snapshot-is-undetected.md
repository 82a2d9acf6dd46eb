# A second restore of one block snapshot is undetected

**Found by.** A model that tested the fixes of the network.

**Symptom.** With only outdated neighbors, the peer shows an older version.

**Cause.** A recovery replaces the secret of the stamps, so an earlier snapshot cannot verify later ones.

**Fix.** Open; none was tried. Keeping the secret needs a number above all earlier ones.

**Test.** Expected to fail: `second_restore_of_one_snapshot_is_detected`.
