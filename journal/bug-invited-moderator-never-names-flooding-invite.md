# A moderator does not name the invite by which it joined

**Found by:** A model that tested the network fixes.

**Symptom:** Other members named the flooding invite, and this moderator did not.

**Cause:** A peer never distrusts its own invite, and the status lists only distrusted ones.

**Fix:** Open, and not attempted. The status needs a list apart from distrust.

**Test:** Expected to fail: `moderator_that_joined_by_the_flooding_invite_names_it`.
