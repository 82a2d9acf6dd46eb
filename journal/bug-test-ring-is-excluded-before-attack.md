# A test's ring was excluded before its demand counted as an attack

**Found by:** A model that tested the project, when `guest_is_shown_without_an_attack_and_with_uploads_during_one` timed out with "no attack" on a loaded machine.

**Symptom:** After 90 s of spam, the allowance was unused and not under attack.

**Cause:** The test was wrong. Each identity corrupts a copy of its tenth edit, which makes its address a suspect, and the ring solves no puzzles. So only its first 300 edits or so
reach a member. An attack is 160 requests above a rate of 20 a second. On one busy core the ring started at 50 to 80 edits a second, and lost the first ones for lack of links.
Its counters then showed that nearly every later message had no neighbor. The peers had rightly excluded it.

**Fix:** That ring is unchanged. A second ring of 30 identities sends spam beside it, with valid signatures, and so keeps its links until the attack is recognized. All assertions and timeouts are unchanged.

**Test:** The same test, under `taskset` on one core of a busy machine.
