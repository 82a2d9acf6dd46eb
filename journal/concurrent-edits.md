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
cleanly, although the reverting user had never seen it.

| Option | Result |
|---|---|
| Keep an overlap once it has been found | The outcome depended on timing. A loser that was first examined after the revert still merged, because a three-way merge cannot distinguish reverted text from unchanged text |
| Merge with each intermediate version | Not built. An edit whose parent also lost overlaps each version before that parent's reapplication, and tags never overlap |
| **Compare the merged text with each concurrent change that the winner has reverted** | It needs no state, and replaces the first option. It needs the texts since the fork, so beyond 1 MiB the edit is a conflict |

The seed sweep now reports a reapplication that repeats a reverted change. That rule failed 2 of 8,000 new seeds. The first
version compared only versions above the edit's parent when it could not find the fork, and now starts at the oldest of 16 stored ancestors.

## Losses that only new seeds found

The sweep passed the 10,000 seeds that it had been debugged against. Among new ones, five lost a change silently:

- Twice, an import lost to its author's own edit from a lost disk. Every own winner had counted as just signed, so none started an examination.
- A change was reapplied after its author had removed it, because an ancestor's reapplication lacked it. That version's parent lacked it too.
- A guest became a member while its clock was set back, and its earlier pending edit overrode the later one.
- After a crash, a reapplication was assumed to contain the preceding own edit, which was a conflict. Its text now decides.

The sweep excused a reapplication of an ancestor, which is no longer needed. Its other two allowances stay. Without counting a
successor that was valid once, 18 of 300 seeds fail, and without letting an author's later edit of the same parent override, 16.

## A false report of the replay checker

`saved_change_vanished` pooled the words of all fields. On 8 real processes, two partitioned edits removed the tag `during`, and the winner
also added that word to the synopsis. The checker reported a loss, although the stored winner lacked the tag. It now compares words per field.
Four generated traces at 3,000 edits a minute gave no report even before that change.

## An accepted edit whose parent is reapplied

An edit that a moderator accepted counted as applied while the winner descended from the accepting fix. A later reapplication of its lost parent then reversed it without
a conflict. The author now examines an accepting edit like its own reapplication. One sweep seed found this under an experimental broadcast, and passes with the change.
It has no directed test.
