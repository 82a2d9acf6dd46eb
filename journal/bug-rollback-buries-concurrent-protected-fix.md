# The rollback of a moderator did not restore a concurrent protected fix

**Found by.** The seed sweep, with seeds 4060327 and 4065305.

**Symptom.** Two moderators protected a description at once. The owner later rolled back the one that had won, but the edits that built on its
fix kept their rank, and so buried the other fix. Its author had it as a conflict.

**Cause.** The owner's peer had lost its disk or been offline, and lacked the losing fix. No gap in its history showed that, so it let those edits
[go on citing](bug-moderator-rollback-deletes-later-honest-edits.md) the revoked fix.

**Fix.** Before it permits a citation on a video that has had a protected fix, the owner's peer asks its neighbors for their best other version.
That adds lookups to such a rollback and its preview. A fix that no neighbor holds stays a conflict of its author.

**Still open.** Seed 8001562 shows that remainder, as read from its log: the other fix was across a partition during the rollback. The owner's peer cannot know of it, and
permitting no citation at all would delete honest edits again. No other fix was tried.

**Test.** `rolled_back_fix_gives_no_rank_over_a_concurrent_fix_that_the_owner_lacks`. `rollback_in_a_partition_buries_no_concurrent_fix_in_seed_8001562` is expected to fail.
