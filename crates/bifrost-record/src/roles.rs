//! The role table, a function of the set of authority records, and the validity of edits.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::RangeInclusive;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use crate::{
    AuthorityRecord, BlockTarget, Grant, InviteId, PeerId, Policy, RecordId, Roster, Signed,
    VerifiedAuthority, VerifiedEdit,
};

const ALL_RECORD_IDS: RangeInclusive<RecordId> = RecordId([0; 32])..=RecordId([0xff; 32]);

/// What a key may do, in ascending order of authority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Blocked,
    Guest,
    Member,
    Moderator,
    Owner,
}

/// Whether an authentic edit counts as a version of its description.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Validity {
    Valid,
    /// No current member has signed or endorsed it.
    Pending,
    /// It is an ordinary edit of a protected description.
    Proposal,
    /// Its anchor has a later term than the roster, or no moderator's authority.
    UnauthorizedAnchor,
}

/// The result of [`RoleTable::insert`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Insertion {
    Added,
    AlreadyPresent,
    /// The signer lacks the role for this record under the current roster. Nothing changed.
    Unauthorized,
}

/// The roles of all keys. Tables with equal digests give equal answers.
#[derive(Clone, Debug)]
pub struct RoleTable {
    owner: PeerId,
    /// The records that are in force or revoked: the set that peers replicate.
    records: BTreeMap<RecordId, VerifiedAuthority>,
    /// Records of removed moderators. A later roster or survivor list can reinstate them.
    suspended: BTreeMap<RecordId, VerifiedAuthority>,
    roster: Option<(RecordId, Roster)>,
    /// The highest term in which each key was a moderator.
    last_terms: BTreeMap<PeerId, u64>,
    /// The ids of all rosters and survivor lists.
    roster_ids: BTreeSet<RecordId>,
    survivors: BTreeSet<RecordId>,
    revoked: BTreeSet<RecordId>,
    grants: BTreeSet<(PeerId, RecordId)>,
    blocks: BTreeSet<(BlockTarget, RecordId)>,
    grant_counts: BTreeMap<InviteId, u32>,
    /// The digests of all records, and of the rosters and survivor lists. Empty after a change.
    digests: OnceLock<(u128, u128)>,
    /// The result of `compute_role` for every key that a record names. Peers look up a role for
    /// nearly every message. Nothing iterates over it, so its order has no effect.
    role_cache: HashMap<PeerId, Role>,
}

/// Returns a 128-bit hash of `ids`, in their order. Unlike a sum, chosen ids cannot cancel out.
pub fn hash_record_ids(ids: impl Iterator<Item = RecordId>) -> u128 {
    let hash = blake3::hash(ids.map(|id| id.0).collect::<Vec<_>>().as_flattened());
    u128::from_be_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}

impl RoleTable {
    /// Returns the table of a new community: term 0, with the owner as the only moderator.
    pub fn new(owner: PeerId) -> Self {
        Self {
            owner,
            records: BTreeMap::new(),
            suspended: BTreeMap::new(),
            roster: None,
            last_terms: BTreeMap::from([(owner, u64::MAX)]),
            roster_ids: BTreeSet::new(),
            survivors: BTreeSet::new(),
            revoked: BTreeSet::new(),
            grants: BTreeSet::new(),
            blocks: BTreeSet::new(),
            grant_counts: BTreeMap::new(),
            digests: OnceLock::new(),
            role_cache: HashMap::from([(owner, Role::Owner)]),
        }
    }

    /// Builds the table from stored records, in any order.
    pub fn from_records(owner: PeerId, records: Vec<VerifiedAuthority>) -> Self {
        let mut table = Self::new(owner);
        let (owner_records, other_records): (Vec<_>, Vec<_>) = records
            .into_iter()
            .partition(|record| record.get_signer() == owner);
        for record in owner_records {
            table.add_to_indexes(record);
        }
        table.suspended = other_records
            .into_iter()
            .map(|record| (record.id(), record))
            .collect();
        table.reapply_authorization();
        table.rebuild_role_cache();
        table
    }

    /// Adds `record` if its signer has the authority for it.
    pub fn insert(&mut self, record: VerifiedAuthority) -> Insertion {
        if self.records.contains_key(&record.id()) {
            return Insertion::AlreadyPresent;
        }
        if !self.is_authorized(&record, &record.id()) {
            return Insertion::Unauthorized;
        }
        let affects_other_records = record.is_reserved_to_owner();
        let target = self.find_target(&record);
        self.add_to_indexes(record);
        if affects_other_records {
            self.reapply_authorization();
        }
        match target {
            _ if affects_other_records => self.rebuild_role_cache(),
            Some(BlockTarget::Key(key)) => {
                self.role_cache.insert(key, self.compute_role(&key));
            }
            Some(BlockTarget::Invite(_)) => self.rebuild_role_cache(),
            Some(BlockTarget::GuestAllowance) | None => {}
        }
        Insertion::Added
    }

    /// Returns whether the signer of `record`, whose id is `id`, may issue it.
    pub fn is_authorized(&self, record: &AuthorityRecord, id: &RecordId) -> bool {
        if record.is_reserved_to_owner() {
            record.get_signer() == self.owner
        } else {
            // This also runs while a new roster is applied, before `role_cache` is rebuilt.
            let signer = record.get_signer();
            signer == self.owner || self.is_in_roster(&signer) || self.survivors.contains(id)
        }
    }

    /// Applies the rules of validity to `edit`.
    pub fn check_edit(&self, edit: &VerifiedEdit) -> Validity {
        if let (Some(rank), Some(fix)) = (edit.version().anchor, edit.get_fix_header()) {
            let has_authority =
                self.is_moderator(&fix.payload.author) || self.survivors.contains(&rank.id);
            if rank.term > self.get_term() || !has_authority {
                return Validity::UnauthorizedAnchor;
            }
            if rank.protected && !edit.is_fix() {
                return Validity::Proposal;
            }
        }
        if self.is_member(&edit.author())
            || self.is_member(&edit.sponsor())
            || self.survivors.contains(&edit.id())
        {
            Validity::Valid
        } else {
            Validity::Pending
        }
    }

    /// Returns the role of `peer`. An unknown key is a guest.
    pub fn get_role(&self, peer: &PeerId) -> Role {
        let role = self.role_cache.get(peer).copied().unwrap_or(Role::Guest);
        debug_assert_eq!(role, self.compute_role(peer));
        role
    }

    fn compute_role(&self, peer: &PeerId) -> Role {
        if *peer == self.owner {
            Role::Owner
        } else if self.is_in_roster(peer) {
            Role::Moderator
        } else if self.is_blocked(BlockTarget::Key(*peer))
            || self
                .list_grants(peer)
                .filter_map(|(_, grant)| grant.invite)
                .any(|invite| self.is_blocked(BlockTarget::Invite(invite)))
        {
            Role::Blocked
        } else if self.list_grants(peer).next().is_some() {
            Role::Member
        } else {
            Role::Guest
        }
    }

    /// Returns whether `peer` is a member, a moderator or the owner.
    pub fn is_member(&self, peer: &PeerId) -> bool {
        self.get_role(peer) >= Role::Member
    }

    /// Returns whether `peer` is a moderator or the owner.
    pub fn is_moderator(&self, peer: &PeerId) -> bool {
        self.get_role(peer) >= Role::Moderator
    }

    /// Returns whether a block of `target` is in force.
    pub fn is_blocked(&self, target: BlockTarget) -> bool {
        self.list_blocks(target).next().is_some()
    }

    /// Returns whether a survivor list names `id`.
    pub fn is_survivor(&self, id: &RecordId) -> bool {
        self.survivors.contains(id)
    }

    /// Returns whether a revocation names `id`.
    pub fn is_revoked(&self, id: &RecordId) -> bool {
        self.revoked.contains(id)
    }

    /// Returns the community's owner.
    pub fn get_owner(&self) -> PeerId {
        self.owner
    }

    /// Returns the term of the current roster.
    pub fn get_term(&self) -> u64 {
        self.roster.as_ref().map_or(0, |(_, roster)| roster.term)
    }

    /// Returns the moderators besides the owner.
    pub fn get_moderators(&self) -> &[PeerId] {
        self.roster
            .as_ref()
            .map_or(&[], |(_, roster)| &roster.moderators)
    }

    /// Returns the policy of the current roster.
    pub fn get_policy(&self) -> Policy {
        self.roster
            .as_ref()
            .map_or_else(Policy::default, |(_, roster)| roster.policy)
    }

    /// Returns the newest grant of `peer` that is not revoked.
    pub fn get_grant(&self, peer: &PeerId) -> Option<&Grant> {
        self.list_grants(peer)
            .max_by_key(|(id, grant)| (grant.timestamp_ms, *id))
            .map(|(_, grant)| grant)
    }

    /// Lists the grants of `peer` that are not revoked.
    pub fn list_grants(&self, peer: &PeerId) -> impl Iterator<Item = (RecordId, &Grant)> + use<'_> {
        self.list_unrevoked(&self.grants, *peer)
            .filter_map(|id| match &*self.records[&id] {
                AuthorityRecord::Grant(grant) => Some((id, &grant.payload)),
                _ => None,
            })
    }

    /// Lists the blocks of `target` that have not been lifted.
    pub fn list_blocks(&self, target: BlockTarget) -> impl Iterator<Item = RecordId> {
        self.list_unrevoked(&self.blocks, target)
    }

    /// Returns the only owner, moderator or grantee whose key starts with `prefix`.
    pub fn find_key_by_prefix(&self, prefix: &[u8]) -> Option<PeerId> {
        let first = PeerId(std::array::from_fn(|index| {
            prefix.get(index).copied().unwrap_or(0)
        }));
        let has_prefix = |key: &&PeerId| key.0.starts_with(prefix);
        let grantees = self
            .grants
            .range((first, *ALL_RECORD_IDS.start())..)
            .map(|(key, _)| key)
            .take_while(has_prefix);
        let mut keys = self
            .get_moderators()
            .iter()
            .chain([&self.owner])
            .filter(has_prefix)
            .chain(grantees);
        let key = keys.next()?;
        keys.all(|other| other == key).then_some(*key)
    }

    /// Returns the replicated records by id.
    pub fn get_records(&self) -> &BTreeMap<RecordId, VerifiedAuthority> {
        &self.records
    }

    /// Returns [`hash_record_ids`] of [`Self::get_records`].
    pub fn get_digest(&self) -> u128 {
        self.get_digests().0
    }

    /// Returns the digest of the rosters and survivor lists, which authorize all other records.
    pub fn get_roster_digest(&self) -> u128 {
        self.get_digests().1
    }

    fn get_digests(&self) -> (u128, u128) {
        *self.digests.get_or_init(|| {
            let roster_ids = self.roster_ids.iter().copied();
            (
                hash_record_ids(self.records.keys().copied()),
                hash_record_ids(roster_ids),
            )
        })
    }

    /// Lists all members, with the owner and the moderators, in no particular order.
    pub fn list_members(&self) -> impl Iterator<Item = PeerId> {
        (self.role_cache.keys().copied()).filter(|peer| self.is_member(peer))
    }

    /// Returns the number of grants, revoked ones included.
    pub fn get_grant_count(&self) -> usize {
        self.grants.len()
    }

    /// Returns the number of grants that name `invite`, revoked ones included.
    pub fn count_invite_uses(&self, invite: &InviteId) -> u32 {
        self.grant_counts.get(invite).copied().unwrap_or(0)
    }

    /// Lists the ids of all grants of `peer`, revoked ones included.
    pub fn list_all_grant_ids(&self, peer: &PeerId) -> impl Iterator<Item = RecordId> + use<'_> {
        self.grants
            .range((*peer, *ALL_RECORD_IDS.start())..=(*peer, *ALL_RECORD_IDS.end()))
            .map(|(_, id)| *id)
    }

    /// Returns the highest term of a roster that names `peer`; `u64::MAX` for the owner.
    pub fn get_last_moderator_term(&self, peer: &PeerId) -> Option<u64> {
        self.last_terms.get(peer).copied()
    }

    /// Returns a grant of `peer` that lost its force when its issuer was removed.
    pub fn find_suspended_grant(&self, peer: &PeerId) -> Option<&Signed<Grant>> {
        self.suspended.values().find_map(|record| match &**record {
            AuthorityRecord::Grant(grant) if grant.payload.member == *peer => Some(grant),
            _ => None,
        })
    }

    /// Returns whether a grant or a roster, in force or not, names `peer`.
    pub fn was_ever_member(&self, peer: &PeerId) -> bool {
        self.last_terms.contains_key(peer) || self.list_all_grant_ids(peer).next().is_some()
    }

    fn list_unrevoked<'a, K: Ord + Copy>(
        &'a self,
        index: &'a BTreeSet<(K, RecordId)>,
        key: K,
    ) -> impl Iterator<Item = RecordId> + use<'a, K> {
        index
            .range((key, *ALL_RECORD_IDS.start())..=(key, *ALL_RECORD_IDS.end()))
            .map(|(_, id)| *id)
            .filter(|id| !self.revoked.contains(id))
    }

    fn is_in_roster(&self, peer: &PeerId) -> bool {
        // `last_terms` rules out most keys without a scan of the roster.
        self.last_terms.contains_key(peer) && self.get_moderators().contains(peer)
    }

    /// Returns the keys whose role a grant, a block or a revocation can change.
    fn find_target(&self, record: &AuthorityRecord) -> Option<BlockTarget> {
        let record = match record {
            AuthorityRecord::Revocation(revocation) => {
                self.records.get(&revocation.payload.record)?
            }
            record => record,
        };
        match record {
            AuthorityRecord::Grant(grant) => Some(BlockTarget::Key(grant.payload.member)),
            AuthorityRecord::Block(block) => Some(block.payload.target),
            _ => None,
        }
    }

    fn rebuild_role_cache(&mut self) {
        let blocked_keys = self.blocks.iter().filter_map(|(target, _)| match target {
            BlockTarget::Key(key) => Some(key),
            _ => None,
        });
        let keys = (self.grants.iter().map(|(key, _)| key))
            .chain(blocked_keys)
            .chain(self.get_moderators())
            .chain([&self.owner]);
        self.role_cache = keys.map(|key| (*key, self.compute_role(key))).collect();
    }

    fn add_to_indexes(&mut self, record: VerifiedAuthority) {
        let id = record.id();
        if self.records.contains_key(&id) {
            return;
        }
        match &*record {
            AuthorityRecord::Roster(roster) => {
                for moderator in &roster.payload.moderators {
                    let last_term = self.last_terms.entry(*moderator).or_default();
                    *last_term = roster.payload.term.max(*last_term);
                }
                let current_rank = self.roster.as_ref().map(|(id, roster)| (roster.term, *id));
                if Some((roster.payload.term, id)) > current_rank {
                    self.roster = Some((id, roster.payload.clone()));
                }
            }
            AuthorityRecord::SurvivorList(list) => self.survivors.extend(&list.payload.records),
            AuthorityRecord::Grant(grant) => {
                self.grants.insert((grant.payload.member, id));
                if let Some(invite) = grant.payload.invite {
                    *self.grant_counts.entry(invite).or_default() += 1;
                }
            }
            AuthorityRecord::Block(block) => self.blocks.extend([(block.payload.target, id)]),
            AuthorityRecord::Revocation(revocation) => {
                self.revoked.extend([revocation.payload.record])
            }
        }
        self.digests.take();
        if record.is_reserved_to_owner() {
            self.roster_ids.insert(id);
        }
        self.records.insert(id, record);
    }

    /// Suspends the records that lost their authority, and reinstates those that regained it.
    fn reapply_authorization(&mut self) {
        if self
            .records
            .iter()
            .any(|(id, record)| !self.is_authorized(record, id))
        {
            self.suspended.append(&mut self.records);
            self.revoked.clear();
            self.grants.clear();
            self.blocks.clear();
            self.grant_counts.clear();
            self.digests.take();
        }
        for (id, record) in std::mem::take(&mut self.suspended) {
            if self.is_authorized(&record, &id) {
                self.add_to_indexes(record);
            } else {
                self.suspended.insert(id, record);
            }
        }
    }
}
