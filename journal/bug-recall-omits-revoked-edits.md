# After a disk loss, revoked own edits were not listed

**Found by.** A model that tested the fixes of the merge.

**Symptom.** `edits --outcome revoked` was empty, although the custodians still had the edit.

**Cause.** Neighbors returned, and the author took, only valid, pending and proposed edits.

**Fix.** Both include revoked edits, after those that lost. The author stores them without showing them.

**Test.** `revoked_edit_is_listed_after_a_disk_loss`.
