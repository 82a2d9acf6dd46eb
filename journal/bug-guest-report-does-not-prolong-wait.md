# Open: with guests, a community that restarts in stages answers after 45 s

**Found by.** A model that tested the fixes of readiness.

**Symptom.** With 7 members and 16 guests, all running peers gave an outdated answer 18 s after a member had returned. No peer went back.

**Cause.** Only a trusted neighbor's list restarts the timeout, so that guests cannot prolong it. A peer that first hears of the member from a guest keeps its timeout, and once
it is ready, it ends the wait of all others.

**Fix.** Open; none was tried, for lack of time. Counting every list would let a guest prolong the wait to its limit of 4 minutes.

**Test.** Expected to fail: `wait_continues_if_only_a_guest_reports_the_return_of_a_member`.
