# Open: a resolution that left nothing out is reopened

**Found by.** A model that tested the last fixes of resolutions on real processes.

**Symptom.** The user restored the sentence that a successor had removed. The rollback of that successor still listed the conflict again. No release had this bug.

**Cause.** The peer records the successors of the computed merge, whatever text is published.

**Fix.** None was tried yet.

**Test.** `resolution_with_all_parts_outlasts_the_rollback_of_a_successor` is expected to fail.
