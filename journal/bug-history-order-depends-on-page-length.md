# The order of a history depends on its page length

**Found by.** A model that reviewed changed tests, and one that tested the clients.

**Symptom.** After rollbacks, pages of 3 have another order than one page of 1,000. Every version is listed once.

**Cause.** Pages are fetched and cut by rank, and then sorted by version.

**Fix.** Open. Cutting the pages from windows of 1,000 edits was undone, because a tester showed it to be worse: neighbors with an upload
limit answered too late, so the history ended after its winner, and new edits shifted the window and repeated versions. Peers would have to
serve versions by generation.

**Test.** Expected to fail: `history_has_one_order_for_every_page_length`.
