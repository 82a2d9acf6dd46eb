# A fair comparison with gossipsub and iroh-gossip

**Problem.** Figures from separate harnesses differ in workload, byte counting and CPU contention, and
bifrost's small payloads hide how much its routing gains. The results are in [the manual](../docs/comparison.md).

## Keeping iroh inside the emulator

The testbed's emulator is a 1:1 NAT on loopback. iroh tells its peers the address that it bound, so it
could find a direct path with no delay and no byte counting.

| Option | Outcome |
|---|---|
| A second emulator on a TUN device | Not built: bifrost would need another harness, or the systems would cross different emulators |
| nftables rewrites addresses, so that the NAT is invisible | Written first. The kernel refuses to rewrite packets in a user namespace, so it was dropped |
| Advertise the emulator's address, and drop packets between listen addresses | Chosen. It is what a real NAT does. The driver also checks each latency against the link delay |

## What the runs showed

- I expected to need a time scale for gossipsub only above 10% run-queue wait. At 1.7 to 4.8% it still
  mattered: its p99 fell from 159, 124 and 125 ms to 121, 113 and 122 ms at scale 3. The emulator's lag was the
  better warning: 37 ms in the worst run, during which the virtual machine also waited most for its host.
- bifrost gained as much from the scale, from 104, 104 and 94 ms to 82, 83 and 85 ms, with a run-queue wait of
  only 0.4%. Candidates are unscaled timers and disk writes, waiting for the host, and
  a setup that lasts longer; I did not separate them. The manual therefore gives the mixed pairing too.
- At scale 3 bifrost's bytes rose from 371–383 to 524–546 per edit, because its periodic traffic is not
  scaled. Byte figures come only from real-time runs.
- I expected small payloads to shrink the libraries' bytes in proportion, about 7 times. They shrank 2.3 to 3.4
  times: 4,600 B remain for gossipsub and 1,800 B for iroh-gossip. Payload size hardly changed their latency.

## Not measured

Churn works in the driver, but was run only with 20 and 100 nodes on a busy machine. Both payloads share one
overlay, description first, so the second has had a longer warm-up.
