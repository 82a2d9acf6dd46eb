# The simulator

All figures here are simulated. CPU times come from a shared 32-core machine with a load average of
100 to 380, so they are rough.

## Problem

1,000 real processes fill one machine and then measure its run queue, not the protocol. They also
cannot repeat a run, and need minutes for a fault that lasts minutes. The target is 40,000 peers.

## Choices

**Packets, not messages.** With deltas, an edit is about 240 bytes of messages and 100 bytes of
headers, acknowledgements and handshakes, so a model that counted messages would miss 30%. The model
has every packet, with a small copy of QUIC's loss recovery. Running the real QUIC stack was not tried:
it draws its own random numbers, and would add cryptography to every packet. The first model guessed
47 bytes of datagram overhead and a window of 10 packets; the transport has 38 and 64.

**Windows of 10 ms instead of one event queue.** No packet is faster than that, so peers are
independent within a window. Events sort by time, sender and the sender's counter, which does not depend
on the thread that ran first. Each peer has its own random stream. A test compares every counter of a run on 1
and on 3 threads. The cost is a barrier 100 times per simulated second: on an overloaded machine each
barrier waits for the slowest descheduled thread, and 32 threads got 2 to 4 cores.

**A log with indexes as the disk.** A crash truncates the log and rebuilds the indexes. An entry is
24 bytes and points to a shared copy of the edit. The first version reused the positions of lost
entries, which the store's contract forbids; lost entries now stay as gaps.

**A signature cache in `bifrost-record`, off by default.** At about 50 µs for each check, 16,000 peers
would spend 0.8 s on each edit. Faking signatures would be faster still, but then tests of forged
records would prove nothing. The cache holds only valid (key, id, signature) triples.

**Half of the fault kinds for each seed.** The idea, from swarm testing, is that frequent wipes
and partitions would otherwise hide the states that other faults need. It was not compared with using all kinds.

## What it found

| Finding | Seeds | Cause | Fix |
|---|---|---|---|
| A founder with a deleted store showed an empty catalog | 22 of 300 | Its ticket had no address, so it took itself for a new community and was ready at once | The ticket gains the first neighbor's address |
| No convergence after a block | 7 of 20,000 | The invalid winner cited a valid fix that no member had, and superseding it could have buried that fix | A moderator supersedes it once the fix has been missing for 2 minutes |
| Route updates multiplied until memory ran out | 10 of 1,700 | A stripe remembered one retired generation, so two dead ones revived each other; and each update caused two more | Generations are monotonic, a new parent must be nearer to the root, and urgent updates are paced |
| An edit made on waking took 2 to 14 s to spread | 15 of 16, in a scenario test | Its push went to a dead link. Custodians then accepted it silently, which left only periodic anti-entropy | A custodian advertises a winner that no push delivers within 800 ms; now 2.8 s at most |
| Role lookups took over a third of the CPU time at 40,000 peers | profile | A scan of 400 moderators and two range queries for each lookup | A cache in `RoleTable` |

The route storm first appeared as a test that never finished. The search now checks packet counts
after every window; a check every 5 simulated seconds came too late. Three fixes were tried, on 2,000 or 3,000 seeds:

| Attempt | Failing seeds | Packets in 2,000 seeds |
|---|---|---|
| A token bucket on immediate subscription updates | 1 | |
| The same, plus a hold-down when two peers choose each other | 1 | |
| Both, plus four retired generations per stripe | 0 | 21.74 million |
| The bucket and four retired generations | 0 | 21.76 million |
| The fix above (kept; measured on a denser overlay) | 0 | 22.12 million |

The hold-down was a wrong guess, made from the code alone. A log of every route change showed the two
generations at once.

One check was wrong: it expected edits to become saved in a community whose other peers were blocked
(155 of 3,000 seeds). Blocked peers are no custodians, by design.

## Cost at scale

| Run | CPU time | Peak memory | Result |
|---|---|---|---|
| 10,000 peers and 125 fakes, 60 s, about 16 links a peer | 708 s | 4.5 GB | converged; members' p99 114 ms; guests' p99 1.9 s under attack |
| 40,000 peers and 500 fakes, on the denser overlay | stopped at 1,643 s | 11.8 GB | still in the warm-up; the machine was needed for other runs |

The protocol takes most of that time, not the simulator. During the setup at 40,000 peers, choosing parents
was 31% of the profile, since every closed link reconsiders all 64 stripes, and choosing neighbors was 20%.
