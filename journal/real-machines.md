# Measuring on real machines

## One meter for every system

The comparison's driver had its own use of the meter and ran on one machine. For 200 machines it could have had an agent and a collector of its own. Instead it
writes the testbed's history format, and uses the testbed's tunnel between shards, so `check` measures gossipsub and bifrost with the same code, the same clock
correction and the same byte counter. Every shard replays the whole trace with the same random numbers and acts only on its own nodes, so no control channel is needed.

The tunnel's header was 32 bytes, which would have fragmented libp2p's largest packets at an MTU of 1,500 and doubled their loss. It is 16 bytes now.

One trace holds all three conditions: 60 s of usual traffic, 20 s of a burst, and 10 s after a freeze. Bytes were sampled every 5 s at each peer's own phase, which would
have left 4% of a 60 s period uncounted, so all peers are now also sampled before each multiple of 10 s.

A bias remains against bifrost. Each shard reads 40 descriptions and posts one altered record a second, so with one peer per machine every bifrost process carries that
load on its one core. gossipsub's nodes do not.

## Deliveries that were reported as missed

Runs of 20 minutes on several machines reported up to 151 missed deliveries, although all peers converged. The report now lists each miss. In a run of release 0.3.0 with
1,000 processes, all 6 were in the last 75 s, and each of those peers had shown the edit at once.

The clocks drift, by 31 ms in 20 minutes between two machines of a later run, and one offset per shard covered the whole run. Late in the run, a fast delivery was therefore dated before its submission, and the meter ignored a version
that it did not know yet. The same lost sighting can keep a later catch-up of that peer from ever completing; that run had none.

Offsets are now fitted for each minute, over all pairs of shards, and interpolated. A sighting is never dated before its submission. With both changes, six such runs of release 0.4.0 reported no miss in
19 million deliveries, and no incomplete catch-up.

## The meter's own load in a mass return

160 of 200 processes returned at once on 8 cores. The testbed polled each one's status every 15 ms, and then read about 1,000 descriptions from each. Only 4 catch-ups were
recorded as complete before the measurement ended. A long wait is now polled at a fiftieth of its length, and a large scan is one export; with both changes, 141 to 160 complete.
They were not measured apart. On saturated cores the catch-up's median still exceeds the median time until `ready` by 2 to 8 s, probably because a description that changes before the
export reads it counts from its event. Polling was not why readiness was slow: that did not improve.

## Where the tail on 200 machines comes from

The guess was packet loss. The histories show the same p99 at 300 and at 3,000 edits a minute, and far pairs of regions at 30 ms above the floor in the median: hops inside
a region cost 20 to 30 ms each. In the worst run, 85% of the tail went from Oceania to Europe, with a median of 222 ms against a floor of 146.

## Power loss

80 processes on 4 machines took 1,500 edits a minute for 4 minutes. One machine lost its power, then all four, then the founder's. The checker found no violation
in 5,660 saved edits, 22,526 held copies and 610,654 observed versions.
