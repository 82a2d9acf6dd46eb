# The wire form of an edit

## Problem

An edit is about 2,200 bytes, and most edits change a few words. After the body, the header dominates: video id,
author, parent, body hash and signature are 180 bytes.

## Choice

The signature covers the whole description, so the wire may leave out whatever the receiver can rebuild.

| Field | Whole | Packed |
|---|---|---|
| video id, parent id, counters, anchor | 56, or 240 with an anchor | 8: prefixes of the base's key and id |
| body hash | 32 | 0 |
| author | 32 | 4 for a member, 1 for the base's author |
| timestamp | 6 | 2 to 5, as a difference |
| signature | 64 | 64 |
| body | about 2,000 | a splice, or a zstd frame with the base as its dictionary |

A changed word packs into under 100 bytes. Over the public workload on film plots, a push averages 240 to 270
bytes by seed (simulated), of which new videos and rewrites are about 60.

A zstd frame has about 20 bytes of overhead for a small change, and a splice has 5. So the smaller one is sent,
and zstd is tried only above 24 changed bytes. The fields are joined with a byte that UTF-8 never contains,
because length prefixes would turn one change into two.

Short references are not salted. A reference that resolves to the wrong base or key makes the signature check
fail, and the receiver asks for the whole edit. So a chosen collision costs one round trip, and only an invalid
*whole* edit proves that the sender is at fault.

## Second round

Record format 2 did not grow the push: its message averaged 231, 201 and 220 bytes for seeds 1 to 3, against 232, 201
and 219 in release 0.3.0. [text-model.md](text-model.md) has the method and the largest gain. The rest:

| Option | Gain | Kept |
|---|---|---|
| One byte of flags in place of six tags and lengths | 5 B for a member's edit (calculated) | Yes |
| Several splices | None on the public workload, whose edits change one passage. Three changed words take at most 16 B | Yes |
| A large revert refers to the base's parent | 0.2 to 1.0 B per typical edit (simulated); all the text of a reverted rewrite | Yes |
| A reapplication names its original by 2 bytes | 1.92 to 1.28 MB of broadcast messages, for 300 edits of one video in a minute on 24 peers (simulated). The public workload had no reapplication | Yes |
| A prefix for the key of a guest seen in the last 10 minutes | At most 2.9 B (calculated: 19% of the edits, 52% of which would qualify, save 29 B) | No |
| Half-aggregating the endorser's signature | 6 B (calculated) | No |

I had rejected references for reverts, because peers that were offline skipped the restored version. Such a peer asks
for the whole edit, which costs a round trip. So a revert uses the reference only within 2 minutes, and only to
replace over 64 bytes. References to originals raised those retries from 33 to 88 of 10,250 pushes. They are
used only for an original that the sender stores and that is under 10 s old, since an older one probably lost across a partition.

Guests' prefixes were not built. Relays forward the same bytes to all, so each peer that missed the guest's last edit
would need a retry, and about a tenth of all edits would risk one. Half-aggregation was not built either: the
receiver could not recover the two signatures that a stored record consists of.
