# An accepted, deliberate restoration made a removal a needless conflict

**Found by.** A model that tested the last fixes of merges.

**Symptom.** An author restored a sentence on top of its removal, on a losing branch, and a moderator accepted that. The text was right, but the removal read `conflict` instead of `changed`.
In 2 of 6 runs the removal was proposed again instead, and its acceptance removed the text.

**Cause.** The remover's peer lacked the restoration. It took its acceptance for one of the first addition, which has the same author. The first addition was proposed too,
since a successor had made it again, and if that was accepted first, the remover's peer proposed its removal again.

**Fix.** The acceptance counts only if it can contain the first addition, as in the [fix of old removals](bug-old-removal-undoes-later-addition.md).
Over a protected fix, an edit that another author reverted wholly and its own author made again is left out, so only the restoration is proposed.
The differential fuzzer showed that the first part made a conflict of a removal with a further change, if its peer had the restoration. The merge of a known successor therefore still counts.

**What remains.** The first addition is still proposed if the removal undid only a part of it, or if a third author made the restoration and the first author's peer has that.
If a moderator accepts the addition before the restoration, a remover's peer that lacks the restoration proposes its removal again. Accepting that makes the restoration a conflict.
`removal_of_a_part_of_an_addition_is_not_proposed_again_over_its_restoration` and `removal_is_not_proposed_again_over_the_restoration_of_a_third_author` are expected to fail.
No fix of these cases was attempted. Restoring a part of a wholly removed addition did not show the bug.

**Test.** `removal_is_changed_by_the_acceptance_of_a_restoration_that_builds_on_it`, `removal_is_not_proposed_again_over_a_restoration_that_builds_on_it`,
`edit_that_a_merged_successor_partly_undid_is_reapplied`.
