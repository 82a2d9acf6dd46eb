# A restart on a full disk ended all reads

**Found by.** A model that tested storage faults.

**Symptom.** Even unchanged videos answered 503.

**Cause.** The fetch of one video waited for all staged writes.

**Fix.** It waits only if that video has a staged winner. The peer stays `syncing`, so lists, searches and changed videos need
`?local=true`: it knows that its durable catalog is outdated, and cannot tell whether it has shown newer versions before.

**Test.** `unchanged_video_is_current_after_a_restart_on_a_full_disk`.
