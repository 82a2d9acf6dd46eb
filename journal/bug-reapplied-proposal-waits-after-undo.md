# Open: a reapplied proposal reads `waiting` after a disk loss and an undo

**Found by.** A model that tested with a recorded load on real processes.

**Symptom.** A proposal was reapplied after the rollback of its protected parent. Its author lost its disk, and the rollback was undone. The edit read `waiting`, and was in no review queue.

**Cause.** Read from the code: the returned edit has no record of its reapplication, so its last attempt is a valid proposal again. Moderators omit it, because its change was applied.

**Fix.** None was tried.

**Test.** `reapplied_proposal_does_not_wait_after_a_disk_loss_and_an_undo` is expected to fail.
