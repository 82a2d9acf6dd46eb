# Lossy and slow links

## Problem

A fault run on 1,000 processes ended with `not_converged`: one relay, capped at 116 kbit/s, lacked 44 edits for a minute.
I took that for a local matter, a relay that keeps its children. All tuning so far had used a network without loss or
caps, so I first simulated some, and found three failures that affect everybody.

All figures are **simulated**, one run each, on `generate --peers 1000 --duration-s 120 --catalog-size 1000 --seed 1` with
film plots. `loss` or `bandwidth` events at 1 ms make the conditions start suddenly, on a settled overlay. Cells give the
p99 in ms, and the bytes per edit. Runs of one build on different seeds differ by about one hop of 10 ms, and by more in
the tail of the last two columns.

| Build; each adds to the one above | No faults | 1% loss | 5% loss | Links of 1 to 100 Mbit/s, tenfold burst | A tenth of the peers at 116 kbit/s |
|---|---|---|---|---|---|
| Before | 83, 394 | 340, 424 | 453, 1,387 | 2,179, 1,304 | not converged after 7 minutes |
| Retransmission; measured capacity; longer timeouts on bad links | 83, 395 | 134, 479 | 247, 570 | 307, 432 | one peer never ready |
| Loss judged per peer; no advertising of pushed edits | 83, 398 | 84, 517 | 165, 553 | 319, 392 | the same |
| Two witnesses for a retirement; longer pull timeouts | 83, 399 | 92, 520 | 174, 556 | 234, 359 | 1,450, 789 |
| A slow peer stops relaying | 83, 395 | | | 342, 389 | 1,212, 738 |
| Congestion by rounds; a budget for retransmissions | 83, 395 | 103, 516 | 174, 552 | 241, 360 | 465, 537 |
| The probe's round trip as the baseline; smaller requests | 83, 395 | 112, 509 | 195, 544 | 231, 363 | 276, 517 |
| Two echoes per test, for busy processors (below) | 83, 398 | 92, 515 | 176, 554 | 305, 384 | 389, 515 |

Most rows hold two changes, which act on different columns or counters. I did not measure them further apart.

## The three failures

1. **Any one neighbor could retire a root.** A peer with a bad link takes healthy neighbors for dead. Each new root costs
   about 7,000 urgent packets, which overload the bad links further. At 5% loss there were 237 new roots in 2 minutes,
   against 2. Now two trusted peers must complain, and a peer that knows its link is bad does not. My first version asked
   for a second witness only after silence. A log of every retirement then showed slow peers acting on closed links and
   on missed edits, before they had noticed their own congestion.
2. **Pulls caused pulls.** A pull that overtook a push made its peer advertise, so all neighbors pulled, and overtook other
   pushes. In the burst that was self-sustaining: 84,000 pulls. A pulled winner is now advertised only if no push or
   announcement names it within 700 ms: 7,800.
3. **A slow catch-up defeated itself.** A late response made the next neighbor take over, so the same edits were requested
   up to 12 times, and every response came after its timeout. The peer never became ready. Timeouts are now 8 times as long
   while the peer's own link is full, or after repeated timeouts of trusted neighbors. 200 kB at 116 kbit/s, with edits
   continuing, took 30 s instead of over 120.

## Loss

A tree with three hops loses 3% of its deliveries at 1% loss, so the p99 is the repair time. An announcement and a pull
take over 200 ms. A retransmission on the last hop takes 29, because that hop is near. On a far hop it takes too long, but
only a fifth of the hops are far, so those get a second copy at once. Both start only after a gap in a link's datagram
counter, so a clean network pays nothing.

Judging each link alone protected too little: an idle link sees a loss once in 5 minutes. Counting lossy links fails the
other way, since a relay with a few bad neighbors would protect all its links. The rule that works counts losses only on
links that seemed sound. Repairs at 1% loss fell from 0.65% of the deliveries to 0.12%.

## Capacity

I rejected a packet train at the start, because it misses a link that becomes slow later. An echo request on the last copy
of a push measures exactly the delay that a child suffers, for a few bytes per edit.

Wrong guesses about detecting a standing queue:

- *Four late replies in a row.* A full queue dropped nine in ten of the requests, and detection took 18 to 50 s. Now one
  late reply starts a round, in which missing replies do not count.
- *The handshake gives the usual round trip.* At a start, 14 handshakes wait for each other on a slow link, so every later
  reply looked timely. The probe before the dial is not queued. Detection fell from 7 s to 2.
- *Redundancy is harmless.* Before detection it multiplied the load on a full link by up to 4. It now at most doubles it.

A peer gives work away only if a third of the relays around it are much faster. Otherwise a uniformly slow community, or
many processes on an overloaded machine, would shed all links and all roots.

## A busy processor looked like a slow link

The simulator has no CPU contention. With 400 real processes on 8 cores, the single echo took scheduling delays for a slow
link: about 50 roots resigned, which made more work, and the p99 was 444 to 461 ms at 662 to 1,018 bytes, against 153 to 194 ms
at about 325 before (two runs each). A test now takes the *difference* between an early and a late copy, so a delay that is
common to both cancels, and the smallest of 8 samples counts. Congestion under 500 ms also needs a recent loss. Five runs
each then gave 155 to 416 ms at 325 to 383 bytes, against 185 to 7,995 ms at 325 to 838 for the old code. The price is
slower detection, in the last row of the table.

The fault run that started this passes on the same trace.

Also tried: telling only relays of a new root at once, and leaves with the next heartbeat. It saved a third of the urgent
packets with slow links, but one quiet run then needed 0.11% repairs instead of 0.02%. Not kept.

## Not solved

- At 116 kbit/s, a relay needs 10 to 20 s to shed its links, and can be 30 s behind meanwhile.
- A catch-up at 1 Mbit/s during a tenfold burst takes up to 20 s. A response cannot be cancelled, and the protocol does not
  see a frame until it is complete.
- A queue that is kept short by dropping, as with CoDel, looks like random loss.
