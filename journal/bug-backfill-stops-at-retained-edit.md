# The download of missed versions stopped at an edit in custody

**Found by.** A model that read the code of history lookups.

**Symptom.** If an archive or a watcher held the winner's parent only as a custodian, it did not ask for the versions below it.

**Cause.** The search for gaps skipped all retained edits, but counted them as present.

**Fix.** It follows a retained edit that is an ancestor of another version. A video with over 4 already examined versions still ends the search
before its retained edits, which bounds the work; their holders offer such versions to the archive.

**Test.** `gap_below_a_retained_parent_is_found`.
