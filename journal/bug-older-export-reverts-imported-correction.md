# An older export reverted a later imported correction

**Found by.** A model that tested the clients.

**Symptom.** An untouched row of a first export replaced the saved correction that the same member had imported from a second one.

**Cause.** Every chain of own imported updates above the row's `edit_id` counted as seen, whichever file had made it.

**Fix.** The row is skipped if it would return a corrected field to its exported text. Cost: taking back a correction in the same file needs `--overwrite`.
A field that both files changed still gets the text of the later import.
A model that tested it found that the first fix missed descriptions that an import had created, whose rows were never compared with their `edit_id`.

**Test.** `older_export_does_not_revert_a_later_imported_correction`, `older_export_does_not_revert_the_correction_of_an_imported_description`.
