# An earlier build doubled a transfer log with branches

**Found by.** A model that tried to break the fixes of the transfer log.

**Symptom.** After one start of a build from before the branches, a log of 5 GB had 10 GB, and its peer could sign no report. No release had this bug.

**Cause.** Both builds had store format 5. The earlier one recovered the own report's sums beside the branches.

**Fix.** The store format is 6, so that build refuses the store.

**Test.** `migration_from_format_3_indexes_principals_and_keeps_the_disk_marker` checks the version.
