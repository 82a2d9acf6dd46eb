# The guest allowance

## The problem

Guests write 19% of edits, so their edits are inside the p99 staleness, and the broadcast alone uses
nearly all of that budget. A member must therefore endorse at once, with no timer and no coordination.
Yet all members together must stay near 120 endorsements a minute when a ring asks all of them, and show
at most 1% of 5,000 spam edits a minute. That is 50 a minute, so an attack must also be *recognized*,
while an honest tenfold burst (570 a minute) must not be taken for one.

Randomized suppression timers and a per-interval rendezvous both delay every honest edit, so I looked
for rules that cost nothing while the allowance is plentiful.

## Options

`experiments/guest-allowance` is an event model around the production meter, with a 100 ms broadcast and
no retries. Each row from the second on adds a mechanism. Cells are admitted edits, the range of 3 seeds.

| Rule | Members | Honest, of 1,140 | 2-minute attack, of 10,000 | 20-minute attack, of 100,000 | All members at once, each minute for 20 minutes |
|---|---|---|---|---|---|
| Each member has its share | 400 | 764–792 | 400 | 2,400 | 2,000 |
| | 16,000 | 1,096–1,102 | 7,392–7,474 | 15,966–15,971 | 16,000 |
| One bucket, replicated by watching the broadcast; overshoot is a debt | 400 | 1,139–1,140 | 545–551 | 2,701–2,710 | 2,800 |
| | 16,000 | 1,140 | 540–551 | 2,700–2,705 | 64,000 |
| Random reserves, and a pause after 20 fast endorsements | 400 | 1,139–1,140 | 522–523 | 2,682–2,684 | 2,889–2,906 |
| | 16,000 | 1,140 | 522–525 | 2,681–2,684 | 64,000 |
| Samples of refused demand detect an attack | 400 | 1,139–1,140 | 56–58 | 270–277 | 2,893–2,904 |
| | 16,000 | 1,140 | 56–58 | 270–278 | 64,000 |
| **Designated members** | 400 | 1,139–1,140 | 56–58 | 270–277 | 2,893–2,904 |
| | 16,000 | 1,140 | 57–59 | 271–279 | 1,200 |

- **Reserves** are suppression timers in units of tokens: a member endorses only above its own random
  level, drawn so that the willing members grow exponentially with the tokens. A full bucket is above
  every level, so honest guests never wait. They gain little in this model, whose ring does not time its
  requests to the moment a token appears; they also give authors with credit their priority.
- **The pause** only pays together with detection. Without it, the burst of 300 would be gone before the
  samples arrive: 3% of a 2-minute attack.
- **Demand samples.** Endorsements alone cannot tell an attack from a burst once the bucket is empty. A
  member turns one refusal in 8 (one in 80 during an attack) into a 7-byte message that members flood.
  The sum needs no estimate of the community's size.
- **Designated members.** No local rule can stop the first volley: each member sees one request. So above
  1,200 grants, about 300 online members are designated by hash, and the others pass requests to the
  nearest. Honest guests in such a community pay those hops.

## Wrong guesses, and two holes found by reasoning

- I first passed requests on only while tokens were plentiful, assuming that reserves covered the rest.
  The model admitted 48,300 at 16,000 members: a volley that arrives at the top of the reserves' range
  finds nearly all members willing. Now requests are always passed on, and designated members hold the
  lowest reserves.
- One honest guest that submitted 200 edits had only 63 shown after 90 seconds: spread over its
  neighbors, its requests passed the per-link limits and counted as a crowd. Guests now pace themselves.
- Fakes that run the honest code retry for 5 minutes, so the recovered allowance would admit their backlog,
  about 660 edits. An edit that was refused during an attack now competes only for the tenth.
- Counting every endorsement that becomes a winner would charge a healed partition's half hour of guest
  edits at once. Only pushed edits count.

## With the whole protocol

Simulated, one seed each, `bifrost-sim run --peers 1000 --duration-s 120`, with real text:

| | Result |
|---|---|
| Quiet: p99 staleness of guests' and of members' edits | 93 ms and 93 ms |
| Quiet: endorsement messages per edit and peer | 0.2 bytes |
| `--sybils 500`, 2 minutes: spam shown | 56 of 10,062 (0.56%) |
| `--sybils 500`, 2 minutes: endorsement messages per honest edit and peer | 12 bytes |
| `--sybils 500 --duration-s 1200`: spam shown | 266 of 99,881 (0.27%) |
| The same: endorsement messages per honest edit and peer | 5 bytes |
| Test: 40 fakes ask all their member neighbors at once every 5 s for 3 minutes, burst 100 | 100 of 17,285 |
| Test: one such volley at 240 online members, burst 20 | 28 of 1,200 |

After its first refusal a guest sends no more bodies: 2 bytes per new edit, and a poll every 20 to 45 s.
The volley at 16,000 members was run only in the model.

## The start and the end of an attack

The first 40 edits of a ring are rewrites, and go to 600 subscribers. On a busy machine their copies delayed all
packets by seconds, members saw endorsements at 15 a second, below the threshold of the pause, and 115 to 1,050 spam
edits passed in four runs. Large edits now have a pause of their own, which starts after about 9 of them and which
each member extends from its own refusals. The next four runs showed 34 to 64; the machine's load differed, so that is
no clean comparison. Counting a large edit as several in the common pause was not built: one guest's bulk edit would
then stop everybody's small ones.

After a ring stops, its backlog is endorsed at 12 edits a minute until 5 minutes after each first refusal, as designed.
A test now checks that nothing follows. One hole existed: the time of the refusal was stored as a past instant, which
the monotonic clock cannot represent soon after a boot, so such a restart extended the period.
