# An import of an earlier export published rolled-back spam again

**Found by.** A model that tested the clients and connectors.

**Symptom.** The spam returned under the importer's key, without `--overwrite`.

**Cause.** A restored import, or a removed description, counted as never edited, so the row's `edit_id` was not compared.

**Fix.** After a restoration, a row with an `edit_id` is skipped unless it names the current version. A row without one cannot be told from
a deliberate new import.

A peer that never held the description had no restoration, because anti-entropy covers only winners. At the first such row, an import now asks up to 12
neighbors for the videos that revocations have removed, and fails if none answers. Skipping every such row in a community with a revocation would need no
request, but would also skip all rows of another community's export.

**Test.** `import_of_an_export_repeats_no_rolled_back_text`, `export_recreates_no_spam_at_a_peer_that_never_held_it`.
