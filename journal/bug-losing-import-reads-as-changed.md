# Losing rows of a large import read as `changed` while they waited

**Found by.** A model that tested the core on real processes.

**Symptom.** A minute after 5,000 rows had lost, most read `changed`. All were reapplied later.

**Cause.** An imported edit without an entry counted as replaced, also before its examination.

**Fix.** It is `waiting` until then, unless the stored versions show that the winner builds on it. No list has it before the examination.

**Test.** `imported_edit_waits_until_its_loss_is_examined`.
