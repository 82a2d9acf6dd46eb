# An owner that lost its disk trusts a stale guest

**Found by.** A second model that tested the operator's tools.

**Symptom.** The owner became ready with one guest that knew of no member, and showed an older version.

**Cause.** The roles come from that guest, so the owner applies the rule for the only member.

**Fix.** None. The owner's inputs equal those of a founder whose community has only guests, which the documented rule and two tests require
to recover unaided. A fix has to make every such founder run `assume-current`.

**Test.** `owner_that_lost_its_disk_waits_for_members_that_a_stale_guest_does_not_know`.
