# Fingerprints that collide

**Problem.** Anti-entropy compared 128-bit sums of edit ids, and `catalog_digest` was a hash of that sum. Wagner's
generalized birthday algorithm finds two versions of each of 512 videos whose sums are equal, from 51,200 signatures and
a few seconds of one core; `tests/sync/collision.rs` does it. Two peers with those catalogs had equal digests and still
differed after 10 simulated minutes. Role tables compared 64-bit sums, which a moderator can collide even more cheaply.

| Option | Result |
|---|---|
| A secret key per link or pull | Not built. The other side must hash all 2 million winners with that key |
| A periodic salted comparison | Not built. Covering the catalog in 10 minutes lists 18 MB, and `catalog_digest` stays forgeable |
| A Merkle tree over the sums of the 65,536 buckets | Not built. An author picks video ids in one bucket at 2^16 hashes each |
| A Merkle tree over the buckets' contents | Not built. A fingerprint would need disk reads on the event loop, for staged and durable state |
| An elliptic-curve hash or LtHash for each bucket | Not built. 10 MB and two maps to the curve per edit, or 128 MB |
| **The sums, plus one LtHash of the whole catalog** | 2 KiB of memory, and 8 bytes in each response |

The sums still locate differences. The checksum only says that equal sums are a collision, and the pull then lists all
winners once, about 18 MB for 2 million. A false alarm would cost the same, so the store returns sum and checksum of one
moment together, and neither is compared with the children's fingerprints, which an edit in flight can change.

An edit in flight makes the root's sums differ, which hides a collision from that one pull. A collision among other
differences is found by the next pull, so a restored peer can be ready without the colliding author's versions. The
checksum covers 128-bit prefixes of ids, like the store's index, so about 2^64 hashes can still make two edits look equal.

**The expansion.** I first expanded each id with BLAKE3's extended output, at 0.4 µs on my machine. On an idle machine
without AVX-512, bulk writes of 200,000 records on 4 cores fell from a median of 83,800 a second to 66,600 (7 runs each),
because that output is then computed one block at a time on the writer thread. ChaCha12, keyed by a BLAKE3 hash of the
id, has an AVX2 path, and takes 1.2 µs per id on my busy machine, against the 2.3 µs or so that a profile of the idle one
gave BLAKE3. I did not repeat the bulk writes there. AES-CTR took half as long, but needs AES instructions. Without
link-time optimization ChaCha takes 3.3 µs.

**Role tables** are scanned for each range anyway, so they now use BLAKE3 over the sorted ids. With 16-byte hashes
throughout, a restart with equal tables cost 222 bytes, above its test's limit of 200. Ranges and listed ids therefore keep
8 bytes, salted for each pull, and only the summary grew, from 21 to 29 bytes.

The value of `catalog_digest` changed. The alternative was a second field beside one that can be wrong.
