# An export recreates rolled-back spam at a peer that never held it

**Found by.** A model that tested the fixes of the clients.

**Symptom.** A member that had been offline imported an earlier export, and so created the spam description again.

**Cause.** That peer has no trace of the video. A row does not name its community, and a rollback does not list the edits of its period, so
the row equals one from another community's export.

**Fix.** Open. Skipping all such rows would break moving a catalog between communities.

**Test.** Expected to fail: `export_recreates_no_spam_at_a_peer_that_never_held_it`.
