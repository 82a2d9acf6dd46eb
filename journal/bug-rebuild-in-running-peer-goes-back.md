# A rebuild of the index made a running peer go back

**Found by.** A model that tested the operator's tools.

**Symptom.** With damage to the log and the index, a ready peer answered with older versions for 10 to 17 s. After temporary read errors, it also
lacked acknowledged edits and metadata until its next start.

**Cause.** A rebuild that lacks frames changes the disk marker, which only a start reads. Likewise, only a start read unreadable frames again.

**Fix.** The store raises a loss sequence before and after it replaces the index. The peer checks it before every command and then counts as restored. The API
stops using its lease, and refuses a read that overlapped the change. Ending the process would have been simpler, but nothing need restart it.
The store also retries unreadable segments, and rebuilds once one is readable.

The stored marker is that of the start, so the next start recovers again. That stays, because lost role records and metadata are still in memory until then.

**Test.** `running_peer_that_loses_winners_catches_up_before_it_answers` and `open_store_recovers_frames_that_become_readable_and_reports_the_change`.
