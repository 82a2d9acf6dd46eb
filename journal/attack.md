# The cost of an attack

The goal: with 500 fake identities sending 5,000 edits a minute, an honest peer receives at most 1.2 times its
quiet bytes, and fixes and members' edits keep their staleness. Simulated figures are single runs of
`bifrost-sim run --peers 1000 --corpus FILE [--sybils 500] --duration-s N`, with real text. The simulator's ring
runs honest code: it spams, but obeys refusals. Real-process figures are in the threat model at commit 4cf826f.

## Where the bytes went

An earlier measurement had shown about 900 bytes per edit, and blamed custody of spam and searches. Both had been
cut by the time I measured (`custody.md`, `finding-a-peer.md`), so my plan to tighten them was out of date. Bytes
per honest edit and peer, simulated:

| | 2 min, quiet | 2 min, before | 2 min, after | 10 min, quiet | 10 min, before | 10 min, after |
|---|---|---|---|---|---|---|
| Broadcast | 282 | 395 | 367 | 252 | 297 | 270 |
| Admission | 0.2 | 19.6 | 5.8 | 0.1 | 9.3 | 2.4 |
| Custody | 2.4 | 16.0 | 14.4 | 2.5 | 8.8 | 8.5 |
| Routing | 0.4 | 7.8 | 7.2 | 1.5 | 7.8 | 7.1 |
| Datagram headers | 81 | 135 | 106 | 82 | 107 | 102 |
| All | 407 | 641 | 565 | 374 | 487 | 444 |
| Ratio to quiet | | 1.58 | 1.39 | | 1.30 | 1.19 |

The "after" columns hold the first four changes below. I did not measure them one at a time: each acts on another
row, and the attribution rests on that. The ratio is flattered by the pending edits of guests without credit, 14% of
the 10-minute run's honest edits: they count in the divisor, and most are never broadcast.

## 1. Only small edits from the reduced allowance

The largest item was the spam that the allowance admits by design. It is only 12 edits a minute, but each replaces
a whole description, and so does the next honest edit of that video.

| Option | Result |
|---|---|
| Cut the allowance below a tenth | Not built: honest newcomers lose as much as the ring |
| Charge tokens by size | Not built: every member must charge the same amount, and the packed size depends on the base that each holds |
| Admit at most 512 packed bytes during an attack | Broadcast 297 to 270. Chosen |

The ring still gets its 12 edits a minute, because some of its descriptions are short, but those are cheap. An honest
guest without credit pays for this: during an attack its new description or rewrite goes to the review queue. The
2-minute figure stays high because the 40 or so edits that pass before the attack is detected have no such limit.

## 2. Demand samples on a sparse graph

Members flooded each sample on all their member links, about 27. They now use the announcement links, about 4, and
2 random ones. Admission fell from 9.3 to 2.4 bytes, and in the 2-minute run, where the urgent samples of the onset
weigh more, datagram headers fell by 29. Spam shown stayed at 0.29%, so detection is no slower.

## 3. Guests with credit

Reading the code gave four likely causes of their tail. I fixed all four together, so their shares are unknown.

- Routes were deleted every 45 s and searched again, which left a gap. Now two routes are checked every 15 s with
  one round trip.
- A guest did not count what it had spent, so it learned that a member was exhausted from a refusal, and only then
  searched. Now it counts its paid endorsements, and prepares the next member at once.
- A guest that started during an attack heard of it up to 30 s later. Now a member tells each new link.
- A route of three hops was used although the member accepted links. A member's answer to a search now carries its
  address, and the guest dials it. Routes are ranked by measured round trip instead of by hop count.

| Staleness in ms, simulated | Guests p50 | p90 | p99 | All edits p99 |
|---|---|---|---|---|
| 10 min, quiet | 63 | 83 | 83 | 83 |
| 2 min, before | 105 | 145 | 659 | 156 |
| 2 min, after | 95 | 136 | 176 | 145 |
| 10 min, before | 115 | 175 | 569 | 156 |
| 10 min, after | 105 | 145 | 377 | 136 |

The rest of the median is structural: the edit first travels to a member that is anywhere in the world, and waits
for that member's fsync of the payment. The 10-minute p99 is the slowest one or two of 134 edits; I did not trace
them. Fixes and members' edits stay at 83 ms.

## 4. Neighbors that ignore a custody refusal

Refusals already carried a retry time, and honest code obeyed it. A custodian now closes the link of an untrusted
neighbor that sends over 20 requests, plus one every 2 s, inside a demanded pause. Closing it at the second
request was not built: on real processes a handshake cost the honest side 2.6 kB, over twice a spam request, and the
ring redials at once. So the rule bounds CPU, and saves no bytes at 10 edits a minute
per identity, where it does not trigger.

## 5. What only real processes showed

The first run against `bifrost-hostile` (30 s, 100 honest peers online, load average 120 on 32 cores) showed 491
of 2,556 spam edits, and members' edits took 10 s at p99. The ring's 500 subscriptions multiplied the first burst of
spam, the push queues overflowed (54,734 pushes dropped), and members heard of each other's endorsements seconds late
or by anti-entropy, which the allowance does not count. So they went on endorsing, which kept the queues full.

The queue now serves trusted neighbors first. The next two runs showed 50 and 49 spam edits in their first minute.
That is no clean comparison: the first run also rotated keys, and its peers waited for a core 60% of the time,
against 9%. The dependence remains: the allowance's overshoot grows with the delay between members.

## 6. A wrong figure from the testbed

The 20-minute runs first reported an overall p99 of 6.9 s, with guests at a median of 3.2 s. The history showed why:
187 guests' edits that no peer ever showed counted as endorsed. The testbed called an edit pending only if the API's
reply said so, but that reply waits up to 10 s for custodians, and by then a later edit had superseded them. It now uses
the simulator's rule, not shown anywhere within 2 s, and the same histories give 215 and 205 ms. Neither rule knows who
has credit: an uploader's edit that takes over 2 s is counted as pending too. In the run without uploads, 45 guests'
edits were shown later than that, and I did not separate them by credit.

In the leaked-invite run only 30% of the spam was ever shown, against 99.7% in a small trial with 40 identities. My guess
is that the overloaded ring built on outdated versions, or on protected ones; I did not check.

## Later work

`suspects.md` replaces the rule of section 4, and `leaked-invite.md` examines the leaked invite.
