# Custody

An edit is saved once its author and 3 other peers have it on disk. The floor for that is one round trip to the third
custodian plus one fsync. Every byte of it also counts toward the traffic per edit.

Simulated figures are from single runs of
`bifrost-sim run --peers 1000 --duration-s 120 --corpus FILE`, with `--sybils 500` for the attack.

## Whom to ask

| Option | Result |
|---|---|
| The 3 nearest neighbors | Not built: a ring that fills a peer's inbound slots could acknowledge and discard |
| Ask more than 3, take the first answers | Not built: every custodian keeps the edit for good, so each extra request costs a third more disk and bytes |
| Rank by credit, membership and invite, then by round trip; replace after a timeout | Chosen. Simulated time until saved: p50 22.5 ms, p99 103 ms, with exactly 3 requests per edit |

The p99 is about one round trip between sites. The timeout is two round trips plus 100 ms, or three times the recent processing
time if that is longer, so that a slow disk does not multiply requests. A late acknowledgement still counts. Only a peer
that was asked counts, since every neighbor learns the edit's id from the push. While a member is reachable, at most 2 of
the 3 are guests.

A request is a delta against the parent, in one datagram: 2.4 message bytes per edit and online peer (simulated).

## Imports

One acknowledgement signature covers a batch of up to 256 edits, and so does one status row on disk.

| Option | 200,000 descriptions, 5 processes |
|---|---|
| Send each new batch whole | The importer sent 970 MB for custody alone. Each custodian received 311 to 340 MB that way, and another 137 to 145 MB by anti-entropy; a peer that was no custodian needed 261 MB in all |
| Send ids; the custodian defers while its pull advances, and asks for whole edits once it stalls for 3 s | Chosen. The importer sent 26 MB for custody. Each custodian received 9 MB that way, and 254 MB by anti-entropy like any other peer |

The first version already sent ids for batches that had waited on disk. That did not help: in 2,085 of 3,369 requests
the custodian's download had not reached the batch yet, and it asked for the whole edits.

The store first kept a second copy of each retained edit, so a custodian of that import needed 586 MB of disk against 301 MB
at other peers. With a pin on the stored version it needs 319 MB.

## Guests in an attack

All guests without credit share one limit per custodian. It was first set to the guest allowance, 120 a minute, so that
a community of four never refuses an honest guest. That guess ignored that the limit is per custodian: spread over
hundreds of members, a ring's 5,000 edits a minute stayed below it everywhere, and each got 3 custodians.

| Option | Custody message bytes per honest edit and peer, simulated attack |
|---|---|
| 120 a minute at all times | 129 |
| A lower limit alone | Not built: a refused request has already cost its bytes, and the author tries its next neighbor |
| 2 a minute while the allowance is under attack; a refused guest pauses for a minute, then offers one edit at a time, by id | 15.7. Chosen |

Endorsed edits and guests with credit are exempt. The price falls on honest newcomers, whose edits are `pending` in an
attack anyway: they now also stay `queued` for longer. Over all honest edits of that run, the time until saved had p50
22.5 ms, p90 108 ms and p99 37 s. A ring that ignores refusals still costs the bytes of its requests, but no disk.

### A rate for each source address

On real processes the ring used up that shared rate, and 115 of 792 honest edits in 150 s were unsaved at the end. Fairness by
ticket was not built, because all guests hold the same one. Simulated for 10 minutes with 500 fake identities:

| Option | Honest edits saved, of 2,974 | Custody bytes per edit | All bytes per edit |
|---|---|---|---|
| Only the shared rate | 2,577 | 8.5 | 440 |
| Each address also gets 2 edits, then 1 per 5 minutes | 2,639 | 14.6 | 444 |
| A small delta costs a quarter of that, and an edit offered by id follows as a delta. Chosen | 2,717 | 13.2 | 442 |

The rest are probably by the busiest guests, which edit about half as fast as a fake identity; I did not list them.
Asking further custodians would triple the ring's share too. Against `bifrost-hostile`, whose identities become
suspects and lose this rate, all 1,547 honest edits of a 5-minute run were saved, 54 of them after more than 10 s.

## Guests as the only custodians

A stress run found edits saved by three discarding fake keys while members were online. The author had just woken,
and the ring had linked 1.2 s before any member; the rule only looked at current neighbors. Now guests alone count
after 10 s of running time with guests as the only neighbors. Time asleep or without any link does not count.

## Offering edits again

Scanning all retained edits at each start would cost 2 million reads at an importer. Instead, winners are left to
anti-entropy, and two lists hold the exceptions: edits that are not in the catalog, which are examined at each start and
role change, and edits that no archive peer has confirmed, which are offered by id once per link to one.
