# Open: an old removal undoes a later addition of the same words

**Found by.** A model that tested the last fixes of merges.

**Symptom.** One author added a sentence, another removed it, and both edits lost. The first added it again on the winner, lost another race, and was reapplied.
The second author's peer then repeated its removal, and the addition read `changed`. Release 0.4.0 has it too.

**Cause.** Read from the code: `may_reapply_ancestor` counts every reapplication by the author of a lost ancestor, also if its original builds on the version that
settled the removal. Only acceptances get that test for descent.

**Fix.** I applied the same test to originals, and the test below still failed. Why was not traced; the remover may lack the original.

**Test.** `later_addition_outlasts_an_old_removal_of_the_same_tag` is expected to fail.
