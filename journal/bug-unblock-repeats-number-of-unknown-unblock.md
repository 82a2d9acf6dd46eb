# An unblock repeated the number of one that its signer did not know

**Found by.** The seed sweep, in seed 2612, which a model traced.

**Symptom.** An owner lost its disk, and blocked and unblocked a key before it had its earlier records back. That reinstated a future-dated
edit. Two moderators on different sides of a partition had the same effect.

**Cause.** Both unblocks had the number 1, and the edit repeated that of the first.

**Fix.** The number is also at least the Unix time in seconds. Cost: 4 more bytes in each record of an unblocked signer. The vandal's clock
no longer matters, but an unknown earlier unblock still has a number as high if its moderator's clock was ahead, or it was signed in the
same second. An exact rule needs each record to name the set of unblocks that its signer knows, which has no bound; I did not try it.

**Test.** `unblock_reinstates_no_future_dated_edit_that_follows_an_unknown_unblock`.
`unblock_outranks_an_unknown_unblock_under_a_fast_clock` is expected to fail.
