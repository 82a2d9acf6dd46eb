# A black-box testbed without root

## Problem

The promises are about what clients see while real processes fail, and the targets assume wide-area
delays. Both must be testable by anyone with a Linux account, in CI too, and at 1,000 processes.

## Delays and faults on the network

| Option | Verdict |
|---|---|
| `tc netem`, or a TUN device in a network namespace | Not built. It needs root or unprivileged user namespaces, which many CI containers refuse. |
| A delay hook inside the peer | Not built. The test would then trust the code under test for partitions and byte counts. |
| One wildcard UDP socket with `IP_PKTINFO` | The first plan, dropped before it was built: it listens on every interface, and all peers share one receive buffer, so one peer's download would drop everyone's packets. |
| **One loopback socket per peer, as a 1:1 NAT** | Chosen. It costs one descriptor per peer, and the flag `--advertise`. |

Each delay counts from the kernel's receive timestamp, so a worker that is scheduled late adds nothing
unless it is later than the whole delay. The emulator's byte count agrees with the peers' own: 42.22 MB
against 42.22 MB on 50 peers, and 17.23 GB against 17.23 GB on 1,000.

Its lag is the machine's. On 32 cores shared with compilers, p99 lag was 5 ms at load average 52, 114 ms at
120, and 1,270 ms at 90 to 190 with 52,000 packets a second. The peers' mean run-queue wait in the last run was
only 12%, so that figure alone would have passed a useless run: the report prints both.

The first version had one worker thread per 128 peers, sized for throughput. But an edit is a burst, and a busy
scheduler delays a thread that works long at a stretch. Two simultaneous runs of one 200-peer trace, at load average 190
(one pair of runs):

| Peers per worker | Lag p99 / max | Staleness p99 that it reported |
|---|---|---|
| 128 | 59 / 158 ms | 268 ms |
| **16** | 12 / 58 ms | 214 ms |

What it cannot do: forward ICMP, or model symmetric NATs.

## Ending every process

`PR_SET_PDEATHSIG` needs `unsafe` code between fork and exec, and a real fork of a large process, whose
page-table copy stalls the emulator's threads. Instead all peers join the process group of a shell that
blocks on a pipe and then kills its group. After SIGKILL of a shard, none of its peers was left one second later.

A wrong guess: a shard first made its setup durable with `syncfs`. That flushes every other
program's data too; on a busy disk all shards missed their start time by 26 s, and one survived SIGKILL for
5 s in uninterruptible sleep. It now syncs its own files.

## Seeing what a peer shows

- Polling 400 peers cannot resolve a 100 ms staleness, so the testbed follows the event streams.
- A syncing peer shows nothing, so what it downloads may have no event. Reading those videos once it is
  ready would add the testbed's own read time to catch-up. A version that such a read finds, with no
  event for it, is dated to the moment that the peer became ready.
- Events lag behind reads. Comparing all observations by arrival time would report false regressions, so an
  event is compared only with earlier events and earlier processes, and a read only with what was complete
  before it was sent.
- A final winner above a saved edit does not prove that its custodians wrote it: the author's copy hides a false
  acknowledgement. So each custodian is asked for the edit itself.

## Measuring once for 400 and for 40,000 peers

Keeping every (peer, edit) sample would take 48 million samples for 10 simulated minutes. The meter
streams instead, with two bits per peer and shown edit, and one histogram per edit so that a guest's edit
can be reclassified as pending afterwards.

Fixes protect their videos, and popular videos get fixed first. With independent Zipf draws, most later edits
of a small catalog would be proposals, which reach only moderators and would make the bytes per edit look
far too small. So authors mostly avoid protected videos: 13 of 2,973 edits were proposals in a 10-minute trace.

## A leaked invite on several machines

Shards have no control channel, and their audits take different times, so a rollback after the audit had no common
start. It now runs before the audit, as a third phase of fixed length. The audit's reads then also verify it, for
every edited video, and the checker computes the result from the history. The cost is that `saved_edit_lost` is
weaker in such a run, since a revert outranks every earlier edit; `holder_lacks_saved_edit` is unaffected.

Peers agree before the rollback spreads, and can agree again before a late revert. So the time that counts is
that of the first reading with the final digest.
