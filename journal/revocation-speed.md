# The speed of revocations

A rollback of 18,798 descriptions took 6.8 to 7.0 s on 20 processes, against a goal of 3 s, and delayed new edits by up to 496 ms.
Removing a moderator with 200,000 fixes took 3.0 s, against 1 s. Figures here are from `benches/rollback.rs --peers 5` under `perf`,
one run each, on 32 shared cores at a load average of 7 to 15. The changes were timed together, so the table attributes gains by thread
and phase, not by change.

## A rollback

A peer must read 120,000 headers and write 18,798 restorations. At an estimated 3 and 30 µs each, that is about 1 s of CPU.

| Cause | Change | Before | After |
|---|---|---|---|
| The moderator read every version three times, and hashed ids on one thread | The last pass reads only changed videos; hashing is parallel | signed after 2.0 to 2.6 s | 1.1 s |
| Each peer read whole histories, in pages of 1,024 keys that missed the block cache | Stop at a valid former winner of generation 0; pages of 32,768 keys | 3.3 s in workers | 2.0 s |
| A small catalog flushed its memtable every 512 KB | 8 MB during a revalidation | 1.6 s in the store's threads | 1.0 to 1.3 s |
| New edits queued behind up to 18 MB of restorations | At most 768 restorations are pending | slowest edit 705 to 970 ms | 99 ms |
| All together | | converged after 5.1 to 6.0 s | 2.9 s |

With 20 peers, three alternating pairs at a load average of 28 to 62 gave 8.2, 7.3 and 7.3 s before, and 9.3, 4.6 and 4.5 s after.

A member still needs 3.4 s of CPU, spread over index seeks, compression and the checksum, so 20 peers on one machine remain limited by
its cores. An archive needs more, because a pack omits body hashes: reading one header decodes all its bodies. A cache of 8 packs serves
walks along parents, which had decoded a pack for each step. One index scan for many videos, and reusing the compressed body, were each
estimated at a tenth of the CPU time, and not built.

## A block of a large target

| Option | Result |
|---|---|
| List the kept ids faster | Not enough: 200,000 ids are 3.2 MB, or 1.3 s for each hop at 20 Mbit/s |
| Let the header refuse records until its pages arrive | [Tried before](revocations.md#a-revocation-that-lacks-a-page): a lost page made peers differ for good |
| **First sign a revocation from now on, then the one for all time** | All peers refuse after 0.10 s, with 300,000 videos and 40,000 members. It needs no new rule of validity |

Backdated records are accepted until the second revocation arrives, which revokes them. Each peer examines the target's videos twice.
The first revocation keeps the future-dated records among the last 4,096 changes. An older one is revoked for some seconds, until the
second step finds it and replaces that revocation. Targets with fewer than 2,000 videos therefore take one step. The second step follows
from the records alone, so a restart needs no stored task.

## A grant

Every new grant started a revalidation of its member's videos, and suspended anti-entropy for a second. No stored version can name a
grant that the peer lacked, so a grant of format 2 now starts none. This was not timed.
