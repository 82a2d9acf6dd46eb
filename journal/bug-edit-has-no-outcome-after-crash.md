# Open: an edit has no outcome after a crash, although a peer has its parent

**Found by.** The seed sweep, with seeds 9109738 and 7047534.

**Symptom.** A peer signed an edit on a version that was not yet on its disk, and was killed. The outcome of that edit stayed null.

**Cause.** The crash lost the parent. The peer's requests for history were exhausted without it. The edit then counted as applied, and a peer does not request
the parent of an applied edit again.

**Fix.** None was tried.

**Test.** `edit_has_an_outcome_after_a_crash_in_seed_9109738` and `edit_has_an_outcome_after_a_crash_in_seed_7047534` are expected to fail. They depend on the protocol's exact schedule.
