# Packet loss slows a catch-up

**Found by:** The models that developed the project, which listed it as a limit.

**Symptom:** With 2% loss and a round trip of 120 ms, a simulated catch-up of 100 MB from one neighbor takes over 10 minutes on a link of 20
Mbit/s.

**Cause:** Cubic takes every loss for congestion.

**Fix:** Open. The only ready remedy is quinn's experimental BBR, which [an earlier trial](catch-up-roofline.md) found three times as fast.
Its effect on pushes is unmeasured, and I did not try it again.

**Test:** Expected to fail: `catch_up_of_one_minute_ends_within_ten_despite_two_percent_loss`.
