# The catch-up of 113 s, and one owner for all missing keys

All figures are **simulated**, one run per seed.

## The problem

A peer on 116 kbit/s that missed 300 edits needs about 22 s. With some seeds it needed up to 113 s of its test's 120.
`cargo run --release -p bifrost-sim --example slow_link -- --runs 60` repeats that test; on release 0.3.0, seed 3411 gives 113.2 s.

## The cause

I first guessed that one flow starved behind the others, on an idle link. But the link was full throughout: it carried 1,639 KB,
of which the protocol saw 570 KB. A count of packets showed 923 KB of duplicate segments on control streams, and one segment 1,532 times.

The fault was in the simulator's transport. A probe timeout removed the oldest packet from those in flight, so its late
acknowledgement gave no round trip sample. Behind a queue, the timeout stayed shorter than the round trip, and each copy was probed
before it could be acknowledged. quinn keeps the packet, as RFC 9002 requires, and the simulator now does too.

The remaining slow seeds were the protocol's fault. A slow listing used up the pull's 1.5 s, or its partner's link closed, and the next pull
requested the same 188 KB while they were in transit.

## Options

60 seeds each. Other parts of the protocol changed after the second row and before the last.

| Build | p50 | p90 | Slowest |
|---|---|---|---|
| Release 0.3.0 | 22.8 s | 32.0 s | 113.2 s |
| The same with the corrected transport | 22.8 s | 28.4 s | 52.0 s |
| One compressed frame per response | 19.6 s | 20.8 s | 35.2 s |
| A downloader that awaits keys in transit until their lease expires; early first requests | 20.0 s | 22.8 s | 31.6 s |
| **It awaits them for 8 more of the waiting pull's own latencies** | 19.7 s | 22.1 s | 23.3 s |
| Also small first requests after a slow listing ([rejected](../experiments/catch-up/README.md)) | 20.6 s | 22.8 s | 28.8 s |
| As committed, `ce4f19d` | 20.1 s | 23.6 s | 27.2 s |

Congestion takes seconds to detect, but a pull whose own partner answers slowly has evidence at once, which a withholding neighbor cannot forge.
The lease remains, since listings and key ranges cannot be deduplicated key by key.

## What it cost elsewhere

| | Before the downloader | With it |
|---|---|---|
| 5% loss (`--kbit-s 20000 --loss 0.05 --edits 600`), 12 seeds: p50 / slowest | 339 / 485 ms | 310 / 540 ms |
| Mass return, the median peer: seeds 1 to 6 | 5.5, 5.6, 5.6, 6.2, 6.0, 5.0 s | 5.6, 6.3, **11.7**, 5.7, 5.4, 5.8 s |

The mass return is `mass_return --peers 200 --edits 3600 --videos 20000 --current 6`. In the slow seed, edits arrived at about the rate of two
uplinks for 7 s before the first peer was done. Commit `ce4f19d`, which also has other changes, gives 5.2 to 7.4 s over 12 seeds, against 4.6
to 6.6 s before: a tenth slower, for a cause that I did not isolate. No peer was ready while stale.

## The wait for a fourth neighbor

Each completed pull started one with the next neighbor, whose first response readiness then awaited. The first request now leaves when
a link opens, so that response arrives with the neighbor's status. A root that differed widely is compared again locally after the download.
The rule is unchanged, and sees more neighbors.

| Mean wait after the third partner | Before | After |
|---|---|---|
| `--kbit-s 20000 --edits 100`, round trips of 20 ms, 24 seeds | 20 ms | 0 ms |
| 5% loss, as above | 74 ms | 23 ms |

At first the peer was ready no sooner: an edit fell between the early listing and the subscription to the push. An early listing is now followed by a second one.
