# An edit that was never merged counted as applied if its successor was reapplied

**Found by.** A model that tested the fixes of review on real processes.

**Symptom.** Of two losing edits by one member, the first was a conflict and the second was reapplied. After the member's demotion the first reaches no review queue. If a holder that
lacks the second offers it, `accept` answers 409, and `--overwrite` is needed.

**Cause.** A reapplication names only the last edit that it repeats. Holders and the acceptance assume that it repeats all of its author's edits directly below that one.

**Fix.** Without that assumption an acceptance [restored removed text](bug-acceptance-of-ancestor-undoes-successor.md), so it stays unless the texts refute it: the reapplication
has other words where its original has the change, or has no part of the change. A reapplication with only a part still counts, because a losing successor can have undone the rest.
So does one whose texts the peer lacks. Cost: an edit that a losing successor of another author had wholly undone can now reach review, as it does without a reapplication.

**Test.** `conflicting_edit_reaches_review_after_the_reapplication_of_its_successor_and_a_demotion`.
