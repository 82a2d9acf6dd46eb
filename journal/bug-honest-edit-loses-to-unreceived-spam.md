# An honest edit lost to spam that its author had not received

**Found by:** The models that developed the project, which listed it as a limit. A model that tested floods reproduced it on real processes.

**Symptom:** With two leaked invites, saved edits became conflicts.

**Cause:** Each ring deferred the other, and so raised its counters as far as honest authors do.

**Fix:** Partly fixed: a member whose own invite floods raises no counter. Checking only the present rate failed (19 of 20 edits lost),
apparently because throttled edits arrive late, so the rule holds for 5 minutes. Keys still raised their counters in the seconds before they noticed their own
flood, so a member's step now grows 256-fold with each further invite that it defers. A ring's key always defers one fewer.

A modified program can still sign any counter. The author
cannot outrank a number that it has not seen, and the order must not depend on arrival or reputation. Its edit is then merged or listed as a
conflict, and only a protected fix is safe.

**Test:** `member_of_a_flooding_invite_skips_no_edit_numbers_for_another_flood` and
`member_that_defers_two_floods_outranks_many_edits_of_keys_that_defer_one`. Expected to fail:
`honest_edit_outranks_unreceived_spam_with_a_chosen_counter`.
