//! One neighbor sends each kind of message as fast as the victim handles it.
//!
//! The messages are captured from a busy community with the same keys. The victim is the center of
//! a star, so every honest edit passes through it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use bifrost_protocol::message::Message;
use bifrost_protocol::message::authority::AuthorityMessage;
use bifrost_protocol::message::broadcast::BroadcastMessage;
use bifrost_protocol::message::custody::{BatchContent, CustodyMessage};
use bifrost_protocol::message::membership::MembershipMessage;
use bifrost_protocol::message::sync::{Request, SyncMessage};
use bifrost_protocol::{Channel, MAX_DATAGRAM_BYTES};
use bifrost_record::{Role, decode, encode};
use bifrost_reputation::Transfer;
use bifrost_sim::{Simulation, SimulationConfig};

use crate::broadcast::edit_title;

const SEED: u64 = 1;
const VIDEO_COUNT: u64 = 100;
const VICTIM: usize = 0;
const AUTHOR: usize = 1;
const READER: usize = 2;
const MEMBER: usize = 3;
const GUEST: usize = 4;

const FLOOD_MS: u64 = 2000;
/// The sender keeps this many bytes ahead of the victim. That exhausts the link's quota, and stays
/// below the backlog at which the victim would end the flood by closing the link.
const WINDOW_BYTES: u64 = 1 << 20;
const VICTIM_BITS_PER_SECOND: u64 = 20_000_000;
/// 80% of that rate. No protocol can defend a downlink that the sender fills completely.
const MAX_BYTES_PER_MS: u64 = 2000;

/// What the victim spends during one flood.
#[derive(Clone, Copy, Debug)]
struct Usage {
    /// The scheduler's estimate of the time on the event loop.
    work_us: u64,
    sent_bytes: u64,
    /// The peak growth of the heap of the whole simulation, including the sender's queue.
    heap_bytes: u64,
    write_count: u64,
    /// The longest time from an edit at [`AUTHOR`] until [`READER`] shows it.
    staleness_ms: u64,
}

/// The largest captured message of each variant, and its enlarged form, by name.
static SAMPLES: LazyLock<BTreeMap<String, Vec<u8>>> = LazyLock::new(|| {
    let mut samples = capture_samples();
    for (name, bytes) in samples.clone() {
        let mut message = decode(&bytes).unwrap();
        enlarge_message(&mut message);
        if encode(&message).len() > bytes.len() {
            samples.insert(format!("{name} (enlarged)"), encode(&message));
        }
    }
    samples
});

/// Returns the first three type and variant names in `message`.
fn format_variant(message: &Message) -> String {
    let text = format!("{message:?}");
    let words = text.split(|character: char| !character.is_alphanumeric());
    let names = words.filter(|word| word.starts_with(char::is_uppercase));
    names.take(3).collect::<Vec<_>>().join("::")
}

fn capture_samples() -> BTreeMap<String, Vec<u8>> {
    let config = SimulationConfig::with_roles(SEED, 1, 3, 12).with_catalog(VIDEO_COUNT);
    let mut simulation = Simulation::new(config);
    let samples = Arc::new(Mutex::new(BTreeMap::<String, Vec<u8>>::new()));
    let sink = samples.clone();
    simulation.set_filter(move |envelope, message| {
        let mut samples = sink.lock().unwrap();
        let name = match message {
            // Only the author may request custody, so each sender needs a sample of its own.
            Message::Custody(CustodyMessage::Request { .. }) => {
                format!("{} of peer {}", format_variant(message), envelope.source)
            }
            _ => format_variant(message),
        };
        let sample = samples.entry(name).or_default();
        if sample.len() < envelope.size_bytes {
            *sample = encode(message);
        }
        true
    });
    simulation.run_for(Duration::from_secs(30));
    let guest_id = simulation.get_peer_id(15);
    simulation
        .call(VICTIM, |peer| peer.set_role(guest_id, Role::Member))
        .unwrap();
    simulation
        .call(MEMBER, |peer| peer.set_nickname("sender".into()))
        .unwrap();
    for index in 1..16 {
        let transfer = Transfer {
            partner: simulation.get_peer_id(index - 1),
            uploaded_bytes: 1 << 30,
            downloaded_bytes: 1 << 30,
        };
        simulation
            .call(index, |peer| peer.record_transfers(&[transfer]))
            .unwrap();
    }
    // Absences cause catch-ups and searches, and loss causes repairs.
    let absent_peers = [VICTIM, 13, 14];
    absent_peers
        .into_iter()
        .for_each(|index| simulation.kill(index));
    simulation.wipe(14);
    simulation.set_loss(READER, 0.2);
    for number in 0..12 {
        edit_title(&mut simulation, [MEMBER, GUEST][number % 2], number);
        simulation.run_for(Duration::from_secs(1));
    }
    absent_peers
        .into_iter()
        .for_each(|index| simulation.start(index));
    simulation.run_for(Duration::from_secs(120));
    simulation.partition(&[
        vec![VICTIM, AUTHOR, READER, MEMBER, 15],
        (GUEST..15).collect(),
    ]);
    edit_title(&mut simulation, GUEST, 12);
    simulation.run_for(Duration::from_secs(60));
    simulation.heal();
    simulation.run_for(Duration::from_secs(120));
    samples.lock().unwrap().clone()
}

/// Repeats the items of the list in `message`, if it has one.
fn enlarge_message(message: &mut Message) {
    fn repeat_items<T: serde::Serialize + serde::de::DeserializeOwned>(
        items: &mut Vec<T>,
        count: usize,
    ) {
        let copies = items.iter().cycle().take(count);
        *items = copies.map(|item| decode(&encode(item)).unwrap()).collect();
    }
    match message {
        Message::Broadcast(BroadcastMessage::Announcement(tags)) => repeat_items(tags, 16_000),
        Message::Broadcast(BroadcastMessage::Routes(update)) => {
            repeat_items(&mut update.entries, 6000)
        }
        Message::Authority(AuthorityMessage::Announce(ids) | AuthorityMessage::Request(ids)) => {
            repeat_items(ids, 64)
        }
        Message::Authority(
            AuthorityMessage::Records(records) | AuthorityMessage::PulledRecords(records),
        ) => repeat_items(records, 64),
        Message::Custody(
            CustodyMessage::Offer { ids }
            | CustodyMessage::Request {
                content: BatchContent::Ids(ids),
                ..
            },
        ) => repeat_items(ids, 256),
        Message::Custody(
            CustodyMessage::Deposit { edits }
            | CustodyMessage::Request {
                content: BatchContent::Whole(edits),
                ..
            },
        ) => repeat_items(edits, 256),
        Message::Sync(SyncMessage::Request { request, .. }) => match request {
            Request::Fingerprints {
                parents: prefixes, ..
            }
            | Request::References { prefixes, .. } => repeat_items(prefixes, 128),
            Request::Edits { items, .. } => repeat_items(items, 256),
            _ => {}
        },
        _ => {}
    }
}

fn start_star() -> Simulation {
    let mut config = SimulationConfig::with_roles(SEED, 1, 3, 1).with_catalog(VIDEO_COUNT);
    config.peers[1..]
        .iter_mut()
        .for_each(|spec| spec.inbound = false);
    config.lists_owner_in_tickets = true;
    config.peer_config.overlay.use_samples = false;
    let mut simulation = Simulation::new(config);
    simulation.set_bandwidth(VICTIM, VICTIM_BITS_PER_SECOND);
    simulation.run_for(Duration::from_secs(30));
    assert_eq!(simulation.list_neighbors(READER), [VICTIM]);
    simulation
}

fn sum_victim_counter(simulation: &Simulation, name: &str) -> u64 {
    let kinds = Message::KINDS.iter();
    kinds
        .map(|kind| simulation.get_counter(VICTIM, name, kind))
        .sum()
}

/// Has `sender` repeat `payload` while [`AUTHOR`] edits, and returns the longest staleness.
fn run_flood(simulation: &mut Simulation, sender: usize, payload: &[u8]) -> u64 {
    let initial_bytes = sum_victim_counter(simulation, "received_message_bytes");
    let (mut injected_bytes, mut staleness_ms, mut pending_edits) = (0, 0, Vec::new());
    for time_ms in 0..FLOOD_MS {
        let handled_bytes =
            sum_victim_counter(simulation, "received_message_bytes") - initial_bytes;
        while !payload.is_empty()
            && injected_bytes < (handled_bytes + WINDOW_BYTES).min(time_ms * MAX_BYTES_PER_MS)
            && simulation.inject_bytes(sender, VICTIM, Channel::Control, payload.to_vec())
        {
            injected_bytes += payload.len() as u64;
        }
        if let Some(index) = [500, 1000, 1500]
            .iter()
            .position(|due_ms| *due_ms == time_ms)
        {
            pending_edits.push((time_ms, edit_title(simulation, AUTHOR, 40 + index)));
        }
        simulation.run_for(Duration::from_millis(1));
        pending_edits.retain(|(edited_ms, edit)| {
            staleness_ms = staleness_ms.max(time_ms + 1 - edited_ms);
            !simulation.is_showing(READER, edit)
        });
    }
    staleness_ms
}

fn measure_flood(sender: usize, payload: &[u8]) -> Usage {
    let read_totals = |simulation: &Simulation| {
        [
            sum_victim_counter(simulation, "received_message_cost"),
            sum_victim_counter(simulation, "sent_message_bytes"),
            simulation.get_store(VICTIM).get_staged_sequence().0,
        ]
    };
    let mut simulation = start_star();
    let (before, mut staleness_ms) = (read_totals(&simulation), 0);
    let heap =
        allocation_counter::measure(|| staleness_ms = run_flood(&mut simulation, sender, payload));
    let after = read_totals(&simulation);
    let [work_us, sent_bytes, write_count] =
        std::array::from_fn(|index| after[index] - before[index]);
    Usage {
        work_us,
        sent_bytes,
        heap_bytes: heap.bytes_max,
        write_count,
        staleness_ms,
    }
}

#[test]
fn samples_cover_every_message_kind() {
    let messages = SAMPLES
        .values()
        .map(|bytes| decode::<Message>(bytes).unwrap());
    let kinds: BTreeSet<_> = messages.map(|message| message.get_kind()).collect();
    assert_eq!(kinds, Message::KINDS.iter().copied().collect());
}

/// Returns the most that a flood of the sample `name` may add to the usage without a flood.
fn get_usage_limit(name: &str, work_us: u64) -> Usage {
    let limit = Usage {
        work_us,
        sent_bytes: 2 << 20,
        heap_bytes: 3 << 20,
        write_count: 20,
        staleness_ms: 10,
    };
    // Served data fills the uplink as a catch-up does, so edits wait in the router's queue.
    let download_limit = |byte_count| Usage {
        sent_bytes: byte_count,
        heap_bytes: limit.heap_bytes + byte_count,
        staleness_ms: 200,
        ..limit
    };
    match name {
        // The window of responses without a receipt, and the quota of those that need none. A sender
        // of receipts also gets all that the uplink carries.
        _ if name.starts_with("Sync::Request") => Usage {
            sent_bytes: 3_500_000 + VICTIM_BITS_PER_SECOND / 8000 * FLOOD_MS,
            ..download_limit(3_500_000)
        },
        // The quota, which admits a table of 40,000 grants at once.
        _ if name.starts_with("Authority::Pull::") => download_limit(16_200_000),
        _ => limit,
    }
}

fn check_floods(sender: usize, max_work_us: u64) {
    let idle = measure_flood(sender, &[]);
    // Any packets of the sender delay edits in the victim's downlink, whatever the victim does.
    let heartbeat = encode(&Message::from(MembershipMessage::Heartbeat));
    let base_staleness_ms = measure_flood(sender, &fill_datagram(&heartbeat)).staleness_ms;
    assert!(
        base_staleness_ms < idle.staleness_ms + 100 && idle.staleness_ms < 100,
        "{base_staleness_ms} ms under heartbeats; {idle:?}"
    );
    println!("no flood: {idle:?}");
    let mut failures = Vec::new();
    for (name, bytes) in &*SAMPLES {
        let (usage, limit) = (
            measure_flood(sender, &fill_datagram(bytes)),
            get_usage_limit(name, max_work_us),
        );
        println!("{sender} sends {name}: {usage:?}");
        if usage.work_us > idle.work_us + limit.work_us
            || usage.sent_bytes > idle.sent_bytes + limit.sent_bytes
            || usage.heap_bytes > idle.heap_bytes + limit.heap_bytes
            || usage.write_count > idle.write_count + limit.write_count
            || usage.staleness_ms > base_staleness_ms + limit.staleness_ms
        {
            failures.push(format!("{name}: {usage:?} exceeds {limit:?}"));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

fn fill_datagram(message: &[u8]) -> Vec<u8> {
    message.repeat((MAX_DATAGRAM_BYTES / message.len()).max(1))
}

#[test]
fn no_flood_by_a_guest_exceeds_the_bounds() {
    // The link's quota of 2.2 s, and the overdraft of one message.
    check_floods(GUEST, 88_000 + 17_000);
}

#[test]
fn no_flood_by_a_member_exceeds_the_bounds() {
    check_floods(MEMBER, 660_000 + 17_000);
}
