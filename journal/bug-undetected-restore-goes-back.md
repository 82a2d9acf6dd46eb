# A peer goes back after an undetected restore

**Found by:** The models that developed the project, which listed it as a limit.

**Symptom:** A peer whose block device is restored, or whose disk is lost, shows an older version if none of its partners has the newer one.

**Cause:** What it showed was recorded only on that disk.

**Fix:** None is possible. A restored device with outdated partners is, bit for bit, a peer that stopped at the time of the backup and
returns in a partition, and that peer must answer. Waiting for every member would never end with 60% offline. I considered, and did not
build, detection from the peer's own later edits at a neighbor. An edit leaves before its commit, so an ordinary crash gives the same
evidence and would leave a small community waiting for `assume-current`. And detection only demands 3 partners, which can all be outdated
too.

**Test:** Expected to fail: `peer_with_a_restored_block_device_does_not_go_back_in_a_partition`.
