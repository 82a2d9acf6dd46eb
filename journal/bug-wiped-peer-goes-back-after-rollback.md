# A wiped peer went back after a description was removed

**Found by:** A model that tested the core promises.

**Symptom:** After a rollback had removed a description, a peer that then lost its disk showed its own new description under a lower version
than the spam.

**Cause:** Pulls transfer only winners, so the generation of a video without one was lost.

**Fix:** Open. I made such a peer sign the epoch of its recovery as the generation of every video without a winner, and undid that. A model
that tested the change showed that when such an edit lost to a concurrent one, the winner got a new id and read as restored, for good. The
old bug ends as soon as anti-entropy raises the generation. A real fix needs pulls of removed videos, which neither store can list.

**Test:** Expected to fail: `own_description_after_a_disk_loss_has_a_higher_version_than_the_removed_one` and
`description_by_an_author_that_missed_the_rollback_has_a_higher_version_than_the_removed_one`.
