//! Random faults on top of churn. Every fault is undone before the trace ends.

use rand::RngExt;

use super::churn::{Departure, Schedule};
use super::{Stream, WorkloadOptions, create_rng, draw_arrival_times};
use crate::{Action, Event, StopMode};

/// Range of a fault's length; the upper end exceeds common idle timeouts.
const FAULT_LENGTH_MS: std::ops::Range<u64> = 3000..45_000;
/// Downtime of a restart that only takes a snapshot or changes the clock.
const RESTART_MS: u64 = 1000;
/// Four months.
const CLOCK_SKEW_MS: i64 = 120 * 86_400_000;
/// Draws of a peer before a fault is skipped because none is online throughout.
const MAX_DRAW_COUNT: usize = 100;

/// Adds process faults to `schedule`, and returns the events of all other faults.
pub(super) fn generate_faults(options: &WorkloadOptions, schedule: &mut Schedule) -> Vec<Event> {
    let mut rng = create_rng(options.seed, Stream::Faults);
    let duration_ms = options.get_duration_ms();
    let mut events = Vec::new();
    let mut add_event = |t_ms, action| events.push(Event { t_ms, action });
    let mut partitioned_until_ms = 0;
    let mut faulty_until_ms = vec![0; options.peer_count];
    for start_ms in draw_arrival_times(options.faults_per_minute, 0, duration_ms, &mut rng) {
        let end_ms = (start_ms + rng.random_range(FAULT_LENGTH_MS)).min(duration_ms - 1);
        if end_ms - start_ms < FAULT_LENGTH_MS.start {
            continue;
        }
        let Some(peer) = (0..MAX_DRAW_COUNT)
            .map(|_| rng.random_range(0..options.peer_count))
            .find(|&peer| {
                faulty_until_ms[peer] < start_ms && schedule.can_interrupt(peer, start_ms, end_ms)
            })
        else {
            continue;
        };
        faulty_until_ms[peer] = end_ms;
        let mut restart_around = |first: Action, second: Action| {
            for (t_ms, action) in [(start_ms, first), (end_ms - RESTART_MS, second)] {
                schedule.interrupt(
                    peer,
                    t_ms,
                    t_ms + RESTART_MS,
                    Departure::Stop(StopMode::Kill),
                );
                add_event(t_ms + RESTART_MS / 2, action);
            }
        };
        match rng.random_range(0..12) {
            0 => restart_around(Action::Snapshot { peer }, Action::Restore { peer }),
            1 => {
                let offset_ms = if rng.random() {
                    CLOCK_SKEW_MS
                } else {
                    -CLOCK_SKEW_MS
                };
                restart_around(
                    Action::ClockSkew { peer, offset_ms },
                    Action::ClockSkew { peer, offset_ms: 0 },
                );
            }
            2 => {
                add_event(start_ms, Action::DiskFull { peer });
                add_event(end_ms, Action::DiskFree { peer });
            }
            3 => {
                let (peer, ratio) = (Some(peer), rng.random_range(0.02..0.3));
                add_event(start_ms, Action::Loss { peer, ratio });
                add_event(end_ms, Action::Loss { peer, ratio: 0.0 });
            }
            4 => {
                let (peer, bits_per_second) = (Some(peer), rng.random_range(64_000..1_000_000));
                add_event(
                    start_ms,
                    Action::Bandwidth {
                        peer,
                        bits_per_second,
                    },
                );
                add_event(
                    end_ms,
                    Action::Bandwidth {
                        peer,
                        bits_per_second: 0,
                    },
                );
            }
            5 | 6 if start_ms > partitioned_until_ms => {
                let second_side_share = rng.random_range(0.1..0.9);
                let mut sides = vec![Vec::new(), Vec::new()];
                for peer in 0..options.peer_count + options.sybil_count {
                    sides[usize::from(rng.random_bool(second_side_share))].push(peer);
                }
                add_event(
                    start_ms,
                    Action::Partition {
                        sides,
                        one_way: rng.random_bool(0.25),
                    },
                );
                add_event(end_ms, Action::Heal);
                partitioned_until_ms = end_ms;
            }
            7 => schedule.interrupt(peer, start_ms, end_ms, Departure::Stop(StopMode::Wipe)),
            8 | 9 => schedule.interrupt(peer, start_ms, end_ms, Departure::Pause),
            _ => schedule.interrupt(peer, start_ms, end_ms, Departure::Stop(StopMode::Kill)),
        }
    }
    events
}
