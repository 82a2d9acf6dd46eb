# Going back after a lost disk

**Problem.** The replay's checker excuses a wiped or restored peer that shows an older version near a
partition, and one run had 46 such cases. It cannot tell whether they were unavoidable, because it does
not know the peer's sync partners. So the status now lists them, and `bifrost-testbed audit` sorts each
regression by whether a partner, another neighbor or no neighbor had shown the version.

In 6 runs (14 to 32 processes, 114 disk losses) no regression had a current partner, so the stated limit
held. But 22 of 25 had a current *neighbor*, all in seed 102. Both affected peers started within half a
second of a heal. Their three nearest neighbors had been on the other side, and agreed with each other.
A fourth neighbor that differs is awaited only if its pull happens to be running by then.

**Options.**

| Option | Result |
|---|---|
| Pull from all neighbors after every start | Not built. It adds about three rounds of pulls to every ordinary restart, which is the common case |
| The same, only with an empty store | Not built. It misses restored copies, one of the two cases |
| The same, with an empty store or a changed inode change time of `store/format` | Chosen. Copying a file always changes that time; a false alarm, such as after `chown`, costs at most 3 s |

Seed 102 with 32 processes and 32 disk losses a run, on a loaded machine, as regressions with a current
neighbor: 22, 4 and 0 before; 0 and 0 after. The schedule is seeded and the timing is not, so these are few
samples. Seed 106 (40 processes, 6 minutes, 212 disk losses) afterwards had 5 regressions, none with a
current neighbor.

A restored block device keeps the time, and gets the ordinary rule. A peer that restarts inside a
partition without the version still goes back; the alternative is to show nothing until the heal.

## A moment after the pulls

A 30-minute run with 40 partitions still had 40 regressions, and its history did not list the partners. It does now, and
the checker excuses no peer that had a current one. `cargo run --release -p bifrost-sim --example disk_loss -- --peers 100
--side-divisor 6` isolates the case: a sixth of the peers is cut off and edits, and 8 of them are wiped and start between
10 s before the heal and 5 s after it. Every regression in it was avoidable. The peer was ready within about 2 s of the heal,
with all partners from the other side, and often a partner had the version a moment later.

| Rule after a detected disk loss | Regressions in 240 starts, simulated | Time until ready, outside a partition |
|---|---|---|
| A pull from every ready neighbor | 11 and 16 (seeds 1 and 2) | 1.3 to 1.7 s |
| Also await the pulls that advertisements make due | 14 | 1.5 to 1.7 s |
| The same, and 3 s from having enough partners | 0 | 3.6 s |
| **The same, and 4 s from the first ready neighbor** | 0 and 0 | 4.3 s |

The last one overlaps with a long download. A key's first start is exempt, through a file that `join` writes with a new
key. Reading that code also showed that a video requested during the download came from the 3 nearest neighbors alone.

What remains is a peer that gets ready on the wrong side of a partition that lasts, and a heal that takes longer than 4 s
to reach any of its neighbors. I did not repeat the 30-minute run, so I do not know how its 40 cases divide.

## A restore in place

"Copying a file always changes that time" assumed that a restore copies every file. `rsync -a --delete` skips `store/format`, which never changes, so the disk counted as
intact. The audit had such a peer, with one stale neighbor, show version 1 after version 2 within 2.8 s of its start.

| Option | Result |
|---|---|
| Rewrite one file at each start, and store its change time elsewhere | Not built. A crash between the two writes would look like a restore, and a lone founder would then need `assume-current` |
| Compare a file's modification and change times | Not built. They are also equal after a restore that preserves no times |
| Create a numbered sentinel file, record its change time atomically, then delete its predecessor | Chosen. Every crash leaves a valid pair, and every older backup names a file that the restore must create again |

The sentinel rotates at each start and stop, and every minute for backups of a running peer.
