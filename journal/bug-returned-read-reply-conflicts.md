# A `GET` reply that was sent back got 409

**Found by.** A model that tested the clients.

**Symptom.** A client that read a description, changed it and sent it with `PUT` got a conflict, although nobody else had edited it.

**Cause.** In the reply `parent` is the version's parent, and in a write it is the expected winner.

**Fix.** If `edit_id` and `parent` are those of the winner, the winner is the expected version. An outdated reply still gets 409.

**Test.** `changed_reply_of_a_read_is_based_on_its_version`.
