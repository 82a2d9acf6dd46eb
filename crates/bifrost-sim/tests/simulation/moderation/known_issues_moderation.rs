//! Tests of the moderation bugs that are still open. Each is expected to fail.

use super::rollback_period::roll_back_unreceived_edit;

#[test]
#[should_panic(
    expected = "known issue: a rollback without a block misses an unreceived backdated edit"
)]
fn rollback_covers_an_unreceived_backdated_edit_of_an_older_member() {
    assert_eq!(
        roll_back_unreceived_edit(false),
        "Video 0",
        "known issue: a rollback without a block misses an unreceived backdated edit"
    );
}
