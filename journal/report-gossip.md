# Getting reports to the peers that need them

## Problem

A viewer needs the reports of its uploaders, which are rarely its neighbors and are offline 60% of the
time. Reports should cost about 15 bytes per edit, which is 75 bytes a second. Flooding is out: one 4 kB
report from each of 16,000 online peers an hour would be 18 kB a second. That is arithmetic; it was not built.

Figures are simulated unless stated, one run each (`report_gossip` example; the manual's page on reputation at commit 4cf826f has the method).

## Options

| Option | Result |
|---|---|
| 3 replicas on the reporter's neighbors, and a random search of up to 160 peers | Built first; its code is at commit 4973569. It works up to a few hundred online peers |
| A DHT with its own connections | Not built: each step would cost a 4 kB handshake |
| A ring of extra links between members | Not built: heartbeats and repair under churn, for a job that is not urgent |
| **Walks towards the reporter's key over existing links** | A relay sees some hundred others within two links, so two walks to one key meet |

| Peers, uploaders each | Reports held | Random search | Walks |
|---|---|---|---|
| 40,000, 10 | history, after 5 minutes | 16.5% | 92.6% |
| | offline reporters, after 2 minutes | 7.3% | 85.6% |
| 1,000, 100 | history, after 95 minutes | 59.7% | 99.7% |
| | IP bytes per edit | 43.5 | 32.6 |
| 1,000, 10 | history, after 95 minutes | 99.9% | 99.9% |
| | share of the reporters' bytes that they cover | 97.5% | 87.4% |
| | IP bytes per edit | 15.8 | 11.7 |
| | messages per peer in the first 5 minutes | 52 kB | 87 kB |

So small communities pay with older reports and a higher one-time cost. In the default trace of 1,000 peers, report
messages are 3.5 bytes per edit, and 6.3 with 500 fakes that run the honest protocol (180 s each).

A holder keeps its key and its disk, so it is useful again when it returns, and nothing is handed over when it
leaves. A version is the sum of a report's totals, so the nearly empty report of a wiped peer cannot replace the one that
it must recover. Deltas come from a digest of the viewer's copy. The earlier stored delta fitted only the previous
version, and whole reports were its largest cost.

## Parameters

`experiments/report-walks` replicates once on a random graph of 4,300 relays, redraws the graph, and looks up.
A *hint* is a relay at three links whose key is near the receiver's.

| Hints per link | Replicas | Lookup targets | Found at once | In 4 attempts | Steps of a replication |
|---|---|---|---|---|---|
| 0 | 10 | 10 | 95.3% | 97.2% | 24 |
| **0** | **10** | **16** | 98.3% | 98.6% | 24 |
| 0 | 16 | 16 | 99.3% | 99.4% | 38 |
| 2 | 10 | 16 | 98.3% | 98.3% | 27 |

Longer lookups cost only on a miss, and give what hints would.

## What failed

- **Treating every dialed neighbor as reachable.** Peers behind NAT that one neighbor had reached by hole punching
  became targets that no other walk could find. Only a peer's own status counts now.
- **Chasing departed relays.** All former neighbors of one announce it for some seconds, and a walk went from each to the
  next. It now lists the relays that were announced but not linked.
- **Crowding the best-linked relays.** They ran out of the guests' budget. Ties now go to the neighbor with the fewest links,
  and the budget grows with the links. This and the previous change together took offline reporters from 95.3% to 99.9% at
  5,000 peers, but only from 82.0% to 85.6% at 40,000, where longer lookups and fewer retries changed too.
- **Retrying missing reports eagerly.** The first version of the benchmark on real processes gave each peer 200 uploaders
  that did not exist. Their lookups cost relays 2 to 4 MB each, and viewers held only 95.8% of the real reports after 2 minutes,
  with guests missing most. Retries are now rare. That has a price: with 100 uploaders each, the history after 5 minutes fell from
  95% to 84%. The benchmark now pads its reports with uploads, and was not rerun with the absent uploaders.
- From the random search, still valid: an offer is no proof that its sender holds the version, and adding local increments on
  top of every recovered report lets two machines with one key raise each other's logs without end.

## Offline and failed reporters

At 40,000 peers 14% of the offline reporters were not found, where the model predicts 2%. My guess was that near links cluster, so that
two short walks overlap less than on a random graph. Replicas now grow to 16 and lookups to 56 targets with the number of
members. Small communities pay nothing for that, and a lookup still ends 3 targets after the first holder.

The original workload had not finished its first third after 17 minutes on a loaded machine, so I shortened it to one download for each
peer that is online at the start. The old parameters were not run on that, so the two figures are no direct comparison. Seed 1 gave 97.0%, and
lookups failed almost as often with 10 copies online as with 5. On seed 2, with 97.2%, I therefore split the viewers: 2.7% were not connected
to the overlay, probably because all 4 addresses of their ticket were offline. The others found 99.9%.

A test on real processes failed in 4% of its runs: both early lookups went to a reporter that had just been killed, and the third
followed after 10 minutes. More retries would cost bytes for every uploader that never reports, and acknowledging each step would
add a packet to each. Instead a peer keeps a step until its neighbor's next packet, and reroutes it if the link fails. The test then passed 48 of 48 runs.

## A wiped reporter that trades before it has a link

Its new report could exceed the old one's version, and replace it everywhere. Letting holders refuse a report with a lower counter
would make viewers fetch it again and again. So the reporter signs nothing until it has searched among ready neighbors, and holders return
a displaced report. At first every peer with an empty log waited 10 s. That raised the report messages of a simulated run of 400 peers
from 2.2 to 4.6 bytes per edit. Now only a peer with a replaced disk or an unpublished stored log waits, and they are 2.3.

## Open

With 100 uploaders each, the aim of 15 bytes per edit is missed. Half of the 33 are reports sent over one link, and 32 of a
pair's 38 bytes are its partner's id. Shorter ids need a new signed format.

## The comparison's rise from 371–383 to 408–431 bytes per edit

The comparison measures 20 s, starting about 25 s after the peers do. Each peer renews its report's replicas once, 30 s
after its first link, and a peer with a new log looks for its own report after 26 and 80 s. Simulated, one seed:
`bifrost-sim run --peers 400 --online-share 1 --outbound-only-share 0 --catalog-size 500 --duration-s 20 --corpus FILE`.

| Version and options | Bytes per edit | Of which report messages |
|---|---|---|
| Before walks (`6efc9a1`), `--warm-up-s 20` | 359 | 0.0 |
| 0.2.0, `--warm-up-s 20` | 489 | 104.4 |
| The same with `--uploaders-per-peer 0` | 360 | 0.3 |
| 0.2.0, `--warm-up-s 40` | 361 | 0.2 |
| 0.2.0, `--warm-up-s 60` | 364 | 11.1 |

So the steady rate is unchanged, and the rise is about 14 kB per peer and start. Real peers start over several
seconds, so the trace holds only part of it: 28 bytes of report messages per edit in one run on an overloaded machine.
I left the renewal in place, since it keeps the replicas at the relays where lookups go.
