# A role change hides the restore of a block device

**Found by.** A model that tested the fixes of the network.

**Symptom.** A guest that became a member while it was stopped shows an older version after its restore.

**Cause.** Neighbors store stamps by role, and look only under the current one.

**Fix.** Open; none was tried. They could return the stamps of both roles.

**Test.** Expected to fail: `restore_is_detected_after_a_role_change`.
