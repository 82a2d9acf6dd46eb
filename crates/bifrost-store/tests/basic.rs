//! The public interface across a close and a reopen.

use std::path::Path;
use std::time::Duration;

use bifrost_protocol::store::{Store, Table, Write};
use bifrost_record::{Body, CommunityId, EditKind, Identity, VerifiedEdit, VideoId};
use bifrost_store::{OpenError, OpenedStore, StoreOptions};

const COMMUNITY: CommunityId = CommunityId([1; 32]);
const VIDEO: VideoId = VideoId::V1([2; 20]);
const TIMEOUT: Duration = Duration::from_secs(60);

fn open_store(directory: &Path) -> Result<OpenedStore, OpenError> {
    bifrost_store::open(directory, COMMUNITY, StoreOptions::default(), |_| {})
}

fn sign_edit(parent: Option<&VerifiedEdit>) -> VerifiedEdit {
    let body = Body::default();
    (Identity::from_seed([3; 32]))
        .sign_edit(&COMMUNITY, VIDEO, parent, EditKind::Ordinary, body, 1)
        .unwrap()
}

#[test]
fn writes_survive_reopening() {
    let directory = tempfile::tempdir().unwrap();
    let mut opened = open_store(directory.path()).unwrap();
    let first = sign_edit(None);
    let second = sign_edit(Some(&first));
    for (edit, unix_ms) in [(first.clone(), 1000), (second.clone(), 5000)] {
        opened.store.write(Write::Winner { edit, unix_ms });
    }
    let edit = first.clone();
    opened.store.write(Write::Retain { edit });
    opened.store.write(Write::Metadata {
        table: Table::Sync,
        key: vec![1],
        value: Some(vec![2]),
    });
    let fingerprint = opened.store.get_reader().get_fingerprint(0, 0);
    opened.handle.close(TIMEOUT).unwrap();

    let opened = open_store(directory.path()).unwrap();
    let reader = opened.store.get_reader();
    assert_eq!(reader.get_fingerprint(0, 0), fingerprint);
    assert_eq!(
        reader.list_versions(first.key(), 9),
        Ok(vec![second, first])
    );
    let changes = reader.list_changes(reader.find_position(5000).unwrap(), 9);
    assert_eq!(changes.unwrap().len(), 1);
    assert_eq!(
        reader.list_metadata(Table::Sync, &[], 9),
        Ok(vec![(vec![1], vec![2])])
    );
    assert_eq!(opened.reader.get_summary().video_count, 1);
    assert_eq!(opened.reader.list_winners(None, 9).unwrap().len(), 1);
    assert_eq!(
        opened.reader.list_recent_changes(None, 9).unwrap()[0].stored_at_ms,
        5000
    );
}

#[test]
fn second_open_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let _opened = open_store(directory.path()).unwrap();
    assert!(matches!(
        open_store(directory.path()),
        Err(OpenError::Locked(_))
    ));
}
