# Broadcast on shortest-path stripes

## Problem

The baseline pushes whole edits to 4 random neighbors and announces them to the rest: 14,239 bytes
per edit (`baseline.md`). The goal is under 520 bytes, and a p99 under 96 ms at 400 peers online.

## Roofline

**Time.** The farthest site is 60 ms away and holds an eighth of the peers, so the p99 is the time to
nearly all of that site. A hop inside a site takes 10 ms. The goal thus allows one long hop and three
short ones, with 6 ms for all processing. A path with two long hops is already too slow. So routes must
be nearly the shortest *for each author*.

**Bytes.** A signed delta averages 260 bytes, and a packet adds 47. Two copies exceed the goal, so each
edit must arrive once, and 200 bytes remain for everything else. One announcement packet per edit per
link would take 55 bytes times the number of links.

## Design

Each peer subscribes to each of 64 trees at the neighbor with the lowest delay from that tree's root.
An author uses the tree whose root is nearest. The receiver chooses its parents, so a hostile peer can
be left without anyone else's consent.

Rejected on paper: a tree per author (state and learning time grow with the community); prefix routing
on a ring of keys (needs a consistent structure under churn, and free keys choose their own position);
flooding from the author to all its neighbors (15 duplicates per edit is 4% at 400 peers, but 30% at 50).

## Measurements

All are **simulated**: `bifrost-sim run --peers 1000 --duration-s 120 --catalog-size 2000`, film plots
as the corpus, two thirds outbound-only, one seed per row. Latency falls into classes 10 ms apart.

Number of trees (`--set root_count=N`), with 15 links per peer:

| Trees | p50 / p99 ms | Bytes per edit | Busiest 1% / mean |
|---|---|---|---|
| 1, a single shared tree | 123 / 174 | 386 | 8.3 |
| 8 | 83 / 133 | 382 | 5.6 |
| 32 | 63 / 93 | 379 | 5.3 |
| 64 | 63 / 93 | 382 | 5.3 |
| 64, but random links only | 83 / 133 | 385 | 5.5 |

The single tree here is a shortest-path tree, which is the best that one Plumtree can become. More trees
cost almost no bytes. 64 stays because it makes a site without a root unlikely.

Each change by itself:

| Change | Before | After |
|---|---|---|
| A guest asks the member that is nearest to a root, not the nearest member | guests' p99 103 ms | 93 ms |
| A relay's cost reaches its children 4 stripes at a time, in steps of 1 ms | 0.68 parent changes per delivery, 452 bytes | 0.06, 387 bytes |
| Outbound-only members relay too | busiest 1% at 6.2 × the mean | 5.3 × |
| `target_copy_count` 3 instead of 4 | 5.6 × | 5.3 × |
| `target_copy_count` 2 instead of 3 (not kept) | 5.4 ×, guests 93 ms | 4.7 ×, guests 103 ms, 16 bytes more |
| Only trusted children count towards the steep part of the relay cost (with `overlay.md`'s guest limits) | members' p99 under a ring 114 ms | 93 ms |
| Retirements are urgent only for children; new trees only from reachable peers | 2.6 urgent packets per delivery at 9 × churn | 0.9 |

The link counts, which moved the p99 from 93 to 83 ms, are in `overlay.md`.

## On real processes

The simulator said 83 ms. 1,000 real processes on 32 machines gave 101 ms, and 112 ms with every peer reachable. A
histogram of the delays to the farthest site showed why. Its peaks were 8 ms late (4 ms for the API, the commit and the
event stream, and 1.3 ms per hop), which put the fourth peak at 98 ms, and that peak held 16% of the site instead of 8%.

| Change, one run each on the same trace | Two thirds outbound-only | All reachable |
|---|---|---|
| Before | 100.9 ms | 111.6 ms |
| `target_copy_count` 5 instead of 3, with load weighted by each stripe's traffic | 94.7 ms | not run |
| Also: a region without a root takes a stripe, and a third of a root's random links are among the farthest | see `docs/benchmarks.md` | 96.3 ms |

- **Balance costs latency.** Weighting by traffic alone improved the busiest 1% from 5.8 to 5.1 times the mean in the
  simulator, but it did so with detours of one hop, and the p99 sits at the edge of exactly that class. The p99 matters
  more, so the busiest 1% now send about 7 times the mean, against a goal of 4. Only a quarter of the peers are reachable
  members, so 4 is their *average* unless outbound-only peers forward much more. Hole-punched links between outbound-only
  peers would allow that. They were not tried.
- **The simulator starts all sites at once, and real machines do not.** The first members took all 64 stripes, and a
  root's successor is its neighbor, so a late site never got one: its edits took 20 ms longer. Time zones would do the same.

## Two more attempts at an even load

The busiest peers are all roots with about 90 links. Their own stripe costs them 2 to 4 copies of each edit, and the other
stripes 3 more. Even a perfect balance among reachable members would leave about 3.3 times the mean. Simulated, on two
traces; the code is in `experiments/load-balance`.

| Change | Busiest 1% / mean | p90 ms | p99 ms |
|---|---|---|---|
| None | 5.6, 6.2 | 73 | 83 |
| Load counts 3 times as much where a route has slack | 5.1, 5.5 | 83 | 83 |
| 6 times | 4.1, 4.8 | 83 | 93 |
| Authors prefer lightly loaded roots | 5.4, 6.1 | 83 | 93 |

Seven sites in eight have slack, so I expected the first to be free. But a peer knows only its own delay, not its
descendants', and at a p90 of 83 ms the real p99 has no margin left. Neither is kept. A relay that is really short of
bandwidth now sheds load by itself (`bad-networks.md`).

## Failures

1. **Load balancing oscillated.** A busy relay raised its cost, all children left at once, and the next
   relay became busy. It cost 60 bytes per edit and balanced nothing.
2. **A storm of route updates.** With denser links, 4 of 8 simulations never finished. The first guess was
   two relays that choose each other, see the other's subscription, leave, and return. That can happen, and
   a feasibility condition and a rate limit now bound it. But one run still sent 6 urgent packets per delivery.
   A log of every route change showed the real cause: a root that yields to a higher generation announces no
   retirement, so its routes stayed in the tables, came back when the higher one was retired, and circulated
   for minutes with growing delays. With one retired generation per stripe, two dead generations also revived
   each other. Generations are now monotonic, and that run fell from 752 to 470 bytes per edit.
   The lesson: soft state needs a value that only grows, and a rate limit that holds whatever the logic does.
3. **Withholding parents were forgiven too soon.** After one minute their children returned, and 8
   withholders among 120 peers caused 3 repairs per edit indefinitely. Strikes now last 10 minutes, and each
   delivery forgives a part, so that packet loss does not add up. A root that withholds loses its stripe.
4. **Changing parents lost edits.** The old parent stopped before the new one began. It now delivers for 250 ms more.
5. **Lost announcements** left edits to anti-entropy at 10% loss. The slow announcer now uses the reliable
   stream, for about 5 bytes per edit.

## Not solved

- A peer that crashes silently delays its subtree's next edit by up to 0.5 s, or 2 s if the first announcer
  missed it too. That is 0.03% of deliveries at normal churn and 0.2% at nine times that, so it shows in the
  maximum and not in the p99.
- A member can advertise false delays. Its children leave after a few missed edits, but authors near it may
  keep using a stripe that it roots. The edit then spreads by announcements, in about a second.

## A member that lies about routes

The threat model guessed that such a member delays edits to about a second. In `examples/false_routes.rs` it offers all 64
stripes with rising generations, acknowledges what is sent towards it, and forwards nothing. Simulated, 600 edits, two seeds:

| Peers | p50 | p90 | p99 | Slowest |
|---|---|---|---|---|
| 200, no liar | 53 ms | 73 ms | 83 ms | 83 ms |
| 200 | 0.45 to 0.47 s | 1.6 to 1.7 s | 6.8 s | 9.6 s |
| 100, with 100 edits and one seed | 0.35 s | 0.65 s | 1.6 s | 1.9 s |

The guess held for the median only, and the tail may grow with the community. Nothing was changed.
