# A wiped peer went back after a description was removed

**Found by:** A model that tested the core promises.

**Symptom:** After a rollback had removed a description, a peer that then lost its disk showed its own new description under a lower version
than the spam.

**Cause:** Pulls transfer only winners, so the generation of a video without one was lost.

**Fix:** Partly fixed: the peer stores the epoch at its recovery, which no lost generation exceeds, and signs it for videos without a
winner. Cost: its new descriptions have a generation above 0. A description by an author that never saw the spam still arrives with
generation 0, until anti-entropy raises it. That needs pulls of removed videos, which neither store can list; I did not build them.

**Test:** `own_description_after_a_disk_loss_has_a_higher_version_than_the_removed_one`. Expected to fail:
`description_by_an_author_that_missed_the_rollback_has_a_higher_version_than_the_removed_one`.
