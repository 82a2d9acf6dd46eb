//! The records that found a community and assign its roles.

use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::batch::{KeyCache, are_all_valid};
use crate::error::check_size;
use crate::{
    CommunityId, Identity, InviteId, Payload, PeerId, RecordError, RecordId, RecordKind, Signed,
    Verified,
};

/// Limit on the UTF-8 length of a community's name.
const MAX_NAME_BYTES: usize = 100;
/// Limit on the UTF-8 length of a moderator's stated reason.
pub const MAX_REASON_BYTES: usize = 500;
/// Limit on the moderators in one roster; keeps the record within `MAX_RECORD_BYTES`.
pub const MAX_MODERATOR_COUNT: usize = 500;
/// Limit on the ids in one survivor list; keeps the record within `MAX_RECORD_BYTES`.
pub const MAX_SURVIVORS_PER_LIST: usize = 1000;

/// The founding record. Its id is the community id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    pub owner: PeerId,
    pub name: String,
    pub created_at_ms: u64,
}

/// The parameters of a token bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rate {
    pub per_minute: u32,
    pub burst: u32,
}

/// The community's settings, signed by the owner as part of the roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// Bytes that a guest must have uploaded to a member for each paid endorsement.
    pub endorsement_price_bytes: u64,
    /// Unpaid endorsements, over the whole community.
    pub guest_allowance: Rate,
    /// The rate of edits plus endorsements that a new grant carries by default.
    pub member_rate: Rate,
}

/// The moderators and the policy. The roster with the highest `(term, id)` is current.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub owner: PeerId,
    pub term: u64,
    /// The moderators besides the owner, who always is one.
    pub moderators: Vec<PeerId>,
    pub policy: Policy,
    pub timestamp_ms: u64,
}

/// Records of a removed moderator that stay in force. All lists apply, in every later term.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurvivorList {
    pub owner: PeerId,
    pub records: Vec<RecordId>,
}

/// Makes a key a member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub issuer: PeerId,
    pub member: PeerId,
    pub invite: Option<InviteId>,
    pub rate: Rate,
    pub timestamp_ms: u64,
}

/// Withdraws all authority from its target, whatever grants exist. Moderators are exempt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub issuer: PeerId,
    pub target: BlockTarget,
    pub reason: String,
    pub timestamp_ms: u64,
}

/// What a [`Block`] applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum BlockTarget {
    Key(PeerId),
    /// Every key that was granted membership through this invite.
    Invite(InviteId),
    /// The guest allowance: members issue no unpaid endorsements while this block is in force.
    GuestAllowance,
}

/// Lifts one block, or withdraws one grant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    pub issuer: PeerId,
    pub record: RecordId,
    pub timestamp_ms: u64,
}

/// Any record that affects roles. Its signature has not been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AuthorityRecord {
    Roster(Signed<Roster>),
    SurvivorList(Signed<SurvivorList>),
    Grant(Signed<Grant>),
    Block(Signed<Block>),
    Revocation(Signed<Revocation>),
}

/// An [`AuthorityRecord`] with a correct signature. Cloning shares the data.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedAuthority(Arc<(RecordId, AuthorityRecord)>);

impl Default for Policy {
    fn default() -> Self {
        Self {
            endorsement_price_bytes: 50_000_000,
            guest_allowance: Rate {
                per_minute: 120,
                burst: 300,
            },
            member_rate: Rate {
                per_minute: 600,
                burst: 6000,
            },
        }
    }
}

/// A charter is signed in the all-zero community, because its own id is the community id.
const CHARTER_DOMAIN: CommunityId = CommunityId([0; 32]);

impl Identity {
    /// Founds a community that this identity owns.
    pub fn sign_charter(
        &self,
        name: &str,
        created_at_ms: u64,
    ) -> Result<Verified<Charter>, RecordError> {
        self.sign(
            &CHARTER_DOMAIN,
            Charter {
                owner: self.peer_id(),
                name: name.to_owned(),
                created_at_ms,
            },
        )
    }
}

impl Signed<Charter> {
    /// Checks the owner's signature.
    pub fn verify_charter(self) -> Result<Verified<Charter>, RecordError> {
        self.verify(&CHARTER_DOMAIN)
    }
}

impl Verified<Charter> {
    /// Returns the id of the community that this charter founds.
    pub fn community_id(&self) -> CommunityId {
        CommunityId(self.id().0)
    }
}

macro_rules! implement_payload {
    ($type:ident, $name:literal, $signer:ident $(, $field:ident <= $limit:ident)?) => {
        impl Payload for $type {
            const KIND: RecordKind = RecordKind::$type;
            const NAME: &'static str = $name;

            fn get_signer(&self) -> PeerId {
                self.$signer
            }

            $(fn check_structure(&self) -> Result<(), RecordError> {
                check_size(stringify!($field), self.$field.len(), $limit)
            })?
        }
    };
}

implement_payload!(Charter, "charter", owner, name <= MAX_NAME_BYTES);
implement_payload!(Roster, "roster", owner, moderators <= MAX_MODERATOR_COUNT);
implement_payload!(
    SurvivorList,
    "survivor list",
    owner,
    records <= MAX_SURVIVORS_PER_LIST
);
implement_payload!(Grant, "grant", issuer);
implement_payload!(Block, "block", issuer, reason <= MAX_REASON_BYTES);
implement_payload!(Revocation, "revocation", issuer);

macro_rules! implement_conversions {
    ($($variant:ident),*) => {$(
        impl From<Verified<$variant>> for VerifiedAuthority {
            fn from(record: Verified<$variant>) -> Self {
                Self(Arc::new((record.id(), AuthorityRecord::$variant(record.into_signed()))))
            }
        }
    )*};
}

implement_conversions!(Roster, SurvivorList, Grant, Block, Revocation);

macro_rules! match_any_variant {
    ($record:expr, $signed:ident => $result:expr) => {
        match $record {
            AuthorityRecord::Roster($signed) => $result,
            AuthorityRecord::SurvivorList($signed) => $result,
            AuthorityRecord::Grant($signed) => $result,
            AuthorityRecord::Block($signed) => $result,
            AuthorityRecord::Revocation($signed) => $result,
        }
    };
}

impl AuthorityRecord {
    /// Checks the limits and the signature, but not the signer's role.
    pub fn verify(self, community: &CommunityId) -> Result<VerifiedAuthority, RecordError> {
        match_any_variant!(self, signed => signed.verify(community).map(Into::into))
    }

    /// See [`Signed::restore_from_storage`].
    pub fn restore_from_storage(self, community: &CommunityId) -> VerifiedAuthority {
        match_any_variant!(self, signed => signed.restore_from_storage(community).into())
    }

    /// Returns the id that this record has if it is authentic.
    pub fn compute_id(&self, community: &CommunityId) -> RecordId {
        match_any_variant!(self, signed => signed.payload.compute_id(community))
    }

    /// Returns whether this is a roster or a survivor list, which only the owner may sign.
    pub fn is_reserved_to_owner(&self) -> bool {
        matches!(self, Self::Roster(_) | Self::SurvivorList(_))
    }

    /// Returns the signer's clock. A survivor list has none.
    pub fn get_timestamp_ms(&self) -> Option<u64> {
        match self {
            Self::Roster(signed) => Some(signed.payload.timestamp_ms),
            Self::SurvivorList(_) => None,
            Self::Grant(signed) => Some(signed.payload.timestamp_ms),
            Self::Block(signed) => Some(signed.payload.timestamp_ms),
            Self::Revocation(signed) => Some(signed.payload.timestamp_ms),
        }
    }

    /// Returns the key that must have signed this record.
    pub fn get_signer(&self) -> PeerId {
        match_any_variant!(self, signed => signed.payload.get_signer())
    }
}

/// Does what [`AuthorityRecord::verify`] does for all `records`, using batch verification.
/// Fails with the error of the first invalid record.
pub fn verify_authority_records(
    community: &CommunityId,
    records: Vec<AuthorityRecord>,
) -> Result<Vec<VerifiedAuthority>, RecordError> {
    let mut claims = Vec::with_capacity(records.len());
    for record in &records {
        match_any_variant!(record, signed => {
            signed.payload.check_structure()?;
            claims.push(signed.make_claim(community));
        });
    }
    let records = records.into_iter();
    if claims.len() < 2 || !are_all_valid(&claims, &KeyCache::default()) {
        return records.map(|record| record.verify(community)).collect();
    }
    Ok(records
        .zip(claims)
        .map(|(record, claim)| VerifiedAuthority(Arc::new((claim.id, record))))
        .collect())
}

impl VerifiedAuthority {
    /// Returns the record's id.
    pub fn id(&self) -> RecordId {
        self.0.0
    }
}

impl Deref for VerifiedAuthority {
    type Target = AuthorityRecord;

    fn deref(&self) -> &AuthorityRecord {
        &self.0.1
    }
}
