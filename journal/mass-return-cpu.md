# A mass return on saturated cores

When 160 of 200 real processes return at once on 8 cores while edits continue, the median time until
`ready` is 31 to 36 s, against 16 to 18 s for 0.3.0. The simulator has no CPU model and does not show
this. The regression is not fixed, and its cause is only partly established.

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
slow secondary source from 0.5 to 32 s. This false congestion signal is the main suspect, but no run
has tested it.

## What did not help

A syncing peer that lacks a push's parent encodes the whole description with the text model before it
forwards it. Using zstd there gave medians of 16.6 and 22.3 s, against 17.7 and 22.9 s in simultaneous
runs without the change, at a lower machine load than above. That is within the variation between runs.
CPU use was within 1%, and 3 to 6% more bytes were sent, so the change was dropped.
