# Torn writes on 4 KiB sectors

**Problem.** The store assumed that a power loss changes no other 512-byte sector. Most hard disks rewrite 4 KiB. With a
disk model that destroys each 4 KiB sector in transit, the second append already lost the first. There were three ways:
entries of the write-ahead log shared a sector; the log's last sector was rewritten after its entries had been released;
and each start rewrote old sectors of which the write-ahead log held only a part. I had expected only the first.

| Option | Bytes written per edit |
|---|---|
| Before | 3,236, 3,236 and 5,348 |
| Pad each entry to 4 KiB | Not built: an estimated 2,700 more, or 1.2 GB a day |
| The same, where the device reports 4 KiB sectors | Not built: file systems on several devices report nothing, and some disks report 512 |
| Repeat the previous entry in a second sector | Not built: nearly the cost of padding |
| **Start each entry at a 4 KiB boundary, and write only its own 512-byte sectors** | 3,266, 3,282 and 3,295 |

The runs are 20,000 single commits on 300,000 videos, alternately, on an idle machine. The rest of an entry's block holds
nothing that is needed, so tearing it is harmless. After each sync of the log, one entry copies the log's last block.

The file now holds about 90 commits instead of 330, so the log is synchronized more often. With back-to-back commits,
p99 rose from about 0.5 ms to about 0.9 ms. That sync runs after a commit is reported, so at 5 edits a second
few edits should meet it. A larger file would undo this, but an earlier release would read only its first 512 KiB.
