# Getting reports to the peers that need them

## Problem

A viewer needs the reports of its uploaders, which are rarely its neighbors and are offline 60% of the
time. Reports should cost under 15 bytes per edit, which is 75 bytes a second. Flooding is out: one 4 kB
report from each of 16,000 online peers an hour would be 18 kB a second. That is arithmetic; it was not built.

All figures are simulated, one run each (`report_gossip` example; docs/reputation.md has the main table).

## Choice

The reporter leaves 3 replicas. A viewer subscribes at its neighbors and then searches with a growing
reach. Offers of about 20 bytes come back on every path, and the report on one. A version is the sum of a
report's totals, so the nearly empty report of a wiped peer cannot replace the one that it must recover.

## What failed

- **Offers without a hop count.** Relays offered a version to each other and then fetched from each other
  in a cycle, at 4 seconds a timeout. Four of the delivery tests failed on some seed below 150. Offers now count
  their relays, and a fetch waits only for a source that is closer to a holder. Then 101 seeds passed.
- **Treating an offer as proof that its sender holds the version.** One false offer of the highest version
  silenced all later real ones. Only a transferred report counts now.
- **Ending a search at a relayed offer.** Its source may have left. Only a stored report ends it.
- **Adding local increments on top of every recovered report.** Two machines with one key would raise each
  other's logs without end. That is done once per run.
- **Sending offers of updates only in packets that leave anyway**, past a small budget. It was meant to
  save headers. With 300 peers, 10 uploaders and 6 downloads an hour, IP bytes per edit went from 26.9 to
  29.1, and message bytes from 17.2 to 22.1. A likely cause is that late direct offers lose to relayed
  ones. It was reverted.

## Open

The budget holds with a fixed history (2.3 bytes per edit), but not with 6 downloads per peer and hour
(28, and 61 with 100 uploaders each). The message bytes per edit of such a run, with 300 peers:

| Whole reports | Offers | Deltas | Searches | Subscriptions | Fetches |
|---|---|---|---|---|---|
| 7.7 | 4.0 | 1.8 | 1.2 | 1.2 | 0.4 |

Headers add about 10. A peer keeps only the last delta, so a viewer that skipped a version, or a relay
without the base, takes the whole report. A chain of deltas, and not announcing changes below a few percent
of a report, are the next things to try.

Among 16,000 peers with 10 uploaders each, searches found 17% of the reports in 30 seconds. A peer
connected to its trade partner gets the report directly, so the torrent adapter dials partners. Transfers
that are logged through the API have no such help. Looking the reporter up by key would give them that.
