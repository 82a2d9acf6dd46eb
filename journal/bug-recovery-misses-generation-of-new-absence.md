# Open: a recovering peer can miss the generation of a description that was just removed

**Found by.** The seed sweep, with seed 3237.

**Symptom.** A peer with a restored disk became ready under a second after a rollback had removed a description, and had generation 0 for it. A new description
from that peer could get a lower version than the removed one had.

**Cause.** Not traced. A revocation during a recovery already restarts the listing of absences, which did not suffice here.

**Fix.** None was tried yet.

**Test.** `recovering_peer_has_the_generation_of_a_description_just_removed_in_seed_3237` is expected to fail. It depends on the protocol's exact schedule.
