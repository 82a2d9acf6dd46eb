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
edit of that video. The order must not depend on reputation, so I left this. With 20,000 videos the simulated p99 is 103 ms.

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

My reading, not confirmed: the ring's keys are trusted like any member's, so they hold most stripes and links, and the broadcast
is as slow as the ring. A ring that does this on purpose needs no overload. The fix would be to stop trusting, as relays, the keys
without credit of an invite that floods. I did not build it: a community whose honest members all came by one invite must not
lose its relays in a burst, so the rule needs more than the queue's 20 edits a second.
