# One bound on the work that a neighbor can cause

## Problem

A payload was any number of messages. One 1 MiB frame of 2-byte `SampleRequest`s from a guest is 500,000 messages, and stalled the
event loop for 8 to 13 s. Each module limited its own expensive requests, but nothing limited cheap ones, or the sum.

## Options

| Option | Verdict |
|---|---|
| A limit on messages per payload, alone | Needed, and free: an honest reliable frame holds exactly one message. But 1,350-byte datagrams carry the same 500,000 requests in 780 packets |
| Drop messages beyond a rate | Not built. Route updates, sync responses and custody use reliable channels and assume delivery, so each of them would need a recovery path |
| Disconnect beyond a rate | Not built. After a pause or a slow commit, an honest neighbor's messages arrive in one burst |
| Charge measured time | Not built. Simulations would stop being deterministic |
| **Defer beyond a rate, with fixed costs** | Chosen. No message is lost, and only a backlog of megabytes closes a link |

The quota has two levels, link and trust level, because keys are free: 112 guests with 4% of a core each would still take all of it.

A first draft served the waiting link with the most tokens. It was wrong on paper already: once the level's quota is the bottleneck,
every link's own bucket refills completely, so all tie and one link wins every time. Start-time fair queueing replaced it.

## Costs

They are estimates by module and size, not by message variant, so that a new variant is charged without anyone remembering to.
The first base cost of a record-carrying message, 100 µs, was too high: a guest's walks no longer reached the relay's own burst limit within
5 s (138 kB of 256 kB), which an existing test noticed. It is 50 µs, about one signature check.

## Smaller holes

- A member that alternated `ForwardedPort` and `Status` added one verified address per pair, until it had all 128. A key now verifies one address.
- With `endorsement_price_bytes` of 1, the trust threshold rounded to 0, and every guest was trusted.
- A datagram key had no limits. It now changes every 2^20 packets, without a message, because the counter selects it. Closing the link
  instead would have cut a busy parent off every 6 hours. A link closes after 2^20 failed tags.

## Invalid signatures on a claimed route

A routed message counted against the neighbor only if its return path was empty, and any sender can claim a path. Blaming the neighbor for
every violation would let a sender disconnect honest relays, and so would a budget of failures per link. Now each relay and the destination
run the same check, which needs only the community id. Delta edits cannot be checked that way, since their result depends on the stored
base. They and history pages remain bounded by the link's quota alone.

## Every kind of message at the highest rate

`cargo test --workspace --test simulation message_flood -- --nocapture` prints these simulated figures, for one seed. It captures one sample
of each variant that a busy community sends, lengthens the lists in some, and has a guest and a member repeat each for 2 s. The victim has
20 Mbit/s, and is the only path between an author and a reader. The work stayed within the quota for every sample, but two other costs did not:

| Flood by a member | Before | After | Change |
|---|---|---|---|
| One custody request | 53,569 writes | 24 | An edit that is already held is not written again |
| One sync request with a response under 4 kB | 10.3 MB sent, 9.5 MB of heap | 1.1 MB, 2.5 MB | Small responses need receipts beyond a quota; before, nothing limited their queue |

Without a flood, the same 2 s have 18 writes. The first version of the test gave the victim no bandwidth cap, and so found the same 73 ms of
staleness for every sample. With the cap, even heartbeats raise it to 113 ms (member) and 149 ms (guest), in the queue of the victim's
downlink. That is now the baseline. Requests for catalog or role data also fill the uplink, as an honest catch-up does: up to 279 ms.

The test does not show the real time on the event loop or on worker threads, since the simulator charges none per message. A role pull
could take 16 MB on each new link, and a neighbor that sends receipts the whole uplink, until [bulk-pacing](bulk-pacing.md). My first bound on sync bytes
overlooked the latter.
