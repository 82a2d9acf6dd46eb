# Ready while stale in a mass return

**Problem.** When 394 stale peers returned to 6 current ones, 377 became ready on their old catalogs. Only 2 of the 6
accept inbound links, so most peers saw syncing neighbors alone, exactly as in a restart of the whole community.

## Options

| Option | Result |
|---|---|
| A longer grace period | Not built: it slows every restart of a community, and a longer download outlasts it |
| Flood a flag that a ready peer exists | Not built: it stays set after that peer has left |
| Compare checkpoint times | Not built: a wrong clock would make everybody wait |
| Wait without limit while forwarded edits prove progress | Not built: one member that keeps signing edits would keep a whole community from starting |
| **A distance vector among syncing peers, and at most 5 minutes of waiting** | Chosen. A peer with only ready neighbors sends nothing |

## Results

Simulated: `mass_return --edits 7200 --videos 50000`, seeds 1 to 3. The time is until the last peer is ready and current.

| | Ready while stale, before | After | Time before, s | After |
|---|---|---|---|---|
| `--current 6` | 377, 379, 372 | 0, 0, 0 | 11.3, 9.9, 10.7 | 16.3, 27.8, 19.6 |
| `--current 1` | 385, 385, 386 | 0, 0, 0 | 19.7, 17.0, 16.5 | 37.0, 35.7, 40.5 |
| `--current 40`, seed 1 | 0 | 0 | 9.2 | 9.3 |
| `--current 6 --spread-ms 20000`, seed 1 | 0 | 0 | 20.9 | 20.9 |
| `--current 6 --cold-start` | 394, 393, 394 | 394, 394, 394 | 11.0, 11.9, 18.3 | 11.9, 18.3, 11.2 |
| The same with `--edits 0 --videos 5000` | | | 2.5, 2.5, 2.5 | 2.6, 2.5, 2.5 |

Ordinary returns are unchanged: in `bifrost-sim run --peers 200 --duration-s 900 --catalog-size 20000`, the slowest of 33
took 313 to 332 ms before and 313 to 315 ms after.

With 6 current peers, each returning one receives a quarter fewer bytes, but all are current later. The likely cause is that
the sources' neighbors share two uplinks and serve nobody until they are done, whereas a stale ready peer passed on what it had.

## What remains

- If the current peers restart too, no peer is ready, and nothing marks their catalogs as newer.
- If the sources' neighbors need over 5 minutes, the others become ready on what they have.
