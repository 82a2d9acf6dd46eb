# A second reader of a query disturbed the pages of the first

**Found by.** A model that tested the web pages, which saw it in one run. The test confirmed it.

**Symptom.** With two readers of one query, 5 of 90 paged searches repeated a row.

**Cause.** The store remembered one listing for each query, and a new first page replaced it.

**Fix.** It remembers one for each query and offset. Two readers that are at the same offset cannot be told apart, and get the continuation
of the later one.

**Test.** `first_page_of_a_second_reader_keeps_the_pages_of_the_first`.
