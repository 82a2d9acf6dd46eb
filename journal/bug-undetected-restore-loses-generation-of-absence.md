# After an undetected restore, a peer lacks the generation of a removed description

**Found by.** A model that made the seed sweep stricter. Two of seeds 8000000..8005000 failed; it was not tried on real processes.

**Symptom.** A rollback removes a video's only description. A peer that had shown it loses its disk without noticing, and shows the next
description under a lower version string.

**Cause.** Fingerprints cover only winners, and only a peer that knows of its loss lists the generations of absent videos.

**Fix.** None; the bug is open. A listing at every start would cost each peer all absences of the catalog, so the fingerprints would have to
cover them. I did not try that. My first test restored an ordinary image, and passed, because the neighbors revealed the restore. The sweep
excuses this case only if the disk marker is missing or unchanged. Seeds 3237 and 9878 restored a catalog without a stored marker; a model first
took them for a race between a rollback and the listing, and dropped its change once no test failed without it.

**Test.** `description_after_an_undetected_restore_has_a_higher_version_than_the_removed_one`, which is expected to fail.
