# Converging after a block, and rolling back

## The problem

No peer may show an older version after a newer one, and all must converge. A block breaks the easy route
to both: one peer accepted the vandal's edit before the block, and its neighbor refuses it after.

## When to repair

| Option | Cost |
|---|---|
| Scan the catalog on each role change | 2 million reads on every peer per block, or an index by signer |
| The receiver tells the sender what it refused | a new message in both push and pull |
| **The sender notices when it is asked for an invalid winner** | one role check per served record |

A difference in winners always leads anti-entropy to request the record, so the last option misses
nothing, and costs nothing while all agree. A member signs its relay endorsement as it serves, and does
not store it: storing would rewrite every record of a blocked importer, and hide who had endorsed it.

## False reports

A guest's report is a header with no body, so it cannot bring text in. Going through what it could still
do gave four rules:

- Anyone could make members republish. So the header's sponsor must once have had a role; a guest attaches
  the grant if it came from a moderator who was removed since.
- A header with `edit_number` near 2^64 would make the member exhaust the counter, and freeze the
  description. Members follow jumps up to 1,000; beyond that a moderator's fix resets the counter.
- A removed moderator could sign a fix in the *current* term with the largest `fix_number`, which was never
  valid anywhere, and exhaust that counter too. A reported fix must lie in a term that named its author.
- A header that cites a newer valid fix would make a lagging member bury that fix under older text. I
  refused such reports outright. A random fault search then found the case where that never converges:
  the fix's author is wiped, and only the reporter has it. Now the reporter also sends the fix, and a
  moderator supersedes the version if the fix has not arrived after 2 minutes.

A limit per member would multiply by 16,000, so all members count each other's republications in one
replicated bucket. In the test, 4,000 false reports in 20 seconds cause at most 700.

## Rollback

- **Reverts are unprotected fixes.** An ordinary revert fails against an exhausted counter, and loses to
  each higher spam version that is still in transit. The price is that an honest edit concurrent with the
  revert loses, and that later edits carry an anchor.
- **A rollback is a cursor** in the moderator's stream of winners, not a list. The same code then handles
  the past, a restart in the middle, and late arrivals. It first ran from the oldest winner, so in a
  freshly imported catalog the spam came last; the past is now examined from the newest.
- **Time is the moderator's time of receipt.** A vandal can backdate its edits. See
  [rollback-period.md](rollback-period.md) for where that is not enough.
- **The restored version is the highest clean one, not the parent.** The vandal chooses its parent, and
  could point at an old or a pending version. Parents only show where the moderator's history has a gap; see
  [rollback-speed.md](rollback-speed.md). Versions of other blocked keys are skipped too: otherwise rolling back one key
  would republish the next one's spam under the moderator's name.

## Review

Flooding pending edits to reach the moderators would hand a ring the broadcast. Holders offer ids, and
moderators request at their own pace. A decision is the answer to a later offer, so it needs no
replication. The first version lost decisions: accepting a proposal outranks it, and an author that was
offline then stopped offering it. An author now keeps offering its own proposal until it has the decision.

## Corrections that outlive a restart

A revert without its parent was retried from memory: at most 1,024, for a day, and not after a restart. In each case a
description that the rollback had deleted stayed deleted. Each such revert now has a row with the reverted and the
restored edit. Ids alone would be smaller, but the history budget can evict those edits. The row is durable before the
revert is signed, because a revert is pushed before its own commit. So the row cannot name the revert, and recognizes it
as this peer's fix on the reverted version.
