//! Blocks and demotions, which keep the records that this peer holds.
//!
//! Listing the records of a large target takes seconds, and a revocation applies only once all pages
//! of its list have arrived. Such a command therefore first signs a *preliminary* revocation, which
//! starts now and so has hardly any record to keep. The *final* one has the same date, and also
//! covers backdated records.

use std::time::Duration;

use bifrost_catalog::principal_scan::list_changed_videos;
use bifrost_record::{
    IdPrefix128, MAX_IDS_PER_PAGE, RecordId, Revocation, RevocationCommand, Role, RoleTable,
    SignedPart, Target, UNBOUNDED_MS, VideoKey,
};

use super::scope::{RecordSource, list_target_principals, list_target_videos, map_target_parts};
use super::{AuthorityComponent, CommandResult, RevocationScope, RoleCommand};
use crate::Context;
use crate::catalog::arrivals::ArrivalLog;
use crate::decisions::{compute_decision_marker, read_review_decision};
use crate::errors::CommandError;
use crate::requests::Backoff;
use crate::runtime::{AuthorityTimer, Timer};
use crate::store::{StoreError, StoreReader};

/// The last positions of the store, in which a preliminary revocation finds the records of a signer
/// whose clock is some minutes ahead.
const RECENT_POSITION_COUNT: u64 = 4096;
/// The wait after a failed attempt to sign a final revocation, as while a corrupt edit is repaired.
const COMPLETION_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(120));

/// Returns the scopes that keep the stored records of `targets`, and cover all others. They start at
/// time 0, so that backdating gains nothing. Honest members sign for the allowance, so its scope starts now.
pub(super) fn compute_block_scopes(
    source: &RecordSource,
    targets: &[Target],
    unix_ms: u64,
) -> Result<Vec<RevocationScope>, StoreError> {
    let compute_scope = |&target| {
        let keys = list_target_videos(&*source.reader, &source.roles, target)?;
        let from_ms = if target == Target::GuestAllowance {
            unix_ms
        } else {
            0
        };
        compute_open_scope(source, target, &keys, from_ms)
    };
    targets.iter().map(compute_scope).collect()
}

/// Returns the scope from `from_ms` on that keeps the role records, and the records of `keys`.
fn compute_open_scope(
    source: &RecordSource,
    target: Target,
    keys: &[VideoKey],
    from_ms: u64,
) -> Result<RevocationScope, StoreError> {
    let mut scope = RevocationScope::new(target, from_ms..UNBOUNDED_MS);
    scope.kept_ids = map_target_parts(source, target, keys, |part, _| {
        (part.timestamp_ms >= from_ms && !is_rejected_under_block(source, target, &part))
            .then(|| part.compute_id().into())
    })?;
    if from_ms == 0 {
        scope
            .kept_ids
            .extend(list_extra_entries(&source.roles, target));
    }
    // Sorting here, in a job, makes the sort at signing linear.
    scope.kept_ids.sort_unstable();
    Ok(scope)
}

/// Lists the entries of a final kept list that come from no stored record. A repeated block revokes
/// nothing that an earlier one has kept, also if this peer lacks it. Nor does a removal prevent the undo of
/// a rollback, whose revoked role records no neighbor returns after a disk loss.
fn list_extra_entries(roles: &RoleTable, target: Target) -> impl Iterator<Item = IdPrefix128> {
    let marker = matches!(target, Target::Appointment(_)).then(compute_decision_marker);
    let rolled_back_ids = (roles.list_target_keys(target).into_iter())
        .filter(|key| roles.was_ever_moderator(key))
        .flat_map(|key| roles.list_rolled_back_ids(key));
    roles
        .list_kept_ids(target)
        .chain(marker)
        .chain(rolled_back_ids)
}

/// Returns whether a complete block of `target` has sent the edit `part` to review, where it was rejected.
fn is_rejected_under_block(source: &RecordSource, target: Target, part: &SignedPart<'_>) -> bool {
    let roles = &*source.roles;
    (roles
        .list_blocks(target)
        .filter_map(|id| roles.get_revocation(&id)))
    .any(|status| {
        status.revocation.from_ms == 0
            // Only the owner's blocks cover fixes.
            && (!part.kind.needs_moderator() || status.revocation.issuer == roles.get_owner())
            && !matches!(
                status.revocation.command,
                RevocationCommand::Rollback { .. }
            )
            && !roles.is_listed(&status.revocation.kept_pages, part.compute_id().into())
    }) && read_review_decision(&*source.reader, roles, &part.compute_id())
        .is_ok_and(|decision| decision.is_some_and(|decision| decision.accepted_as.is_none()))
}

/// Returns whether the kept list of `target` fills a page.
fn is_large_target(
    reader: &dyn StoreReader,
    roles: &RoleTable,
    target: Target,
) -> Result<bool, StoreError> {
    let mut limit = MAX_IDS_PER_PAGE;
    for principal in list_target_principals(roles, target) {
        limit -= (reader.list_principal_videos(principal, VideoKey(0), limit)?).len();
        if limit == 0 {
            return Ok(target != Target::GuestAllowance);
        }
    }
    Ok(false)
}

/// Returns the scopes that `command` signs first. All its `targets` have the same keys.
fn compute_first_scopes(
    source: &RecordSource,
    targets: &[Target],
    unix_ms: u64,
) -> Result<Vec<RevocationScope>, StoreError> {
    let reader = &*source.reader;
    if !is_large_target(reader, &source.roles, targets[0])? {
        return compute_block_scopes(source, targets, unix_ms);
    }
    let position = (reader.get_last_position()).saturating_sub(RECENT_POSITION_COUNT);
    let keys = list_changed_videos(reader, position)?;
    (targets.iter())
        .map(|target| compute_open_scope(source, *target, &keys, unix_ms))
        .collect()
}

/// Makes `scopes` keep the records that were stored while a job computed them.
fn keep_arrivals(
    context: &Context,
    arrivals: &ArrivalLog,
    scopes: &mut [RevocationScope],
) -> Result<(), StoreError> {
    let source = RecordSource::new(context);
    let keys = arrivals.take_videos(list_target_principals(&source.roles, scopes[0].target));
    for scope in scopes {
        let later_scope =
            compute_open_scope(&source, scope.target, &keys, scope.interval_ms.start)?;
        scope.kept_ids.extend(later_scope.kept_ids);
    }
    Ok(())
}

/// What follows a preliminary revocation.
struct Completion {
    final_scope: RevocationScope,
    /// Replaces the preliminary revocation, if that covers a record which this peer had accepted.
    corrected_scope: Option<RevocationScope>,
}

fn compute_completion(
    source: &RecordSource,
    preliminary: &Revocation,
) -> Result<Completion, StoreError> {
    let (reader, roles) = (&*source.reader, &*source.roles);
    let (target, from_ms) = (preliminary.target, preliminary.from_ms);
    let keys = list_target_videos(reader, roles, target)?;
    let is_kept = |id| roles.is_listed(&preliminary.kept_pages, id);
    let mut records = map_target_parts(source, target, &keys, |part, arrival| {
        if is_rejected_under_block(source, target, &part) {
            return None;
        }
        let (id, is_later) = (part.compute_id().into(), part.timestamp_ms >= from_ms);
        // An edit that has been refused since can be retained or queued for review.
        (!is_later || arrival.is_in_catalog || is_kept(id)).then_some((id, is_later))
    })?;
    records.sort_unstable();
    let mut final_scope = RevocationScope::new(target, 0..UNBOUNDED_MS);
    let mut later_scope = RevocationScope::new(target, from_ms..UNBOUNDED_MS);
    for (id, is_later) in records {
        final_scope.kept_ids.push(id);
        later_scope.kept_ids.extend(is_later.then_some(id));
    }
    final_scope
        .kept_ids
        .extend(list_extra_entries(roles, target));
    let is_correct = later_scope.kept_ids.iter().copied().all(is_kept);
    Ok(Completion {
        final_scope,
        corrected_scope: (!is_correct).then_some(later_scope),
    })
}

impl AuthorityComponent {
    pub(crate) fn start_role_command(
        &mut self,
        context: &mut Context,
        command: RoleCommand,
        reason: String,
        finish: impl FnOnce(&mut Self, &mut Context, CommandResult<()>) + Send + 'static,
    ) {
        let targets = (self.list_command_targets(context, command)).unwrap_or_default();
        if targets.is_empty() {
            // It can repeat a command whose final revocation is still missing.
            let is_unfinished = (list_unfinished_revocations(context).iter())
                .any(|(_, revocation)| is_subject(&context.roles, command, revocation.target));
            return match self.run_role_command(context, command, &reason) {
                Ok(()) if is_unfinished => self.complete_blocks(context, Some(command), finish),
                result => finish(self, context, result),
            };
        }
        let (source, arrivals) = (
            RecordSource::new(context),
            context.catalog.open_arrival_log(),
        );
        let unix_ms = context.unix_ms;
        context.spawn_job(
            move || {
                let scopes = compute_first_scopes(&source, &targets, unix_ms);
                (scopes, targets, source.roles)
            },
            move |this: &mut Self, context, (scopes, targets, job_roles)| {
                if let RoleCommand::SetRole { key, role, .. } = command
                    && role != Role::Blocked
                    && context.roles.is_blocked(Target::Key(key))
                    && !job_roles.is_blocked(Target::Key(key))
                {
                    let message = format!(
                        "{key} has just been blocked; repeating the command lifts that block"
                    );
                    return finish(this, context, Err(CommandError::Conflict(message)));
                }
                if this.list_command_targets(context, command) != Ok(targets) {
                    return this.start_role_command(context, command, reason, finish);
                }
                let result = (scopes.map_err(Into::into)).and_then(|mut scopes| {
                    keep_arrivals(context, &arrivals, &mut scopes)?;
                    this.publish_role_command(context, command, &reason, scopes)
                });
                match result {
                    Ok(()) => this.complete_blocks(context, Some(command), finish),
                    error => finish(this, context, error),
                }
            },
        );
    }

    /// Completes the commands that a restart or an error interrupted.
    pub(crate) fn resume_blocks(&mut self, context: &mut Context) {
        self.complete_blocks(context, None, |_, _, _| {});
    }

    /// Signs the final revocation for each preliminary one of this peer that lacks it, and retries
    /// those that fail. `finish` gets only the errors of the subject of `command`.
    fn complete_blocks(
        &mut self,
        context: &mut Context,
        command: Option<RoleCommand>,
        finish: impl FnOnce(&mut Self, &mut Context, CommandResult<()>) + Send + 'static,
    ) {
        let revocations = list_unfinished_revocations(context);
        if revocations.is_empty() {
            return finish(self, context, Ok(()));
        }
        let source = RecordSource::new(context);
        let complete = move |(id, revocation): (_, Revocation)| {
            (
                id,
                revocation.target,
                compute_completion(&source, &revocation),
            )
        };
        context.spawn_job(
            move || Vec::from_iter(revocations.into_iter().map(complete)),
            move |this: &mut Self, context, completions| {
                let (mut result, mut has_failed) = (Ok(()), false);
                for (id, target, completion) in completions {
                    let Err(error) = (completion.map_err(Into::into))
                        .and_then(|completion| this.publish_completion(context, id, completion))
                    else {
                        continue;
                    };
                    tracing::warn!(%error, %target, "cannot complete a revocation; retrying");
                    has_failed = true;
                    if command.is_some_and(|command| is_subject(&context.roles, command, target)) {
                        result = Err(CommandError::IncompleteRevocation(Box::new(error)));
                    }
                }
                let failure_count = std::mem::take(&mut this.completion_failure_count);
                if has_failed {
                    this.completion_failure_count = failure_count.saturating_add(1);
                    context.advance_timer(
                        Timer::Authority(AuthorityTimer::CompleteBlocks),
                        COMPLETION_BACKOFF.compute_delay(failure_count),
                    );
                }
                finish(this, context, result);
            },
        );
    }

    fn publish_completion(
        &mut self,
        context: &mut Context,
        id: RecordId,
        completion: Completion,
    ) -> CommandResult<()> {
        let mut revocations = list_unfinished_revocations(context).into_iter();
        let Some((_, preliminary)) = revocations.find(|(other, _)| *other == id) else {
            return Ok(());
        };
        let mut signer = self.resume_record_signer(context, &preliminary);
        // The final revocation comes last, so that a restart repeats a lost correction.
        if let Some(scope) = completion.corrected_scope {
            signer.sign_revocation(scope, preliminary.command)?;
            signer.sign_cancellation(id)?;
        }
        signer.sign_revocation(completion.final_scope, preliminary.command)?;
        let (records, last_command_ms) = (signer.records, self.last_command_ms);
        self.publish_authority_records(context, records);
        self.last_command_ms = last_command_ms;
        Ok(())
    }
}

/// Returns whether `command` is one that revokes `target`.
fn is_subject(roles: &RoleTable, command: RoleCommand, target: Target) -> bool {
    match (command, target) {
        (RoleCommand::Block(subject), _) => subject == target,
        (RoleCommand::SetRole { key, role, .. }, Target::Key(subject)) => {
            role == Role::Blocked && key == subject
        }
        (RoleCommand::SetRole { key, role, .. }, Target::Grant(_)) => {
            role == Role::Guest && roles.list_target_keys(target).contains(&key)
        }
        (RoleCommand::SetRole { key, role, .. }, Target::Appointment(_)) => {
            role < Role::Moderator && roles.list_target_keys(target).contains(&key)
        }
        _ => false,
    }
}

/// Lists this peer's preliminary revocations that are in force, and have no final one.
fn list_unfinished_revocations(context: &Context) -> Vec<(RecordId, Revocation)> {
    (context.roles.list_revocations())
        .filter(|status| {
            status.revocation.is_preliminary()
                && status.revocation.issuer == context.peer_id()
                && status.until_ms == Some(UNBOUNDED_MS)
                && context.roles.find_final_revocation(&status.id).is_none()
        })
        .map(|status| (status.id, status.revocation.clone()))
        .collect()
}

#[cfg(test)]
mod tests {
    use bifrost_record::{Body, EditKind, SigningContext, Validity, VerifiedEdit, VideoId};

    use super::*;
    use crate::Output;
    use crate::fixture::{Fixture, MEMBER, OWNER, create_identity};
    use crate::store::Write;

    type AuthorityFixture = Fixture<AuthorityComponent>;

    fn sign_edit(context: &Context, number: usize, timestamp_ms: u64) -> VerifiedEdit {
        let member = create_identity(MEMBER);
        let video = VideoId::V1(std::array::from_fn(|index| number.to_le_bytes()[index % 4]));
        let authority = context.roles.get_authority(&member.peer_id());
        let signing = SigningContext::new(authority, timestamp_ms);
        let (kind, body) = (EditKind::Ordinary, Body::default());
        (member.sign_edit(&context.community, video, None, kind, body, signing)).unwrap()
    }

    /// Stores a page of the member's edits, the first one dated `first_ms`, and runs only the first
    /// step of a block.
    fn start_block(first_ms: u64) -> AuthorityFixture {
        let mut fixture = Fixture::new(OWNER, AuthorityComponent::default());
        let context = &mut fixture.context;
        for number in 0..MAX_IDS_PER_PAGE {
            let edit = sign_edit(context, number, if number == 0 { first_ms } else { 1 });
            context.insert_test_winner(edit, 1);
        }
        let command = RoleCommand::Block(Target::Key(create_identity(MEMBER).peer_id()));
        (fixture.component).start_role_command(context, command, String::new(), |_, _, result| {
            result.unwrap()
        });
        let Some(Output::RunJob(job)) = context.outputs.pop_back() else {
            panic!("no job was started");
        };
        job.run().0(&mut fixture);
        fixture
    }

    fn check_edit(fixture: &AuthorityFixture, number: usize, timestamp_ms: u64) -> Validity {
        let context = &fixture.context;
        context
            .roles
            .check_edit(&sign_edit(context, number, timestamp_ms))
    }

    #[test]
    fn first_step_covers_new_edits_and_a_restart_completes_the_block() {
        let mut fixture = start_block(1);
        let (new_number, now_ms) = (MAX_IDS_PER_PAGE, fixture.context.unix_ms);
        let roles = &fixture.context.roles;
        assert_eq!(
            roles.get_role(&create_identity(MEMBER).peer_id()),
            Role::Blocked
        );
        assert!((roles.list_revocations()).all(|status| status.revocation.kept_pages.is_empty()));
        assert_eq!(check_edit(&fixture, 0, 1), Validity::Valid);
        assert_eq!(check_edit(&fixture, new_number, now_ms), Validity::Revoked);

        let edit = sign_edit(&fixture.context, new_number, now_ms);
        fixture.context.write(Write::Retain { edit });
        fixture.context.outputs.clear();
        fixture.component = AuthorityComponent::default();
        for _ in 0..2 {
            fixture.component.resume_blocks(&mut fixture.context);
        }
        fixture.run_until_idle();

        assert_eq!(fixture.context.roles.list_revocations().count(), 2);
        assert_eq!(check_edit(&fixture, 0, 1), Validity::Valid);
        assert_eq!(check_edit(&fixture, new_number, 1), Validity::Revoked);
        assert_eq!(check_edit(&fixture, new_number, now_ms), Validity::Revoked);
    }

    #[test]
    fn old_future_dated_edit_is_kept() {
        let future_ms = UNBOUNDED_MS / 2;
        let mut fixture = start_block(future_ms);
        fixture.run_until_idle();

        assert_eq!(check_edit(&fixture, 0, future_ms), Validity::Valid);
        assert_eq!(check_edit(&fixture, 0, future_ms + 1), Validity::Revoked);
    }

    #[test]
    fn unblock_between_the_steps_ends_the_command() {
        let mut fixture = start_block(1);
        let member = create_identity(MEMBER).peer_id();
        (fixture.component)
            .unblock_target(&mut fixture.context, Target::Key(member), "")
            .unwrap();
        fixture.run_until_idle();

        assert_eq!(fixture.context.roles.get_role(&member), Role::Member);
    }
}
