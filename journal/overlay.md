# How many links, and to whom

## Problem

Shortest paths are only as short as the overlay allows, and every link costs heartbeats, handshakes and
route updates. The first guess was that links are expensive, and that 15 per peer was the most that the
byte budget could bear.

## Measurements

**Simulated**, 1,000 peers with 400 online, one seed per row. Links are given as near and random links of a
reachable member, the same of other peers, and a root's random links.

With every peer reachable:

| Links | Far preference | Mean links | p99 ms | Bytes per edit |
|---|---|---|---|---|
| 6+6, 4+2, 6; no link to a root | 0 | 21 | 103 | 395 |
| the same, with a link to a near root | 0 | 22 | 93 | 398 |
| 6+6, 4+2, 24 | 0 | 28 | 93 | 401 |
| 8+6, 6+2, 20 | 0 | 30 | 93 | 408 |
| 8+6, 6+2, 20 | 50 | 30 | 83 | 402 |
| 10+8, 8+4, 24 | 50 | 39 | 83 | 426 |

With two thirds outbound-only:

| Links | Far preference | Mean links | p99 ms | Bytes per edit |
|---|---|---|---|---|
| 6+6, 4+2, 12 | 50 | 18 | 93 | 400 |
| 8+6, 6+2, 20 | 0 | 24 | 93 | 416 |
| **8+6, 6+3, 24** | **50** | 27 | 83 | 397 |

The guess was wrong: a link costs about 1.5 bytes per edit, because data and deferred route updates share
packets with heartbeats. The gain from 93 to 83 ms needs both more links and the preference for far ones: the
farthest site must be covered by one long hop and one short one, so each root needs several links into it.

The price shows under heavy churn, where handshakes and route tables scale with the links. At 9 times the
normal churn, 15 links cost 421 bytes per edit, and 26 links cost 511. The denser setting stays, because real
processing adds several milliseconds, and 93 ms left no margin.

## Failure detection

Heartbeats come every 6 s, but a peer's neighbors expect them at different moments. The first to miss one tells
its neighbors, and each checks for itself. A repair also checks the parent at once.

## Guests

A guest without credit is never a parent while a member is available, so a ring cannot withhold anything by
filling slots. Trust earned by good behavior was rejected: a ring can behave well for a while, at no cost.
The price is that members forward all traffic.

With 500 extra guests, they raced for members' last slots, were displaced, and dialed again: 2,185 new links a
minute, and 72 bytes per edit of handshakes and probes. Guests now take fewer links and leave 4 slots free, and a
peer with 3 trusted links searches only every 15 s: 366 links a minute, and under 11 bytes.

## Found on real processes

The simulator has no CPU contention. On a saturated machine, newcomers received answers to their probes and
never dialed. The likely cause is that each retry had a new nonce, so that an answer later than 1 s never
matched; a retry now keeps its nonce. A link's round trip was also measured only once, in the handshake, when
both peers are at their busiest. It is now measured again at growing intervals.
