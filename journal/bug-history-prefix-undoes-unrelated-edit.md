# A prefix from a history named another video's edit

**Found by.** A model that tested the clients and connectors.

**Symptom.** With 30,000 videos, `undo-edit` with 4 digits of a listed id deleted an unrelated description.

**Cause.** A history also lists the neighbors' versions, but a prefix was compared only with stored ones, so it seemed unique.

**Fix.** The API remembers the ids, authors and endorsers of the last 16,384 listed versions, and compares prefixes with them too. The list
is not stored: a restart between the two commands brings the fault back.

**Test.** `prefix_matches_the_ids_of_a_history_that_only_neighbors_store`. Expected to fail: `prefix_matches_a_listed_id_after_a_restart`.
