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
