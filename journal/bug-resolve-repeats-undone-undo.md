# A resolution repeats an undo that was itself undone

**Found by.** A model that tested random resolutions on real processes.

**Symptom.** An author takes a change back, a later edit makes it again, and all three lose. Resolving the first edit replaces the winner's
conflicting words with the original text instead of the change. The third edit stays listed, and its resolution gives the right text.

**Cause.** `keep_own_correction` repeats each later own edit that the current text seems to have, also if the end of its branch lacks it.

**Fix.** None was tried, for lack of time. The check of the branch's last versions in `keep_successors` should apply there too.

**Test.** `resolution_has_a_change_that_was_undone_and_made_again` is expected to fail.
