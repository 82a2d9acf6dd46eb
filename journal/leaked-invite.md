# Staleness with a leaked member invite

An overloaded run had shown a p99 of 840 ms for fixes and 1,966 ms for members' edits, with the cause unknown. To
separate the causes I gave the simulator `--leak-member-invite`, and rewrote a trace so that the spam goes to other
videos than the honest edits. The ring sends 5,000 edits a minute. Each figure is one run, with real text and 500 videos.

| p99 in ms | Quiet | Spam on other videos | Spam on the same videos |
|---|---|---|---|
| Simulated, 100 online, 200 identities: fixes | 73 | 93 | 93 |
| Members' edits | 93 | 103 | 315 |
| Real processes, 24 online, 25 identities, 90 s: fixes | 67 | 67 | 74 |
| Members' edits | 95 | 101 | 2,621 |

So the queue was not the cause for members. A spam edit that is concurrent with an honest one and has the later
timestamp wins, and a peer that gets it first never shows the honest edit. The measure then waits for the next honest
edit of that video. The order must not depend on reputation, so at first I left this. With 20,000 videos the simulated p99 is 103 ms.

The queue did delay guests. With 500 identities and spam on other videos, their simulated p99 was 1,769 ms: their
nearest endorser is usually the ring's, so their edits shared its flow, and copies for guests went behind all spam.
Endorsements now have their own flow, and an invite above 20 edits a second goes last. Together that gives 115 ms;
members' edits stay at 113 ms.

The old run showed only 30% of the spam. These show 90% to 99.5%, and all of it when it goes to videos of its own, which
nobody protects. That fits a ring that was too slow to build on current versions, but I did not reproduce it.

## At full size, on real processes

The small runs hid a second cause. With 500 identities against 100 honest peers online, members' p99 was 56 s and the peers
converged 8 minutes after the trace. With 100 identities, or 40 honest peers, over 1% of the deliveries were missed. All three
had 8 cores, and peers waited for one 34 to 79% of the time. But on 32 cores the peers had not converged 2 minutes after the
trace either, when I stopped the run. Then the ring's process used 3.7 cores, and an honest member with 126 neighbors sent 230
urgent route updates a second and could not unpack most of the pushes that it got.

I guessed that the ring's keys, trusted like any member's, held most stripes and passed their slowness on. That was one of
four causes, and not the largest. The counters of a 45 s run showed 870,000 dropped pushes against 89,000 accepted ones, and 70% of
the winners arriving by pull. The flood is 115 kB/s, a busy relay sends 20 copies, and its push rate is 500 kB/s. Each dropped push
counted against the parent, so routes changed 146,000 times. The simulator had hidden this because its peers have no CPU limit.

## The design

A flood is not pushed at all. Peers meter each invite, and leave one above the limit to pulls, which are batched and spread over all
peers. The rest follows from that:

- Honest edits then often build on spam that their receivers lack, so they are pushed without a base.
- Their authors have not seen the latest spam, so they add 256 to `edit_number`. The order stays objective.
- The invite's keys lose their trust. That exposed an older fault: a member re-advertised a route that it had only from an untrusted
  neighbor, so the ring's roots came back with a member's word. Such routes are now withheld.

Each row leaves one part out. Real processes on 20 cores, 60 honest peers online, 200 identities that send 5,000 rewrites a minute
for 60 s, 2,000 videos, one run each. The first seconds, before detection, are included.

| | Fixes, p99 ms | Members, p50 and p99 ms | Members' misses | CPU per peer |
|---|---|---|---|---|
| All parts | 81 | 58, 100 | 0 | 9.8% |
| No metering at all | 2,523 | 322, over 1% missed | 166 | 15.9% |
| The flood is still pushed | 1,270 | 108, 520 | 1 | 12.6% |
| Its keys stay trusted | 709 | 124, 1,212 | 1 | 11.3% |
| `edit_number` rises by 1 | 80 | 63, 995 | 58 | 9.6% |
| Deltas against spam | 79 | 65, 197 | 0 | 9.4% |
| Pulls are not paced, and the ring is served in full | 104 | 68, 237 | 0 | 15.5% |

With a ring that also withholds, members' p99 was 2.1 s, nearly all from the first 5 s, and 11 s if its keys stayed trusted.

## What failed on the way

- **Unpaced pulls** were the first version. Every peer advertised to every neighbor four times a second, and served the ring in
  full: 400 peers saturated 64 cores, at a p99 of 1.1 s.
- **Falling back to an untrusted parent at once** withdrew the route, and the withdrawals cascaded. Waiting for the detour timer took
  parent changes from 536,000 to 139,000 in 60 s, in a run that also had twice the cores.
- **A peer that started during the attack** took withholding ring keys as parents, saw little spam, and so kept trusting them for over
  10 s. A second window of 60 s now finds the flood in its catch-up, and the verdict is stored.
- **A fixed limit** would have throttled 12 honest peers at 15,000 edits a minute, which the stripes carry well. It now scales with
  the number of members.
- **False accusations**, both found by the audit: guests within the allowance could make an invite's *endorsements* flood, and 12
  members could do it with a 4 s burst, because each key's token bucket allowed 32 kB at once. A key's share is now a mean like the
  flow's, and endorsements count only far above the allowance.

## Not built

- **Refusing the flood** would save its 20 kB per honest edit. But one peer that has not detected it, or that credits a ring key,
  accepts the spam, and then all must. Not serving it hides the honest versions beneath it from returning peers.
- **Blocking the invite automatically** would turn any false accusation into the loss of all its members.
- **Holding spam for a second** would show every honest edit before it is superseded. That helps the measure and no reader.
- **Gossiping the verdict** lets the ring, which has the majority, accuse the honest invite.
- **Signed root claims** would limit a member to one stripe. They do not stop 500 members, so distrust is needed anyway.

## At full size

Two runs of 20 minutes with 404 honest peers online gave members a p99 of 106 ms before the long window and the audit's fixes, and
101 ms after them; the quiet figure is 93 to 95. A ring that sends small edits is caught by the activity rule: 90 ms, with 60 online.

The budget for the invite's keys has a cost that I did not foresee. An honest member of the same invite that restarts needs three complete
pulls, and the ring uses up the shared 16 kB/s at every honest neighbor. It waited up to 570 s. Serving one such link at a time until its
pull ends, in order of arrival, would keep the bound and let each finish. I have not built it.
