# Storage engine: an append-only log, a small write-ahead log, and an LSM index

## The problem

Two million descriptions of 2 KB must fit in 3 GB, and 432,000 edits a day may write 3 GB, which is
6.9 KB each. Every edit needs its own commit: a peer shows it only once it is on disk, and at five
edits a second there is nothing to group it with. A first download must take 50,000 records a second.

The first store was SQLite in WAL mode, one transaction per commit. It was written in minutes and was
correct, but the benchmark put it at twice the disk and ten times the writes.

All figures come from one 32-core virtual machine (ext4 without a journal) that was also running
builds and simulations, at a load average of 20 to 300. Bytes and sizes are reliable. Times are
inflated by an unknown amount, and each is from one run unless a range is given. The text is passages
of English film synopses, recombined. "Written" is `write_bytes` of `/proc/self/io`.

## Engines

Two million records loaded in key order, then single commits of uniformly chosen videos, before any
history is evicted. The middle rows are bare prototypes (`experiments/storage-engines`): they get
records of 1,202 bytes already compressed, so their load rates and sizes flatter them.

| Option | Disk, GB | Load, records/s | Written per edit, KB | Private memory, MiB | Open after a crash |
|---|---|---|---|---|---|
| SQLite alone, uncompressed (`experiments/sqlite-store`) | 5.9 | 7,000 | 70.8 | 5 | 89 ms |
| Appended log, SQLite index committed every 16,000 edits | 2.7 | 40,000 | 22.8 | 87 | 25 ms, without replay |
| fjall | 2.8 | 46,000 | 10.4 | 172 | 0.8 s |
| fjall with key-value separation | 3.0 | 54,000 | 10.4 | 163 | 1 s |
| **Log, circular write-ahead log, lsm-tree index** | **2.8** | **38,000 to 48,000** | **4.3 to 4.9** | **40 to 48** | **54 to 440 ms, cold** |

I expected the lazily committed SQLite index to be enough. It is not: keys and ids are hashes, so
16,000 edits dirty almost as many different pages in each of three B-trees, and each page is written
twice. Only an LSM tree turns those updates into sequential writes. fjall has one, but it writes each
record to its journal and again to a table, and commits whole pages.

lsm-tree is fjall's tree without journal or threads. With it, a record is written to the log once, and
the log is also the index's journal. The cost is our own recovery and cleaning code.

## Making 1,300 bytes durable

| Method (`experiments/storage-engines`, `commit`) | Written per commit, bytes |
|---|---|
| Append, `fdatasync` | 5,450 |
| `fallocate`d file | 5,370 |
| Overwrite of a zero-filled file | 5,370, plus 1,300 for the zeros |
| **Direct write to a circular file, plus an unsynchronized append** | **2,850** |

A buffered commit writes one or two whole pages, which alone is 78% of the budget. Direct I/O on the
log itself would evict the newest records from the page cache, and those are the bases of the next
deltas. So the direct write goes to a separate file that is never read while the peer runs. Two
caveats: an SSD maps 4 KiB units internally, so its wear falls less than this figure; and where
512-byte direct I/O is not available the store uses buffered writes, an estimated 3.7 KB more per edit.

The latencies of these methods could not be told apart under this load, and without a file system
journal an append is not penalized as it usually is. With 400 processes that commit at the same
instant to this one virtual disk, the median commit took 22 to 24 ms, against 0.4 to 1.0 ms for back-to-back commits of one process.
A commit is already one write and one flush, so latency runs need fewer peers per disk.

## Compression

Descriptions of 2,846 bytes, one at a time. Dictionaries were trained on the other half of the corpus.

| Codec | Bytes | Compress, µs | Decompress, µs |
|---|---|---|---|
| lz4 | 2,143 | 14 | 2 |
| zstd -1 | 2,007 | 14 | 5 |
| **zstd 1** | **1,406** | **19** | **8** |
| zstd 3 | 1,402 | 25 | 9 |
| zstd 9 | 1,371 | 92 | 9 |
| zstd 3, 16 KiB dictionary | 1,184 | 26 | 8 |
| zstd 3, 110 KiB dictionary | 1,117 | 23 | 8 |

Levels above 1 buy nothing on texts this short. The store first used level 1, and later gained a dictionary
that each peer trains on its own catalog: see [dictionary.md](dictionary.md).

Storing the wire's compressed bytes would save the largest CPU cost of a download, about 15 of 43 µs
per record. But the wire compresses whole pages, which is smaller than per record, and on a home link
bytes are scarcer than CPU. Instead, bulk commits compress on other threads, and the next commit
is compressed while the current one waits for the disk. Alternating runs gave 25,600, 32,000 and
24,800 records a second without that overlap, and 35,100, 29,900 and 47,000 with it (load average 70).

## Replay without reads

Applying an edit needs the index entry that it replaces. Looking up 16,000 of those on a cold disk
would take seconds, so each frame carries that entry, about 45 bytes, and replay only writes. This also
makes replay idempotent, so the index and the checkpoint need no common atomic commit.

## Cleaning

With the history budget full, the cleaner's copies are the largest cost:

| Popularity of videos | Written per edit, KB | Per day, GB |
|---|---|---|
| Zipf, after 1.5 million edits | 6.8 | 2.9 |
| Uniform, edits 864,000 to 1,080,000 | 10.7 | 4.6 |
| Uniform, edits 1,080,000 to 1,296,000 | 9.4 | 4.1 |

Uniform edits missed the target: every segment is then about a quarter obsolete, so freeing one byte
copies three. Half of the rest was the index, which leveled compaction rewrote 11 times. Two changes followed. These
figures are from bulk commits, so they lack the 1.3 KB of the write-ahead log:

| Written per uniform edit, KB | Before the budget is full | Worst day after that |
|---|---|---|
| With the [dictionary](dictionary.md) | 3.4 | 6.8 |
| And tiered compaction | 2.1 | 4.9 |

Seven flushed memtables become one run, which stays as it is until the runs reach half the size of the last level. Then
everything is merged. The price is about two more runs per range scan, and a second copy of the index during that merge.
lsm-tree has no public tiered strategy, so this uses its hidden `PullDown`; the version is pinned, and a test covers every level.

I also considered storing edits as deltas against an earlier version. That should write less still, but a corrupt or
evicted version would then take others with it.

Greedy cleaning alone could also delete a version that was
superseded a second ago, which a revert needs; hence the two protected epochs.

## What reading the sources and testing changed

- lsm-tree writes a hash of its manifest but does not check it on opening, and leaves incomplete tables
  behind after a failed write until the next open. The store does both itself.
- It holds its version lock during five syncs, which stalls readers. Checkpoint intervals are
  randomized, so that peers on one disk do not stall together.
- After a failed `fdatasync` Linux marks the pages clean, so a retry alone would report false
  durability. The test for this fails if the rewrite is removed.
- The index stores each winner's version. Without it, the repair of a corrupt record could not tell an
  older copy from a newer one.
- Retained edits were first stored as a second copy. That doubled the disk of an importer and its
  custodians (586 against 300 MB for 200,000 rows), so they are now a pin of about 30 bytes.
- The model test found that a staged winner put its durable predecessor out of order in the history.
