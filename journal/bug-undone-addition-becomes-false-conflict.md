# The undo of an unpublished sentence was a conflict

**Found by.** A model that tested the fixes of the merge on real processes.

**Symptom.** An edit changed the title and added a sentence, and the next removed it. That became a conflict, whose resolution deleted the winner's sentence.

**Cause.** The reapplication of the title counted as a repetition of the sentence. The fix for intact deletions had exposed this.

**Fix.** A reapplication counts only for the fields that it changed. The conflict remains if the first edit also changed another part of the same field.

**Test.** `undone_addition_is_no_conflict_after_the_reapplication_of_another_field`, and `undo_of_one_of_two_additions_is_no_conflict`, which is expected to fail.
