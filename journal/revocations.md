# Record format 2: revocations in place of reverts

## The problem

In release 0.3.0 a block invalidated nothing that was stored, and a rollback was a cursor on one peer that signed a fix for each
description. Peers that differed after a role change converged by signing again: relay endorsements, republications and
superseding fixes ([blocks-and-rollback.md](blocks-and-rollback.md), [republished-text.md](republished-text.md)). On real
processes, those machine-made fixes buried a moderator's protected fix, spam returned under honest names, and a finished
rollback deleted later honest edits. The common cause was that peers wrote text which no person had ordered.

Now a block, a demotion and a rollback are revocations, and validity is a function of signed records.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Stored bytes | Separate types for format 1, with a migration of each table; or an encoding that extends it | Extension. Format 2 adds enum variants where format 1 had a tag, and postcard encodes an `Option` like a list of 0 or 1 items. The samples of three releases open unchanged |
| Scope of the revoked list | Any id; or only the target's records | The target's. No command needs more, and an index by signer then finds every affected edit |
| When a revocation counts in the epoch | With its header; or with its last page | Its last page. Otherwise a generation could reach the epoch in between, and the restoration would exceed it |
| Grants that an edit of format 1 may use | All of its signer; or those of format 1 | Those of format 1. Otherwise readmitting a key would reinstate its rolled-back edits, and a new member could sign relay endorsements |
| Who adds kept lists to old blocks | Any moderator; or one whose store held the block before the upgrade | The latter. A newcomer has refused the blocked key's edits, so its list would revoke them all |
| Closing an invite | A new record type; or a revocation that covers no record | The revocation, which already has a log entry and an undo |
| Edits in flight during a block | Review all; or all but a blocked author's | At first the latter, because a blocked key can sign such edits at any time. That dropped honest edits under a blocked invite. Now all, with a durable limit of 200 for each block |
| Digest of the role table | One hash of all ids; or 256 buckets | Buckets. A change rehashes a 256th of the ids |

These were decided by reasoning, not measured against each other.

## A revocation that lacks a page

At first the header alone made peers refuse the target's records, while they kept showing the stored ones. If a page was withheld, or lost
with the moderator's disk, the text depended on whether an edit had arrived before the header. In the simulator, a returning peer still
differed after 300 s, and nothing would have ended that.

| Option | Result |
|---|---|
| Cover the whole interval until the lists arrive | Not built. It converges, but one lost page removes all honest edits of the target, and every large block would cause restorations. |
| Refuse records for a limited time | Not built. It needs a timer for each revocation, and another sync of what was refused. |
| Refuse pushed records, and accept pulled ones | Not built. The edits arrive anyway, and the key's role would contradict their validity. |
| **No effect until the last page** | Validity and roles depend on the set of records alone. The seed sweep now withholds pages, and lost its three exemptions for them. |

The cost: edits that the target signs while the pages are in transit are shown, and then revoked. A hostile neighbor gains nothing, since it
could as well withhold the header. After a lost page the key shows as unblocked, and the moderator blocks it again.

## Rejections of a rolled-back moderator

A rejection counts as absent while a rollback by the owner covers its signer and its date. It stays stored, so an undo needs no
message. Listing rejections by id in the revocation would also cover false dates, but was not built.

## Checks in an executable model

An executable model of the rules for one video ran random schedules with these additions. None broke an invariant.

| Addition | Schedules |
|---|---|
| A revocation has no effect, and is not in the epoch, until its separately delivered page arrives | 20,000 |
| A peer keeps no voucher | 20,000 |
| Consecutive own edits become one reapplication that names the last | 10,000 |
| All three, and a conflict for each overlap with a revert | 10,000 |

The third at first reported a lost change: the model's check did not count the later of the combined edits as a successor of the earlier one.
Batches of vouchers and the review queue are outside that model.

## Wrong guesses

- The original of a reapplication needs no endorsement, so an unauthorized one on it seemed harmless too. A property test against a
  plain statement of the rules disagreed. A peer that had seen the endorser's revoked grant would refuse the edit, and one that had
  not would accept it. An attached endorsement must now be valid.
- Versions that a rollback fetched were first judged by their dates. A backdating vandal's older spam was then restored. A moderator
  that was current when the period began holds the version of that moment, so a target's version that it lacks is in the period.
  A rollback without a block starts at time 0 if the target has backdated.
- The arrival of an old version says little, because archives fetch history late. A version now counts as having arrived with the
  first stored version of at least its rank.
- `fix_time = max(now, parent + 1)` let a clock at the maximum exhaust the counter. The clock's share is capped at 2^63.

## Removing a moderator with 200,000 fixes

Four real processes on loopback, release build, on a 32-core machine with a load average of 76 to 88 from other work. Two runs.

| | Run 1 | Run 2 |
|---|---|---|
| From the request until both members have the new role | 1.9 s | 4.1 s |
| CPU of each member in the next 20 s | 6.5, 7.3 s | 8.5, 8.6 s |
| CPU of the owner | 19 s | 24 s |

The goal of 1 s is missed at this size: the owner lists all kept ids before it signs. Each peer then examines every video of the
moderator, although all are kept. A first revocation from now on, without lists, would remove the wait; it was not tried.

## What stays

- A later edit that kept a vandal's text stays valid, since its author signed it. The preview lists it.
- Kept lists stay in memory for good, at 16 bytes an id. A date cannot replace them, because the target chooses its dates.
- Without a block, an interval cannot cover a future-dated edit that the moderator has not received.
