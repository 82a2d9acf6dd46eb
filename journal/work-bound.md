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
