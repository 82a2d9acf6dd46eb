# Custody totals, and edits that wait

**Problem.** A custodian limited only the rate. One guest that asked for custody of 16 KB edits twice a second stayed
within it, which is 2.8 GB a day that may never be dropped. Honest rewrites of a few videos also grew a peer past its
`disk_limit`.

## Which total

Guests' keys are free, and any finite pool can be filled. The question is what filling it costs a ring. The figures are
calculated for one custodian; the last row is also a unit test.

| Option | Addresses with which a ring leaves a newcomer no room |
|---|---|
| One total for all guests, or one per key | 1 |
| A fixed 512 KiB per address, of 512 MiB | 1,024 |
| 1/512 of the free space per address, at least 32 KiB, of 256 MiB | about 1,900 |
| **The same, with another 256 MiB reserved for those first 32 KiB** | over 10,000; after 500, a newcomer still gets 190 KB |

Expiring unendorsed edits would free the pool, but it breaks the first promise.

A request for custody leaves before the endorsement exists, so nearly every honest guest's edit is first charged as
unendorsed. In a community of four, a guest would have used up that total after 250 edits. The charge therefore moves to
the larger pool once the edit is valid.

A refusal for lack of room is a message of its own. The ordinary refusal starts the guest's throttle, after which the
guest asks the same nearest custodian again.

Imported winners cost a custodian no extra disk, but are charged in full, because they do once they are superseded. So a
peer with a tight `disk_limit` refuses most of a large import. Edits that release 0.3.0 retained are in no total; the stop
at 90% of `disk_limit` covers them.

## Requests by holders

The first version let every holder request endorsements unless it saw an attack at that moment. That was wrong: a ring's
queued edits reach custodians after the attack. Simulated, 285 edits of the backlog were shown, where the test allows
70. Holders now make no request for an edit that waited when an attack began, arrived during one, or was over 10 s old on
arrival while members were reachable. Those still go to review.

## Renewal

| Option | Result |
|---|---|
| Each holder checks the other three | Not built. Most are offline or accept no link, and silence does not show a lost disk |
| Each holder keeps 3 copies among its current neighbors | Not built. Neighbors change with every session, so copies would multiply until every peer had one |
| **A copy for each neighbor that reports a lost disk, and one more per holder at 1, 4 and 16 days** | A proposal survives the loss of all four disks in turn. Age alone gives at most 32 copies |

## Archives

A holder offered its edits once per link, so an edit that lost in a partition too short to close links could miss the
archive. Offers now repeat 15 s after new edits. Few holders are an archive's neighbors, so an archive also fetches the missing
ancestors of new winners. An edit that lost, and whose holders never link to an archive, still stays on those four only: an
offer along a route would need a search for moderators by every holder, and its answer is not authenticated.
