//! Introducing two peers whose walks have the same key, because their torrent clients are connected.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use bifrost_reputation::ReportVersion;

use super::Transfers;
use super::route::ReportRoute;
use crate::collections::push_bounded;
use crate::message::transfers::{Introduction, ReportMessage, ReporterKey, Walk, WalkPurpose};
use crate::{Context, Instant};

/// The targets of a walk that meets no other, in a small and in a large community.
const TARGET_COUNTS: RangeInclusive<u8> = 5..=16;

/// The targets after a meeting. Each repeats the introduction, in case a packet was lost.
const REPETITION_TARGET_COUNT: u8 = 1;

/// While one peer is bound to a connection, a second one behind the same NAT must be introduced too.
const REGISTRATION_LIFETIME: Duration = super::hosts::BINDING_LIFETIME;

/// Limits on the untrusted and the trusted registrations. The oldest is dropped first.
const MAX_REGISTRATION_COUNTS: [usize; 2] = [256, 1024];

/// Limit on the registrations that one walk is introduced to at one peer.
const MAX_MATCH_COUNT: usize = 3;

#[derive(Clone)]
struct Registration {
    key: ReporterKey,
    introduction: Introduction,
    route: ReportRoute,
    expires_at: Instant,
}

/// The recent walks that passed this peer, indexed by their trust.
#[derive(Default)]
pub(super) struct RendezvousTable([VecDeque<Registration>; 2]);

impl RendezvousTable {
    /// Adds `new`, and returns the latest other registrations of its key.
    fn register(&mut self, new: Registration, now: Instant) -> Vec<Registration> {
        let trust_index = usize::from(new.route.is_trusted);
        self.0[trust_index].retain(|old| {
            old.expires_at > now && (old.key != new.key || old.route.peers[0] != new.route.peers[0])
        });
        let matches = (self.0.iter().flatten().rev()).filter(|old| {
            old.key == new.key && old.introduction != new.introduction && old.expires_at > now
        });
        let matches = matches.take(MAX_MATCH_COUNT).cloned().collect();
        push_bounded(
            &mut self.0[trust_index],
            new,
            MAX_REGISTRATION_COUNTS[trust_index],
        );
        matches
    }
}

impl Transfers {
    pub(super) fn start_rendezvous(
        &mut self,
        context: &mut Context,
        key: ReporterKey,
        introduction: Introduction,
        is_retry: bool,
    ) {
        let purpose = WalkPurpose::Rendezvous(introduction);
        let target_count = self.scale_target_count(context, TARGET_COUNTS);
        context.metrics.add("report_walks", "rendezvous", 1);
        self.start_walk(
            context,
            Walk::new(key, purpose, ReportVersion(0), target_count),
            is_retry,
        );
    }

    /// Introduces the origin of `walk` to the other end: this peer, or the origin of an earlier walk.
    pub(super) fn answer_rendezvous(
        &mut self,
        context: &mut Context,
        walk: &mut Walk,
        introduction: Introduction,
    ) {
        let (key, route) = (walk.key, ReportRoute::from_walk(walk, 0));
        let registration = Registration {
            key,
            introduction,
            route: route.clone(),
            expires_at: context.now + REGISTRATION_LIFETIME,
        };
        let mut replies = Vec::from_iter(self.accept_introduction(context, key, introduction));
        for other in self.rendezvous.register(registration, context.now) {
            self.send_on_route(
                context,
                key,
                other.route,
                ReportMessage::Introduction(introduction),
            );
            replies.push(other.introduction);
        }
        for reply in replies {
            self.send_on_route(
                context,
                key,
                route.clone(),
                ReportMessage::Introduction(reply),
            );
            walk.target_count = walk.target_count.min(REPETITION_TARGET_COUNT);
        }
    }
}
