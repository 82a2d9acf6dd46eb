# The order of a history depended on its page length

**Found by.** A model that reviewed changed tests, and one that tested the clients.

**Symptom.** After rollbacks, pages of 3 had another order than one page of 1,000. The seeded test had been relaxed to compare sets.

**Cause.** Pages were cut by rank, and then sorted by version.

**Fix.** The pages of a video with a restoration are cut from windows of 1,000 edits, so each page fetches a whole window. A longer history
is sorted within each window.

**Test.** `random_pages_have_every_item_once_after_rollbacks_and_undos` compares the order again.
