# A ring that ignores refusals

Against `bifrost-hostile`, an honest peer received over five times its quiet bytes. All runs here are real processes:
250 honest peers, 100 online, 500 videos of real text, and 500 identities with `inflate-reports,spam,discard-custody,withhold`,
together on 5 cores of a busy 32-core machine. Bytes are per honest edit and online peer; quiet is 354.

## Where the bytes went

Megabytes that all honest peers received in 150 s. The quiet total is about 28.

| | Before | After |
|---|---|---|
| Handshakes | 61 (24,662 of them) | 12 |
| Broadcast, with the ring's pushes and the admitted spam | 50 | 31 |
| Custody requests | 36 | 8 |
| Endorsement requests | 14 | 3 |
| Searches and routed messages | 10 | 6 |
| Probes | 4 | 8 |
| Other messages, headers and acknowledgements | 39 | 21 |
| All | 214 | 89 |

The ring wants more links than there are slots, so it dialed 200 times a second. Everything but the probes needs a link.
"After" is an intermediate build, at 1,117 bytes per edit.

## Options

| Option | Result |
|---|---|
| Send a header first, and the body on request | Not built: it costs honest guests a round trip, and this ring sends bodies unasked |
| Keep the link, and ignore it | Not built: the requests alone are twice the quiet bytes |
| Each peer bans for itself | Not built: a handshake and a few requests per identity and reachable peer are about 120 MB, against 42 MB that the goal allows in 20 minutes |
| Ban or limit an IP address | Not built: a ring would exclude everybody behind its NAT |
| Members gossip offenders, which share a rate of new links | 2,704 to 1,732 in 150 s |
| A report also closes the suspect's links | Withdrawn, see below |
| Pushing one's own unendorsed edit in an attack is an offense at once; large edits pause early (`guest-allowance.md`) | 962. Chosen |

The old code gave 2,704 and 3,513 in two runs of 150 s. The chosen design gave 962 in 150 s and 694 in 300 s: the
first 80 s cost 47 MB above the quiet run, and the rest was 1.17 times the quiet run, about half of it pings. For 20
minutes that extrapolates to 1.4 times. Most of the excess is a fixed total, so a larger community gets a smaller share.

## What failed

- **An honest guest was locked out.** The first rule counted any request 2 s after a refusal, and a report closed the
  suspect's links. When packets were delayed by seconds, a guest dropped refusals that came after its timeouts, asked
  again, was reported, lost all links, and competed with 500 suspects for a new one. The run did not converge. Now a
  pause is a reliable message that the guest confirms and obeys per link, a report closes nothing, and a former
  neighbor may return.
- **Suspects exceeded the allowance.** Once the ring had no links the attack ended, and outside an attack the reduced
  allowance carries no debt. Suspects now get none of it.
- **A peer without neighbors probed every address each second,** for ever. A ring without links runs that code too, so
  the bound on it is part of the gain, and a ring could remove it.

## The floor

No protocol stops a ring from sending packets. With `fill-slots`, which now takes a challenge for a pong and dials
anyway, the same 150 s cost 12,192 bytes, against 9,743 with the old code: 889 MB were handshake packets, most of them
dropped unread. Members' p99 staleness was 352 ms against 5,079, with the old run short of cores.

A falsely reported guest could still starve at the shared rate; `suspect-puzzles.md` has the remedy.
