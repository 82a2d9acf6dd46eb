# A revoked edit misses review if its successor loses afterwards

**Found by.** A model that tested moderation on real processes.

**Symptom.** A member's edit is in flight during its demotion, and another member's edit builds on it. That successor then loses to a third edit. The first
change is in no text, reads as `revoked`, and is in no review queue.

**Cause.** Holders offer no revoked edit on which the winner builds. They decide that once, in the revalidation after the role change.

**Fix.** Open; none was tried. Holders would have to keep a note of each such edit, and look again whenever its video gets a new winner.

**Test.** Expected to fail: `demoted_members_edit_reaches_review_once_its_successor_is_outranked`.
