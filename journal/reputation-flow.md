# Which flow formula, and which thresholds

The verdict, the score and the poll below were those of release 0.3.0, and [verdicts.md](verdicts.md) explains why they were
replaced. Their `poll` and `calibration` commands are at commit 4cf826f.

## Problem

Credit must rank uploaders, and a ring of fake identities must not gain more than honest neighbors received
from it. BarterCast's two-hop maxflow limits each identity alone. A test with 1,000 peers also hides how
little two hops cover, so everything here is measured at 40,000.

## Method

`experiments/reputation`, seed 1, synthetic graphs. A peer's number of uploaders is log-normal (σ = 1).
It is chosen as an uploader in proportion to that, times a log-normal generosity (σ = 0.7). A fifth of the
peers upload a twentieth as much. Transfers are log-normal (median 100 MB, σ = 1.2). AUC compares real
upload ratios below 0.2 with those from 0.8, among peers with evidence. Figures are medians of 61 viewers.
The shared flow is the production code.

| Formula | Definition |
|---|---|
| Classic | Two-hop maxflow to the viewer, minus that from it |
| Shared | Each uploader keeps half of its bytes and spreads half over its own uploaders |
| Three-hop | Second-hand peers also keep half and pass on half |
| All partners | Shared, but peers that only downloaded from the viewer pass on flow too |
| Path count | Counts two-hop paths and ignores bytes: a reference for what the same reports can tell |

## Coverage and accuracy

Evidence on all peers / on the top tenth of uploaders / AUC:

| Uploaders per peer | Pairs | Classic | Shared | Three-hop | All partners | Path count, AUC |
|---|---|---|---|---|---|---|
| 30 on average | 1.2 M | 7% / 24% / 0.780 | 10% / 32% / 0.737 | 91% / 100% / 0.794 | 13% / 43% / 0.759 | 0.736 |
| exactly 100 | 4.0 M | 32% / 60% / 0.793 | 51% / 71% / 0.755 | 100% / 100% / 0.967 | 63% / 85% / 0.793 | 0.759 |
| 100 on average | 3.9 M | 37% / 89% / 0.823 | 48% / 94% / 0.816 | 100% / 100% / 0.958 | 58% / 98% / 0.843 | 0.838 |
| 100, half in clusters of 500 | 3.4 M | 29% / 74% / 0.801 | 39% / 81% / 0.804 | 100% / 100% / 0.946 | 46% / 91% / 0.830 | 0.818 |
| 250 on average | 9.6 M | 75% / 100% / 0.859 | 82% / 100% / 0.891 | 100% / 100% / 0.981 | 89% / 100% / 0.915 | 0.926 |

With 100 on average, the shared flow's AUC is 0.656 if peers without evidence count as 0, and 0.747 if all
peers are split at a ratio of 0.4. One viewer in ten has evidence on at most 73% of the top tenth.

The aim was evidence on 80% of the top tenth and an AUC of 0.85, at 100 uploaders each. From the viewer's own
graph, coverage is met only when activity is skewed, and the AUC is missed; asking the neighbors (below) meets both. The cause is the number of paths: a typical peer has
none or one. Path counts, which remove the noise of transfer sizes and ignore the ring, reach only 0.838
and 0.759 from the same reports.

## What a ring of 500 gains

One identity trades, and claims 1 TB from each of the others. Summed credit, in MB:

| The ring | Bound | Classic | Shared | Three-hop | All partners |
|---|---|---|---|---|---|
| uploads 1 GB to the viewer | 1,000 | **500,000** | 1,000 | 750 | 1,000 |
| uploads 1 GB to the viewer's largest uploader | 1,000 | 1,000 | 52.7 | 52.7 | 52.7 |
| uploads 1 GB each to 10 uploaders of that one | 0 | 0 | 0 | **13.7** | 0 |
| downloads 1 GB from the viewer | 0 | 0 | 0 | 0 | **500** |

Three hops are far more accurate, and their leak is small. But it is a leak: the ring gains although no
neighbor received anything. They also need the reports of every second-hand peer, thousands instead of
100. Using all partners pays a ring for downloading. Neither keeps the promise, so the shared flow stays.

Longer reports are the one wider option that keeps it. With 10, 256, 1,024 and 4,096 pairs a direction,
evidence on the top tenth is 12%, 82%, 94% and 96%. BarterCast's 10 are useless at this size, and 4,096
buy 2 points for up to four times the bytes. The limit is 1,024.

## No formula over two hops reaches the aim, so the neighbors are asked

I first looked for a better formula: saturating path weights, powers of the flow, a lower weight for debit. All
ended within 0.02 of the plain score. An oracle explains why. It ranks each combination of path counts by its true
share of fair peers in the same view, and reaches 0.84 at best. More data is needed.

Data from beyond the ring bound is safe if it can only move a negative score towards 0, which a new key has anyway.
AUC on seed 1 (`limit` and `poll`), always among the peers with a two-hop path:

| Data | Exactly 100 | 100 on average | Clustered | Cost |
|---|---|---|---|---|
| Two hops | 0.755 | 0.816 | 0.804 | |
| The oracle | 0.763 | 0.839 | 0.821 | |
| The peer's own credit paths | 0.758 | 0.832 | 0.816 | none |
| The reports of downloaders too | 0.796 | 0.870 | 0.849 | about twice the reports |
| Whom each uploader credits | 0.971 | 0.954 | 0.953 | an estimated 8 kB filter in each report, and a new report format |
| **Whom 9 neighbors credit** | 0.939 | 0.938 | see docs | two small datagrams a neighbor, on request only |

The last needs no relation between the neighbor and the viewer's trade: any honest two-hop view is another sample.
Its formula was chosen from the runs above, and not tuned on polls; the manual of release 0.3.0 reports seeds 2 and 3. Nine is the link count
of a peer that accepts no inbound link; 24 neighbors give 0.961 with exactly 100 uploaders.

The gain is in the ranking alone. Counting peers without a path as 0, the AUC goes only from 0.656 to 0.679, since
their score must stay 0. I did not let witnesses lift an `unfair`: a member could then buy that with a few
megabytes to popular uploaders. The API asks only with `ask_neighbors`, so that a plain lookup stays local.

## The prior and the verdict

The first guess was one constant, 1 MB, as both the score's prior and the least evidence for a verdict.
That gave a median AUC of 0.752. Most second-hand flows are below 1 MB, so the score was nearly credit
minus debit, and busy fair peers with a large debit ranked below quiet free riders. Pooled over all
viewers, with 100 uploaders on average:

| Prior | 100 B | 1 kB | 10 kB | 100 kB | 1 MB | 100 MB |
|---|---|---|---|---|---|---|
| AUC | 0.845 | 0.838 | 0.817 | 0.785 | 0.763 | 0.755 |

The prior is 1 kB, where the curve flattens. It was chosen on the same graphs that the figures come from.
The price is a score near ±1 on one small path, so the verdict has its own threshold:

| Least evidence | Fair from | Unfair to | Fair peers called fair / unfair | Free riders called fair / unfair |
|---|---|---|---|---|
| 0.1 MB | −0.2 | −0.6 | 22.8% / 1.91% | 1.13% / 7.1% |
| **1 MB** | **−0.2** | **−0.6** | 8.9% / 0.35% | 0.28% / 1.2% |
| 10 MB | −0.2 | −0.6 | 1.2% / 0.16% | 0.03% / 0.2% |
| 1 MB | 0.2 | −0.3 | 8.2% / 0.48% | 0.24% / 1.3% |
| 1 MB | −0.5 | −0.9 | 9.2% / 0.22% | 0.30% / 1.1% |

At 0.1 MB, one real gigabyte would make 10,000 fakes fair, and five times as many fair peers are accused.
The last row is slightly better on these graphs, but it calls a direct partner fair that takes three times
what it gives, and says nothing about one that takes 18 times as much. No setting makes `unfair` reliable
in a sparse graph: a fair peer that once downloaded from the viewer looks like a free rider.
