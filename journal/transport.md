# Transport: QUIC for streams, and datagrams beside it

## The problem

The budget is 520 received IP bytes per edit, for everything. A typical pushed edit is about 250
bytes and travels alone, because at five edits a second there is nothing to batch it with. So the
fixed cost of one packet, and of any packet that it provokes, is a third of the budget. The same
socket must also carry gigabytes of catch-up, and open links through NAT.

All figures are from loopback on a busy 32-core virtual machine:
`cargo run --release -p bifrost-transport --example measure`, and `experiments/quic-datagrams`.

## Bytes per message

IP bytes of both directions for one 250-byte message, sent every 200 ms:

| Option | Bytes | Overhead |
|---|---|---|
| quinn stream, default connection ids and ECN | 383 | 133 |
| quinn datagram (RFC 9221) | 380 | 130 |
| quinn datagram, ACK frequency set to 10 packets or 2 s | 381 | 131 |
| Our `Control` stream: 4-byte connection ids, no ECN | 371 | 121 |
| Datagram beside QUIC, 3-byte header and 16-byte tag (computed) | 297 | 47 |
| **Datagram beside QUIC, 2-byte header and 8-byte tag** | **288** | **38** |

Being unreliable does not make a QUIC datagram cheap: it is still acknowledged, in a packet of its
own. The ACK frequency extension changed nothing, because quinn clamps the requested delay to the
round-trip time. Only leaving QUIC removes the second packet. The protocol needs no acknowledgement
of a push anyway, since announcements and anti-entropy repair a loss.

An 8-byte tag rules out GCM, whose forgery bound collapses with short tags. AES-CCM-8 is a standard
mode for that size: a forgery takes 2^64 attempts, each a packet, and edits are signed besides.

The price is a second packet format with its own replay window, no congestion control on that
channel, and the two failures described next.

## What QUIC no longer does for us

**Restarts.** A stateless reset answers only QUIC packets, and an idle link sends none. So a peer
that cannot decrypt a datagram echoes 8 of its bytes, and the sender ends the link that sent them.
The first idea was to treat the echo as a hint, and confirm it with a QUIC ping. That costs a second
round trip, and fails after a NAT rebinding, where quinn drops the ping without a reset.

The same 8 bytes authenticate ICMP port unreachable, which reports a crashed process after one round
trip instead of a heartbeat timeout. Turning on `IP_RECVERR` has a trap: the kernel reports the error
by failing the *next* `sendmsg`, to whatever neighbor, unsent. Without a retry, each dead neighbor
would cost a live one a packet.

**Path MTU.** quinn-udp forbids fragmentation, and nothing acknowledges a datagram, so on a
1,280-byte path every large datagram would vanish for good. We let the kernel fragment.

**Backoff.** Heartbeats do not reach QUIC either. After an outage, the link looked healthy while the
streams waited out a retransmission timer as long as the outage. A datagram that arrives during such
a wait now triggers a ping. The test for it times out without that.

## Ramp-up

Most catch-ups are small and run on a new link, so slow start dominates them. Seconds for a transfer
over an emulated path with a 120 ms round trip and a 50 ms queue, worst of three runs:

| Initial window | 1 MB at 2 Mbit/s | 0.2 MB at 20 Mbit/s | 2 MB at 20 Mbit/s | 20 MB at 20 Mbit/s | 50 MB at 200 Mbit/s |
|---|---|---|---|---|---|
| Limit, without headers | 4.12 | 0.20 | 0.92 | 8.12 | 2.12 |
| 10 packets (the standard) | 4.66 | 0.61 | 1.46 | 8.92 | 3.35 |
| **64 packets** | 4.32 | 0.33 | 1.14 | 8.62 | 3.14 |
| 128 packets | 4.31 | 0.26 | 1.03 | 8.55 | 2.90 |

We expected a large window to hurt the slow path, and it did not, because quinn paces it. 128 gains
another tenth of a second, but a returning peer starts several transfers at once, and this test has
no competing traffic for them to harm. We took 64.

## Handshake

3,877 bytes in both directions, and 0.6 to 0.9 ms on loopback. Three padded 1,200-byte packets,
which QUIC requires, are most of that, so raw keys instead of certificates save code rather than
bytes. MTU probing, session tickets, address tokens and post-quantum key shares are off. A dial to a
silent address sends up to seven padded packets, so the overlay dials only what has answered a 39-byte probe.

## Checked against quinn-proto 0.11.19

| Assumption | What the source does | Consequence |
|---|---|---|
| QUIC packets always set bit 6 | It is randomized by default | `grease_quic_bit(false)` |
| A handshake times out by itself | Only through the idle timeout, which is off | Our own 3 s deadline |
| A restarted peer resets all old links | One reset per 20 ms per endpoint, under a random key | 0.1 ms, and a key derived from the identity |
| Unacknowledged bytes can be read | No such call | Chunks count themselves until quinn drops them |
| Stream priority protects `Control` | Only among written data; `Bulk` can use up the send window and the connection's credit first | No send window, and a connection window above the stream window |
| `close` sends what is queued | It discards it | A link lingers up to 1 s for `Control` |
| The close code always arrives | It is hidden until the handshake is confirmed | Reported as a reset |
| Many small writes are cheap | Each packet searches the chunk list linearly | Frames are merged into chunks of up to 64 KiB |

## NAT

Hole punching needed one new message, because the reachability test already had a way to ask a
neighbor to probe an address. In the first namespace test, the two homes connected without it: both
had sampled each other's address and probed it within the life of a NAT mapping. That holds only
when both lack neighbors at the same time. `bifrost-sim/tests/hole_punching.rs` removes the
coincidence, and there the link forms in 10 of 10 seeds with the request and in none without.

For port mapping, `portmapper` brings about 170 crates. Separate PCP and UPnP crates are lighter,
but would leave gateway discovery, fallback and renewal to us. It tries only UPnP unless a probe came
first, and maps the default route's interface whatever the listen address is, which is why we use it
only with a wildcard address. The mapped port can differ from the one that neighbors see, so a peer
names it in a `ForwardedPort` message. Only NAT-PMP has been tested, against our own server.

## Data behind a gap

quinn held up to 5 MiB of it per link, 3.8 GB for 768 inbound links, and does not report how much. Smaller windows would
limit a first download to a few MB/s per link. Received minus delivered bytes drifts with headers and duplicates, and would
close honest links. So streams are read out of order, and reassembled in memory that counts against the limit of all
links. Data that arrives in order is not copied once more. Flow control no longer bounds one link; the link that holds the
most closes instead.
