# A rollback left older conflicts unmerged

**Found by.** A model that fixed the merge, by reading the code.

**Symptom.** After a vandal's deletion was rolled back, only the 16 newest conflicts of an author with that deletion were examined.

**Cause.** The limit that bounds the work for each new winner also applied to a restored one.

**Fix.** The limit is 1,024 if the winner's rank has fallen.

**Test.** `rollback_merges_all_conflicts_of_a_video`.
