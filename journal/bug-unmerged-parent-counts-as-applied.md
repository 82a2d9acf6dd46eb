# Open: an edit that was never merged counts as applied if its successor was reapplied

**Found by.** A model that tested the fixes of review on real processes.

**Symptom.** Of two losing edits by one member, the first was a conflict and the second was reapplied. After the member's demotion the first reaches no review queue. If a holder that
lacks the second offers it, `accept` answers 409, and `--overwrite` is needed.

**Cause.** A reapplication names only the last edit that it repeats. Holders and the acceptance assume that it repeats all of its author's edits directly below that one.

**Fix.** None was tried, for lack of time. The 409 is new; without that assumption an acceptance [restored removed text](bug-acceptance-of-ancestor-undoes-successor.md), which is worse.

**Test.** Expected to fail: `conflicting_edit_reaches_review_after_the_reapplication_of_its_successor_and_a_demotion`.
