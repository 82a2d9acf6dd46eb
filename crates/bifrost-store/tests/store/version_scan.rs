//! Scans of the log against the model, while the cleaner relocates and evicts versions.

use std::collections::BTreeSet;

use bifrost_store::{StoredEdit, VersionFilter, VersionScanner};

use crate::model::Model;
use crate::{SMALL_BUDGET_BYTES, open_store};

fn list_all_pages(scanner: &VersionScanner, mut filter: VersionFilter) -> Vec<StoredEdit> {
    let mut versions = Vec::new();
    loop {
        let page = scanner.list_versions(filter.clone(), 37).unwrap();
        let Some(last) = page.last() else {
            return versions;
        };
        filter.positions.end = last.position;
        versions.extend(page);
    }
}

#[test]
fn scans_find_every_stored_version_once_and_in_order() {
    for budget_bytes in [SMALL_BUDGET_BYTES, 1 << 30] {
        let directory = tempfile::tempdir().unwrap();
        let mut opened = open_store(directory.path(), budget_bytes);
        let (mut model, scanner) = (Model::new(1, 400), opened.reader.create_scanner());
        for _ in 0..4 {
            model.commit_writes(&mut opened, 1000);
            let versions = list_all_pages(&scanner, VersionFilter::default());
            assert!(versions.is_sorted_by(|left, right| left.position > right.position));
            let ids = BTreeSet::from_iter(versions.iter().map(|stored| stored.edit.version_id()));
            assert_eq!(ids.len(), versions.len());
            let is_evicted = |edit: &bifrost_record::VerifiedEdit| {
                let history = opened
                    .reader
                    .list_versions(&edit.video(), usize::MAX)
                    .unwrap();
                history
                    .iter()
                    .all(|stored| stored.edit.version_id() != edit.version_id())
            };
            for edit in model
                .winners
                .values()
                .map(|(_, edit)| edit)
                .chain(&model.history)
            {
                assert!(ids.contains(&edit.version_id()) || is_evicted(edit));
            }

            let edit = &model.winners.values().next().unwrap().1;
            let period = (model.write_count - 700) * 1000..(model.write_count - 50) * 1000;
            let filter = VersionFilter {
                authors: Some([edit.author()].into()),
                stored_at_ms: period.clone(),
                ..VersionFilter::default()
            };
            let matches = list_all_pages(&scanner, filter);
            for stored in &versions {
                let is_expected =
                    stored.edit.author() == edit.author() && period.contains(&stored.stored_at_ms);
                assert!(
                    matches.contains(stored) == is_expected
                        || is_expected && is_evicted(&stored.edit)
                );
            }

            let parse_prefix = |id: &dyn std::fmt::Display| id.to_string()[..11].parse().unwrap();
            assert_eq!(
                scanner.find_edits(&parse_prefix(&edit.id()), 2),
                Ok(vec![edit.id()])
            );
            assert_eq!(
                scanner.find_videos(&parse_prefix(&edit.video()), 2),
                Ok(vec![edit.video()])
            );
            assert_eq!(
                scanner.find_authors(&parse_prefix(&edit.author()), 2),
                Ok(vec![edit.author()])
            );
        }
    }
}
