# Open: a corrected restoration undoes another author's equal deletion

**Found by.** A model that tested merges and resolutions with random edits on real processes.

**Symptom.** On a losing branch, one author deleted a sentence and changed a word. Another undid that, and then corrected a word of the sentence. The winner had deleted the sentence too.
The reapplication showed the corrected sentence, and no conflict was listed for it.

**Cause.** Not traced. The test for an undo of an equal change probably misses a restoration that a successor has corrected.

**Fix.** None was tried.

**Test.** `corrected_restoration_keeps_the_winners_equal_deletion` is expected to fail.
