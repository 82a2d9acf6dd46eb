# Open: a revert is a needless conflict if the next edit inserts a word beside it

**Found by.** A model that tested the last fixes of merges.

**Symptom.** An author changed a word, reverted that, and inserted a word beside it. All three edits lost. The merged text was right, but the revert was listed as a conflict.

**Cause.** Read from the code: since [undone words are left out](bug-undone-word-returns-beside-later-change.md), the revert is in no shared reapplication. It is examined
against the reapplication of its own successor, which it overlaps.

**Fix.** None was tried. The fix that caused it stays, because the earlier bug published wrong text.

**Test.** `revert_before_an_insertion_beside_it_is_no_conflict` is expected to fail.
