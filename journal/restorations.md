# Applying a revocation at every peer

A rollback used to be one signed revert for each description. Every peer received them all, and they outranked honest work.
Now each peer derives the result from one revocation. Figures are from `benches/rollback.rs` (20 processes, 100,000 edits), in 3
alternating runs on 32 idle cores.

| | Reverts (release 0.3.0) | Restorations |
|---|---|---|
| All peers converged | 10.0 to 12.6 s | 6.8 to 7.0 s |
| Received per peer | 4.5 to 4.7 MB | 43 to 47 KB |
| CPU per peer | 8.0 to 8.6 s | 8.3 to 8.6 s |
| Median / slowest new edit meanwhile | 63 to 83 / 133 ms | 53 to 58 / 496 ms |

The aim of 3 s is missed. The moderator's peer takes 2.1 s to list, preview and list again before it signs. After that, 20 peers
read every header of the affected videos on the same 32 cores. Two later changes (one examination of a video for all keys of an
invite, and one index lookup fewer for each version) have not been timed.

## Decisions

- **A verified edit carries the generation under which it is shown.** Every caller that builds on a winner then signs the right
  generation, without a second value to pass along.
- **One index entry for each signer of each stored copy.** With 2 million videos the index grows from 278 to 342 MB. A tag in the list of
  changes would be smaller, but each revocation would scan the catalog; it was not built.
- **A revoked winner stays in the store until its replacement is known,** and reads check it against the roles meanwhile. That needs no
  second durable state for "unconfirmed" restorations, and reads of other videos do not wait.
- **A member's generation needs no signature on its own link,** which is authenticated. Vouchers are signed only for relaying through
  guests, 256 videos at a time, and are never stored.

## Wrong guesses

- Reading each key's edits separately was quadratic: 500 keys of one invite each read the 5,600 versions of the most popular video. The
  videos of all keys are now listed first, and read once.
- After a partition healed, a member that first pulled from a guest took the epoch, although other members had the generation. Every peer
  then showed a second new version. Members now serve no such claim for 30 s after a role change.
- A block with a kept list can make edits valid, so every peer read the history of all 200,000 videos of a removed moderator. A video at
  generation 0 has no higher edit in its history, so only its winner is read now.
- A moderator without history fetched the remaining edits one request at a time: 23 s at 20 Mbit/s on a busy machine, and 9 s with four.
