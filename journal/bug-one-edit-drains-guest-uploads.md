# One edit was paid for with every retry

**Found by.** A model that tested transfers, reputation and the qBittorrent adapter.

**Symptom.** While a member's disk was full, one edit used up a guest's 1 GB.

**Cause.** The endorsement waited for the disk, and nothing recorded that its edit was paid.

**Fix.** The member stores the edit's id in the same write as the payment, and keeps it. A guest that gets no answer can still pay a
second member: it cannot tell a lost answer from a lost request, and waiting would let one dead member block the edit.

**Test.** `edit_is_paid_once_while_the_members_disk_is_full` and
`edit_is_paid_once_if_the_member_crashes_before_its_endorsement_leaves`. `edit_is_paid_once_if_the_guest_turns_to_a_second_member` is
expected to fail.
