# A late reapplication undoes a removal that lost twice (open)

**Found by.** A model that ran 1,000 new seeds of the sweep; seed 7310318 failed `NoSilentLoss`. It fails in earlier builds too.

**Symptom.** An addition of a word lost and was reapplied. Another member removed the word, and that edit lost and was reapplied too. Their branch then lost to fixes.
The first author's peer reapplied the addition again 150 s after the removal. The word stayed, and the removal read `changed`.

**Cause.** Not found. The run has restarts, partitions and disk losses, and was not reduced to a scenario.

**Fix.** None, and none was attempted.

**Test.** `lost_removal_outlasts_a_late_reapplication_of_the_addition_in_seed_7310318` is expected to fail. It depends on the exact schedule, so another change can make it pass without a fix.
