# The broadcast's tail on a worldwide network

## Problem

The stripes were tuned on 8 sites without jitter, loss or slow uplinks. On real machines in six regions, release 0.3.0 had a worse p99.9
than gossipsub, and over twice its p99 after 30% of the peers froze. The simulator reproduced that: 209 / 537 ms, and 623 / 1,597 ms.

Figures are p99 / p99.9 in ms. They are **simulated**, on film plots and one seed, unless stated. Those of a fault cover the 10 s after its
onset at 3,000 edits a minute. Six regions have 200 peers, and the internet model 400 online.

## Roofline (calculated)

- **Six regions.** The farthest pairs are 160 ms apart, and are 1.6% of all. A hop to the root and one from the region's entry add 40 ms, and
  jitter and the disk 7. The next classes end near 190 ms. So one stripe per edit gives a p99 of 190 to 205 ms.
- **Loss.** 0.2% on 2.3 hops breaks 0.5% of the deliveries, so the p99.9 is a repair. A far retransmission takes up to 320 ms more, and a
  local pull 40 to 60. One announcement per edit costs 45 bytes; one more copy costs over 150.
- **A freeze.** 10 s hold 500 edits, so the p99.9 allows half an edit to be late. Pings take longer than that to time out. The repair must start without them.
- **The internet model.** Each of two relays adds its last mile twice, which makes about 20 ms over a floor of 195. A root needs 38 ms for 100 copies of 1.2 kB at 25 Mbit/s.

## Uplinks

Packet trains replaced the timing of pushes, which could not tell 6 from 50 Mbit/s. On the internet model:

| Change | 300 a minute | 3,000 a minute | Bytes per edit | Highest share of an uplink |
|---|---|---|---|---|
| Before | 281 / 618 | 412 / 1,237 | 492 | 7.9% |
| Roots, parents and links by measured rate | 264 / 403 | 260 / 424 | 422 | 2.6% |
| Fast relays forward 12 copies instead of 5 | 251 / 332 | | 417 | 2.2% |
| 30 copies (not kept) | 253 / 373 | | 424 | 2.5% |

Only fast roots left a community of 40 with too few: 250 / 362. A slow peer may therefore be a root where that is quicker than the way to another: 212 / 270.

## Repair

Each row changes one setting of the finished design, on six regions. These runs include the trained text model.

| Variant | Quiet | Bytes per edit | 30% freeze |
|---|---|---|---|
| **Backup parents, alerts and receipts** | 197 / 216 | 299 | 196 / 259 |
| Without backup parents | 197 / 432 | 258 | 200 / 334 |
| Without alerts | 197 / 216 | 299 | 207 / 338 |
| Without receipts | 197 / 212 | 297 | 199 / 270 |
| Without shortcuts between roots' regions | 215 / 245 | 305 | |
| Without the publisher's direct copies | 196 / 213 | 296 | |
| Backup parents push the edit itself | 194 / 208 | 415 | 200 / 352 |
| Two stripes per edit, instead of backup parents | 190 / 208 | 412 | 191 / 309 |

The last two are in `experiments/broadcast`. They gain up to 7 ms for 38% more bytes. Direct copies gained 3 ms on another seed and nothing here, so
their gain is within the noise. Receipts serve against withholding, where I did not measure them apart from the rest: with 5% withholding on the internet
model, 1,868 / 2,589 became 259 / 309. With the busiest tenth of the relays crashed, 1,155 / 2,556 became 332 / 602.

**Redundancy after any loss** was the earlier design. At 0.2% loss it duplicated 19% of the pushes, and still left 537 ms, because most links see no loss for minutes.
It now starts at 1%. **Erasure coding** was not built. Three halves of a 175-byte edit take 378 bytes with their headers, against 258 for a push and a notice,
and a relay cannot verify a half (calculated).

## Failures and wrong guesses

1. **Gossip fed on itself.** At first every peer in alert gossiped its edits. After all roots had crashed, that filled the slow uplinks, which caused
   repairs and more alerts: the p99 was still 987 ms in the next 10 s. Gossip now needs a new alert and a silent neighbor, and the same run gave 549.
2. **Roots that resigned from crowded regions** cost over 100 bytes per edit on six regions, for no gain. The limit now applies only to claims.
3. **Routes changed 42,000 times in 2 minutes.** I blamed relay costs that are not advertised, and two cures for that changed nothing. A log showed nearly all changes in
   one stripe without a root: an offer had outlived its retirement. Asking its sender for the whole table saved 37 bytes per edit.
4. **False delays.** Not advertising an unverified gain kept the lie local, which sufficed for 400 peers. Among 60 the liar is everyone's neighbor, and the p99
   of the first 10 s was 2.3 to 6.8 s on six seeds. The former parent now stays until the new one delivers.
5. **A peer that lost both announcers noticed nothing** for up to 26 s. Their silence while edits arrive now causes a ping, and then a replacement.
6. **Slow relays took their work back.** The test with relays at 116 kbit/s failed on 2 of 48 seeds, each a few seconds after the estimate halved for lack of
   evidence. A train now checks the estimate instead, and 48 other seeds pass.
7. **The simulator sent large edits to near children first,** unlike the real transport.

## Busy processors

Timeouts of a few milliseconds expire all the time on a starved machine. The lateness of a peer's own timers is therefore added to them.
40 **real** processes at 3,000 edits a minute on the internet model, beside 40 of release 0.3.0 on the same 4 contended cores, two runs:

| | p99 | p99.9 | Slowest | Bytes per edit |
|---|---|---|---|---|
| 0.3.0 | 313 to 358 | 573 to 582 | 1,311 to 1,688 | 415 to 429 |
| This design, with the text model | 401 to 463 | 635 to 643 | 934 to 991 | 338 to 360 |

In a mass return on saturated cores, repairs were four times as frequent as in 0.3.0. Syncing peers now wait 1 s before a pull, and neither they nor starved
peers fan gossip out. The simulator has no processor model, so it cannot show the effect of that.

## Not solved

- The p99 is 1.21 to 1.24 times the floor at 400 online, on three seeds. The late paths that I sampled mostly start at guests or in regions without a reachable member, or carry large edits.
- After all roots crash, an early build gave 532 / 745 at 4,000 online. At 400 the roots are nearly all the fast relays, and the p99 was 0.8 to 1.4 s.
- A member that claims every stripe keeps the community on gossip: a p99 of 350 ms at 2,444 bytes per edit, at 300 a minute. That needs signed root claims.
