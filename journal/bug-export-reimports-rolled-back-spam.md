# An import of an earlier export published rolled-back spam again

**Found by.** A model that tested the clients and connectors.

**Symptom.** The spam returned under the importer's key, without `--overwrite`.

**Cause.** A restored import, or a removed description, counted as never edited, so the row's `edit_id` was not compared.

**Fix.** After a restoration, a row with an `edit_id` is skipped unless it names the current version. A row without one cannot be told from
a deliberate new import.

**Test.** `import_of_an_export_repeats_no_rolled_back_text`.
