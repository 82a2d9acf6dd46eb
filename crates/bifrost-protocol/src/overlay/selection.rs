//! The choice of which addresses to dial.

use std::net::SocketAddr;
use std::time::Duration;

use rand::RngExt;

use super::OverlayTimer;
use super::address_book::Entry;
use super::suspects::compute_address_digest;
use crate::events::PeerEvent;
use crate::links::Link;
use crate::token_bucket::TokenBucket;
use crate::{Context, Instant, LinkId, Output};

pub(super) const SELECTION_INTERVAL: Duration = Duration::from_secs(5);
/// Time for a round of probes to be answered from anywhere, before random links are chosen.
pub(super) const PROBE_ROUND_DURATION: Duration = Duration::from_millis(300);
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
pub(super) const PROBES_PER_MISSING_LINK: usize = 4;
/// An answer older than this no longer shows that its sender is online.
pub(super) const ANSWER_LIFETIME: Duration = Duration::from_secs(8);
const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_DIAL_COUNT: usize = 32;
/// Mean time between replacements of a random link, which keep the overlay mixed.
const ROTATION_INTERVAL: Duration = Duration::from_secs(600);
/// A guest leaves this many slots free, so that it is not displaced by the next member.
const GUEST_SLOT_MARGIN: u8 = 4;
/// A longer round trip is more likely a slow link than a distant region.
pub(super) const MAX_FAR_ROUND_TRIP: Duration = Duration::from_millis(320);
/// Beyond this, random links prefer no candidate, or they would all end in one small region.
const MAX_REWARDED_ROUND_TRIP: Duration = Duration::from_millis(200);
/// A link is far if its round trip is at least this share of the longest one.
pub(super) const FAR_SHARE: f64 = 0.9;
/// Among candidates for a random link, a millisecond of relay delay weighs as much as this load.
const INBOUND_LINKS_PER_RELAY_DELAY_MS: i32 = 4;
/// Makes any trusted peer a better neighbor than any untrusted one.
const UNTRUSTED_COST: Duration = Duration::from_secs(10);
/// A new peer's role table is empty, so it does not hold a neighbor's unknown role against it yet.
const ROLE_GRACE: Duration = Duration::from_secs(3);

/// Why this peer dialed a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LinkPurpose {
    Near,
    Random,
    /// To a near root, which saves this peer's edits a hop.
    Root,
    /// From a root into the region of another.
    Shortcut,
    /// An inbound link, or one that another module asked for and keeps with `pin_link`.
    Other,
}

/// Limits on the search of a peer that has enough links to work, but could use better ones.
pub(super) struct SearchBudgets {
    pub probe_rounds: TokenBucket,
    /// The probes of a peer without neighbors: the whole address book at once, then one a second.
    pub isolated_probes: TokenBucket,
    pub root_samples: TokenBucket,
    pub far_rounds: TokenBucket,
}

impl Default for SearchBudgets {
    fn default() -> Self {
        Self {
            probe_rounds: TokenBucket::new(1.0 / 15.0, 8.0),
            isolated_probes: TokenBucket::new(1.0, 256.0),
            root_samples: TokenBucket::new(1.0 / 120.0, 5.0),
            far_rounds: TokenBucket::new(1.0 / 60.0, 6.0),
        }
    }
}

pub(super) struct Dial {
    pub purpose: LinkPurpose,
    started_at: Instant,
}

/// An address that answered a probe, and has a free slot.
pub(super) struct Candidate {
    pub address: SocketAddr,
    pub round_trip: Duration,
    pub relay_delay: Duration,
    pub is_trusted: bool,
    pub is_root: bool,
    pub inbound_count: u8,
}

impl Candidate {
    /// Among equally near peers, the least loaded is the best.
    pub(super) fn get_near_cost(&self) -> Duration {
        let load_cost =
            (self.round_trip + Duration::from_millis(10)) * u32::from(self.inbound_count) / 100;
        self.round_trip
            + 2 * self.relay_delay
            + load_cost
            + if self.is_trusted {
                Duration::ZERO
            } else {
                UNTRUSTED_COST
            }
    }
}

impl Context {
    /// Opens a link to `address` unless one is open or being opened. Use `pin_link` to keep it.
    pub(crate) fn dial(&mut self, address: SocketAddr) {
        self.dial_for(address, LinkPurpose::Other);
    }

    /// Returns whether the search for neighbors has nothing left to try: no dial is in progress,
    /// and the peer has all its links or has probed every address since the start.
    pub(crate) fn has_tried_all_addresses(&self) -> bool {
        let is_tried = |(address, entry): (&SocketAddr, &Entry)| {
            entry
                .probed_at
                .is_some_and(|time| entry.nonce.is_none() || self.now - time >= PROBE_TIMEOUT)
                || self.is_connected(*address)
        };
        self.overlay.dials.is_empty()
            && (self.count_missing_links() == 0 || self.overlay.book.entries.iter().all(is_tried))
    }

    pub(crate) fn handle_dial_failure(&mut self, address: SocketAddr) {
        if self.overlay.dials.remove(&address).is_some() {
            self.delay_redial(address);
            self.advance_overlay_timer(OverlayTimer::Selection, Duration::ZERO);
        }
    }

    pub(super) fn start_selection(&mut self) {
        self.schedule_rotation();
        self.select_neighbors();
    }

    pub(super) fn select_neighbors(&mut self) {
        let now = self.now;
        self.overlay
            .dials
            .retain(|_, dial| now - dial.started_at < DIAL_TIMEOUT);
        self.update_link_trust();
        self.push_event(PeerEvent::NeighborsChecked);
        self.request_suspect_lists();
        self.test_round_trips();
        self.measure_uplink();
        self.send_status_to_all();
        self.dial_near_candidates();
        self.dial_random_candidates();
        self.seek_root_link();
        self.seek_far_links();
        self.seek_shortcuts();
        self.retire_surplus_outbound_links();
        self.retire_surplus_inbound_links();
        let has_probed = self.probe_for_missing_links();
        let is_isolated = !self.links.values().any(Link::is_usable);
        let delay = match (has_probed, is_isolated) {
            (true, _) => PROBE_ROUND_DURATION,
            (false, true) => PROBE_TIMEOUT,
            (false, false) => SELECTION_INTERVAL,
        };
        if delay == SELECTION_INTERVAL {
            self.probe_old_address();
        }
        self.advance_overlay_timer(OverlayTimer::Selection, delay);
    }

    /// `address` answered a probe. Answers arrive nearest first, so near links need not wait.
    pub(super) fn handle_new_candidate(&mut self, address: SocketAddr, was_partitioned: bool) {
        if was_partitioned && self.overlay.dials.is_empty() {
            self.dial_for(address, LinkPurpose::Random);
        }
        let delay = if self.links.is_empty() {
            Duration::from_millis(1)
        } else {
            Duration::from_millis(10)
        };
        self.advance_overlay_timer(OverlayTimer::Selection, delay);
    }

    pub(super) fn dial_for(&mut self, address: SocketAddr, purpose: LinkPurpose) {
        if !self.is_connected(address)
            && !self.is_own_address(address)
            && self.overlay.dials.len() < MAX_DIAL_COUNT
        {
            self.overlay.dials.insert(
                address,
                Dial {
                    purpose,
                    started_at: self.now,
                },
            );
            self.record_contact(address);
            self.outputs.push_back(Output::Dial { address });
        }
    }

    pub(super) fn is_connected(&self, address: SocketAddr) -> bool {
        self.overlay.dials.contains_key(&address)
            || self
                .links
                .values()
                .any(|link| link.address == address && link.is_responsive)
    }

    pub(super) fn get_link_target(&self, purpose: LinkPurpose) -> usize {
        let config = &self.config.overlay;
        // A guest relays nothing, so further links would only use up members' slots.
        let is_relay = self.accepts_inbound()
            && !self.is_too_slow_to_relay()
            && self.roles.is_member(&self.peer_id());
        match purpose {
            LinkPurpose::Near if is_relay => config.near_link_count,
            LinkPurpose::Near => config.outbound_only_near_link_count,
            LinkPurpose::Root => 1,
            // In a small community, a few links already reach every region.
            LinkPurpose::Random if self.is_root() => config
                .root_random_link_count
                .min(self.overlay.book.entries.len() / 4)
                .max(config.random_link_count),
            LinkPurpose::Random if is_relay => config.random_link_count,
            LinkPurpose::Random => config.outbound_only_random_link_count,
            LinkPurpose::Shortcut if self.is_root() => config.shortcut_link_count,
            LinkPurpose::Shortcut | LinkPurpose::Other => 0,
        }
    }

    pub(super) fn list_outbound_links(
        &self,
        purpose: LinkPurpose,
    ) -> impl Iterator<Item = (&LinkId, &Link)> {
        self.links.iter().filter(move |(_, link)| {
            !link.is_inbound && link.purpose == purpose && link.is_usable()
        })
    }

    pub(super) fn count_dials(&self, purpose: LinkPurpose) -> usize {
        self.overlay
            .dials
            .values()
            .filter(|dial| dial.purpose == purpose)
            .count()
    }

    /// Returns the links for `purpose` that are missing, and that are missing or untrusted.
    pub(super) fn count_vacancies(&self, purpose: LinkPurpose) -> (usize, usize) {
        let target = self
            .get_link_target(purpose)
            .saturating_sub(self.count_dials(purpose));
        let trusted_links = self
            .list_outbound_links(purpose)
            .filter(|(_, link)| self.is_link_trusted(link));
        (
            target.saturating_sub(self.list_outbound_links(purpose).count()),
            target.saturating_sub(trusted_links.count()),
        )
    }

    pub(super) fn count_missing_links(&self) -> usize {
        self.count_vacancies(LinkPurpose::Near).1 + self.count_vacancies(LinkPurpose::Random).1
    }

    pub(super) fn is_link_trusted(&self, link: &Link) -> bool {
        link.is_trusted || self.now - link.opened_at < ROLE_GRACE && !self.is_ready()
    }

    pub(super) fn get_near_link_cost(&self, link: &Link) -> Duration {
        link.get_relay_round_trip()
            + if self.is_link_trusted(link) {
                Duration::ZERO
            } else {
                UNTRUSTED_COST
            }
    }

    /// Requires a clear gain, so that noise does not replace links.
    pub(super) fn is_better_than_near_links(&self, cost: Duration) -> bool {
        let mut costs: Vec<_> = self
            .list_outbound_links(LinkPurpose::Near)
            .map(|(_, link)| self.get_near_link_cost(link))
            .collect();
        costs.sort();
        let rank = self
            .get_link_target(LinkPurpose::Near)
            .saturating_sub(self.count_dials(LinkPurpose::Near));
        rank > 0
            && costs
                .get(rank - 1)
                .is_none_or(|worst| cost * 3 / 2 + Duration::from_millis(5) < *worst)
    }

    pub(super) fn list_candidates(&self) -> Vec<Candidate> {
        let is_member = self.roles.is_member(&self.peer_id());
        let is_isolated = self.links.is_empty();
        let convert_entry = |(address, entry): (&SocketAddr, &Entry)| {
            let (_, load) = entry
                .answer
                .filter(|(time, _)| self.now - *time < ANSWER_LIFETIME)?;
            let occupied_count = if is_member {
                load.trusted_inbound_count
            } else {
                load.inbound_count.saturating_add(GUEST_SLOT_MARGIN)
            };
            let has_slot = usize::from(occupied_count) < self.config.overlay.max_inbound_link_count;
            let is_available = entry.backoff_until <= self.now && !self.is_connected(*address);
            (is_available && (has_slot || is_isolated)).then(|| Candidate {
                address: *address,
                round_trip: entry.round_trip.unwrap_or_default(),
                is_trusted: entry
                    .peer
                    .map_or(load.is_member, |peer| self.is_trusted(&peer)),
                relay_delay: Duration::from_millis(load.relay_delay_ms.into()),
                is_root: load.is_root,
                inbound_count: load.inbound_count,
            })
        };
        self.overlay
            .book
            .entries
            .iter()
            .filter_map(convert_entry)
            .filter(|candidate| {
                candidate.is_trusted
                    || is_isolated
                    || !self.is_suspect(compute_address_digest(&self.community, candidate.address))
            })
            .collect()
    }

    fn dial_near_candidates(&mut self) {
        let mut candidates = self.list_candidates();
        candidates.sort_by_key(Candidate::get_near_cost);
        let accepts_untrusted =
            self.links.is_empty() && self.overlay.dials.is_empty() || !self.is_probe_round_open();
        for candidate in candidates {
            let is_useful = if candidate.is_trusted {
                self.is_better_than_near_links(candidate.round_trip + 2 * candidate.relay_delay)
            } else {
                accepts_untrusted && self.count_vacancies(LinkPurpose::Near).0 > 0
            };
            if is_useful {
                self.dial_for(candidate.address, LinkPurpose::Near);
            }
        }
    }

    fn dial_random_candidates(&mut self) {
        if self.is_probe_round_open() {
            self.advance_overlay_timer(OverlayTimer::Selection, PROBE_ROUND_DURATION);
            return;
        }
        let near_limit = self.get_near_limit();
        let mut candidates = self.list_candidates();
        candidates.sort_by_cached_key(|candidate| {
            let distance_bonus = self.compute_distance_bonus(candidate.round_trip);
            let load_rank = i32::from(candidate.inbound_count)
                + self.rng.random_range(0..16)
                + INBOUND_LINKS_PER_RELAY_DELAY_MS * candidate.relay_delay.as_millis() as i32
                - distance_bonus;
            (
                !candidate.is_trusted,
                candidate.round_trip < near_limit,
                load_rank,
            )
        });
        for candidate in candidates {
            let (missing_count, untrusted_count) = self.count_vacancies(LinkPurpose::Random);
            let is_improvement = untrusted_count > 0
                || self.is_root() && self.improves_far_links(candidate.round_trip);
            if missing_count > 0 || candidate.is_trusted && is_improvement {
                self.dial_for(candidate.address, LinkPurpose::Random);
            } else if candidate.is_trusted && self.now >= self.overlay.rotation_at {
                self.schedule_rotation();
                self.dial_for(candidate.address, LinkPurpose::Random);
            }
        }
    }

    pub(super) fn compute_distance_bonus(&self, round_trip: Duration) -> i32 {
        round_trip.min(MAX_REWARDED_ROUND_TRIP).as_millis() as i32
            * self.config.overlay.far_preference_percent
            / 100
    }

    /// Returns the longest round trip that counts as near.
    pub(super) fn get_near_limit(&self) -> Duration {
        self.links
            .values()
            .map(|link| link.round_trip)
            .min()
            .unwrap_or_default()
            * 2
            + Duration::from_millis(5)
    }

    fn schedule_rotation(&mut self) {
        self.overlay.rotation_at =
            self.now + ROTATION_INTERVAL.mul_f64(self.rng.random_range(0.5..1.5));
    }
}
