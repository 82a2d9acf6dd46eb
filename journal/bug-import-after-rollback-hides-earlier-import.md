# An import that lost to a later import during its rollback was not listed

**Found by.** The seed sweep, with seed 9100592.

**Symptom.** A row was rolled back, and its author imported the video again. After the undo, the first row read `changed`, although nobody had seen and replaced it.

**Cause.** A new import started no examination, because it builds on the previous winner. After a rollback it does not.

**Fix.** An import of a video that has had a revocation is examined, which gives the revoked row an entry.

**Test.** `rolled_back_import_that_loses_to_a_later_import_is_a_conflict_after_the_undo`.
