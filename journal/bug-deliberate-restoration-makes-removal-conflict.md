# Open: an accepted, deliberate restoration makes a removal a needless conflict

**Found by.** A model that tested the last fixes of merges.

**Symptom.** An author restored a sentence on top of its removal, on a losing branch, and a moderator accepted that. The text was right, but the removal read `conflict` instead of `changed`.
In 2 of 6 runs the removal was proposed again instead, and its acceptance removed the text.

**Cause.** Read from the code: the test for descent in the [fix of acceptances](bug-acceptance-undoes-lost-removal.md) leaves out the removal's own descendants.

**Fix.** None was tried. That fix stays, because the earlier bug restored removed text silently.

**Test.** None. It showed on real processes, and three variants in the simulator did not show it.
