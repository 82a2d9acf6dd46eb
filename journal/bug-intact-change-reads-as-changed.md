# An intact change reads as `changed`

**Found by.** The seed sweep, seed 3012789. It was not tried on real processes.

**Symptom.** A moderator adds a word, and then replaces another one. The first fix reads as `changed`, although its word is in the text.

**Cause.** Not traced.

**Fix.** Open; none was tried.

**Test.** Expected to fail: `intact_change_reads_as_included_in_seed_3012789`.
