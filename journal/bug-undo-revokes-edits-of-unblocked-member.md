# The undo of a moderator's rollback revoked the edits of keys that it had unblocked

**Found by.** Two models that tested moderation on real processes.

**Symptom.** A moderator blocked and unblocked a member, and was rolled back. The member edited. The undo of the rollback revoked that edit, which
went to review. The same held for an invite and for the allowance.

**Cause.** A signer took its unblock number only from the records in force. The rollback had suspended the block, and the undo brought it back.

**Fix.** A signer also counts the suspended blocks and unblocks that it stores. Cost: each signature walks the suspended records; this was not timed.

**What remains.** Suspended records are not replicated, so a peer that joins or loses its disk before the undo lacks them. Its edits and endorsements from
that time still go to review. Letting the undo drop the block's number would reinstate future-dated spam, and replicating suspended records would let a
rolled-back moderator fill every disk. I built neither.

**Test.** `undo_of_a_moderators_rollback_keeps_the_edits_of_a_member_that_it_had_blocked`.
`undo_of_a_moderators_rollback_keeps_the_edits_of_a_wiped_member_that_it_had_blocked` is expected to fail.

A model that tested the fix showed that the remainder also holds for a peer that was merely offline from the block until the rollback.
