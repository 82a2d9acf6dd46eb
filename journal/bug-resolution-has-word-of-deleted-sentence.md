# Open: a resolution publishes a word of a sentence that its author deleted later

**Found by.** A model that tested merges and resolutions with random edits on real processes.

**Symptom.** An author changed a word, and then deleted its sentence. Both edits were conflicts. Resolving the first published the word. The deletion stayed listed.

**Cause.** Read from the code: a deletion does not restore the old word, so it is no undo. `keep_successors` asks for the field only if such a successor is by another
author, because an own one is a conflict that the user can resolve next.

**Fix.** None was tried.

**Test.** `resolution_omits_a_word_whose_sentence_its_author_deleted` is expected to fail.

The random edits also flagged resolutions that lack a change which was undone and made again. That text is right: its author had taken the change back, and the edit that
made it again is merged or listed itself, as `edit_that_makes_an_undone_addition_again_stays_listed` shows.
