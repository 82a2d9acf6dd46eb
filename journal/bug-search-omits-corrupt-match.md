# A search omitted a corrupt match

**Found by.** A model that fixed the clients.

**Symptom.** The reply had status 200.

**Cause.** The page left out a winner that it could not read.

**Fix.** Every search answers 503 `repairing` while a winner is known to be corrupt. The first attempt failed only for corrupt matches, and
a model that tested it found that a winner which was corrupt when it was indexed never matches. Repairs now follow each other after 100 ms
instead of 2 s. Cost: a peer without neighbors has no search until it can repair.

**Test.** `corrupt_match_fails_the_search`, `winner_that_was_corrupt_when_it_was_indexed_fails_the_search`.
