# Deferring a leaked invite's flood

## The problem

The flood's edits are valid, so all peers must have the winners among them within 10 minutes after edits stop. But nothing requires that earlier,
and a rollback during the flood makes them unnecessary. Peers fetched all of them within seconds.

## The design

Each peer that distrusts the invite asks its partners to leave the flood out. It then needs evidence that the flood continues, which no neighbor
may forge. That is a sample of one id in 128, the same at all peers. Honest edits raise their counter enough to outrank the versions not yet received.

Real processes, one run each, on a loaded machine: 40 peers online for 3 minutes, 5,000 videos, and 60 identities that send 3,000 rewrites a minute.

```sh
bifrost-testbed generate --peers 100 --catalog-size 5000 --duration-s 180 --seed 2 --corpus FILE \
    --sybils 60 --spam-per-sybil-per-minute 50 -o trace.jsonl
bifrost-testbed replay trace.jsonl --warm-up-s 30 --leak-member-invite --hostile-command "bifrost-hostile --behaviors spam"
```

| | Bytes per honest edit | Over quiet | p99 of fixes, members, guests in ms | Convergence |
|---|---|---|---|---|
| Release 0.3.0 | 13,394 | 40 | 76, 102, 112 | |
| First version, at twice the machine load | 5,322 | 19 | 229, 557, 639 | 86 s |
| **Queued pushes obey a pause too** | 4,070 | 15 | 86, 104, 158 | 70 s |

The bytes are those until the flood's end. Without a rollback, peers fetch the rest afterwards.

The goal is 3. Custody of the spam alone costs about 950 bytes per honest edit here. That is a fixed total, which a larger community divides, and the seconds
before detection weigh less in a longer run. I did not measure at full size.

## What failed

- **Taking nothing from the ring's links** should have kept the flood out of all honest catalogs. Simulated with 40 identities, it raised the bytes from 10,108 to
  18,001. That flood was near the detection limit, and I suspect that peers stopped seeing it. One honest peer that accepts it would also spread it to all.
  It is the variant `ingress` of `experiments/guest-allowance/variants.patch`; I finished no run of `fetch-budget` and `slow-pulls` there.
- **Filtering pulls alone** left only 19% of the flood unfetched in the simulator's test, because the ring pushed it directly. Peers now demand a pause of those pushes.
- **Checking that pause only when a push was queued** closed 325 links of identities that meant to obey it. Checking it again when the push leaves gave none.
