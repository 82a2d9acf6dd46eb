# Reaching a peer by its key

## The problem

Three features need a specific peer that is rarely a neighbor: a newcomer needs its invite's issuer, a
guest needs a member that it uploaded to, and an author needs the moderators. Two thirds of peers accept
no inbound connection, and transfer reports name no addresses.

## Options

Only the last was built; the costs of the others are estimates.

| Option | Cost | Why not |
|---|---|---|
| Flood the request | every link, per request | Guests must be able to start it, so a ring can too |
| Moderators flood beacons | about 70 B/s per peer with 20 moderators | Does not find trade partners |
| A distance vector per moderator | 800 B per new link with 160 moderators online, and counting to infinity on each departure | The same |
| A DHT | a second overlay | Outbound-only peers still need a relay |
| **A random tree with a budget, then a source route** | about 100 B per visited peer, only on demand | |

A visited peer checks all its neighbors, so 32 visits cover a few hundred peers and 1,024 cover about
16,000. The budget starts at the number of grants divided by 64, and doubles twice on failure. The target
signs the search's nonce, so that fake identities cannot answer in its place. The route is a list of link
ids, so intermediate peers keep nothing that could be poisoned or exhausted. A guest's link may cause 200
bytes a second in the network, after a burst of 100 KB.

## Results

Simulated, 200 peers, with the target outbound-only:

- A newcomer is a member at every peer 0.7 to 1.5 s after its start.
- A paid edit is shown everywhere after 365 ms with a search, and after 185 ms on the known route.

In a 2-minute attack on 1,000 peers (`bifrost-sim run --peers 1000 --duration-s 120 --sybils 500`), the
edits of guests with credit took:

| | p50 | p90 | p99 |
|---|---|---|---|
| Search after the first refusal | 166 ms | 369 ms | 1,712 ms |
| Members announce the attack, and guests keep a route ready; partners below the price are skipped | 126 ms | 227 ms | 1,507 ms |

With 65 such edits, the p99 is the single slowest one. A 20-minute run with 220 gave 136, 338 and 1,434 ms,
so the tail is not only the attack's onset. Its cause is not measured; the likely one is a repeated search
when few of a guest's partners are online.

The same run showed a cost that I had not expected: 54 bytes per honest edit went to routing. I blamed the
searches of 500 fakes that offered their spam for review, and spread those over 10 minutes, which left 38.
Each moderator could also fetch a burst of 200 spam bodies over several hops, so during an attack it now
requests a tenth as many guests' edits. The gain of that last change is not measured.
