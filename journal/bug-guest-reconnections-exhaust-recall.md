# Reconnections ended the recall after a disk loss

**Found by.** A model that tested the fixes of the merge on real processes.

**Symptom.** After 8 guests had restarted 10 times, the author no longer asked the returning holders of its losing edit.

**Cause.** Each link counted against the 64 neighbors.

**Fix.** A neighbor counts once per start of the peer. So a small community answers the request on each new link until the author has restarted several times.

**Test.** `losing_edit_is_listed_after_many_reconnections_of_other_neighbors`.
