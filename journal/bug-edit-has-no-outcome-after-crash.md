# Open: an edit has no outcome after a crash, although a peer has its parent

**Found by.** The seed sweep, with seed 9109738.

**Symptom.** A peer was killed 0.2 s after it had signed an edit on a version that had just arrived. The outcome of that edit stayed null.

**Cause.** The crash lost the parent. The peer's requests for history were exhausted without it. The edit then counted as applied, and a peer does not request
the parent of an applied edit again.

**Fix.** None was tried.

**Test.** `edit_has_an_outcome_after_a_crash_in_seed_9109738` is expected to fail. It depends on the protocol's exact schedule.
