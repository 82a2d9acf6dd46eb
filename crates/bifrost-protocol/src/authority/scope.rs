//! Listing the stored records of a target, from which a revocation's lists are made.

use std::ops::Range;

use bifrost_catalog::principal_scan::visit_principal_edits;
use bifrost_record::{IdPrefix128, RoleTable, SignedPart, Target, UNBOUNDED_MS};

use crate::store::{Principal, StoreError, StoreReader};

/// The records that a new revocation covers.
#[derive(Clone, Debug)]
pub(crate) struct RevocationScope {
    pub target: Target,
    pub interval_ms: Range<u64>,
    pub kept_ids: Vec<IdPrefix128>,
    pub revoked_ids: Vec<IdPrefix128>,
}

impl RevocationScope {
    /// Returns a scope without lists.
    pub fn new(target: Target, interval_ms: Range<u64>) -> Self {
        Self {
            target,
            interval_ms,
            kept_ids: Vec::new(),
            revoked_ids: Vec::new(),
        }
    }

    /// Returns the scope that keeps the stored records of `target`, and covers all others. It
    /// starts at time 0, so that backdating gains nothing.
    pub fn compute_block(
        reader: &dyn StoreReader,
        roles: &RoleTable,
        target: Target,
        unix_ms: u64,
    ) -> Result<Self, StoreError> {
        if target == Target::GuestAllowance {
            return Ok(Self::new(target, unix_ms..UNBOUNDED_MS));
        }
        let mut scope = Self::new(target, 0..UNBOUNDED_MS);
        visit_target_parts(reader, roles, target, |part, _| {
            scope.kept_ids.push(part.compute_id().into());
        })?;
        // Sorting here, in a job, makes the sort at signing linear.
        scope.kept_ids.sort_unstable();
        Ok(scope)
    }
}

/// Lists the entries of the store's index under which the records of `target` are.
pub(crate) fn list_target_principals(roles: &RoleTable, target: Target) -> Vec<Principal> {
    let keys = roles.list_target_keys(target).into_iter();
    let allowance = (target == Target::GuestAllowance).then_some(Principal::Allowance);
    keys.map(Principal::Key).chain(allowance).collect()
}

/// Visits each stored header, endorsement and role record that is signed by or under `target`, with
/// the Unix time of its arrival, or 0 if that is unknown. A part can be visited more than once.
pub(crate) fn visit_target_parts(
    reader: &dyn StoreReader,
    roles: &RoleTable,
    target: Target,
    mut visit: impl FnMut(SignedPart<'_>, u64),
) -> Result<(), StoreError> {
    let mut visit_if_targeted = |part: SignedPart<'_>, stored_at_ms| {
        if roles.is_under_target(&part, target) {
            visit(part, stored_at_ms);
        }
    };
    let principals = list_target_principals(roles, target).into_iter().collect();
    visit_principal_edits(reader, roles, &principals, |headers, stored_at_ms| {
        (headers.list_parts()).for_each(|part| visit_if_targeted(part, stored_at_ms));
    })?;
    for principal in principals {
        if let Principal::Key(key) = principal {
            (roles.list_moderator_records(key))
                .filter_map(|record| record.get_part(record.id()))
                .for_each(|part| visit_if_targeted(part, 0));
        }
    }
    Ok(())
}
