# The search command missed a tag with a colon

**Found by.** A model that tested the clients.

**Symptom.** `bifrost search tag:"Star Trek: Voyager"` found nothing.

**Cause.** The command restored the quotation marks that the shell had removed only if the tag had no colon, which it took for a second operator.

**Fix.** Only a second `tag:` counts as one.

**Test.** `quoted_parts_match_despite_their_punctuation`.
