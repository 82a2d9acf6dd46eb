//! A merge without a conflict is symmetric, and neither invents nor loses a character.

#![no_main]

use bifrost_record::{Body, is_change_included, merge_bodies, remove_undone_changes};

libfuzzer_sys::fuzz_target!(|input: &str| {
    let mut synopses = input.splitn(3, '|');
    let [base, own, other] = std::array::from_fn(|_| {
        let mut body = Body {
            title: "Title".into(),
            synopsis: synopses.next().unwrap_or_default().into(),
            ..Body::default()
        };
        body.normalize();
        body
    });
    assert!(is_change_included(&base, &own, &own));
    assert_eq!(remove_undone_changes(&base, &own, &own), own);
    is_change_included(&base, &own, &other);
    remove_undone_changes(&base, &own, &other);

    let merge = merge_bodies(&base, &own, &other);
    if !merge.conflicts.is_empty() {
        return;
    }
    assert_eq!(merge_bodies(&base, &other, &own), merge);
    // Normalization can compose or remove the other characters.
    for digit in '0'..='9' {
        let [is_in_base, is_in_own, is_in_other, is_in_result] =
            [&base, &own, &other, &merge.body].map(|body| body.synopsis.contains(digit));
        let is_in_either = is_in_own || is_in_other;
        assert!(is_in_either || !is_in_result, "{digit} was invented");
        assert!(
            is_in_base || is_in_result || !is_in_either,
            "{digit} was lost"
        );
    }
});
