//! Rollback: one revocation for each target, which every peer applies by itself.
//!
//! The moderator's peer lists the target's records of the period (`rollback_period`), computes the
//! effect (`rollback_preview`), fetches the versions that will be restored, and signs.

use std::collections::BTreeSet;
use std::sync::Arc;

use bifrost_catalog::remaining::{Exclusion, is_revoked};
use bifrost_record::{
    IdPrefix128, RecordId, RevocationCommand, RoleTable, Target, VerifiedAuthority, VideoKey,
};

use super::AuthorityComponent;
use super::citations::{list_citations, list_moderator_principals};
use super::rollback_period::{Period, PeriodRecords};
use super::rollback_preview::{RollbackEffect, RollbackPreview};
use super::scope::{RecordSource, list_target_principals, list_target_videos};
use crate::Context;
use crate::catalog::absence::Absence;
use crate::catalog::arrivals::ArrivalLog;
use crate::errors::CommandError;
use crate::events::PeerEvent;
use crate::runtime::Callback;
use crate::store::StoreError;

/// Limit on the targets of one rollback.
const MAX_TARGET_COUNT: usize = 1000;
/// A rollback that changes more descriptions than this needs a confirmation.
pub const MAX_UNCONFIRMED_VIDEO_COUNT: usize = 1000;

/// What a moderator asks to roll back.
#[derive(Clone, Debug)]
pub struct RollbackRequest {
    pub targets: Vec<Target>,
    /// Covers the records that are dated, or reached this peer, at or after this Unix time.
    pub since_ms: u64,
    pub reason: String,
    /// Whether the revocation also covers all later records.
    pub is_blocking: bool,
    /// Whether the authors' timestamps may decide where this peer cannot confirm them.
    pub trusts_timestamps: bool,
    /// Whether it may change more than [`MAX_UNCONFIRMED_VIDEO_COUNT`] descriptions.
    pub is_confirmed: bool,
}

pub(crate) type CommandResult<T> = Result<T, CommandError>;

type CitationCallback = Box<
    dyn FnOnce(&mut AuthorityComponent, &mut Context, &RollbackRequest, Result<Listing, StoreError>)
        + Send,
>;

/// The records of a rollback's targets.
struct Listing {
    period: Period,
    lists: Vec<PeriodRecords>,
    arrivals: Arc<ArrivalLog>,
    /// The result of [`list_citations`].
    citation_entries: Vec<IdPrefix128>,
}

impl Listing {
    fn read_targets(mut self, source: &RecordSource) -> Result<Self, StoreError> {
        for list in &mut self.lists {
            let keys = list_target_videos(&*source.reader, &source.roles, list.target)?;
            self.period.add_records(source, &keys, list)?;
        }
        Ok(self)
    }

    /// Reads `keys` again, and the videos of the targets' edits that have arrived since the last read.
    fn add_arrivals(
        mut self,
        source: &RecordSource,
        mut keys: Vec<VideoKey>,
    ) -> Result<Self, StoreError> {
        let principals =
            (self.lists.iter()).flat_map(|list| list_target_principals(&source.roles, list.target));
        let has_fetched_keys = !keys.is_empty();
        keys.extend(self.arrivals.take_videos(principals));
        for list in &mut self.lists {
            let mut keys = keys.clone();
            if has_fetched_keys {
                let target_keys = list_target_videos(&*source.reader, &source.roles, list.target)?;
                keys.retain(|key| target_keys.binary_search(key).is_ok());
            }
            if !keys.is_empty() {
                self.period.add_records(source, &keys, list)?;
            }
        }
        Ok(self)
    }
}

/// Returns the roles that this peer would have with the draft `records`.
fn apply_draft(context: &Context, records: Vec<VerifiedAuthority>) -> Arc<RoleTable> {
    let mut roles = RoleTable::clone(&context.roles);
    for record in records {
        roles.insert(record);
    }
    Arc::new(roles)
}

impl AuthorityComponent {
    pub(crate) fn preview_rollback(
        &mut self,
        context: &mut Context,
        request: RollbackRequest,
        limit: usize,
        finish: impl FnOnce(CommandResult<RollbackPreview>) + Send + 'static,
    ) {
        self.compute_rollback_effect(context, request, limit, |_, _, result| {
            finish(result.map(|(_, effect)| effect.preview));
        });
    }

    pub(crate) fn start_rollback(
        &mut self,
        context: &mut Context,
        request: RollbackRequest,
        finish: impl FnOnce(CommandResult<RecordId>) + Send + 'static,
    ) {
        self.compute_rollback_effect(
            context,
            request.clone(),
            0,
            |_: &mut Self, context, result| {
                let (listing, effect) = match result {
                    Ok(result) => result,
                    Err(error) => return finish(Err(error)),
                };
                let video_count = effect.preview.total_count;
                if video_count > MAX_UNCONFIRMED_VIDEO_COUNT && !request.is_confirmed {
                    return finish(Err(CommandError::ConfirmationRequired {
                        video_count,
                        removed_count: effect.preview.removed_count,
                    }));
                }
                let exclusion =
                    make_exclusion(context, &request, Arc::new(effect.roles), effect.from_ms);
                let fetched_keys = effect.uncertain_keys.clone();
                context.push_event(PeerEvent::RemainingEditsNeeded(
                    effect.uncertain_keys,
                    Some(exclusion),
                    Callback::new(move |_: &mut Self, context, ()| {
                        let source = RecordSource::new(context);
                        context.spawn_job(
                            move || listing.add_arrivals(&source, fetched_keys),
                            move |this: &mut Self, context, listing| {
                                // Edits have also arrived during that job.
                                let listing = listing.and_then(|listing| {
                                    listing.add_arrivals(&RecordSource::new(context), Vec::new())
                                });
                                finish(listing.map_err(Into::into).and_then(|listing| {
                                    this.publish_rollback(context, &request, &listing, video_count)
                                }));
                            },
                        );
                    }),
                ));
            },
        );
    }

    fn compute_rollback_effect(
        &mut self,
        context: &mut Context,
        request: RollbackRequest,
        limit: usize,
        finish: impl FnOnce(&mut Self, &mut Context, CommandResult<(Listing, RollbackEffect)>)
        + Send
        + 'static,
    ) {
        let period = self.check_rollback(context, &request).and_then(|()| {
            Ok(Period {
                since_ms: request.since_ms,
                requested_at_ms: context.unix_ms,
                absence: context.find_absence(request.since_ms)?,
                clock_steps: context.list_clock_steps(request.since_ms)?,
                is_archive: context.is_archive()
                    && context.catalog.get_store().get_disk_limit().is_none(),
            })
        });
        let period = match period {
            Ok(period) => period,
            Err(error) => return finish(self, context, Err(error)),
        };
        let targets = BTreeSet::from_iter(request.targets.iter().copied());
        let listing = Listing {
            period,
            lists: targets.into_iter().map(PeriodRecords::new).collect(),
            arrivals: context.catalog.open_arrival_log(),
            citation_entries: Vec::new(),
        };
        let source = RecordSource::new(context);
        context.spawn_job(
            move || listing.read_targets(&source),
            move |this: &mut Self, context, listing| {
                let principals = list_moderator_principals(&context.roles, &request.targets);
                let draft = this.sign_draft_rollback(context, &request, listing);
                match draft {
                    Ok((listing, records)) if !principals.is_empty() => {
                        let roles = apply_draft(context, records);
                        let finish: CitationCallback =
                            Box::new(move |this, context, request, listing| {
                                let draft = this.sign_draft_rollback(context, request, listing);
                                this.evaluate_draft_rollback(context, draft, limit, finish);
                            });
                        Self::add_citations(context, request, listing, roles, None, finish);
                    }
                    draft => this.evaluate_draft_rollback(context, draft, limit, finish),
                }
            },
        );
    }

    /// Sets the `citation_entries` of `listing`. `roles` has the draft. Without `fetched_keys`, the
    /// neighbors are first asked for the fixes that a citation would bury.
    fn add_citations(
        context: &mut Context,
        request: RollbackRequest,
        listing: Listing,
        roles: Arc<RoleTable>,
        fetched_keys: Option<Vec<VideoKey>>,
        finish: CitationCallback,
    ) {
        let principals = list_moderator_principals(&context.roles, &request.targets);
        let (source, job_roles) = (RecordSource::new(context), roles.clone());
        context.spawn_job(
            move || {
                let has_fetched = fetched_keys.is_some();
                let mut listing = match fetched_keys {
                    Some(keys) => listing.add_arrivals(&source, keys)?,
                    None => listing,
                };
                let citations = list_citations(&source, principals, &job_roles)?;
                listing.citation_entries = citations.entries;
                let keys =
                    Some(citations.anchored_keys).filter(|keys| !has_fetched && !keys.is_empty());
                Ok((listing, keys))
            },
            move |this: &mut Self, context, result| match result {
                Ok((listing, Some(keys))) => {
                    let exclusion = Exclusion {
                        is_exhaustive: true,
                        ..make_exclusion(context, &request, roles.clone(), request.since_ms)
                    };
                    context.push_event(PeerEvent::RemainingEditsNeeded(
                        keys.clone(),
                        Some(exclusion),
                        Callback::new(move |this: &mut Self, context, ()| {
                            // The period ends at the signing, so it has grown during the lookup.
                            let roles = match this.sign_rollback(context, &request, &listing, None) {
                                Ok(records) => apply_draft(context, records),
                                Err(error) => {
                                    tracing::warn!(%error, "cannot sign the draft of a rollback again");
                                    roles
                                }
                            };
                            Self::add_citations(
                                context,
                                request,
                                listing,
                                roles,
                                Some(keys),
                                finish,
                            );
                        }),
                    ));
                }
                result => finish(this, context, &request, result.map(|(listing, _)| listing)),
            },
        );
    }

    /// Signs the records whose effect is computed. They are not published.
    fn sign_draft_rollback(
        &self,
        context: &Context,
        request: &RollbackRequest,
        listing: Result<Listing, StoreError>,
    ) -> CommandResult<(Listing, Vec<VerifiedAuthority>)> {
        let listing = listing?;
        check_timestamps(request, &listing)?;
        let records = self.sign_rollback(context, request, &listing, None)?;
        Ok((listing, records))
    }

    fn evaluate_draft_rollback(
        &mut self,
        context: &mut Context,
        draft: CommandResult<(Listing, Vec<VerifiedAuthority>)>,
        limit: usize,
        finish: impl FnOnce(&mut Self, &mut Context, CommandResult<(Listing, RollbackEffect)>)
        + Send
        + 'static,
    ) {
        let (listing, records) = match draft {
            Ok(draft) => draft,
            Err(error) => return finish(self, context, Err(error)),
        };
        let (reader, roles) = (context.reader.clone(), context.roles.clone());
        context.spawn_job(
            move || RollbackEffect::compute(&*reader, &roles, records, limit),
            move |this: &mut Self, context, effect| {
                let result = effect.map(|effect| (listing, effect));
                finish(this, context, result.map_err(Into::into));
            },
        );
    }

    /// Without `video_count`, the records are a draft.
    fn sign_rollback(
        &self,
        context: &Context,
        request: &RollbackRequest,
        listing: &Listing,
        video_count: Option<usize>,
    ) -> CommandResult<Vec<VerifiedAuthority>> {
        let mut signer = self.create_record_signer(context, &request.reason);
        let command = RevocationCommand::Rollback {
            since_ms: request.since_ms,
            video_count: video_count.unwrap_or(0) as u64,
        };
        for list in &listing.lists {
            let period_ms = request.since_ms..context.unix_ms;
            let mut scope = match video_count {
                Some(_) => list.to_scope(period_ms, request.is_blocking),
                None => list.to_draft_scope(period_ms),
            };
            if !list_moderator_principals(&context.roles, &[list.target]).is_empty() {
                scope.kept_ids.extend(&listing.citation_entries);
            }
            signer.sign_revocation(scope, command)?;
        }
        for list in listing.lists.iter().filter(|_| !request.is_blocking) {
            for scope in list.list_grant_scopes(&context.roles, request.since_ms..context.unix_ms) {
                signer.sign_revocation(scope, command)?;
            }
        }
        Ok(signer.records)
    }

    fn publish_rollback(
        &mut self,
        context: &mut Context,
        request: &RollbackRequest,
        listing: &Listing,
        video_count: usize,
    ) -> CommandResult<RecordId> {
        check_timestamps(request, listing)?;
        self.check_rollback(context, request)?;
        let records = self.sign_rollback(context, request, listing, Some(video_count))?;
        let id = records[0].id();
        self.publish_authority_records(context, records);
        Ok(id)
    }

    fn check_rollback(&self, context: &Context, request: &RollbackRequest) -> CommandResult<()> {
        context.check_moderator()?;
        let target_count = request.targets.len();
        if !(1..=MAX_TARGET_COUNT).contains(&target_count) {
            return Err(CommandError::InvalidArgument(format!(
                "a rollback has {target_count} targets; expected 1 to {MAX_TARGET_COUNT}"
            )));
        }
        for target in &request.targets {
            self.check_target_type(context, *target)?;
            check_rollback_target(
                &context.roles,
                context.peer_id(),
                *target,
                request.is_blocking,
            )?;
        }
        Ok(())
    }
}

/// Returns what neighbors must leave out for `request`. `roles` has its draft.
fn make_exclusion(
    context: &Context,
    request: &RollbackRequest,
    roles: Arc<RoleTable>,
    from_ms: u64,
) -> Exclusion {
    Exclusion {
        principals: (request.targets.iter())
            .flat_map(|target| list_target_principals(&context.roles, *target))
            .collect(),
        from_ms,
        is_excluded: Arc::new(move |headers| is_revoked(&roles, headers)),
        is_exhaustive: false,
    }
}

fn check_rollback_target(
    roles: &RoleTable,
    issuer: bifrost_record::PeerId,
    target: Target,
    is_blocking: bool,
) -> CommandResult<()> {
    let is_owner = issuer == roles.get_owner();
    match target {
        Target::Key(key) if key == issuer && is_blocking => Err(CommandError::InvalidArgument(
            "a rollback of this peer's own key cannot also block it".into(),
        )),
        Target::Key(key) if key != issuer && roles.is_moderator(&key) && !is_owner => {
            Err(CommandError::Conflict(format!(
                "{key} is a moderator; only the owner can roll back another moderator's edits"
            )))
        }
        Target::Appointment(_) if !is_owner => Err(CommandError::NotOwner),
        _ => Ok(()),
    }
}

fn check_timestamps(request: &RollbackRequest, listing: &Listing) -> CommandResult<()> {
    let Listing { period, lists, .. } = listing;
    let sum_counts =
        |count_records: fn(&PeriodRecords) -> usize| lists.iter().map(count_records).sum::<usize>();
    let absence_count = sum_counts(PeriodRecords::count_unconfirmed);
    let clock_count = sum_counts(PeriodRecords::count_before_clock_step);
    let count = absence_count + clock_count + sum_counts(PeriodRecords::count_possibly_evicted);
    let (cause, safe_period) = match period.absence {
        _ if count == 0 || request.trusts_timestamps => return Ok(()),
        _ if clock_count > 0 => (
            "had stored edits under a clock that was ahead",
            "all".to_owned(),
        ),
        _ if absence_count < count => (
            "may have evicted or not yet been offered records that existed",
            "all".to_owned(),
        ),
        None | Some(Absence { start_ms: 0, .. }) => {
            ("had not yet downloaded the catalog", "all".to_owned())
        }
        Some(Absence { start_ms, .. }) => {
            let minutes = period.requested_at_ms.saturating_sub(start_ms) / 60_000 + 2;
            ("was offline or behind", format!("{minutes}m"))
        }
    };
    Err(CommandError::Conflict(format!(
        "this peer {cause} when the period began, so for {count} of the targets' records only \
         their own timestamps tell that they are older, and those can be false; pass \
         --trust-timestamps (API: trust_timestamps) to keep the records that are dated earlier, \
         or --since {safe_period} to revoke them too"
    )))
}
