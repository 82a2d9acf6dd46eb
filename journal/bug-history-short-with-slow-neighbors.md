# A history was silently short if neighbors answered slowly

**Found by.** A model that tested the clients.

**Symptom.** With slow uplinks, a returning peer listed only the versions that it stored.

**Cause.** Each stage of a lookup ended after 2 s, and the page did not say that answers were missing. A response also ignored its sender's upload
rate.

**Fix.** If nobody has answered or a parent is missing, the lookup waits up to 10 s more. A response takes about 2 s of its sender's uplink at most. A
page has `incomplete` if a source failed to answer, which the command and the web page show.

**Test.** `page_waits_for_slow_neighbors`, `page_without_an_answer_is_incomplete`.
