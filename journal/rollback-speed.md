# The speed of a rollback

This entry is about rollbacks by machine-made reverts, which [restorations](restorations.md) have replaced.

Figures are from `benches/rollback.rs` (20 processes, 100,000 edits, 18,771 reverts), as ranges of 3 alternating runs on
an idle machine of 32 cores, unless they are marked *busy*: one run on 12 shared cores with a load average of 40 to 190.
The old code was stopped after 30 s.

| | Before | After |
|---|---|---|
| Moderator has every version | 159 to 165 reverts a second; busy, to the end: 202 s | converged in 9.4 to 12.7 s |
| Slowest new edit meanwhile | 653 to 1,001 ms | 133 to 144 ms |
| Median new edit meanwhile | 48 to 49 ms | 71 to 89 ms |
| Moderator has the winners only, 20 Mbit/s | 13 to 14 reverts a second | converged in 20.0 to 21.2 s |
| Preview of 2 million winners | 50 to 61 s | 2.4 to 3.3 s |

## Causes

1. **One revert at a time,** each with a 5 ms timer, its own custody batch and a write of the cursor.
2. **One round trip per skipped version,** serially, each to 12 neighbors. After 64 the description was deleted, and the
   walk went on at one parent every 2 s. Only the lowest gap was followed, so an honest edit in a higher one was missed.
3. **Only the newest 1,024 stored versions were searched,** with their bodies.
4. **Every revert was pushed as a fix,** ahead of all ordinary edits, at about 1.1 KB per copy. A relay pushes 500 KB a
   second, so one with 8 children carries about 60 reverts a second. This limit is computed, not measured.
5. **Late arrivals went before the backlog,** so a steady stream of edits could keep the backlog waiting.

## Changes

- **Batches of 128, 6 in flight:** planned from headers in a job, signed in a job, one commit and one custody batch each.
  The moderator then needs about 5 s, of which the round trips of 147 batches are about half.
- **Neighbors search their own history.** Fetching parents in parallel would still take a round trip per version of the
  longest chain, here about 5,600. The search costs the neighbor a header per spam version, so only moderators may ask.
- **Compressed answers.** With the winners only and 20 Mbit/s, the command took 19.7 to 20.7 s, and with zstd 11.1 to 11.7 s.
  Convergence gained less, from 22.4 to 23.9 s to 20.0 to 21.2 s: the moderator's uplink needs 16 s for the 40 MB that its
  neighbors pull from it.
- **Pulls instead of pushes** beyond a small budget. Busy, this alone gave 51 to 79 s, with 24 to 26 MB per peer, and the
  moderator sent up to 184 MB, because all its neighbors pull from it at once.
- **A revert travels without its text.** A delta against the spam is the whole text. A search of the history for equal text
  would decompress every spam version, so the summary names the restored version; that costs 64 bytes, and readers gain
  from it too. Bytes per peer fell from 24 to 5 MB. I expected the CPU time to fall with the compression, but it only went
  from 11.0 to 10.3 s per peer (busy).
- **The preview merges the change stream with the log.** Consecutive winners are mostly adjacent there, so it reads on and
  compares positions, and uses the index only after a gap. A scan of whole segments would have to handle winners that
  the cleaner moves meanwhile. An index by signer would change the disk format. I left it on one thread, because a small
  machine has only 4 workers.

## The limit

Signing and fsync no longer matter. A peer needs 0.45 ms of CPU per revert, spread widely: 28% to find and read the held
winners, 16% in the store's writer, 12% in compaction, 10% to read the restored text, 5% for signatures (busy). 20 peers on
32 cores therefore need 5 s, and the moderator's 5 s partly overlap with that. The median of new edits rose, probably from
that load. On the wire a revert takes about 240 bytes, so 18,771 take 1.8 s per copy at 20 Mbit/s.

With a live ring (testbed: 20 honest peers online, 100 identities, 60 s; busy, two runs) the command took 0.6 and 0.7 s for 629 and
627 descriptions, and all peers had converged after 10.1 and 8.8 s. Peers pull only once a second just after a flood.

## Not done

An honest edit that kept a vandal's synopsis stays, or is restored, with that synopsis. A merge by field would need the
bodies of the whole chain, and a scan of the history of every winner of the period.
