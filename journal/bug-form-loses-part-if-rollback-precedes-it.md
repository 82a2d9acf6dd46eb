# Open: a form loses a part to a successor that is rolled back while it is open

**Found by.** A model that tested the last fixes of resolutions on real processes.

**Symptom.** The form leaves out a sentence that a successor removed. If that is rolled back before the user submits, or the peer is cut off at that moment,
the sentence stays lost and the conflict is not listed again. No release had this bug.

**Cause.** `resolve` computes the successors anew, and does not know which ones the form's merge had followed.

**Fix.** None was tried yet. `/v1/merge` could return them for the form to pass on.

**Test.** `text_of_a_form_from_before_the_rollback_of_a_successor_loses_no_part` is expected to fail. It sends the form's text, so a fix must add what the form passes.
