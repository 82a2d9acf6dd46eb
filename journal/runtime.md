# The runtime: time per hop, and memory

All figures are from a 32-core virtual machine that other work kept at a load average of 80 to 220.
Times are therefore inflated, and their tails are mostly waits for a core.

## One thread for the socket and the protocol

An edit crosses several peers, so each hop's processing adds to staleness. We aimed for 300 µs. One
thread reads the socket, runs the protocol and sends, on quinn-proto and mio without an async
runtime. A datagram's round trip between two bare transports takes 25 to 30 µs, so what remains is
the protocol's work. We did not build a variant on quinn's async tasks.

## Where a hop's time goes

Sixty processes replayed the public workload (`bifrost-testbed generate --peers 60 --online-share 1
--duration-s 40`, without transfers). With `--log-filter bifrost_node=trace`, the event loop logs the
time from reading a packet to sending the last copy. A sampling profiler attached to these mostly
sleeping threads was useless: it did not even show the signature check. Temporary timers between the
steps gave this, over 11,161 pushed edits:

| Step | p50, µs | p99, µs |
|---|---|---|
| Read and decrypt the datagram | 31 | 166 |
| Decode and dispatch | 15 | 84 |
| Find the delta's base by key prefix | 61 | 426 |
| Read and decompress the base | 87 | 534 |
| Apply the delta | 24 | 117 |
| Hash, and verify the signatures | 87 | 673 |
| Read the winner again, to compare versions | 30 | 172 |
| Stage the write | 6 | 47 |
| Wake the store's writer thread | 15 | 1,709 |
| Choose the receivers and encode | 20 | 200 |
| Send the first copy | 34 | 1,373 |
| Send each further copy | 12 | 196 |

We expected the signature to dominate. It is a fifth; the three store reads are twice that. A peer
sleeps between edits, so every step runs on cold processor caches. The first copy leaves after about
410 µs, which misses the aim, but is under 1% of a one-way delay of 60 ms. A cache of winners would
help only popular videos, so we left the reads alone.

The tail had a cause of our own: the woken writer thread took the core before the edit was
forwarded. The event loop now wakes it after sending. Time to the last of 6 to 7 copies, in
alternating runs:

| | p50, µs | p90, µs | p99, µs |
|---|---|---|---|
| Wake on write | 638, 603, 666 | 2,543, 1,967, 2,469 | 6,803, 5,624, 6,878 |
| **Wake after sending** | 544, 585, 537 | 1,434, 1,662, 1,866 | 4,753, 4,682, 6,763 |

The cost is that the commit starts later by the time of the sends. The change in end-to-end p99
staleness was below the noise (116 to 124 ms before, 118 to 127 ms after).

## Memory after a catch-up

A process that had downloaded only 2,000 descriptions held 14 MiB, against a target of 15. Most of it
was in six glibc arenas. Anonymous memory at least 45 s after a first download, range of
three runs:

| Allocator | 2,000 records, MiB | 40,000 records, MiB | CPU for 40,000, s |
|---|---|---|---|
| glibc, default | 10.9 to 14.2 | 55.6 to 64.6 | 4.0 to 4.4 |
| glibc, one arena | 10.3 to 10.9 | 50.7 to 57.9 | 5.3 to 6.5 |
| glibc, `malloc_trim` every 10 s | 5.6 to 8.7 | 12.5 to 16.6 | 3.9 to 4.3 |
| the same, one arena | 4.9 to 5.2 | 15.5 to 16.9 | 5.0 to 6.7 |
| the same, two arenas | 4.8 to 5.3 | 12.7 to 13.9 | 4.8 to 5.0 |
| **the same, fixed trim and mmap thresholds** | 4.8 to 5.9 | 9.7 to 10.4 | 4.0 to 4.3 |
| jemalloc, two arenas, 5 s decay | 6.0 to 6.5 | 11.2 to 12.6 | 4.2 to 4.4 |
| mimalloc 2.0 | 8.1 to 9.6 | 13.9 to 15.1 | 3.9 to 4.3 |

Each variant was the same binary under `LD_PRELOAD` or glibc's `MALLOC_*` variables. The usual advice,
fewer arenas, saved little and cost up to half more CPU. Trimming is what helps.
jemalloc comes close, but is another C build. The choice costs two `unsafe` calls, in
`bifrost-node/src/allocator.rs`. In the 60-process replay, mean private memory is now 6.1 to 6.6 MiB.

## Idle

With 41 processes on loopback, 24 links each on average, an empty catalog and no edits, a peer
received 187 bytes a second, woke 9.5 times a second, and used 0.07% of a core and 2.9 MiB. The
busiest had 40 links and 3.3 MiB. That is one run of 60 s. The transport itself sends nothing and
sets no timer on an idle link.
