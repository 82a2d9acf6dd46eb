# A mass return on saturated cores

When 160 of 200 real processes return at once on 8 cores while edits continue, the median time until
`ready` was 31 to 36 s, against 16 to 18 s for 0.3.0. The simulator has no CPU model and does not show this.

## Reproduction

40 of 50 peers return after missing about 2,300 edits, and edits continue for 30 s at 2,000 a minute.
All ran under `taskset` on 3 cores of a heavily loaded machine, once for each version. The `perf`
samples (199 Hz) cover seconds 3 to 18 after the return.

| | 0.3.0 | Current |
|---|---|---|
| Median time until `ready` | 18.7 s | 27.5 s |
| Samples in the returning peers' event loops | 2,044 | 3,084 |
| Of those, in the text model | 0 | 1,021 |
| Samples in the sources' workers | 1,705 | 2,037 |
| Of those, in the text model | 0 | 124 |
| Duplicate pushes in the whole run | 21,227 | 60,604 |

In a run with extra logging on 2 cores, the four inspected peers spent about 30 of their 35 s in their
first download, and then became ready within 0.5 to 5.4 s. So the readiness rules are not the main delay.
Batches of at most 192 edits completed seconds apart. All four reported congestion within 6 s, on a
network without rate limits. That multiplies the pull's timeouts by 8, and raises the minimum wait for a
slow secondary source from 0.5 to 32 s. This false congestion signal was the main suspect, but
0.3.0 reports it at least as often, and short timeouts turned out to cause duplicate downloads.

## What did not help

A syncing peer that lacks a push's parent encodes the whole description with the text model before it
forwards it. Using zstd there gave medians of 16.6 and 22.3 s, against 17.7 and 22.9 s in simultaneous
runs without the change, at a lower machine load than above. That is within the variation between runs.
CPU use was within 1%, and 3 to 6% more bytes were sent, so the change was dropped.

## Less work per returning peer

With 200 processes on 8 virtual cores, 160 return after 60 s, and 2,000 edits a minute continue for 30 s. In a profile of the next 15 s,
the event loops had 53% of all samples, and over a third of those were in the text model and zstd. A syncing peer lacks the bases of
pushes, so it requested each whole, verified it alone, encoded it again and committed it alone. A pull does all of that in batches.

| Build; each row includes those above, except the first | Median until `ready` | Other effect |
|---|---|---|
| Release 0.3.0 | 20.5, 28.7, 26.2 s | 36,000 to 49,000 edits were pulled twice |
| `2f59258` | 29.5 s | |
| No repair requests during the main download, and no encoding while syncing | 25.5, 25.8 s | Event loops: 40% of the samples |
| No push is decoded during it either, and zstd replaces the model while timers are 20 ms late | 18.1, 33.9 s | Event loops: 31%. In the fast run, 47,000 edits were pulled twice |
| Timeouts are four times as long then, and a later listing starts where the first ended | 19.4, 18.6 s | 16,000 were pulled twice, and listings fell from 8.2 to 6.0 MB, in the first run |
| Saturation needs repeated late timers (`9e99b6b`) | 19.4 s | Before, a lone return with cold caches declined the model too, and took 3.2 MB for an hour instead of 2.6 |

The host took 13% of the busy time from these cores over all runs, and the runs of 28.7 and 33.9 s were consecutive. So the times
are noisy, but the last two builds were faster than every run of 0.3.0. The slowest run also had 1,434 missed deliveries, whose cause I did not trace.
The profile is now flat: the workers, which read stores and verify, have 42% of it.

## The meter

The testbed reads a returning peer's catalog after it is ready. A video that was edited in between counted as missing until that edit arrived,
although its version at readiness is unknown. Such videos are now left out of that peer's catch-up. The median still exceeds the
time until `ready` by 2 to 5 s, against 4 to 10 s before. I did not establish whether that rest is real staleness.
