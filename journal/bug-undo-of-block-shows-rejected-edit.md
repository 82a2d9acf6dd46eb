# The undo of a block showed an edit that a moderator had rejected

**Found by.** A model that tested the core under load, by reading the code.

**Symptom.** A member's edit was in flight during its block, went to review and was rejected. After the undo of the block, all peers showed
it.

**Cause.** Rejections were enforced only by revoking an endorsement, which a member's edit lacks.

**Fix.** The rejecting moderator's peer revokes the edit itself. Other moderators do not, because their revocations would outlast a rollback
of a dishonest one. So the edit is shown for some seconds, or until that peer returns. The sweep now accepts such a revocation of a rejected
member's edit.

**Test.** `rejection_outlasts_the_undo_of_a_block`. `rejection_of_an_absent_moderator_outlasts_the_undo_of_a_block` is expected to fail.
