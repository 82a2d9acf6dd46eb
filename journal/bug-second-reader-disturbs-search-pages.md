# A second reader of a query disturbs the pages of the first

**Found by.** A model that tested the web pages, which saw it in one run. The test confirmed it.

**Symptom.** With two readers of one query, 5 of 90 paged searches repeated a row.

**Cause.** The store remembers one listing for each query, and a new first page replaces it.

**Fix.** Open. [Two attempts](bug-search-page-continues-stale-listing.md) were undone. An offset does not identify its reader, so a fix
needs a cursor in the API.

**Test.** Expected to fail: `first_page_of_a_second_reader_keeps_the_pages_of_the_first`.
