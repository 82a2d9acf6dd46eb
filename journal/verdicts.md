# A verdict that is true for the peers that a user looks at

## Problem

Release 0.3.0 compared credit with debit. Users look at their own partners, and for those one direct transfer outweighs all
second-hand flows. In a model of 40,000 peers, 96% of a viewer's honest downloaders were `unfair`, and 99.6% of the free riders
among its uploaders were `fair`. The AUC in [reputation-flow.md](reputation-flow.md) hid this, because strangers dominated it.

Two hops show too few transfers for a ratio. So the ratio now comes from the subject's own signed totals, which nobody else can
forge, and `fair` also needs votes. The thresholds were set in that model, and not tuned on the graphs below. The open question was
how to bound the `fair` keys of a ring.

## Options

Percentages decided, of uploaders / downloaders / strangers, with 100 uploaders each, on seed 11
(`experiments/reputation`, command `verdicts`; synthetic graphs).

| What backs a `fair` key | All bytes attributed | A third attributed | Bound |
|---|---|---|---|
| 50 MB uploaded to the viewer | 65 / 23 / 24 | 56 / 23 / 24 | that of credit |
| **The same, or an uploader's surplus, given out in a fixed order** | 76 / 40 / 25 | 62 / 26 / 24 | that of credit |
| Also three hops, through the subject's 16 largest receivers that have credit | at most 87 / 71 / 60 | at most 74 / 33 / 30 | what any honest peer received |

Three hops would help most with strangers, but exceed the ring promise, and need further reports for each lookup. The row ignores
that paths share capacity, so it is an upper bound. I did not build a proportional division of the surplus: among hundreds of
uploaders each would get about 1 MB. The fixed order serves the viewer's own partners first, and they often lack only a part of the 50 MB.

Client totals are a pair under a reserved partner id, so the signed format, the deltas and the recovery are unchanged.

## What went wrong

With 300 viewers, the share of lying free riders called `fair` ranged from 6.0 to 12.3% over seeds and attribution, since few of a
viewer's uploaders are free riders. With 4,000 viewers the same rule gives 7.9 to 10.7%.

The aim was to decide 65% of a viewer's uploaders. That is missed with a third of the bytes attributed (62%), where backing is
lacking, and with 30 uploaders each (45%), where votes are: three hops would reach only 53% there.
