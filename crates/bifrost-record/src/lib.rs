//! Keys, canonical encoding, validation and version order of bifrost records.
//!
//! Everything here is a function of signed bytes. Nothing depends on reputation, arrival order
//! or a clock, so all peers that hold the same records reach the same conclusions.

mod authority;
mod batch;
mod body;
mod edit;
mod encoding;
mod error;
mod id;
mod identity;
mod merge;
mod record;
mod roles;
mod signature_cache;
mod signed;
mod ticket;
mod version;

pub use authority::{
    AuthorityRecord, Block, BlockTarget, Charter, Grant, MAX_MODERATOR_COUNT, MAX_REASON_BYTES,
    MAX_SURVIVORS_PER_LIST, Policy, Rate, Revocation, Roster, SurvivorList, VerifiedAuthority,
    verify_authority_records,
};
pub use batch::KeyCache;
pub use body::{
    Body, MAX_ENCODED_BODY_BYTES, MAX_SUMMARY_BYTES, MAX_SYNOPSIS_BYTES, MAX_TAG_BYTES,
    MAX_TAG_COUNT, MAX_TITLE_BYTES,
};
pub use edit::{
    Basis, Edit, EditHeader, EditKind, Endorsement, EndorsementKind, VerifiedEdit, verify_edits,
    verify_edits_with_cache,
};
pub use encoding::{decode, encode};
pub use error::RecordError;
pub use id::{BodyHash, CommunityId, EditId, InviteId, PeerId, RecordId, VideoId, VideoKey};
pub use identity::{Identity, Signature};
pub use merge::{Field, Merge, is_change_included, merge_bodies, remove_undone_changes};
pub use record::{MAX_RECORD_BYTES, RECORD_FORMAT_VERSION, Record};
pub use roles::{Insertion, Role, RoleTable, Validity, hash_record_ids};
pub use signature_cache::enable_signature_cache;
pub use signed::{Payload, RecordKind, Signed, Verified};
pub use ticket::{Invite, MAX_TICKET_ADDRESSES, Ticket};
pub use version::{AnchorRank, Version};
