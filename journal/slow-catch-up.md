# Catch-up and repair on slow links

Two simulator tests with links of 116 kbit/s failed for a few seeds, and a stress run found a third fault. I ran each
test with its seed plus multiples of 100, and traced the failures message by message. All figures are **simulated**,
one run per seed.

## The peer's own link is slow

A peer that missed 188 KB of edits needs about 22 s. Congestion takes 2 to 13 s to detect, because the full queue drops
the echoes. Meanwhile the pull moved its requests to another source every 0.5 s, other pulls took the turn, and every
late response was discarded. In another seed the overlay closed a link as surplus while its response was in transit.

| Build; each adds to the one above | Seeds | Ready after more than 60 s | Slowest |
|---|---|---|---|
| Before | 24 | 4 | 102 s |
| Takeovers wait for the congestion test; a late response is used if it is first; stalled links stay pinned | 24 | 1 | 105 s |
| Abandoned work goes to the partner; anti-entropy round robin | 60 | 2 | 113 s |
| A slow listing shrinks the first requests (see below) | 60 | 3 | 113 s |

All of these seeds pass the test, whose limit is 120 s. I did not measure the changes of one row apart. Waiting for the test was
not enough alone: in one seed the tests ended without detecting congestion for 12 s, and the work went to 8 sources.

I blamed the two slowest seeds on the protocol, which cannot tell a slow response from a missing one. That guess was wrong:
[downloader.md](downloader.md) has the cause.

At 20 Mbit/s (`bifrost-sim run --peers 100 --duration-s 900 --catalog-size 20000 --bits-per-second 20000000`, seeds 1 to 3), the
median catch-up took 322, 303 and 261 ms before and 322, 301 and 261 ms after; the slowest took 766, 414 and 623 ms against
705, 412 and 618 ms. The mass return of 360 peers to 40 took 7.6 s at the median and 9.6 s at most, against the documented 7.6
and 9.3 s. The benchmark with real processes was not repeated.

## The only source is slow

15 peers fetch 0.6 MB each from one neighbor with 350 kbit/s. They see no congestion of their own, their requests time out,
and after 60 s they became ready with old winners. The new test failed until all three steps were made:

1. No response timeout of 10 s for the only ready, trusted neighbor. The first response, of 116 KB, still came too late.
2. The latency of the listing sets the size of the first requests. A peer whose listing came quickly then waited over 60 s
   between two responses, since the flows share the link unevenly.
3. A sole source that reports a slow or congested link delays readiness by up to 5 minutes. A dishonest member
   could already cause that delay with a false source distance.

With two or more slow sources, the usual timeouts apply. That case was not measured.

## A slow relay misses an edit for over a second

The guess was a grown `pull_delay`. That was wrong: the traced pulls left 56 to 190 ms after an announcement. There are two causes.

- The peer replaced an announcer, and ignored the tags that the old one had queued. The new one announces only later edits.
  A replaced announcer is now accepted for 3 s. With anti-entropy round robin, 6 of 48 seeds failed before and 3 of 48
  after; the build without either change failed for 1 of 48. Every change shifts the random streams, so these counts are noisy.
- **Not solved:** after 90 s without evidence, the peer's send delay halves, so that it is tested again. It then accepts or
  dials several links within a second or two, and their handshakes of 4,300 bytes fill the link. All 3 remaining failures
  are within 8 s of that halving, during handshakes. Opening the free slots one at a time is the next thing to try.
