# Open: a burst of admission messages

**Found by.** The seed sweep, with seed 11007950. Build `82da20a` fails it too.

**Symptom.** The owner's peer received 53,581 packets in 71 simulated seconds, with 204 kB of admission messages, and deferred 83,674 payloads.
The owner had lowered the guest allowance to 1 a minute, and then changed the price. The run has pauses, clock skew and full disks.

**Cause.** Not traced.

**Fix.** None was tried.

**Test.** `admission_traffic_is_bounded_in_seed_11007950` is expected to fail. It depends on the protocol's exact schedule.
