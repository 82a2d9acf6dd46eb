//! Routes each event to the components that it concerns.

use crate::Peer;
use crate::events::PeerEvent;
use crate::message::membership::Probe;
use crate::message::sync::HistoryQuery;
use crate::sync::HistoryScope;

impl Peer {
    /// Routes the queued events in order, and the consequences of each before the next one.
    pub(super) fn route_events(&mut self) {
        for event in std::mem::take(&mut self.context.events) {
            self.route_event(event);
            self.route_events();
        }
    }

    fn route_event(&mut self, event: PeerEvent) {
        let context = &mut self.context;
        match event {
            PeerEvent::LinkOpened(link) | PeerEvent::LinkChanged(link)
                if !context.links.contains_key(&link) => {}
            PeerEvent::LinkOpened(link) => {
                self.broadcast.add_broadcast_link(context, link);
                self.sync.add_sync_link(context, link);
                self.names.add_names_link(context, link);
                self.transfers.add_transfers_link(context, link);
                self.authority.add_authority_link(context, link);
                self.moderation.offer_rejections(context, link);
            }
            PeerEvent::LinkClosed(link) => {
                self.broadcast.remove_broadcast_link(context, link);
                self.sync.remove_sync_link(context, link);
                context.limiter.remove_link(link);
                self.names.remove_names_link(link);
                self.transfers.remove_transfers_link(context, link);
                self.routing.remove_routing_link(context, link);
                self.authority.remove_authority_link(context, link);
                self.moderation.remove_rejection_link(link);
                self.custody.remove_custody_link(context, link);
                self.admission.remove_admission_link(context, link);
            }
            PeerEvent::RolesChanged => {
                self.broadcast.apply_roles_to_broadcast(context);
                self.sync.apply_roles_to_sync(context);
                self.names.apply_roles_to_names(context);
                self.transfers.apply_roles_to_transfers(context);
                self.moderation.offer_rejections_to_all(context);
                self.custody.apply_roles_to_custody(context);
                self.authoring.apply_roles_to_authoring(context);
                self.admission.apply_roles_to_admission(context);
            }
            PeerEvent::LinkChanged(link) => {
                self.broadcast.update_broadcast_link(context, link);
                self.sync.update_sync_link(context, link);
                self.transfers.update_transfers_link(context, link);
                self.custody.update_custody_link(context, link);
                self.admission.update_admission_link(context, link);
            }
            PeerEvent::Ready => {
                self.broadcast.refresh_broadcast(context);
                self.transfers.resume_transfers(context);
                self.authority.upgrade_next_target(context);
                self.custody.resume_custody(context);
                self.authoring.resume_authoring(context);
                self.admission.resume_admission(context);
            }
            PeerEvent::PeerReachable(ref peer) => {
                self.authority.redeem_invite_at(context, peer);
                self.admission.send_endorsement_requests(context);
                self.admission.link_payable_member(context);
                self.moderation.send_moderation_backlog(context, peer);
                self.sync.send_archive_requests(context, peer);
            }
            PeerEvent::WinnerStaged(ref edit, position) => {
                self.broadcast.handle_winner_for_broadcast(context, edit);
                self.moderation.handle_winner_for_moderation(context, edit);
                self.custody.handle_winner_for_custody(context, edit);
                self.admission.handle_winner_for_admission(context, edit);
                self.authoring
                    .handle_winner_for_authoring(context, edit, position);
            }
            PeerEvent::ReviewFixSigned(fix, parent) => {
                self.authoring
                    .track_own_edit(context, &fix, parent.as_ref());
                self.custody.submit_signed_edit(context, &fix);
            }
            PeerEvent::OwnEditDecided(key, id) => {
                self.admission.cancel_admission(&id);
                self.authoring.examine_own_edits(context, key);
            }
            PeerEvent::InviteDistrusted => {
                self.broadcast.refresh_broadcast(context);
                self.membership.replace_distrusted_neighbors(context);
            }

            PeerEvent::RoutedContentReceived(route, content) => {
                self.handle_routed_message(&route, *content)
            }
            PeerEvent::RequestCompleted(continuation) => continuation(self),

            PeerEvent::AdmissionNeeded(edit) => self.admission.request_admission(context, &edit),
            PeerEvent::RetainedEditWaiting(edit) => {
                self.admission.endorse_own_edit(context, &edit);
            }
            PeerEvent::PushedEditCharged(edit) => {
                self.admission.record_allowance_use(context, &edit)
            }
            PeerEvent::EditPacked(edit, packed_bytes) => {
                self.admission
                    .record_allowance_size(context, &edit, packed_bytes)
            }

            PeerEvent::WinnerRemoved(video) => {
                self.authoring
                    .handle_absence_for_authoring(context, video.compute_key());
            }

            PeerEvent::GrantRateExceeded(signer, reason) => self
                .authority
                .block_excessive_signer(context, signer, reason),
            PeerEvent::RoleReconciliationNeeded(link) => {
                self.authority.request_role_reconciliation(context, link)
            }

            PeerEvent::LinkDistrusted(link) => self.broadcast.report_root_failure(context, link),
            PeerEvent::EditPublished(edit, acceptance) => {
                self.broadcast
                    .push_published_edit(context, &edit, &acceptance)
            }
            PeerEvent::PushCheckNeeded(signatures) => {
                self.broadcast.check_pushed_edits(context, &signatures)
            }
            PeerEvent::DeliveryMissed(link) => self.broadcast.add_missed_delivery(context, link),
            PeerEvent::RelayCheckNeeded => self.broadcast.check_relay_links(context),

            PeerEvent::OwnEditSigned(edit) => self.custody.submit_signed_edit(context, &edit),
            PeerEvent::NeighborsChecked => self.custody.check_member_absence(context),
            PeerEvent::CustodyNeeded {
                edit,
                is_valid,
                is_in_catalog,
            } => self
                .custody
                .request_custody(context, &edit, is_valid, is_in_catalog),

            PeerEvent::ViolationDetected(link, violation) => {
                self.membership.ban_neighbor(context, link, &violation)
            }
            PeerEvent::DialNeeded(address) => self.membership.dial(context, address),
            PeerEvent::PingNeeded(address) => self.membership.send_ping_probe(context, address),
            PeerEvent::ConnectionProbeNeeded(address, key, probe) => {
                self.membership
                    .send_probe(context, address, &Probe::Connection(key, probe))
            }
            PeerEvent::PushRefused(link, edit) => {
                self.membership.check_refused_push(context, link, &edit)
            }
            PeerEvent::PauseIgnored(link, label) => {
                self.membership.close_violating_link(context, link, label)
            }
            PeerEvent::AddressContacted(address) => {
                self.membership.record_contact(context, address)
            }

            PeerEvent::ReviewNeeded(edit) => self.moderation.submit_for_review(context, &edit),

            PeerEvent::SearchNeeded(target, failure_count) => {
                self.routing.start_search(context, target, failure_count)
            }
            PeerEvent::RouteCheckNeeded(peer) => self.routing.check_route(context, &peer),

            PeerEvent::RemainingEditsNeeded(keys, exclusion, callback) => {
                self.sync
                    .fetch_remaining_edits(context, keys, exclusion, |_, context| {
                        callback.invoke(context, ())
                    });
            }
            PeerEvent::RevalidationFinished { has_restored } => self
                .sync
                .resume_sync_after_restoration(context, has_restored),
            PeerEvent::VersionNeeded(id, callback) => {
                self.sync.fetch_version(context, id, |_, context, edit| {
                    callback.invoke(context, edit)
                });
            }
            PeerEvent::AncestorsNeeded {
                key,
                before,
                limit,
                required_id,
                callback,
            } => {
                let query = HistoryQuery {
                    key,
                    before: Some(*before),
                    limit,
                };
                self.sync.fetch_history(
                    context,
                    query,
                    HistoryScope::UntilFound(required_id),
                    |_, context, page| {
                        callback
                            .invoke(context, page.map(|page| page.versions).unwrap_or_default());
                    },
                );
            }
            PeerEvent::RolesReconciled(link) => self.sync.update_sync_link(context, link),
            PeerEvent::AdvertisementNeeded => self.sync.advertise_unpushed_winners(context),
            PeerEvent::PullNeeded(link) => self.sync.request_pull(context, link),
            PeerEvent::CorruptWinnerFound(key) => self.sync.refetch_corrupt_winner(context, key),

            PeerEvent::CreditSpent => self.transfers.schedule_publication(context, true),
            PeerEvent::PongReceived(address) => self.transfers.handle_host_pong(context, address),
            PeerEvent::OwnAddressObserved(link, address) => {
                self.transfers.record_observed_address(link, address)
            }
            PeerEvent::ConnectionProbeReceived(address, key, probe) => self
                .transfers
                .handle_connection_probe(context, address, key, probe),
        }
    }
}
