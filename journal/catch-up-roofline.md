# Catch-up against its roofline

The goals at 20 Mbit/s with 2 million videos are 1.8 s for an hour with cold caches, 24 s for a day and 200 s for a week.
Figures are of real processes, from the `catch_up` benchmark with film plots. A † marks a heavily loaded machine, where only bytes are reliable.

## The roofline

The returning peer has 4 cores. Its start takes 0.2 s, mostly for 32,000 grants. Five round trips cannot overlap the transfer: probe,
handshake, listing, first edits and final comparison, or about 0.4 s.

| | Hour | Day | Week |
|---|---|---|---|
| Winners; each needs one local read, two at the source and 1.2 signatures | 14,400 | 271,000 | 1,187,000 |
| Bytes in release 0.3.0, and their time | 3.6 MB, 1.45 s | 78 MB, 31 s | 1,210 MB, 484 s |
| Bytes now | 2.6 MB, 1.05 s | 56 MB, 22 s | 382 MB, 153 s |
| CPU time over 4 cores; signatures are a tenth of it | 0.9 s | 21 s | 108 s † |
| Roofline: 0.6 s and the larger of the two | 1.65 s | 23 s | 154 s |

All three goals were below the old transfer time plus 0.6 s, so bytes came first.

## Each option's own gain

| Option | Effect |
|---|---|
| One frame per response, with signatures, headers and text apart, and zstd over all text | Hour: 3.63 → 3.12 MB |
| The trained text model for that text | Hour: 3.12 → 2.63 MB, for 31% of the receiver's CPU time † |
| The requester declines the model while its verification is saturated | Up to 8% more bytes; its gain in time was not measured apart |
| The receiver describes its base by block hashes | Week, together with the first two rows: 1,210 → 382 MB. The sources lacked 69% of the bases |
| Finding the local winner in the oldest table that has it, instead of scanning all runs | That lookup: 29% → 12% of the CPU time † |
| Reading the index ahead, and a first window for each source | Not measured apart |
| First requests as a link opens | One round trip; see [downloader.md](downloader.md) |

## Deltas without the base

Keeping chains of small deltas at the source was not built. It needs a new kind of frame, and fails where the source was offline
and never had the version. Block hashes need no storage. A text of 2 KB has 32 blocks, with 3 bytes of hash each.

Their cost is upload: 110 MB for a week, so an uplink below about 6 Mbit/s sets the time, and below about 2 Mbit/s whole edits would be faster (calculated).
They are therefore sent only after a source asks for them, or once the sources have lacked four bases in five. 590 of 755,000
such deltas were rebuilt wrongly. One byte of the edit's id reveals that before the signature would make a whole batch fail.

## The first download became four times slower

Alternating runs gave 157 to 185 s for `ce4f19d`, against 41 to 42 s for release 0.3.0. Neither cause was in the pull.

- Once a newcomer had stored one pushed edit, each grant gave the store the role table, so the next grant copied all of it. Only
  a record that can invalidate edits does that now.
- Partitioned filters, which bound an archive's memory, made the index's lookups slower: 92 s against 44 s †, one run each. They
  now apply to an index that has 1 GiB when it opens. The library fixes that choice at the opening, so an archive that never restarts keeps its filters in memory.

With both changes (`d369dba`), three alternating runs gave 79 to 100 s against 43 to 50 s. The peer waited less for cores than
before, which points to a serial stage. The likely cause was a revalidation task for each grant, which `6385900` removed. That depends on a race with
the first push, so it may also explain part of the difference between 92 and 44 s above.

## Results

Commit `d369dba` on an idle machine without AVX-512, alternating with release 0.3.0, with cold caches:

| | Release 0.3.0 | Now | Likely cause of the miss |
|---|---|---|---|
| Hour, 6 runs | 2.52 to 3.09 s | 1.98 to 2.64 s | In one trace with 600,000 videos †, the first cold reads at both ends left the link idle for 0.2 s |
| Day, 3 runs | not repeated | 25.6 to 26.0 s | 87 to 89 s of CPU time on 4 cores; declining the model raised the bytes to 58 or 59 MB, or over 23 s |

The week's run on that machine was cut off after about 11 minutes, including its setup, without a result. Its only time is 323 s †.

## Uplinks, loss and single videos

These have `--videos 100000 --scenarios 6@20`, or 47,700 winners, and one run each †. With `--history-mib 8`, the sources lack 88% of the bases,
much as after a week. With `--uplink-mbit-s 5`, the upload then set the time:

| Square of the block size, per byte of text | Sent | Received | The longer transfer (calculated) |
|---|---|---|---|
| 2 | 5.3 MB | 16.1 MB | 8.5 s |
| **4** | 4.1 MB | 16.7 MB | 6.7 s |
| 8 | 3.3 MB | 17.4 MB | 7.0 s |

With `--loss 0.02`, a catch-up of 14 MB took 41 s instead of 9 s, because Cubic takes each loss for congestion. With quinn's `BbrConfig` it took 12 s.
That was not adopted: quinn calls it experimental, and its effect on pushes was not measured.

A read of one video (`--single-videos`) waits behind the download. Its p50 was 360, 196 and 157 ms with at most 24, 12 and 8 requests in progress,
while the catch-up took 9.2, 11.2 and 16.4 s. None reached 100 ms, which is the round trip to the farthest of the three sources, so the limit stays at 24.

The requester declined the text model as soon as 4 responses awaited verification, which any burst caused. With a limit of 8 waiting responses, an hour's
absence from 2 million videos takes 2.62 to 2.63 MB (3 runs), against 2.65 and 2.75. Sources no longer try zstd on text that the model compresses as expected;
that gain was not measured apart.

At `9e99b6b`, with warm caches †, a day took 24.3 and 33.0 s for 55.7 MB, and a first download 55 and 63 s, with 168 and 172 s of CPU time.

## Not built

Overlapping the final comparison with the last transfers saves a round trip only if no edit arrives meanwhile. Loading the roles while
the first links open would save up to 0.15 s.
