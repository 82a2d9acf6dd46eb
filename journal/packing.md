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

## Not built

- **A dictionary** was built as an experiment, and lost: see [dictionary.md](dictionary.md).
- **Reverts as references to an old version.** Peers that were offline skipped that version.
