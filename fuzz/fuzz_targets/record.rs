//! A record that parses has one encoding, and single and batch verification agree on it.

#![no_main]

use bifrost_record::{CommunityId, Record, RoleTable, verify_edits};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    // Not `FIXTURE`, whose simulation would turn on the signature cache and skip batch verification.
    let community = CommunityId(std::array::from_fn(|index| {
        bytes.get(index).copied().unwrap_or(0)
    }));
    let bytes = bytes.get(community.0.len()..).unwrap_or_default();
    let Ok(record) = Record::from_bytes(bytes) else {
        return;
    };
    assert_eq!(record.to_bytes(), bytes);
    match record {
        Record::Edit(edit) => {
            let result = edit.clone().verify(&community);
            assert_eq!(
                verify_edits(&community, vec![*edit]),
                std::slice::from_ref(&result)
            );
            if let Ok(edit) = result {
                RoleTable::new(edit.author()).check_edit(&edit);
            }
        }
        Record::Authority(record) => {
            let signer = record.get_signer().unwrap_or_default();
            let result = record.clone().verify(&community);
            // The role table must take any record that its owner could sign.
            let record = record.restore_from_storage(&community);
            assert!(result.is_err() || result == Ok(record.clone()));
            let mut roles = RoleTable::new(signer);
            roles.insert(record);
            assert!(roles.is_moderator(&signer));
        }
    }
});
