# Peers did not converge on an edit that no moderator had

**Found by.** A model that tested the moderation fixes.

**Symptom.** Some members showed an edit of a key that release 0.3.0 had blocked, and all other peers refused it. No release had this bug.

**Cause.** The additive kept lists no longer revoked such an edit, and no moderator could receive it to list it.

**Fix.** A member that shows it endorses it after 30 s, as release 0.3.0 did. An edit that only guests show stays with them until the
video's next edit, as in that release.

**Test.** `edit_that_no_moderator_has_reaches_all_peers`.
