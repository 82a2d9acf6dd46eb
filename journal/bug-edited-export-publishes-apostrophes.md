# An edited CSV export published its apostrophes

**Found by.** A model that tested the clients.

**Symptom.** A synopsis that ends in a line feed is exported in apostrophes. After a sentence was added, both were published. Saving the file with
CRLF also changed untouched rows.

**Cause.** The import recognized the apostrophes by the outer space between them, and converted no line endings there. The cell alone is ambiguous.

**Fix.** The import compares such a cell with the version that the row's `edit_id` names. A text that continues after the closing apostrophe fails its
row.
A tester found that the first fix missed texts that start like a formula, and stripped a text's own apostrophes.

**Test.** `edited_export_publishes_no_apostrophe_or_carriage_return_of_its_own`.

**What remains.** The rule assumes that an edit keeps the text's own outer apostrophes. A model that tested it got 492 of 5,320 edited cells with many
apostrophes wrong, against 1,773 before; untouched cells were right. Failing each ambiguous row was not tried yet.
`edited_export_of_a_text_with_its_own_apostrophe_publishes_no_others` is expected to fail.
