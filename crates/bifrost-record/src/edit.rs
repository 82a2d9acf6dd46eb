//! Edits, fixes and endorsements, and the checks that need no role table.

use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::batch::{KeyCache, are_all_valid};
use crate::identity::SignatureClaim;
use crate::{
    AnchorRank, Body, BodyHash, CommunityId, EditId, Identity, Payload, PeerId, RecordError,
    RecordKind, Signed, Verified, Version, VideoId, VideoKey,
};

/// The signed part of an edit. Its hash is the edit's id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EditHeader {
    pub video: VideoId,
    pub author: PeerId,
    /// The version that the author changed. It has no effect on the order.
    pub parent: Option<EditId>,
    pub basis: Basis,
    /// The author's clock, in Unix milliseconds. It only breaks ties.
    pub timestamp_ms: u64,
    pub body_hash: BodyHash,
}

/// The counters of an edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Basis {
    Ordinary {
        anchor: Option<EditId>,
        edit_number: u64,
    },
    Fix {
        term: u64,
        fix_number: u64,
        protected: bool,
    },
}

/// What an author intends to publish.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EditKind {
    Ordinary,
    Fix { term: u64, protected: bool },
}

/// A member's countersignature, which makes the edit of a non-member valid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    pub endorser: PeerId,
    pub edit: EditId,
    pub kind: EndorsementKind,
}

/// The ground on which a member endorsed an edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EndorsementKind {
    /// Paid from bytes that the endorser received from the author.
    Paid,
    /// Taken from the community's guest allowance.
    Allowance,
    /// Accepted from the review queue.
    Review,
    /// The endorser showed this winner before its signer lost its role.
    Relay,
}

/// An edit with all that is needed to verify it. Nothing in it has been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edit {
    pub header: Signed<EditHeader>,
    pub body: Body,
    /// The header of the fix that an ordinary edit cites.
    pub anchor: Option<Signed<EditHeader>>,
    pub endorsement: Option<Signed<Endorsement>>,
}

/// An edit whose limits, hashes and signatures are correct. Cloning shares the data.
///
/// Whether its signers have the required roles is decided by [`crate::RoleTable::check_edit`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedEdit(Arc<RankedEdit>);

#[derive(Clone, Debug, PartialEq, Eq)]
struct RankedEdit {
    edit: Edit,
    version: Version,
    key: VideoKey,
}

impl Payload for EditHeader {
    const KIND: RecordKind = RecordKind::Edit;
    const NAME: &'static str = "edit";

    fn get_signer(&self) -> PeerId {
        self.author
    }

    fn check_structure(&self) -> Result<(), RecordError> {
        match self.basis {
            Basis::Ordinary { edit_number: 0, .. } => {
                Err(RecordError::Inconsistent("edit_number is 0"))
            }
            _ => Ok(()),
        }
    }
}

impl Payload for Endorsement {
    const KIND: RecordKind = RecordKind::Endorsement;
    const NAME: &'static str = "endorsement";

    fn get_signer(&self) -> PeerId {
        self.endorser
    }
}

impl Basis {
    /// Raises the `edit_number` of an ordinary edit by `count`, as far as it fits.
    pub fn skip_edit_numbers(mut self, count: u64) -> Self {
        if let Self::Ordinary { edit_number, .. } = &mut self {
            *edit_number = edit_number.saturating_add(count);
        }
        self
    }

    /// Returns the counters of the version after `parent`.
    pub fn compute_successor(
        parent: Option<&Version>,
        kind: EditKind,
    ) -> Result<Self, RecordError> {
        let anchor = parent.and_then(|version| version.anchor);
        match kind {
            EditKind::Ordinary => {
                let edit_number = parent
                    .map_or(0, |version| version.edit_number)
                    .checked_add(1);
                Ok(Self::Ordinary {
                    anchor: anchor.map(|rank| rank.id),
                    edit_number: edit_number.ok_or(RecordError::CounterExhausted("edit_number"))?,
                })
            }
            EditKind::Fix { term, protected } => {
                let same_term_anchor = anchor.filter(|rank| rank.term >= term);
                let fix_number = same_term_anchor
                    .map_or(0, |rank| rank.fix_number)
                    .checked_add(1);
                let fix_number = fix_number.ok_or(RecordError::CounterExhausted("fix_number"))?;
                Ok(Self::Fix {
                    term,
                    fix_number,
                    protected,
                })
            }
        }
    }
}

impl EditHeader {
    fn get_fix_rank(&self, id: EditId) -> Option<AnchorRank> {
        let Basis::Fix {
            term,
            fix_number,
            protected,
        } = self.basis
        else {
            return None;
        };
        Some(AnchorRank {
            term,
            fix_number,
            protected,
            timestamp_ms: self.timestamp_ms,
            id,
        })
    }

    /// Returns the version of this header, given the header of the fix that it cites.
    /// Checks no signature.
    pub fn compute_version(
        &self,
        community: &CommunityId,
        anchor: Option<&Self>,
    ) -> Result<Version, RecordError> {
        self.check_structure()?;
        let id = self.compute_id(community);
        let (anchor, edit_number) = match (self.basis, anchor) {
            (Basis::Fix { .. }, None) => (self.get_fix_rank(id), 0),
            (
                Basis::Ordinary {
                    anchor: None,
                    edit_number,
                },
                None,
            ) => (None, edit_number),
            (
                Basis::Ordinary {
                    anchor: Some(cited_id),
                    edit_number,
                },
                Some(fix),
            ) if fix.compute_id(community) == cited_id => {
                if fix.video != self.video {
                    return Err(RecordError::Inconsistent(
                        "the anchor belongs to another video",
                    ));
                }
                let rank = fix.get_fix_rank(cited_id);
                (
                    Some(rank.ok_or(RecordError::Inconsistent("the anchor is not a fix"))?),
                    edit_number,
                )
            }
            _ => {
                return Err(RecordError::Inconsistent(
                    "the attached anchor is not the cited one",
                ));
            }
        };
        Ok(Version {
            anchor,
            edit_number,
            timestamp_ms: self.timestamp_ms,
            id,
        })
    }
}

impl Edit {
    /// Checks limits and hashes, then every signature.
    pub fn verify(self, community: &CommunityId) -> Result<VerifiedEdit, RecordError> {
        let ranked = self.check_and_rank(community)?;
        ranked.check_signatures(community)?;
        Ok(VerifiedEdit(Arc::new(ranked)))
    }

    /// Checks limits and hashes but no signature, for an edit that this peer verified, stored, and
    /// read back under a checksum. Never call this on bytes from the network or a user.
    pub fn restore_from_storage(
        self,
        community: &CommunityId,
    ) -> Result<VerifiedEdit, RecordError> {
        Ok(VerifiedEdit(Arc::new(self.check_and_rank(community)?)))
    }

    /// Returns the version that this edit has if it is authentic. Checks no signature.
    pub fn compute_version(&self, community: &CommunityId) -> Result<Version, RecordError> {
        let anchor = self.anchor.as_ref().map(|anchor| &anchor.payload);
        self.header.payload.compute_version(community, anchor)
    }

    /// Returns the signed header of the fix that this edit is or cites.
    pub fn get_fix_header(&self) -> Option<&Signed<EditHeader>> {
        match self.header.payload.basis {
            Basis::Fix { .. } => Some(&self.header),
            Basis::Ordinary { .. } => self.anchor.as_ref(),
        }
    }

    fn check_and_rank(self, community: &CommunityId) -> Result<RankedEdit, RecordError> {
        self.body.check_limits()?;
        let version = self.compute_version(community)?;
        if self.body.compute_hash() != self.header.payload.body_hash {
            return Err(RecordError::BodyHashMismatch);
        }
        if self
            .endorsement
            .as_ref()
            .is_some_and(|signed| signed.payload.edit != version.id)
        {
            return Err(RecordError::Inconsistent(
                "the endorsement names another edit",
            ));
        }
        let key = self.header.payload.video.compute_key();
        Ok(RankedEdit {
            edit: self,
            version,
            key,
        })
    }
}

impl RankedEdit {
    fn list_claims(
        &self,
        community: &CommunityId,
    ) -> impl Iterator<Item = (&'static str, SignatureClaim)> {
        let Edit {
            header,
            anchor,
            endorsement,
            ..
        } = &self.edit;
        let header_claim = SignatureClaim {
            signer: header.payload.author,
            id: self.version.id,
            signature: header.signature,
        };
        [
            Some((EditHeader::NAME, header_claim)),
            anchor
                .as_ref()
                .map(|signed| ("anchor", signed.make_claim(community))),
            endorsement
                .as_ref()
                .map(|signed| (Endorsement::NAME, signed.make_claim(community))),
        ]
        .into_iter()
        .flatten()
    }

    fn check_signatures(&self, community: &CommunityId) -> Result<(), RecordError> {
        match self
            .list_claims(community)
            .find(|(_, claim)| !claim.is_valid())
        {
            Some((name, _)) => Err(RecordError::InvalidSignature(name)),
            None => Ok(()),
        }
    }
}

/// Gives the result of [`Edit::verify`] for each of `edits`, using batch verification.
pub fn verify_edits(
    community: &CommunityId,
    edits: Vec<Edit>,
) -> Vec<Result<VerifiedEdit, RecordError>> {
    verify_edits_with_cache(community, edits, &KeyCache::default())
}

/// Like [`verify_edits`], for one of many batches that share `keys`.
pub fn verify_edits_with_cache(
    community: &CommunityId,
    edits: Vec<Edit>,
    keys: &KeyCache,
) -> Vec<Result<VerifiedEdit, RecordError>> {
    let ranked: Vec<_> = edits
        .into_iter()
        .map(|edit| edit.check_and_rank(community))
        .collect();
    let claims: Vec<_> = ranked
        .iter()
        .flatten()
        .flat_map(|edit| edit.list_claims(community))
        .map(|(_, claim)| claim)
        .collect();
    let is_batch_valid = are_all_valid(&claims, keys);
    let finish = |edit: Result<RankedEdit, RecordError>| {
        let edit = edit?;
        if !is_batch_valid {
            edit.check_signatures(community)?;
        }
        Ok(VerifiedEdit(Arc::new(edit)))
    };
    ranked.into_iter().map(finish).collect()
}

impl Identity {
    /// Normalizes `body` and signs it as the version of `video` after `parent`.
    pub fn sign_edit(
        &self,
        community: &CommunityId,
        video: VideoId,
        parent: Option<&VerifiedEdit>,
        kind: EditKind,
        body: Body,
        timestamp_ms: u64,
    ) -> Result<VerifiedEdit, RecordError> {
        let basis = Basis::compute_successor(parent.map(VerifiedEdit::version), kind)?;
        self.sign_edit_with_basis(community, video, parent, basis, body, timestamp_ms)
    }

    /// Like [`Self::sign_edit`], with given counters. An ordinary `basis` must cite the anchor of `parent`.
    pub fn sign_edit_with_basis(
        &self,
        community: &CommunityId,
        video: VideoId,
        parent: Option<&VerifiedEdit>,
        basis: Basis,
        mut body: Body,
        timestamp_ms: u64,
    ) -> Result<VerifiedEdit, RecordError> {
        if parent.is_some_and(|parent| parent.video() != video) {
            return Err(RecordError::Inconsistent(
                "the parent belongs to another video",
            ));
        }
        body.normalize();
        let header = EditHeader {
            video,
            author: self.peer_id(),
            parent: parent.map(VerifiedEdit::id),
            basis,
            timestamp_ms,
            body_hash: body.compute_hash(),
        };
        let anchor = parent
            .filter(|_| matches!(basis, Basis::Ordinary { .. }))
            .and_then(|parent| parent.get_fix_header());
        let edit = Edit {
            header: self.sign(community, header)?.into_signed(),
            body,
            anchor: anchor.cloned(),
            endorsement: None,
        };
        Ok(VerifiedEdit(Arc::new(edit.check_and_rank(community)?)))
    }

    /// Returns `edit` with this identity's endorsement in place of any earlier one.
    pub fn endorse_edit(
        &self,
        community: &CommunityId,
        edit: &VerifiedEdit,
        kind: EndorsementKind,
    ) -> VerifiedEdit {
        let endorsement = Endorsement {
            endorser: self.peer_id(),
            edit: edit.id(),
            kind,
        };
        self.sign(community, endorsement)
            .and_then(|endorsement| edit.attach_endorsement(endorsement))
            .expect("the endorsement names this identity and this edit")
    }
}

impl VerifiedEdit {
    /// Returns the edit id, which an endorsement does not change.
    pub fn id(&self) -> EditId {
        self.0.version.id
    }

    /// Returns the rank among the versions of the same video.
    pub fn version(&self) -> &Version {
        &self.0.version
    }

    /// Returns the video that is described.
    pub fn video(&self) -> VideoId {
        self.header.payload.video
    }

    /// Returns the catalog key of the video.
    pub fn key(&self) -> VideoKey {
        self.0.key
    }

    /// Returns the key that signed the header.
    pub fn author(&self) -> PeerId {
        self.header.payload.author
    }

    /// Returns the version that the author changed.
    pub fn parent(&self) -> Option<EditId> {
        self.header.payload.parent
    }

    /// Returns the key on whose authority the edit spreads: the endorser, or else the author.
    pub fn sponsor(&self) -> PeerId {
        self.endorsement
            .as_ref()
            .map_or(self.author(), |signed| signed.payload.endorser)
    }

    /// Returns whether the header is that of a fix.
    pub fn is_fix(&self) -> bool {
        matches!(self.header.payload.basis, Basis::Fix { .. })
    }

    /// Returns whether the edit is a protected fix, or cites one.
    pub fn is_protected(&self) -> bool {
        self.0.version.anchor.is_some_and(|rank| rank.protected)
    }

    /// Returns this edit with `endorsement` in place of any earlier one.
    pub fn attach_endorsement(
        &self,
        endorsement: Verified<Endorsement>,
    ) -> Result<Self, RecordError> {
        if endorsement.edit != self.id() {
            return Err(RecordError::Inconsistent(
                "the endorsement names another edit",
            ));
        }
        let mut ranked = RankedEdit::clone(&self.0);
        ranked.edit.endorsement = Some(endorsement.into_signed());
        Ok(Self(Arc::new(ranked)))
    }
}

impl Deref for VerifiedEdit {
    type Target = Edit;

    fn deref(&self) -> &Edit {
        &self.0.edit
    }
}
