# A small path MTU kept edits from being saved

**Found by:** A model that tested network faults.

**Symptom:** With an MTU of 1,280 bytes and filtered ICMP, edits of some sizes stayed `queued`, and a guest's were never shown.

**Cause:** Datagrams were larger than handshake packets, so a link opened on a path that dropped the same datagram on every retry.

**Fix:** No packet exceeds the handshake's 1,200 bytes, which covers every kind of message at once. Cost: 13% more packets for large
transfers, and messages of 1,191 to 1,350 bytes use the reliable channel. At first I overlooked that the initial congestion window is
counted in packets. The smaller window delayed an edit behind a download by 39 ms (simulated), so it now has 73 packets.

**Test:** `largest_datagram_fits_every_path_that_carries_a_handshake`.
