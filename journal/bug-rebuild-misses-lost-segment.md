# Open: a rebuild without the old index misses a lost log segment

**Found by.** A model that tested the last storage fixes on real processes.

**Symptom.** With one segment deleted or emptied, and the index or the checkpoint deleted too, a peer reported an intact disk and showed older versions.
Release 0.4.0 has this too.

**Cause.** The segments are checked only after the index has opened, and a segment is compared with its predecessor only in a replay.

**Fix.** None was tried yet. Both checks could also run in a rebuild.

**Test.** `rebuild_without_a_checkpoint_detects_a_lost_segment` is expected to fail.
