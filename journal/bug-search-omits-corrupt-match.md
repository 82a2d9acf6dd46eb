# A search omitted a corrupt match

**Found by.** A model that fixed the clients.

**Symptom.** The reply had status 200.

**Cause.** The page left out a winner that it could not read.

**Fix.** The search answers 503 `repairing`. A winner that was already corrupt when it was indexed is found only after its repair.

**Test.** `corrupt_match_fails_the_search`.
