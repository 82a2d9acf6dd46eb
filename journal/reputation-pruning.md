# Fitting 3 million pairs in 16 MB

## Problem

Only the reports of a viewer's uploaders affect its view, so dropping all others loses nothing. A heavy
trader still has millions of pairs. The aim is 99% of the flow in 16 MB, lookups within 1 ms, and updates
that do not delay edits. All figures come from `experiments/reputation` (`pruning`, seed 1), on a synthetic
view of 3 million pairs from 6,612 uploaders. In the attack, 150 fakes each upload 1 MB and report 2,048
invented pairs of 1 TB.

## Which pairs to drop

The share of the honest flow that remains:

| Drop | 1.5 M pairs kept | 600,000 | 1.5 M, attacked | 600,000, attacked |
|---|---|---|---|---|
| **least flow** | 97.3% | 86.3% | 97.3% | 86.3% |
| whole reports of the smallest uploaders | 88.5% | 64.5% | 88.5% | 64.5% |
| fewest bytes | 86.4% | 60.2% | 71.4% | 0% |
| whole reports, oldest first | 56.9% | 24.8% | 35.4% | 0% |
| random | 49.5% | 19.7% | 41.8% | 16.8% |

Size and age can be forged. Flow cannot, since it is limited by real uploads to the viewer.

## The layout matters more than the rule

At 8 bytes a pair, 16 MB hold about 1.5 million, and even the best rule then keeps only 97.3%. So a pair
is 4 bytes: an 18-bit peer index and a 14-bit floating-point amount, rounded down. Rounding loses about
0.14%. Rows keep their exact amounts too until memory is short, so ordinary viewers get exact results.

| Budget | Measured heap | Pairs | Second-hand credit kept | Attacked |
|---|---|---|---|---|
| 64 MB | 42.7 MB | 3.01 M | 100% | 99.86% |
| **16 MB** | 15.6 MB | 2.24 M | 99.48% | 99.40% |
| 12 MB | 11.6 MB | 1.24 M | 96.32% | 95.83% |
| 8 MB | 7.5 MB | 0.24 M | 72.47% | 69.24% |

Each peer's credit is kept as a running sum, so the lookup on the edit path is one hash probe (about 2 µs
at p99). Pruning takes the row with the smallest flow from an ordered set and drops a batch from it. No
step visits the whole graph.

## What failed

- Dropping all pairs within a factor of 1.5 of a row's smallest can empty a row of similar amounts to free
  a few bytes. A batch is now at most an eighth of the row.
- The peer table cannot shrink. Counting its spare capacity let one report of invented ids push a small
  graph over its budget for good, and all real pairs were dropped. A test with inflated reports caught it.
- With the table limited to a third of the budget, 8 MB could not index 40,000 peers, and kept 67% instead
  of 89% (before the filters below). The limit is half. The same cliff now lies at about 110,000 distinct peers for 16 MB.
- Keying rows by peer id in a tree cost about 540 bytes a reporter, a fifth of the budget for this viewer.
  They are in a vector now.

## The time of a verdict

A verdict searched every row: 13,000 binary searches, run 32 at a time so that their cache misses overlap. Now each
row has a Bloom filter of 1,024 bits, stored by bit position, so that one word answers for 64 rows. p99 on an idle
machine (`latency`), three alternating runs:

| Uploaders | Without, in a loop | With | Without, empty caches | With |
|---|---|---|---|---|
| 6,612 | 0.82 to 1.13 ms | 0.23 to 0.26 ms | 1.97 to 2.22 ms | 0.45 to 0.76 ms |
| 2,931 | 0.42 to 0.51 ms | 0.18 to 0.37 ms | 0.79 to 1.19 ms | 0.52 to 0.75 ms |

The filters take 1.7 MB of the larger view's budget, which lowers the credit kept from 99.78% to 99.48%. Two options
were not built. A full index by peer doubles the bytes per pair. Blocks of 64 rows sorted by peer need no more memory,
but each pruning step would rewrite a block on the event loop.
