# Open: an archive never fetches an accepted edit whose pending copy it holds

**Found by.** A model that tested the fixes of storage.

**Symptom.** An archive acknowledged a guest's pending edit, and was offline while it was accepted and superseded. Its history lacks that version.

**Cause.** The search for gaps takes a retained edit as stored. A history leaves that copy out, because it has no endorsement.

**Fix.** Open; none was tried, for lack of time. A retained ancestor that is not valid should be fetched too.

**Test.** Expected to fail: `ancestor_that_is_retained_only_as_a_pending_edit_is_missing`.
