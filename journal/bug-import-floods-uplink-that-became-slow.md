# An import floods an uplink that has become slow

**Found by:** A model that tested the network fixes.

**Symptom:** After the uplink fell to 50 KB/s, an import of 4 MB was incomplete after 10 minutes.

**Cause:** Pacing follows the estimate of the uplink, which can be 15 minutes old, and not the real queue.

**Fix:** Open, and not attempted. The transport would have to report its queued bytes to the protocol. Setting `upload_limit` avoids it.

**Test:** Expected to fail: `import_converges_on_an_uplink_that_has_become_slow`.
