# A history lists a conflict as `concurrent`

**Found by.** A model that recorded clients' calls and tested the last fixes.

**Symptom.** Three losing edits change a title and change it back, and add, replace and remove a sentence. The second is a needless conflict
at its author, and `concurrent` elsewhere. The text is right.

**Cause.** Not traced.

**Fix.** Open; none was tried.

**Test.** None yet.
