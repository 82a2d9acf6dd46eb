# Catch-up: how a returning peer finds and fetches what it missed

## The problem

A peer is offline 60% of the time, so it misses more edits than the push delivers to it. The daily budget of
170 MB leaves about 330 bytes for each missed edit, and an hour's absence should take 3 s at 20 Mbit/s.

The roofline for that hour: 18,000 edits touch about 14,400 videos. A signed delta averages 230 bytes, of
which 64 are the signature, so the bodies are 3.3 MB or 1.3 s. Starting, connecting and confirming take about
six round trips. That leaves under a second, and about 1 MB, for finding the difference. The first version
used a descent over key-prefix fingerprints and whole edits, and needed 4.2 MB only to find it.

## Finding the difference

`experiments/reconciliation`: 2 million videos, Zipf popularity with exponent 0.8, message bytes in both
directions without the bodies. The descent and the stream are the production code in the simulator.

| Absence | Changed videos | Descent alone | Rateless IBLT (with unsafe 9-byte items) | Change stream, then descent |
|---|---|---|---|---|
| 1 minute | 292 | 116 KB | 20 KB (11 KB) | 2.9 KB |
| 10 minutes | 2,758 | 943 KB | 190 KB (106 KB) | 28 KB |
| 1 hour | 15,123 | 4.17 MB | 1.02 MB (0.57 MB) | 158 KB |
| 1 day | 251,810 | 18.3 MB | 17.0 MB (9.5 MB) | 2.34 MB |

The descent and the stream add 12 bytes per video to request it (182 KB for the hour). An IBLT decodes both
versions, so it needs a request of about the same size. With short bodies, the simulated hour took 2.98 s by
descent and 1.23 s by stream.

- **The descent** pays for a listing of about 30 winners per difference, because old winners are scattered over
  the key space. Its cost levels off at the listing of the whole catalog. It needs no state and finds
  everything, so it stays as the proof that a pull is complete.
- **The IBLT** sees each update as two differences. A table that is kept up to date cannot be salted per pull,
  so safe items need 16 bytes. Covering a day takes a million symbols: 32 MB of memory, and 53 scattered symbol
  updates per edit (3 to 5 µs in memory, but 53 dirty pages if it is durable) or 4 s to rebuild at each start.
  It lost on bytes at every size.
- **The stream** won. It relies on a checkpoint and on the partner's order of arrival, neither of which is
  reliable, so it only ever runs ahead of the descent.

Per-neighbor cursors were the other candidate for the stream's start. A returning peer rarely meets the same
neighbor, so the start is an age instead. Cursors remain for links whose catalogs differ for good.

Not built: a stream that searches backwards, for a partition, where the checkpoint is useless. The descent
costs 0.87 MB per peer there, bodies included, once.

## Each option's own gain

Simulated: `bifrost-sim run --peers 60 --duration-s 600 --churn-multiplier 8 --catalog-size 50000
--bits-per-second 20000000` with real text, one run each. Bytes are IP bytes and include the handshakes.

| Setting | Bytes per missed winner | Estimated MB a day | Slowest of 61 catch-ups |
|---|---|---|---|
| defaults | 279 | 157 | 0.56 s |
| `use_change_stream=false` | 410 | 193 | 0.86 s |
| `use_deltas=false` | 1,345 | 445 | 1.56 s |
| `max_source_count=1` | 272 | 154 | 0.63 s |

Parallel sources gain little here, where absences are short and every uplink equals the downlink. They are for
home links whose upload is the slower direction, and for spreading a first download of 2.2 GB.

I expected missing bases to need a fallback such as chunk hashes, since servers skip superseded versions while
they are offline. In a simulated hour of 200 peers with churn, 95.6% of the fetched winners were deltas, and 3%
of edits are new videos, so nothing was built.

## Checks between current peers

Edits in flight make fingerprints differ in about 40% of checks. I planned to exclude recent edits from the
fingerprints, by timestamp or by list. That was unnecessary: by the time the next level is requested the edit has
arrived, so the descent dies out by itself. In the same simulated hour, 16,500 checks sent 1.7 MB of
fingerprints and 12 KB of listings, or 1.4 message bytes per delivered edit, and 18 edits were fetched twice.

The expensive case was the reverse one: all neighbors of a peer that woke from sleep would descend against it,
at 300 bytes for each edit that *it* lacked. Responses now say when the server is behind, and a ready peer
defers a large difference.

## Spreading the serving load

Round robin over the neighbors was replaced by a preference for the lowest reported upload rate. With 500
simulated peers for 30 minutes, the busiest 1% went from 5.13 to 4.92 times the mean. That is one run, and within
its noise: catch-up was only 12% of its traffic. With 300 peers, 8 sources gave 5.44 and one source 5.34, so
no gain on this ratio is shown; no run was long enough for catch-up to reach its steady-state half of the bytes.
In the runs above the ratio is 5.1 with the defaults, where
catch-up is 17% of the traffic, and 3.6 without deltas, where it is 48%. So the catch-up is spread more evenly
than the rest, and cannot by itself bring the ratio under 4. Serving alone cannot go below about 3, because a
peer without inbound links meets only the third that has them.

## What went wrong

- **Three quick partners outvoted a slow one.** A wiped peer became ready on three stale members while its download
  from a current one was running. A test with one current holder on a slow link showed it. The first fix waited
  only while that pull held the turn, which a slow but honest source loses; the wait now grows with each winner.
- **The first download ran at 2.4 Mbit/s on a 20 Mbit/s link,** with almost no retransmissions. The link emulator
  computed arrival times from two clock readings, whose jitter reordered packets, and QUIC took that for loss.
  With arrival times kept monotonic, the same download ran at 1.07 times its transfer time.
- **A window of 64 requests suits pages, but not deltas,** whose bases stay in memory until the response is
  verified: a day's catch-up peaked at 178 MB. Delta steps are now limited to 24.

## Where the CPU time goes

Profiles of real processes, on a machine loaded by other work, which inflates all figures.

| | Per record | Largest parts |
|---|---|---|
| First download | 100 µs | decoding and batch verification 40%, the store's compression and index 43%, the event loop 16% |
| Deltas, 2 million videos | 340 µs | reading the local winner 36%, unpacking and verifying 18%, the store's writer 19%, reading it again to accept 15% |

Both profiles are flat below that level. 50,000 records a second on 4 cores needs 80 µs, and no idle time.

## Speeding up the first download

Shares are of the profile of the downloading process, because times on a shared machine varied by a factor of two.

| Change | Its own effect |
|---|---|
| The AVX-512 IFMA backend of curve25519-dalek | Multiscalar multiplication 14% → 6%; nothing on processors without it |
| A cache of decompressed keys for each pull | Point decompression 10.4% → 5.3%, for up to 8 MB |
| Up to 4 waiting pages in one batch | 89 → 68 point additions per signature (calculated) |
| Pages wait compressed, and requests continue while the store is busy | Peak memory 133 → 91 to 109 MiB at 600,000 videos |
| The dictionary ([dictionary.md](dictionary.md)) | A *loss*: compression 17% → 20%, so bulk commits use level 2, which saves 7% of all CPU time |
| The winner is not read if its indexed version is lower | Removes the 15% of a delta's time above |

Coalescing repeated authors gains nothing: a page of 112 edits has 112 of 32,000 authors. The library's batch verifier
takes no decompressed keys, so the cache needed our own sum of the ZIP-215 terms.

I guessed that the store's writer, the one serial stage, lost its core to the other threads. On an idle machine with
800,000 videos, 3 verification and 2 compression threads gave 36,300 and 36,400 records a second, against 38,400 and 39,700
with 8 and 4. The writer waits for the disk instead: commits of 8 MiB rather than 4 gave 41,000, for 25 MiB more memory.
They are 6 MiB, and the catalog's checksum is now computed during that wait.

All together, in alternating runs with 2 million videos on an idle Zen 3 machine, which has no AVX-512: 49,800, 41,000 and
51,200 records a second, against 44,100, 42,900 and 42,900 before. An earlier series on a contended host showed no gain
(28,200 to 35,300 against 28,700 to 37,500), but there the new code also had a day of edits to download. Peak memory did not fall: the key cache and
the larger batches took what the queue saved. An hour's catch-up is unchanged at 2.5 to 2.8 s; presumably the additional runs of the
tiered index cost about what the skipped read saves.

Not built: keeping the sender's stored bytes, which would save the remaining compression. Each store has its own
dictionary, so a peer would have to adopt, and depend on for good, dictionaries that its neighbors chose.

## The fixed cost of a return

The testbed's `estimated_mb_per_day` was 240 against a goal of 170, so I expected returns to be wasteful.

| Received until ready, bytes | Real process, 8 neighbors | Simulated, 1,000 peers, 6.4 links |
|---|---|---|
| Handshakes | 9,800 | 10,700 |
| Routes and first pushes | 900 | 3,000 |
| Fingerprints and listings | 1,200 | 2,100 |
| Roles, addresses, probes, reports | 800 | 2,600 |
| Headers, acknowledgements and the rest | 2,700 | 2,700 |

A real handshake is one packet of 1,228 bytes, the minimum of QUIC, so only fewer links would help. But a peer returns 14
times a day, which makes 0.3 MB. The estimate divides the cost of a return by the 70 edits that a peer can miss in a
trace of 60 s, and so charges 3,600 returns a day. The same code gives 224 MB for 60 s and 134 MB for two hours
(simulated). I left the bytes alone.

Of the time, a third was reading 32,000 grants, each with a second index lookup, which is gone. The rest is about six round trips:
probe, handshake, roles, changes, edits and fingerprints.

## A mass return

Sources serve their links round robin, so all returning peers finish at about the same time, and none can help another.
The time is then the transfer time at the sources' uplinks. Serving a few peers at a time would halve the median and
add sources as they finish. I did not build it: a waiting peer gives up on a partner that makes no progress, and becomes
ready without it, and a hostile peer could hold a slot.
