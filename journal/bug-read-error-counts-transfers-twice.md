# Read errors during a start counted transfers twice

**Found by.** A model that tested the operator's tools.

**Symptom.** After a few starts with temporary read errors, a log had 25 GB for 21 logged. Release 0.4.0 did not show this.

**Cause.** The errors hid the list of runs and one run's increments, but not the subtotals. The next report included that run's bytes without
listing it. After a clean start, the recovery took the run for one that the report lacked, and added it.

**Fix.** A log whose list of runs is unreadable lists a placeholder for all earlier runs, so none of them counts as missing from its reports.
Those runs then merge by maxima, which can undercount only after an undetected restore as well.

**Test.** `run_that_a_read_error_hid_from_a_report_counts_once`.
