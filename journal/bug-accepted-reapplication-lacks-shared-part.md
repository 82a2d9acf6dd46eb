# Open: an accepted reapplication loses a part that its rolled-back parent had too

**Found by.** The seed sweep, with seed 7055137.

**Symptom.** Two guests removed the same word, and one's reapplication built on the other's. Both were rolled back while the first guest was cut off, and a moderator accepted
its reapplication. The word stayed, and the edit read `changed`.

**Cause.** The acceptance merges the reapplication's own difference, which lacks the removal. `lacks_shared_change` makes that a conflict, but only if the parent is revoked.
In the last examination at the author's peer it still counted as valid, and the edit was not examined again. Why it did was not traced.

**Fix.** None was tried.

**Test.** `acceptance_keeps_a_part_that_a_revoked_parent_had_in_seed_7055137` is expected to fail. It depends on the protocol's exact schedule.
