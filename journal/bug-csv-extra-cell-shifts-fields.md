# An unquoted comma shifted the fields of a row whose last cell was empty

**Found by.** A model that tested the clients and connectors.

**Symptom.** `ID,Paris, Texas,drama,` was published with the title `Paris`.

**Cause.** Empty cells beyond the header were always taken for trailing delimiters.

**Fix.** Such a row fails if it is wider than the first row, or if a space follows only some of its delimiters. At first, a first row such as
`ID,1,000 Years,drama,` still passed, since it equals one of a file whose rows all end in a delimiter. It now fails if the next row has only the header's
width, or if it has a comma between groups of digits and the next row is not equally wide. Without that last condition, a tester's file with `7.4,128,` in every
row failed whole.

**What remains.** A file whose only row is `ID,Paris,Texas,drama,` has the same bytes as a valid one with a trailing delimiter, so refusing one refuses both.

**Test.** `unquoted_comma_before_an_empty_last_cell_fails_the_row`. `lone_row_with_an_unquoted_comma_before_an_empty_last_cell_fails` is expected to fail.
