# An edited CSV export published its apostrophes

**Found by.** A model that tested the clients.

**Symptom.** A synopsis that ends in a line feed is exported in apostrophes. After a sentence was added, both were published. Saving the file with
CRLF also changed untouched rows.

**Cause.** The import recognized the apostrophes by the outer space between them, and converted no line endings there. The cell alone is ambiguous.

**Fix.** The import compares such a cell with the version that the row's `edit_id` names. A text that continues after the closing apostrophe fails its
row.
A tester found that the first fix missed texts that start like a formula, and stripped a text's own apostrophes.

**Test.** `edited_export_publishes_no_apostrophe_or_carriage_return_of_its_own`.
