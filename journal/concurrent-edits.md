# Concurrent edits

The whole description won or lost. With 5 edits a second to separate lines of one video, 14 to 17% of the saved changes
vanished, and a lost edit had the same status as a kept one.

The author's peer now reapplies an edit that lost. A text CRDT, or a merge that every peer computes, would need no extra
edit, but would show text that nobody signed and would make every peer hold every concurrent edit. Neither was built.

| Design (17 real processes, 500 changes, a loaded machine) | Present | Listed conflicts | Extra edits |
|---|---|---|---|
| Release 0.3.0, 5 a second, three seeds | 413, 428, 428 | none | none |
| **Reapplication**, alternating with those runs | 500, 500, 500 | 0 | 104, 99, 113 |
| Release 0.3.0, 20 a second | 321 | none | none |
| Reapplication, 20 a second | 471 | 29 | 403 |

At 20 edits a second the reapplications themselves collide. All 29 conflicts had the cause `contention`.

## Finding out that an edit lost

Comparing each new winner with the last examined one needs only their common ancestor, which the local history nearly
always has. In two of the three runs above no peer asked for history, and in the third the requests and answers took
1,165 bytes in all. After an absence the history has a gap, and then the text decides first.

A tracking record for each imported row was not built. An importer searches a video's history for its own edits when
another key changes that video. An import of 200,000 rows started no examination.

## Wrong guesses

- **"If the winner has my change, I am done."** One author added a subtitle, a second removed a word of it, and both lost.
  The winner lacked the word, so the second edit seemed included; then the first author's reapplication brought the word
  back. An edit that only the text confirms is now examined again after each reapplication.
- **"Myers's heuristics bound the time."** They do, at about 600 ms for three random texts of 16,000 punctuation marks.
  Comparing content-defined chunks first, with a budget of tokens, takes at most 46 ms on six hostile inputs, and 1 to 3 ms
  on a 2 KB text (through the API, in a development build). A deadline would have made the simulator nondeterministic.
- **"The writes of one examination can go in any order."** A random schedule of kills and partitions lost a change at
  its 96th seed, and left another waiting for good behind an edit that could not be signed. The record of the examined
  winner is now cleared before the entries change. On 2,000 simulated seeds, 77,047 of 77,081 changes were then present, and
  the other 34 were listed conflicts: 24 for contention and 10 for missing history.

## Rejections

A guest that was offline when its edit was rejected got an endorsement from a member that had never heard of the rejection.
Asking a moderator first would stop all endorsements while the moderators are offline, and a revocation for each rejection
would grow every peer's role table for good. Members instead replicate a bounded set of signed decisions, and compare one
digest per day on each new link. The alternatives were not measured.

## Conflicts that merge later

At first every new winner retried the newest conflicts. The audit's rule `change_lost` reported 7 saved reverts and deletions in three
runs of 32 processes that a reapplication had replaced: two edits overlapped, someone reverted the winner, and the loser then merged
cleanly, although the reverting user had never seen it. An overlap with a branch of the same parent now stays a conflict, unless a
revocation removes the winner. If the loser's peer examines its edit only after the revert, the texts still merge: a three-way merge
cannot tell a reverted text from an unchanged one.
