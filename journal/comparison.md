# A fair comparison with gossipsub and iroh-gossip

**Problem.** Figures from separate harnesses differ in workload, byte counting and CPU contention, and
bifrost's small payloads hide how much its routing gains. The results are in [the manual](../docs/benchmarks.md).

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

## Release 0.3.0 against 0.2.0

The releases ran alternately on the manual's machine, once per seed, each with its own testbed. The lines of 0.2.0 are in
`benchmarks/results/400-online-release-0.2.0.jsonl`. A catch-up run followed each:
`cargo bench -p bifrost --bench catch_up -- --videos 200000 --corpus FILE --scenarios 1@20,0@0 --runs 1`.

| Figure, in run order | 0.2.0 (`6bc65c6`) | 0.3.0 (`74038d9`) |
|---|---|---|
| p50, ms | 67.6, 68.1, 67.6 | 67.6, 67.6, 68.6 |
| p99, ms | 94.7, 93.7, 87.0 | 106.5, 87.6, 89.1 |
| Bytes per edit | 441, 428, 444 | 481, 478, 496 |
| Catch-up after an hour at 20 Mbit/s, s | 2.10, 2.21, 2.39 | 2.16, 2.04, 2.15 |
| Catch-up from an empty disk without a cap, s | 7.34, 7.59, 7.07 | 7.35, 7.38, 7.57 |

0.3.0 receives 9 to 12% more bytes per edit on every seed. These runs do not count bytes by message type, so they show
neither the cause nor whether the steady rate rose. Its p99 of 106.5 ms misses the goals of 0.85 of gossipsub's and 0.15 of
iroh-gossip's. The emulator's lag in that run was 0.7 ms, as in the others, and the run was not repeated.

The extra bytes are start-up traffic. The same three traces with `replay --warm-up-s 50` gave 373, 368 and 383 bytes, on a busy machine
(p99 108 to 146 ms). The simulator gives both releases 489 bytes after a warm-up of 20 s, and 361 and 360 after 40 s.

## Not measured

Churn works in the driver, but was run only with 20 and 100 nodes on a busy machine. Both payloads share one
overlay, description first, so the second has had a longer warm-up.
