# Serving honest guests during an attack

## The problem

An attack cut the allowance to a tenth for every guest, and one refusal made a guest withhold all its later edits. With a ring
active in 12 of 20 minutes, under a quarter of honest guests' edits were shown within 2 s. Three times the usual demand also
exhausted the allowance.

My first guess was that a rate per author would separate the ring. It cannot: an identity of the ring sends 10 edits a minute, and
so does the busiest honest guest. They differ in whether they edited before the attack, and in how often they are refused.

All figures are single runs with real text. No guest has uploads (`--uploaders-per-peer 0`).

## Each option

Simulated: 40 peers online, 5 minutes, and 100 identities that send 5,000 edits a minute in minutes 2 to 4. The honest peers make 1,537 edits.

| | Guests' edits shown within 2 s | Not saved within 10 s | Spam shown |
|---|---|---|---|
| **All parts** | 99.3% | 1 | 0.50% |
| No quotas from earlier edits | 39% | 140 | 0.23% |
| Newcomers share 10% instead of 30% | 98.2% | 1 | 0.51% |
| An endorsement refunds no custody rate | 99.3% | 3 | 0.50% |

The quotas give nearly all of the gain. So the second row also approximates a ring that is active from a community's first second.
About 8 guests make all guests' edits here. With thousands of occasional guests, more would depend on the newcomers' share, which I did not measure.

## Over 20 minutes

Simulated: `bifrost-sim run --peers 250 --catalog-size 5000 --duration-s 1200 --spam-from-s 240 --spam-until-s 960`. A quiet run receives 337 bytes per edit.

| | Shown within 2 s | Not saved within 10 s | Spam shown | Bytes per edit |
|---|---|---|---|---|
| `--sybils 500`, with all new parts off | 23% | 12% | 0.32% | 666 |
| With all of them, and a paced backlog | 99.3% | 0.13% | 0.21% | 625 |
| `--edits-per-minute 900`, fixed allowance | 40% | 0 | | 302 |
| The allowance follows the demand | 100% | 0 | | 308 |
| Keys and addresses rotate: `--sybils 600 --active-sybils 100`, 5,000 a minute in 6 of 10 minutes, paced backlog | 99.3% | 0 | 0.66% | 647 |

Of the 288 extra bytes with 500 identities, 118 are handshakes and probes, 44 custody and 38 broadcast. The ring outnumbers the online peers five to one here.

## Real processes

The trace of the first table, against `bifrost-hostile --behaviors spam,discard-custody,withhold`, on a machine with a load of 3 to 8 times its cores.

| | Shown within 2 s | Not saved within 10 s | Spam shown | Bytes per edit, and when quiet |
|---|---|---|---|---|
| Release 0.3.0 | 24% | 35 | 0.19% | 552 |
| With a paced backlog | 99.3% | 1 | 0.20% | 569, 370 |
| Without it, and with the text model | 98.5% | 8 | 0.43% | 506, 312 |

## What lost

- **Pacing the custody of a heavy requester's backlog,** at one edit a minute. Custody took 53 bytes per edit with it, and 117 with all parts off. But honest
  guests in the stress scenario `ring` still had unsaved edits 5 minutes after the attack, so I removed it.
- **Gossiping refusals** would identify a ring's keys sooner. I estimated up to half of the quiet bytes for it, and did not build it.

`experiments/guest-allowance/paced-backlog.patch` applies to commit `2c3b7db`. `variants.patch` applies on top of it, and turns parts off by the environment
variable `VARIANTS`. The simulated rings ran with `ring-skips-merging`, because merging their losing edits took over half of the simulator's time.
