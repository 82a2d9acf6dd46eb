# A falsely reported guest without links

**Problem.** All suspects shared one link a minute at each peer. A guest that a dishonest member had reported, and whose
neighbors had all restarted, competed for it with the ring. With 20 members and 500 other suspects in the simulator, it was
current after 93 s, 93 s, 1,111 s and over 2,400 s (seeds 7 to 10). That broke the 10 minutes of promise 2.

My first reproduction showed no delay at all: the guest started a whole number of minutes after the ring, just as every
member's bucket got its next token.

## Options

A peer without first-hand experience cannot tell that guest from a ring's identity, so whatever admits one admits the other.

| Option | Result |
|---|---|
| Admit suspects that are known only by hearsay | Not built: it is "each peer bans for itself" of `suspects.md`, about 120 MB |
| Signed reports, limited per invite | Not built: a signature proves the reporter and not the offense, and one report locks out one guest. Reports of untrusted members are now ignored, which covers an invite that floods |
| A queue by waiting time | Not built: one round of 500 suspects takes 25 minutes at 20 peers |
| Save the former neighbors | Not built: it fails when they are offline |
| The guest opens another port | Not built: a ring that runs this program would get that for free, and lose nothing |
| A proof of work of fixed size | Not built: a small one is cheap for a ring, and a large one slows every guest |
| An auction without a maximum | Not built: the ring with more cores wins, so the promise would depend on its budget |
| **Work that doubles with each link sold beyond the rate, up to a maximum** | Chosen |

Sold links come out of the same bucket as free ones, so a ring with few cores gains nothing. The maximum lets a large ring
through, but it could change ports at no cost anyway.

An address that offended at the challenger pays the same. Refusing it would bound a large ring, but a suspect loses a link
at its first ignored pause, which can hit an honest guest, and that challenger may be the only reachable peer.

A guest also solves puzzles while it has neighbors, because those may be the members that reported it.

## Results

Simulated, in the scenario of `assert_forgotten_guest_converges` with 500 suspects, except that the reporter restarts too and
serves normally. The wait is for seeds 7 to 10, in steps of 5 s. Links and bytes are for seed 7, summed over the 20 members,
with no honest edits.

| | The guest's wait, s | Ring's links a minute | Received MB a minute |
|---|---|---|---|
| No puzzles | 95, 1,115, 95, over 1,800 | 20 | 1.21 |
| The ring solves none | 5, 5, 5, 5 | 20 | 1.21 |
| It solves on 8 cores | 5, 20, 20, 10 | 26 | 1.25 |
| On 32 | | 78 | 1.51 |
| On 500 | 30, 5, 25, 15 | 1,151 | 7.12 |

With real processes, the setup of `suspects.md` on 12 shared cores and a ring that solves nothing, alternating runs of 150 s
received 963, 987 and 1,033 bytes per edit before, and 2,007, 991 and 948 after. During the run with 2,007 other jobs raised
the machine's load average to 200, and members' p99 staleness was 2.5 s against 0.1 to 0.2 s in the other five.

I guessed 80 ms for a batch of 2^20 hashes and measured 155 ms of CPU time, so a batch has 2^19.

## A steeper price

With doubling, a ring of four cores bought several links at each member before the price stopped it. In the simulator test of that ring, 2 of 6
seeds exceeded 100 links in 3 minutes (87 to 129), and 4 of 6 after the overlay began to prefer fast peers (95 to 133). The price now quadruples.
Then 2 of 10 seeds exceed 100, with 101 and 103. The highest price is unchanged.
