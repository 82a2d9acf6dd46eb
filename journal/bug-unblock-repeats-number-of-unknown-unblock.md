# An unblock repeated the number of one that its signer did not know

**Found by.** The seed sweep, in seed 2612, which a model traced.

**Symptom.** An owner lost its disk, and blocked and unblocked a key before it had its earlier records back. That reinstated a future-dated
edit. Two moderators on different sides of a partition had the same effect.

**Cause.** Both unblocks had the number 1, and the edit repeated that of the first.

**Fix.** First, the number became at least the Unix time in seconds. Cost: 4 more bytes in each record of an unblocked signer. The vandal's
clock no longer mattered, but an unknown earlier unblock still had a number as high if its moderator's clock was ahead, or it was signed in the
same second. Seeds 4006501 and 4029267 showed that.

A signer now adds 1 to its number for each unblocked revocation that it knows. A verifier does the same for the blocks that would cover the
record, so a signer that has missed one is too low, whatever the clocks. Earlier signers did not count, so each new unblock says that it is counted,
and stored records keep their validity. Cost: a new variant in the record, and so wire format 7.

**What remains.** If the earlier block has also been undone, the verifier no longer counts it, and the signer's number for it can again stand for
the missed unblock. My first version counted cancelled blocks too. I dropped it before running it: an unblock that arrives after the cancellation
would then invalidate a stored edit, but only revocations may do that, since only they raise the epoch at every peer. Naming each known unblock
in each record has no bound.

**Test.** `unblock_reinstates_no_future_dated_edit_that_follows_an_unknown_unblock`, `unblock_outranks_an_unknown_unblock_under_a_fast_clock`,
`unblock_under_a_slow_clock_revokes_no_edit_that_its_block_has_kept`, `edit_stays_valid_after_two_unblocks_that_its_author_has_not_counted`.
`unblock_outranks_an_unknown_unblock_of_an_undone_block_under_a_fast_clock` is expected to fail.
