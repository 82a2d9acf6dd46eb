# Open: an edit that a block kept reads `revoked`

**Found by.** The seed sweep, with seed 9200289.

**Symptom.** A member's edit was reapplied twice. A later block of that member listed the edit and its last reapplication as kept, and the first reapplication as revoked.
The member's peer reported the edit as `revoked`.

**Cause.** Not traced.

**Fix.** None was tried.

**Test.** `edit_that_a_block_kept_is_not_reported_as_revoked_in_seed_9200289` is expected to fail. It depends on the protocol's exact schedule.
