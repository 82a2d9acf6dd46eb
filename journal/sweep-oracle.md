# An oracle for the seed sweep

The sweep of release 0.3.0 compared peers with each other, and asked the product whether an edit was valid. It passed 10,000
seeds while concurrent edits lost changes, because peers can agree on a wrong answer. All figures here are simulated.

## The choice

| Option | Result |
|---|---|
| Compare the peers with each other | Cannot detect a rule that is wrong on every peer. |
| Predict the winner from the commands | Not built: endorsements, reapplications and kept lists depend on timing, so it would be a second protocol. |
| **Recompute validity and rank from the records on the disks** | About 400 lines. It cannot judge what peers sign, so separate checks compare each new record with the command. |

To follow a change without a second merge function, every edit of the scenario uses words that occur nowhere else. A passing seed
takes 0.28 s of CPU in the dev profile on a loaded machine (600 seeds). The old sweep took 0.20 s without its role changes (300 seeds).

## Faults that it found

Each has a directed test, except for the last one.

| Fault | Cause |
|---|---|
| A saved change vanished after a crash | Its entry was marked as settled before the examined winner was recorded. |
| An imported change vanished | The search for own imports stopped at the common ancestor, which a restoration or a backfill had stored later. A revoked import got no entry. |
| A partly changed edit lost its other part | Without the history, any change by a reader counted for the whole edit. |
| An accepted proposal vanished | It was closed by the decision, although the accepting fix was lost; or by the decision on another edit of its chain. |
| A guest's earlier edit replaced its later one | The clock was set back between them. |
| An edit stayed `waiting` | An own import on top of it caused no examination. |
| A wiped peer showed a lower version | It became ready before the voucher for a guest's generation arrived. |
| Peers differed for good after a block | The moderator crashed between the writes of the revocation and of its list. |
| A key's role contradicted the validity of its edits | An appointment met a block or an unblock by another moderator. |
| A restored backup doubled a transfer | Every new log counted as unpublished, and was added to the recovered report. |
| A wiped peer stayed `syncing` | It stopped requesting addresses once all its links had been silent, and never learned of a member. My first guess, that it did not dial, was wrong. |
| A guest's conflict was merged over its own later edit | Only endorsed successors counted. |
| A paid endorsement replaced a revoked one | It was published after an fsync, without a second check. |
| A first import had no outcome after a crash | The checkpoint that enables tracking was written after the winner. |
| A removed tag returned | Only the highest successor was searched for undone parts. |
| A removed tag returned with a reapplication | A deletion of the description in between counted as a reader's change of that tag. |
| A backup from between a wipe and the first report doubled a transfer | Only the disk marker showed that the log had been published since, and a restored block device keeps it. Reports now name the logs that they include. Taking the higher counter instead would lose the transfers of every wiped peer that restarts offline. |
| 20 peers stayed `syncing` beside 3 ready members | A syncing peer reported no free slot beyond 6 links, so the third member, which was behind NAT, never dialed it. |
| A rollback kept an edit of its period | The period ended at the request, and the interval at the signing. A losing edit from in between took the arrival time of the winner. The checker was first narrowed for this, which was wrong. |
| A removed tag returned after two reapplications | The edit that added it and the one that removed it both lost, and were reapplied in the opposite order. The remover now reapplies again; the other author may never have seen the removal. |
| A returning peer stayed `syncing` | Four pulls passed the lease around. Each dropped its ranges while it waited, and released the lease to list them again. |
| A reinstated own fix overrode a later edit | Of two own edits of one parent, the higher counted as the later. |

Many first failures were the checker's own. It had to learn that a guest's later pending edit overrides an earlier one, that events
lag behind staged role changes, and that a generation cannot return to a guest without a member.

## Planted defects

`experiments/planted-defects/run.py` plants 34 rules that were rejected in the design. The first run, with 400 seeds for each, detected
32, and 25 of them within 32 seeds. An edit that is wrongly refused never reaches a disk, so the sweep now also checks the verdict on
each crafted edit. An unblock rarely followed a rollback of a future-dated edit, so half of the blocking rollbacks are now followed by one.
The two are now detected by seeds 1 and 63.

## On real processes

The new rank rule of the stress checker first reported 23 falls, in `leaked-invite`. The two edits that I traced were a guest's, and had
honest endorsers at the end; one was shown again within seconds. I infer that those peers held only the ring's endorsement. The rule now
bounds ranks by members' edits, and a guest's edit by the final winner alone. The same scenario showed a moderator that had not signed its
rollback after more than 100 s, because it awaited each silent neighbor in turn. With a limit, it signed after 16 s (one run).
