# When a peer may answer

**Problem.** On real processes, a restored peer that reached one stale member showed an older version, and two wiped peers
confirmed each other's empty catalog. A woken peer served old text, and a woken moderator's tag edit restored a vandal's title.
Roles and reputation were read from a restored disk without any wait.

## After a disk loss

| Option | Result |
|---|---|
| A longer timeout | Not built. A partition can outlast any |
| 3 trusted partners that are ready or intact | Two wiped members of four wait for each other for ever |
| Or every other member, whatever its disk | A wiped owner knows no members, so it and one wiped member would confirm each other |
| **Or every other member, of which one is ready or intact** | Chosen. Simulator tests cover both failures above |

The price is an explicit `assume-current` for a lone founder who copies the directory, and for a community that is restored
as a whole. The founder's case cannot be exempt: a backup from before the first invite looks the same.

## After a pause

The gap between two clock readings is no measure of a pause, because an idle driver sleeps until its next timer. The lateness
of that timer is. The API used to cache `ready` for good; it now holds a lease of 1 s on the clock that counts sleep, so a
request that was queued during the pause asks the peer. A woken peer has its disk, so it keeps sending `shown` events.

## Two faults that other timing exposed

- After a change of a few bytes per link, one of 15 simulated peers that shared a 350 kbit/s source became ready, stale, after
  60 s. The longer timeout applied only if the source reported a slow link, and it had not. It now always applies.
- Three stale partners could complete before a fourth, current one had answered at all. Its first response is now awaited for 0.5 s.

## One video while syncing

The API slept 200 ms and then asked three neighbors in turn: 345 ms at p50 in an earlier simulation with another workload. Asking
5 at once, taking the first 3 answers and serving such requests first gives 66, 85 and 96 ms (simulated, three seeds of
`read_while_syncing`). I did not measure the three changes apart. Fewer answers would weaken the rule against going back.

## A leaked invite

All neighbors from a flooding invite shared 16 KB/s of answers, so an honest one stayed `syncing` for up to 570 s. A syncing
neighbor is now exempt, which gives a liar no more than a guest key does. In one run on 30 busy processes, three such members were
ready after 4.3, 8.5 and 15.1 s; the other peers took up to 36.5 s. My first test of this passed without the change too, because its
flood touched only 50 videos.

## Remaining limits

[promise-limits.md](promise-limits.md) explains why the other exceptions to promises 1 and 2 stay.
