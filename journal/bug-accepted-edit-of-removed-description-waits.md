# An accepted edit of a removed description stays `waiting`

**Found by.** The seed sweep, seed 3012795. It was not tried on real processes.

**Symptom.** A revocation removes all versions of the video, including the fix that accepted the edit. The edit reads as `waiting` for good.

**Cause.** Not traced.

**Fix.** Open; none was tried.

**Test.** Expected to fail: `accepted_edit_of_a_removed_description_stops_waiting_in_seed_3012795`.
