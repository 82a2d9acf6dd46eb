# The baseline

Commit `c04251c19307b623865c4db9e28ab4f5b0d90605` is the first version that runs end to end: plain push gossip of whole
records, plain anti-entropy, and SQLite. Later speed work is measured against it.

## Method

```sh
bifrost-testbed generate --peers 1000 --duration-s 600 --moderators 1 --uploaders-per-peer 0 --corpus CORPUS.jsonl -o trace.jsonl
bifrost-testbed replay trace.jsonl --binary path/to/baseline/bifrost
```

The corpus is 2,492 film plots from English Wikipedia. That commit has no API for roles or transfers, so the
trace has one moderator and no transfer history. The second run adds `--duration-s 60 --catalog-size 300` to the first
command, and `--time-scale 4` to the second. One run each, on a 32-core VM that was busy with other builds and
benchmarks (load average 90 to 230).

## Results

| | 10 minutes, real time | 1 minute, time scale 4 |
|---|---|---|
| Processes; mean online | 1,000; 403 | 1,000; 403 |
| Edits | 2,973 | 324 |
| Violations | 0 | 0 |
| Delivered | 1,187,550 of 1,187,550 | 130,175 of 130,175 |
| Equal digests after the last edit | 1.0 s | 0.6 s |
| Received bytes per edit | 14,239 | 13,007 |
| Received per day, measured to estimated | 2,460 to 3,376 MB | 2,431 to 3,265 MB |
| Catch-up bytes per missed winner | 3,671 | 2,996 |
| Sent by the busiest 1%, over the mean | 1.8 | 2.1 |
| Private memory, mean / highest | 9.4 / 49 MiB | 5.0 / 19 MiB |
| CPU per process | 1.2% of a core | not comparable |
| Written to disk per day | 9.2 GB | not comparable |
| Staleness p50 / p90 / p99 | 373 / 2,212 / 7,733 ms | 123 / 205 / 383 ms |
| Catch-up p50 / p99 (starts) | 2.9 / 22 s (88) | 0.32 / 0.60 s (14) |
| Time until saved p50 / p99 | 307 / 7,176 ms | 30 / 237 ms |
| Emulator lag p99, in trace time | 1,270 ms | 102 ms |

**The counts hold; the times do not.** The last row shows that the machine itself delayed packets by far more than the
model's 60 ms, so the first column's times measure its overload. The second column's staleness still contains some of it,
and its other times are too low wherever a timer or a disk write dominates, because those are divided by 4 too.
Both runs used the emulator with one thread per 128 peers; see [testbed.md](testbed.md).
Compare latencies only side by side on idle machines.

## Where the bytes go

Of 17.2 GB received in the first run, by the peers' own counters:

| Part | Share |
|---|---|
| Pushed edits | 89.6% |
| Packet headers, acknowledgements and handshakes | 9.4% |
| Anti-entropy and catch-up | 1.0% |
| Custody, overlay, endorsements, roles and reports | 0.03% |

Pushes cost about 12.9 KB per peer and edit, for descriptions of about 2.6 KB of which a typical edit changes 18 bytes.
So each record arrives between four and five times, and whole. The disk gets one commit for every 1.3 writes, at 65 KB a commit.
