# The undo of a moderator's removal published its rejected fix

**Found by.** A model that tested the moderation fixes on real processes.

**Symptom.** A fix was in flight during its author's removal, went to review and was rejected. After the undo of the removal, all peers showed it for good.

**Cause.** Only the owner's revocations cover a fix, so no peer enforced the rejection of one.

**Fix.** The owner's peer revokes a rejected fix that is revoked, as soon as it has both. If it gets the fix only after the undo, it revokes it
then, provided that the undone revocation covered it and the fix is dated before the undo. Without that condition, any moderator could have the
owner's peer remove any fix by signing a rejection. So a fix that is dated ahead, and that the owner's peer lacked at the undo, is not revoked.

**Test.** `undo_of_a_removal_does_not_publish_a_rejected_fix`.
`undo_of_a_removal_does_not_publish_a_future_dated_rejected_fix_that_the_owner_lacked` is expected to fail.
