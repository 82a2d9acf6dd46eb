//! The choice of which addresses to probe and dial, and which links to give up.

use std::net::SocketAddr;
use std::time::Duration;

use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, RngExt};

use super::OverlayTimer;
use super::address_book::Entry;
use crate::link::Link;
use crate::token_bucket::TokenBucket;
use crate::{Instant, LinkId, Output, Peer};

const SELECTION_INTERVAL: Duration = Duration::from_secs(5);
/// Time for a round of probes to be answered from anywhere, before random links are chosen.
const PROBE_ROUND_DURATION: Duration = Duration::from_millis(300);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// Probes per round while there is no neighbor; with 40% online, about 13 are answered.
const ISOLATED_PROBE_COUNT: usize = 32;
const PROBES_PER_MISSING_LINK: usize = 4;
const MAX_PROBE_BACKOFF: Duration = Duration::from_secs(60);
/// An answer older than this no longer shows that its sender is online.
const ANSWER_LIFETIME: Duration = Duration::from_secs(8);
const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_DIAL_COUNT: usize = 32;
/// Mean time between replacements of a random link, which keep the overlay mixed.
const ROTATION_INTERVAL: Duration = Duration::from_secs(600);
/// A guest leaves this many slots free, so that it is not displaced by the next member.
const GUEST_SLOT_MARGIN: u8 = 4;
/// A peer that has this many usable trusted links looks for the rest only now and then.
const SUFFICIENT_LINK_COUNT: usize = 3;
/// A longer round trip is more likely a slow link than a distant region.
const MAX_REWARDED_ROUND_TRIP: Duration = Duration::from_millis(200);
/// A link is far if its round trip is at least this share of the longest one.
const FAR_SHARE: f64 = 0.9;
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
    /// An inbound link, or one that another module asked for and keeps with `pin_link`.
    Other,
}

/// Limits on the search of a peer that has enough links to work, but could use better ones.
pub(super) struct SearchBudgets {
    probe_rounds: TokenBucket,
    root_samples: TokenBucket,
    far_rounds: TokenBucket,
}

impl Default for SearchBudgets {
    fn default() -> Self {
        Self {
            probe_rounds: TokenBucket::new(1.0 / 15.0, 8.0),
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
struct Candidate {
    address: SocketAddr,
    round_trip: Duration,
    is_trusted: bool,
    is_root: bool,
    inbound_count: u8,
}

impl Candidate {
    /// Among equally near peers, the least loaded is the best.
    fn get_near_cost(&self) -> Duration {
        let load_cost =
            (self.round_trip + Duration::from_millis(10)) * u32::from(self.inbound_count) / 100;
        self.round_trip
            + load_cost
            + if self.is_trusted {
                Duration::ZERO
            } else {
                UNTRUSTED_COST
            }
    }
}

impl Peer {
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
        self.test_round_trips();
        self.send_status_to_all();
        self.dial_near_candidates();
        self.dial_random_candidates();
        self.seek_root_link();
        self.seek_far_links();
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

    /// Probes an address from a sample if it might become a neighbor.
    pub(super) fn consider_sampled_address(&mut self, address: SocketAddr) {
        let Some(entry) = self.overlay.book.entries.get(&address) else {
            return;
        };
        let is_probed_recently = entry
            .probed_at
            .is_some_and(|time| self.now - time < ANSWER_LIFETIME);
        let could_be_nearer = entry
            .round_trip
            .is_none_or(|time| self.is_better_than_near_links(time));
        let could_be_root =
            entry.round_trip <= Some(self.get_near_limit()) && self.needs_root_link();
        let is_useful = could_be_nearer
            || could_be_root
            || self.count_missing_links() > 0
            || self.now >= self.overlay.rotation_at;
        if is_useful && !is_probed_recently && !self.is_connected(address) {
            self.send_ping_probe(address);
            self.advance_overlay_timer(OverlayTimer::Selection, PROBE_ROUND_DURATION);
        }
    }

    fn dial_for(&mut self, address: SocketAddr, purpose: LinkPurpose) {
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

    fn get_link_target(&self, purpose: LinkPurpose) -> usize {
        let config = &self.config.overlay;
        // A guest relays nothing, so further links would only use up members' slots.
        let is_relay = self.accepts_inbound() && self.roles.is_member(&self.peer_id());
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
            LinkPurpose::Other => 0,
        }
    }

    fn list_outbound_links(&self, purpose: LinkPurpose) -> impl Iterator<Item = (&LinkId, &Link)> {
        self.links.iter().filter(move |(_, link)| {
            !link.is_inbound && link.purpose == purpose && link.is_usable()
        })
    }

    fn count_dials(&self, purpose: LinkPurpose) -> usize {
        self.overlay
            .dials
            .values()
            .filter(|dial| dial.purpose == purpose)
            .count()
    }

    /// Returns the links for `purpose` that are missing, and that are missing or untrusted.
    fn count_vacancies(&self, purpose: LinkPurpose) -> (usize, usize) {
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

    fn is_link_trusted(&self, link: &Link) -> bool {
        link.is_trusted || self.now - link.opened_at < ROLE_GRACE && !self.is_ready()
    }

    fn get_near_link_cost(&self, link: &Link) -> Duration {
        link.round_trip
            + if self.is_link_trusted(link) {
                Duration::ZERO
            } else {
                UNTRUSTED_COST
            }
    }

    /// Requires a clear gain, so that noise does not replace links.
    fn is_better_than_near_links(&self, cost: Duration) -> bool {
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

    fn list_candidates(&self) -> Vec<Candidate> {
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
                is_root: load.is_root,
                inbound_count: load.inbound_count,
            })
        };
        self.overlay
            .book
            .entries
            .iter()
            .filter_map(convert_entry)
            .collect()
    }

    /// Returns whether probes are in flight whose answers may still offer better candidates.
    fn is_probe_round_open(&self) -> bool {
        let is_awaited = |entry: &Entry| {
            entry.nonce.is_some()
                && entry
                    .probed_at
                    .is_some_and(|time| self.now - time < PROBE_ROUND_DURATION)
        };
        self.overlay.book.entries.values().any(is_awaited)
    }

    fn dial_near_candidates(&mut self) {
        let mut candidates = self.list_candidates();
        candidates.sort_by_key(Candidate::get_near_cost);
        let accepts_untrusted =
            self.links.is_empty() && self.overlay.dials.is_empty() || !self.is_probe_round_open();
        for candidate in candidates {
            let is_useful = if candidate.is_trusted {
                self.is_better_than_near_links(candidate.round_trip)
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
            let load_rank =
                i32::from(candidate.inbound_count) + self.rng.random_range(0..16) - distance_bonus;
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

    fn compute_distance_bonus(&self, round_trip: Duration) -> i32 {
        round_trip.min(MAX_REWARDED_ROUND_TRIP).as_millis() as i32
            * self.config.overlay.far_preference_percent
            / 100
    }

    /// Returns whether a link with `round_trip` should replace one of a root's random links. Those were chosen
    /// when the peer knew few addresses, and a third of them should be about as far as any.
    fn improves_far_links(&self, round_trip: Duration) -> bool {
        let round_trips: Vec<_> = self
            .list_outbound_links(LinkPurpose::Random)
            .map(|(_, link)| link.round_trip)
            .collect();
        let Some(longest) = round_trips.iter().max() else {
            return false;
        };
        let far_limit = (*longest).min(MAX_REWARDED_ROUND_TRIP).mul_f64(FAR_SHARE);
        let far_count = round_trips
            .iter()
            .filter(|time| **time >= far_limit)
            .count()
            + self.count_dials(LinkPurpose::Random);
        round_trip >= far_limit && far_count * 3 < round_trips.len()
    }

    /// Returns the longest round trip that counts as near.
    fn get_near_limit(&self) -> Duration {
        self.links
            .values()
            .map(|link| link.round_trip)
            .min()
            .unwrap_or_default()
            * 2
            + Duration::from_millis(5)
    }

    fn needs_root_link(&self) -> bool {
        let near_limit = self.get_near_limit();
        let is_near_root = |(id, link): (&LinkId, &Link)| {
            link.round_trip <= near_limit && link.is_usable() && self.is_root_link(*id)
        };
        self.is_ready()
            && !self.is_root()
            && self.count_dials(LinkPurpose::Root) == 0
            && !self.links.iter().any(is_near_root)
    }

    /// Dials a near root, or asks the neighbor that is nearest to one for its address. In a large
    /// community the roots have no free slots, and the attempts become rare.
    fn seek_root_link(&mut self) {
        if !self.needs_root_link() {
            return;
        }
        let near_limit = self.get_near_limit();
        let roots = self.list_candidates().into_iter().filter(|candidate| {
            candidate.is_root && candidate.is_trusted && candidate.round_trip <= near_limit
        });
        if let Some(root) = roots.min_by_key(Candidate::get_near_cost) {
            self.dial_for(root.address, LinkPurpose::Root);
        } else if !self.is_probe_round_open()
            && self.overlay.budgets.root_samples.try_take(self.now, 1.0)
        {
            let links = self.list_preferred_links().into_iter();
            if let Some(link) = links.min_by_key(|link| self.estimate_publishing_delay(*link)) {
                self.request_sample_from(link);
            }
        }
    }

    /// Probes known addresses that would improve a root's far links, and asks its farthest neighbor
    /// for more.
    fn seek_far_links(&mut self) {
        let farthest_link = self
            .list_outbound_links(LinkPurpose::Random)
            .max_by_key(|(_, link)| link.round_trip)
            .map(|(id, _)| *id);
        let Some(link) = farthest_link else { return };
        if !self.is_root()
            || !self.improves_far_links(Duration::MAX)
            || self.is_probe_round_open()
            || !self.overlay.budgets.far_rounds.try_take(self.now, 1.0)
        {
            return;
        }
        let is_promising = |(address, entry): &(&SocketAddr, &Entry)| {
            entry.failure_count == 0
                && !self.is_connected(**address)
                && entry
                    .round_trip
                    .is_some_and(|time| self.improves_far_links(time))
        };
        let addresses: Vec<_> = self
            .overlay
            .book
            .entries
            .iter()
            .filter(is_promising)
            .map(|(address, _)| *address)
            .collect();
        for address in addresses
            .into_iter()
            .sample(&mut self.rng, 2 * PROBES_PER_MISSING_LINK)
        {
            self.send_ping_probe(address);
        }
        self.request_sample_from(link);
    }

    fn schedule_rotation(&mut self) {
        self.overlay.rotation_at =
            self.now + ROTATION_INTERVAL.mul_f64(self.rng.random_range(0.5..1.5));
    }

    /// Probes the nearest known addresses and random ones, in equal parts. Returns whether it did.
    fn probe_for_missing_links(&mut self) -> bool {
        let missing_count = self.count_missing_links();
        if missing_count == 0 || self.is_probe_round_open() {
            return false;
        }
        let trusted_count = self
            .links
            .values()
            .filter(|link| link.is_trusted && link.is_usable())
            .count();
        if self.is_ready()
            && trusted_count >= SUFFICIENT_LINK_COUNT
            && !self.overlay.budgets.probe_rounds.try_take(self.now, 1.0)
        {
            return false;
        }
        let is_isolated = !self.links.values().any(Link::is_usable);
        let is_due = |entry: &Entry| {
            let backoff = match entry.failure_count {
                _ if is_isolated => PROBE_TIMEOUT,
                0 => MAX_PROBE_BACKOFF / 4,
                count => (PROBE_TIMEOUT * (1 << count.min(8))).min(MAX_PROBE_BACKOFF),
            };
            entry.backoff_until <= self.now
                && entry
                    .probed_at
                    .is_none_or(|time| self.now - time >= backoff)
        };
        let mut due_entries: Vec<_> = (self.overlay.book.entries.iter())
            .filter(|(address, entry)| is_due(entry) && !self.is_connected(**address))
            .map(|(address, entry)| {
                (
                    *address,
                    entry.failure_count.min(3),
                    entry.round_trip.unwrap_or(Duration::MAX),
                )
            })
            .collect();
        let probe_count = if is_isolated {
            ISOLATED_PROBE_COUNT
        } else {
            missing_count * PROBES_PER_MISSING_LINK
        };
        due_entries.shuffle(&mut self.rng);
        let needs_near_link = self.count_vacancies(LinkPurpose::Near).1 > 0;
        let near_count = if needs_near_link {
            due_entries.len().min(probe_count * 2 / 3)
        } else {
            0
        };
        due_entries.sort_by_key(|(_, failure_count, round_trip)| (*failure_count, *round_trip));
        due_entries[near_count..].shuffle(&mut self.rng);
        // Whatever answers is dialed while links are missing, so the preference for far peers applies here.
        due_entries[near_count..].sort_by_cached_key(|(_, failure_count, round_trip)| {
            (
                *failure_count,
                self.rng.random_range(0..32) - self.compute_distance_bonus(*round_trip),
            )
        });
        for (address, ..) in due_entries.iter().take(probe_count) {
            self.send_ping_probe(*address);
        }
        !due_entries.is_empty()
    }

    /// Keeps trying former neighbors, so that the two sides of a partition find each other again.
    fn probe_old_address(&mut self) {
        let old_addresses: Vec<_> = (self.overlay.book.entries.iter())
            .filter(|(address, entry)| entry.is_proven && !self.is_connected(**address))
            .map(|(address, entry)| (*address, entry.failure_count > 0))
            .collect();
        // Two of three probes go to an address that has been failing, if there is one.
        let prefers_failing = !self.rng.next_u32().is_multiple_of(3);
        let failing = old_addresses
            .iter()
            .filter(|(_, is_failing)| *is_failing && prefers_failing);
        let choice = failing
            .choose(&mut self.rng)
            .or_else(|| old_addresses.iter().choose(&mut self.rng));
        if let Some((address, _)) = choice.filter(|_| self.now >= self.overlay.old_address_probe_at)
        {
            self.overlay.old_address_probe_at = self.now + SELECTION_INTERVAL;
            self.send_ping_probe(*address);
        }
    }

    fn retire_surplus_outbound_links(&mut self) {
        for purpose in [
            LinkPurpose::Near,
            LinkPurpose::Random,
            LinkPurpose::Root,
            LinkPurpose::Other,
        ] {
            let mut links: Vec<_> = self.list_outbound_links(purpose).collect();
            match purpose {
                LinkPurpose::Near => links.sort_by_key(|(_, link)| self.get_near_link_cost(link)),
                _ => {
                    // A root gives up its farthest links last.
                    let longest = links
                        .iter()
                        .map(|(_, link)| link.round_trip)
                        .max()
                        .unwrap_or_default();
                    let far_limit = if self.is_root() {
                        longest.min(MAX_REWARDED_ROUND_TRIP).mul_f64(FAR_SHARE)
                    } else {
                        Duration::ZERO
                    };
                    links.sort_by_key(|(_, link)| {
                        (
                            !self.is_link_trusted(link),
                            link.round_trip < far_limit,
                            self.now - link.opened_at,
                        )
                    });
                }
            }
            let surplus = links.into_iter().skip(self.get_link_target(purpose));
            let surplus: Vec<_> = surplus
                .filter(|(_, link)| link.pinned_until <= self.now)
                .map(|(id, _)| *id)
                .collect();
            for link in surplus {
                // A link that is no longer among the nearest can fill a vacancy among the random ones.
                let is_needed = purpose != LinkPurpose::Random
                    && self.count_vacancies(LinkPurpose::Random).0 > 0;
                match self.links.get_mut(&link) {
                    Some(state) if is_needed => state.purpose = LinkPurpose::Random,
                    _ => self.retire_link(link),
                }
            }
        }
    }

    /// Keeps trusted neighbors, then those from the least crowded IP addresses, then the oldest.
    fn retire_surplus_inbound_links(&mut self) {
        let mut links: Vec<_> = self
            .links
            .iter()
            .filter(|(_, link)| link.is_inbound && link.closes_at.is_none())
            .collect();
        if links.len() <= self.config.overlay.max_inbound_link_count {
            return;
        }
        links.sort_by_cached_key(|(_, link)| {
            let same_ip_count = self
                .links
                .values()
                .filter(|other| other.address.ip() == link.address.ip())
                .count();
            (!link.is_trusted, same_ip_count, link.opened_at)
        });
        let surplus = links
            .into_iter()
            .skip(self.config.overlay.max_inbound_link_count);
        let surplus: Vec<_> = surplus
            .filter(|(_, link)| link.pinned_until <= self.now)
            .map(|(id, _)| *id)
            .collect();
        for link in surplus {
            self.retire_link(link);
        }
    }
}
