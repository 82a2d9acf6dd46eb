# A restart refills the burst that endorsements have used

**Found by.** A model that checked recorded calls under load and faults.

**Symptom.** A member that had used its burst of 10 for endorsements signed 5 more edits after a restart.

**Cause.** The used part is stored only with the member's own edits.

**Fix.** None yet.

**Test.** `restart_does_not_refill_the_burst_that_endorsements_used` is expected to fail.
