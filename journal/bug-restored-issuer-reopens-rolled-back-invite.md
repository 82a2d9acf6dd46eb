# A restored issuer reopened an invite whose grant the owner had rolled back

**Found by.** A model that tested the operator's tools on real processes.

**Symptom.** A key used a moderator's invite for one use, and the owner rolled back the moderator. After a restore of the moderator's data directory, the invite admitted a second key.

**Cause.** The issuer counts revoked grants as uses, but they are not replicated, and the backup was older.

**Fix.** A peer that receives the owner's rollback of itself while it recovers from a restore closes all invites of the backup. The rollback's list has only hashes, so it
cannot tell which invites were used. The log shows the reason, and a moderator can reopen them. A restore that the peer does not detect at its start closes none.

**Test.** `restored_issuer_admits_no_second_key_after_the_rollback_of_a_grant`.
