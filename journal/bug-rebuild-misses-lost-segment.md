# A rebuild without the old index missed a lost log segment

**Found by.** A model that tested the last storage fixes on real processes.

**Symptom.** With one segment deleted or emptied, and the index or the checkpoint deleted too, a peer reported an intact disk and showed older versions.
Release 0.4.0 has this too.

**Cause.** The segments were checked only after the index had opened, and a segment was compared with its predecessor only in a replay.

**Fix.** Every rebuild, also in a running peer, compares the files with the lengths in the checkpoint, and checks that the later segments follow without a gap.
That does not suffice without a checkpoint, because the cleaner leaves gaps too. Counting every gap as a loss would send each cleaned store with a corrupt checkpoint into
a recovery. So the new file `segments` repeats the lengths, at the cost of two syncs for each checkpoint. Only if both files are lost does every gap count.

**Test.** `rebuild_without_a_checkpoint_detects_a_lost_segment` and `rebuild_distinguishes_a_lost_segment_from_a_cleaned_one`.
