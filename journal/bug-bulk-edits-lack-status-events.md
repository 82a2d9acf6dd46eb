# Imported and recovered edits changed their status without an event

**Found by.** A model that tested the core under load, and one that fixed the merge.

**Symptom.** After a disk loss, edits went from `queued` to `saved` without `edit_status`. A replaced imported edit had none either.

**Cause.** Only batches of one edit were reported, and only edits with an entry.

**Fix.** Each edit of a saved batch is reported, which doubles the events of an import. An examination reports the superseded imports that
it reads. It no longer reads one after about 8 later versions, so such an edit can still miss an event; finding it would take a pass over
the history for each winner, which was not tried.

**Test.** `saving_of_many_recovered_edits_is_reported` and `replacement_of_an_imported_edit_is_reported`.
`replacement_of_an_old_imported_edit_is_reported` is expected to fail.
