# Components that cannot call each other

In release 0.3.0, `Peer` had 844 methods in 99 files, and 18 pairs of its modules called each other. No module could be
tested without a simulated community, and any handler could change any state.

## What a component receives

Only the chosen options were built. The verdicts on the others are reasoned, not measured.

| Question | Option | Verdict |
|---|---|---|
| Shared state | A context of borrowed fields | A module could be converted only after all that it queries had moved |
| | **One owned `Context`** | Unconverted modules lived inside it meanwhile, so each conversion changed one module and its callers |
| Interface | A `Component` trait with associated message, timer and event types | Nothing is generic over components, and most ignore most events |
| | **Plain structs, one `PeerEvent`, one `match`** | One file shows who reacts to what, and in which order |
| Continuations | An enum of completions for each component | Separates the start of each job from its end, for no further isolation |
| | **Closures that receive only their own component** | Costs one lookup by `TypeId` |

Rollback is part of `authority`, because it has no state and only signs a role record. Readiness is part of `sync`. The
estimate of the guest allowance is in `trust`, because several components read it.

`Peer` now has 92 methods in about 1,280 lines, and `Context` has 204. The weakness of this design is that the context's
fields are visible in the whole crate: nothing but convention keeps a component from writing a field that another maintains.

## What queueing an event changed

- `authoring` took a new winner's position from the end of the store's log. After a batch, that would have skipped
  changes. The event now carries the position.
- Accepting a reviewed edit would have staged the decision before the fix, so a crash could have lost the text. The
  command now has two steps.
- A revalidation task must precede its role record on disk, and a payment its endorsement. Both are calls of a service.

## Quotas, backoffs and requests

Fourteen rates that limit other peers are rows of one table, with unchanged values, and ten delays use one `Backoff`. The
other token buckets pace this peer's own work, or need more than a fixed rate per link or trust level: custody's depend on
grants and source addresses. Those for suspect reports and for serving a flood could still join the table.

There is no common table of requests. Custody keeps a request after its timeout, because a late answer counts; `sync` times
only a link's oldest request; others use one timer per key. One table would have changed their timing.

## Measurements

All figures are simulated: `bifrost-sim run --peers 200 --duration-s 120 --seed N --simulation-seed N`, from seed 1.

| Converted | Commits | Seeds | Mean bytes per edit, before and after | p99 staleness |
|---|---|---|---|---|
| `names`, `transfers`, `routing` | `5479361`, `f643045` | 3 | 352.9, 351.7 | equal |
| `restoration`, `authority`, `moderation`, `custody`, `authoring`, `admission` | `fc9fbce`, `26f3a07` | 3 | 332.6, 332.6 | equal |
| `broadcast`, `membership`, `sync` | `d65c184`, `1577003` | 12 | 319.7, 323.5 | equal in 11 seeds; 93.7 and 102.9 ms in seed 7 |

In the last row, the seeds range from 293 to 343 bytes before, and from 296 to 348 after. The mean difference of 3.7 bytes has a
standard error of 1.7, so a cost of about 1% is possible. Requests for changes rose by 39%, which was not traced to a cause.

`bifrost-sim seed-sweep --seeds 0..500` passes every seed at `5479361`, `26f3a07` and `1577003`.

## Second pass

Two verdicts above were reversed. A `Component` trait now puts each component's reactions to shared events in its own module. A
`RequestTable` serves the three trackers that have one deadline per request: role records, archive lookups and history lookups.
Continuations remain closures. One `FairQueue` orders pushes, sync requests and paced answers, one `Busy` reply replaced four
refusals, and a `Catalog` owns the store's writing side.

For the last two changes and the lookups (`6e0fe40` to `796a30c`), p99 and bytes per edit were equal in all of 8 seeds. The crate did not
shrink: with pacing and new unit tests, this pass added about 930 lines.
