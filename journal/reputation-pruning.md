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
| 64 MB | 41.0 MB | 3.01 M | 100% | 99.86% |
| **16 MB** | 15.6 MB | 2.65 M | 99.78% | 99.76% |
| 12 MB | 11.6 MB | 1.65 M | 98.27% | 98.07% |
| 8 MB | 7.6 MB | 0.65 M | 89.13% | 88.47% |

Each peer's credit is kept as a running sum, so the lookup on the edit path is one hash probe (about 2 µs
at p99). Pruning takes the row with the smallest flow from an ordered set and drops a batch from it. No
step visits the whole graph.

## What failed

- Dropping all pairs within a factor of 1.5 of a row's smallest can empty a row of similar amounts to free
  a few bytes. A batch is now at most an eighth of the row.
- The peer table cannot shrink. Counting its spare capacity let one report of invented ids push a small
  graph over its budget for good, and all real pairs were dropped. A test with inflated reports caught it.
- With the table limited to a third of the budget, 8 MB could not index 40,000 peers, and kept 67% instead
  of 89%. The limit is half. The same cliff now lies at about 110,000 distinct peers for 16 MB.
- Keying rows by peer id in a tree cost about 540 bytes a reporter, a fifth of the budget for this viewer.
  They are in a vector now.

## Open

A verdict with its paths searches every row: 13,000 binary searches, run 32 at a time so that their cache
misses overlap. That took 0.85 ms at the median and 1.7 ms at p99 on a machine with a load average near 90,
and 2.1 ms at the median with one near 150. It has not been timed on an idle machine, nor
against plain binary searches. An index by peer would
make it fast, but would double the bytes per pair.
