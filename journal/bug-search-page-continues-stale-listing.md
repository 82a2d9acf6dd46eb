# A search page out of order continued an earlier reader's listing

**Found by.** A model that tested the fixes of the clients.

**Symptom.** 10 of 70 matches were missing, and 10 repeated.

**Cause.** The fix for concurrent readers kept every page for an hour.

**Fix.** A page replaces the listing that it continues, and one without a predecessor continues the newest.

**Test.** `page_out_of_order_does_not_continue_an_earlier_listing`.
