# A backup from before the first report counts its transfers twice

**Found by.** A model that tried to break the second group of fixes.

**Symptom.** Restored after 17 more runs, it gave 27 GB for 22.

**Cause.** The [fix for wrong clocks](bug-clock-error-drops-transfers-in-recovery.md) adds the runs of a disk that has never published.

**Fix.** None yet. A report would have to name the first run of its log. The earlier fix stays, because it prevents a loss.

**Test.** `restored_unpublished_run_counts_once_after_many_later_runs` is expected to fail.
