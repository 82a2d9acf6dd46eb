//! The version order, and the protection of fixes.

use bifrost_record::{
    AnchorRank, EditDraft, EditKind, EndorsementKind, FixRank, Rank, RoleTable, Validity,
    VerifiedEdit, Version,
};

use crate::*;

const VIDEOS: [VideoId; 2] = [VideoId::V1([1; 20]), VideoId::V1([2; 20])];
const TERM: u64 = 2;
const MODERATOR: u8 = 1;
const MEMBER: u8 = 2;
/// Keys from here on have no role.
const GUEST: u8 = 3;

fn make_roles() -> RoleTable {
    let records = [
        sign_roster(OWNER, TERM, &[MODERATOR]),
        sign_grant(OWNER, MEMBER, None),
    ];
    RoleTable::from_records(
        make_key(OWNER),
        records
            .map(|record| record.verify(&COMMUNITY).unwrap())
            .to_vec(),
    )
}

fn generate_version() -> impl Strategy<Value = Version> {
    let id = || prop_oneof![Just([0; 32]), any::<[u8; 32]>()].prop_map(RecordId);
    let anchor = (
        generate_counter(),
        generate_counter(),
        any::<bool>(),
        generate_counter(),
        id(),
    )
        .prop_map(
            |(term, fix_number, protected, timestamp_ms, id)| AnchorRank::Legacy {
                term,
                fix_number,
                protected,
                timestamp_ms,
                id,
            },
        );
    let protected_anchor = (generate_counter(), id())
        .prop_map(|(fix_time, id)| AnchorRank::Protected { fix_time, id });
    let fix = (generate_counter(), id()).prop_map(|(fix_number, id)| FixRank { fix_number, id });
    let rank = (
        prop::option::of(prop_oneof![anchor, protected_anchor]),
        prop::option::of(fix),
        generate_counter(),
        generate_counter(),
        id(),
    )
        .prop_map(|(anchor, fix, edit_number, timestamp_ms, id)| Rank {
            anchor,
            fix,
            edit_number,
            timestamp_ms,
            id,
        });
    (generate_counter(), rank).prop_map(|(generation, rank)| Version { generation, rank })
}

/// Returns fixes by anyone, of either video, in any term, and ordinary edits of the first video
/// that cite any of them or nothing. The first is a moderator's protected fix of that video.
fn generate_edits() -> impl Strategy<Value = Vec<Edit>> {
    let fix = (
        0..=GUEST,
        0..2usize,
        0..=TERM + 1,
        generate_counter(),
        any::<bool>(),
        generate_counter(),
    );
    let edit = (
        0..=GUEST,
        any::<Option<prop::sample::Index>>(),
        generate_counter(),
        generate_counter(),
        any::<bool>(),
    );
    let parts = (
        0..=TERM,
        generate_counter(),
        prop::collection::vec(fix, 0..6),
        prop::collection::vec(edit, 1..8),
    );
    parts.prop_map(|(term, fix_number, fixes, ordinary_edits)| {
        let sign_fix = |(author, video_index, term, fix_number, protected, timestamp_ms): (
            u8,
            usize,
            u64,
            u64,
            bool,
            u64,
        )| {
            sign_raw_edit(
                author,
                VIDEOS[video_index],
                Basis::LegacyFix {
                    term,
                    fix_number,
                    protected,
                },
                None,
                timestamp_ms,
                Body::default(),
            )
        };
        let mut edits: Vec<_> = [(MODERATOR, 0, term, fix_number, true, 1)]
            .into_iter()
            .chain(fixes)
            .map(sign_fix)
            .collect();
        for (author, anchor_index, edit_number, timestamp_ms, is_endorsed) in ordinary_edits {
            let anchor = anchor_index.map(|index| index.get(&edits));
            let basis = Basis::Ordinary {
                anchor: anchor.map(|fix| fix.header.payload.compute_id(&COMMUNITY)),
                edit_number: edit_number.max(1),
            };
            let edit = sign_raw_edit(
                author,
                VIDEOS[0],
                basis,
                anchor,
                timestamp_ms,
                Body::default(),
            );
            let endorsed_edit = edit.clone().verify(&COMMUNITY).ok().filter(|_| is_endorsed);
            let endorsed_edit = endorsed_edit.map(|edit| {
                make_identity(MEMBER)
                    .endorse_edit(
                        &COMMUNITY,
                        &edit,
                        EndorsementKind::Allowance,
                        SigningContext::new(Authority::Unnamed, 0),
                    )
                    .unwrap()
            });
            edits.push(endorsed_edit.map_or(edit, |edit| Edit::clone(&edit)));
        }
        edits
    })
}

/// Returns each version of the first video that a peer shows when `edits` arrive in this order.
fn list_shown_versions(edits: &[Edit]) -> Vec<VerifiedEdit> {
    let roles = make_roles();
    let mut shown_versions: Vec<VerifiedEdit> = Vec::new();
    for edit in edits
        .iter()
        .filter_map(|edit| edit.clone().verify(&COMMUNITY).ok())
    {
        let is_higher = Some(edit.rank()) > shown_versions.last().map(VerifiedEdit::rank);
        if edit.video() == VIDEOS[0] && roles.check_edit(&edit) == Validity::Valid && is_higher {
            shown_versions.push(edit);
        }
    }
    shown_versions
}

proptest! {
    #![proptest_config(make_config(512))]

    #[test]
    fn no_ordinary_edit_displaces_a_protected_fix(
        (edits, shuffled_edits) in generate_edits().prop_flat_map(|edits| (Just(edits.clone()), Just(edits).prop_shuffle()))
    ) {
        let shown_versions = list_shown_versions(&shuffled_edits);
        let winner = shown_versions.last().unwrap();
        prop_assert_eq!(list_shown_versions(&edits).last().map(VerifiedEdit::id), Some(winner.id()));

        // Stated on the headers alone: the winner is, or cites, a moderator's best fix of the video.
        let get_rank = |header: &EditHeader| match header.basis {
            Basis::LegacyFix { term, fix_number, protected } => {
                let has_authority = [OWNER, MODERATOR].map(make_key).contains(&header.author) && term <= TERM;
                (has_authority && header.video == VIDEOS[0]).then(|| (term, fix_number, protected, header.timestamp_ms, header.compute_id(&COMMUNITY)))
            }
            _ => None,
        };
        let (.., is_protected, _, best_fix_id) = edits.iter().filter_map(|edit| get_rank(&edit.header.payload)).max().unwrap();
        prop_assert_eq!(winner.get_fix_header().unwrap().payload.compute_id(&COMMUNITY), best_fix_id);
        prop_assert!(!is_protected || winner.id() == best_fix_id);
        for pair in shown_versions.windows(2).filter(|pair| pair[0].is_protected()) {
            let next_fix = &pair[1].get_fix_header().unwrap().payload;
            prop_assert!(get_rank(next_fix) > get_rank(&pair[0].header.payload));
        }
    }

    #[test]
    fn no_header_of_a_member_displaces_a_protected_fix_of_format_2(
        (kind, authority_index, parent_index, anchor_index) in (0..4u8, 0..5usize, 0..4usize, 0..4usize),
        (counter, generation) in (generate_counter(), generate_counter()),
    ) {
        let (roles, mut fixes) = (make_roles(), Vec::new());
        for protected in [true, false, true] {
            fixes.push(sign_successor(fixes.last(), EditKind::Fix { protected }, 1).unwrap());
        }
        let anchor = fixes.get(anchor_index).map(VerifiedEdit::id);
        let basis = match kind {
            0 => Basis::Ordinary { anchor, edit_number: counter },
            1 => Basis::ProtectedFix { fix_time: counter },
            _ => Basis::Fix { anchor, fix_number: counter, protected: kind == 2 },
        };
        let authorities = [OWNER, MODERATOR, MEMBER, GUEST].map(|key| roles.get_authority(&make_key(key)));
        let authority = authorities.get(authority_index).copied().unwrap_or(Authority::Unnamed);
        let draft = EditDraft::new(VIDEOS[0], fixes.get(parent_index), EditKind::Ordinary, Body::default(), 0).unwrap();
        let (draft, context) = (EditDraft { basis, generation, ..draft }, SigningContext::new(authority, u64::MAX));
        if let Ok(edit) = make_identity(MEMBER).sign_draft(&COMMUNITY, draft, context) {
            prop_assert!(edit.rank() < fixes[2].rank() || roles.check_edit(&edit) <= Validity::Proposal);
        }
    }

    #[test]
    fn version_strings_sort_like_versions(left in generate_version(), mut right in generate_version(), equal_group_count in 0..4) {
        if equal_group_count > 0 {
            right.generation = left.generation;
        }
        if equal_group_count > 1 {
            right.rank.anchor = left.rank.anchor;
        }
        if equal_group_count > 2 {
            right.rank.fix = left.rank.fix;
        }
        prop_assert_eq!(left.to_string().cmp(&right.to_string()), left.cmp(&right));
    }

    #[test]
    fn successor_outranks_its_parent_whatever_the_clock(
        steps in prop::collection::vec((any::<Option<bool>>(), generate_counter()), 1..6)
    ) {
        let mut parent = None::<VerifiedEdit>;
        for (protection, timestamp_ms) in steps {
            let kind = protection.map_or(EditKind::Ordinary, |protected| EditKind::Fix { protected });
            let edit = sign_successor(parent.as_ref(), kind, timestamp_ms).unwrap();
            prop_assert!(Some(edit.rank()) > parent.as_ref().map(VerifiedEdit::rank));
            parent = Some(edit);
        }
    }

    #[test]
    fn only_a_protected_fix_outranks_a_protected_fix_that_it_has_not_seen(
        base_protection: bool,
        fix_timestamp_ms in 0..3u64,
        steps in prop::collection::vec((any::<bool>(), generate_counter()), 1..6)
    ) {
        let mut parent = sign_successor(None, EditKind::Fix { protected: base_protection }, 1).unwrap();
        let fix = sign_successor(Some(&parent), EditKind::Fix { protected: true }, fix_timestamp_ms).unwrap();
        for (is_fix, timestamp_ms) in steps {
            let kind = if is_fix { EditKind::Fix { protected: false } } else { EditKind::Ordinary };
            parent = sign_successor(Some(&parent), kind, timestamp_ms).unwrap();
            prop_assert!(parent.rank() < fix.rank());
        }
    }
}

fn sign_successor(
    parent: Option<&VerifiedEdit>,
    kind: EditKind,
    timestamp_ms: u64,
) -> Result<VerifiedEdit, bifrost_record::RecordError> {
    let context = SigningContext::new(Authority::Charter, timestamp_ms);
    make_identity(OWNER).sign_edit(
        &COMMUNITY,
        VIDEOS[0],
        parent,
        kind,
        Body::default(),
        context,
    )
}

#[test]
fn exhausted_counters_give_an_error_and_are_reset_from_above() {
    let make_fix_kind = |protected| EditKind::Fix { protected };
    for (basis, exhausted_kind, resetting_kind) in [
        (
            Basis::Ordinary {
                anchor: None,
                edit_number: u64::MAX,
            },
            EditKind::Ordinary,
            make_fix_kind(false),
        ),
        (
            Basis::Fix {
                anchor: None,
                fix_number: u64::MAX,
                protected: false,
            },
            make_fix_kind(false),
            make_fix_kind(true),
        ),
    ] {
        let draft = EditDraft::new(VIDEOS[0], None, exhausted_kind, Body::default(), 0).unwrap();
        let context = SigningContext::new(Authority::Charter, u64::MAX);
        let parent = make_identity(OWNER)
            .sign_draft(&COMMUNITY, EditDraft { basis, ..draft }, context)
            .unwrap();
        assert!(sign_successor(Some(&parent), exhausted_kind, 0).is_err());
        assert!(
            sign_successor(Some(&parent), resetting_kind, 0)
                .unwrap()
                .rank()
                > parent.rank()
        );
    }
}
