# An edit is endorsed again after a crafted revocation

**Found by.** The seed sweep, seed 3005280. It was not tried on real processes.

**Symptom.** A moderator's crafted revocation lists its own endorsement of a guest's reapplication. The owner stores that endorsement and
the revocation, and still endorses the edit.

**Cause.** Not traced. Unlike a rollback, the crafted record has no entry for the change.

**Fix.** Open; none was tried.

**Test.** Expected to fail: `edit_is_not_endorsed_again_after_a_crafted_revocation_in_seed_3005280`.
