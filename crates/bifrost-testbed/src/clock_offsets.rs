//! Estimates how the clocks of the shards differ, from the packets that they exchanged.

use std::collections::VecDeque;

/// Offsets are estimated for each such part of a trace, because clocks drift by about 1 ms in it.
pub(crate) const CLOCK_WINDOW_MS: u64 = 60_000;
/// Rounds of averaging, after which the estimates change by far less than their error.
const REFINEMENT_ROUND_COUNT: usize = 50;

/// Returns how far each shard's clock is ahead of shard 0's; `None` without a path to it.
///
/// `min_transit_us[receiver][sender]` is the least transit time, clock difference included. With
/// symmetric paths, half the difference of the two directions is the offset within one pair. The
/// result is the least-squares fit over all pairs.
pub(crate) fn estimate_clock_offsets_us(min_transit_us: &[Vec<Option<i64>>]) -> Vec<Option<i64>> {
    let shard_count = min_transit_us.len();
    let list_leads = |shard: usize| {
        (0..shard_count).filter_map(move |other| {
            let lead_us = (min_transit_us[shard][other]? - min_transit_us[other][shard]?) / 2;
            Some((other, lead_us))
        })
    };
    let mut offsets_us = vec![None; shard_count];
    let mut queue = VecDeque::from([(0, 0)]);
    while let Some((shard, offset_us)) = queue.pop_front() {
        if offsets_us[shard].is_none() {
            offsets_us[shard] = Some(offset_us);
            queue.extend(list_leads(shard).map(|(other, lead_us)| (other, offset_us - lead_us)));
        }
    }
    for shard in (0..shard_count)
        .cycle()
        .take(shard_count * REFINEMENT_ROUND_COUNT)
    {
        let estimates_us: Vec<i64> = list_leads(shard)
            .filter_map(|(other, lead_us)| Some(offsets_us[other]? + lead_us))
            .collect();
        if !estimates_us.is_empty() {
            offsets_us[shard] = Some(estimates_us.iter().sum::<i64>() / estimates_us.len() as i64);
        }
    }
    let reference_us = offsets_us[0].unwrap_or(0);
    (offsets_us.iter())
        .map(|offset_us| offset_us.map(|offset_us| offset_us - reference_us))
        .collect()
}

/// Returns the offset at `t_us`, from pairs of a time and an offset in time order.
pub(crate) fn interpolate_offset_us(samples: &[(i64, i64)], t_us: i64) -> i64 {
    let (earlier, later) =
        samples.split_at(samples.partition_point(|(time_us, _)| *time_us <= t_us));
    match (earlier.last(), later.first()) {
        (Some((start_us, first_us)), Some((end_us, last_us))) => {
            first_us + (last_us - first_us) * (t_us - start_us) / (end_us - start_us)
        }
        (earlier, later) => earlier.or(later).map_or(0, |(_, offset_us)| *offset_us),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shard_without_packets_from_the_first_is_aligned_through_others() {
        let expected_us = [0, 30_000, -12_000, 7000];
        let mut min_transit_us = vec![vec![None; 5]; 5];
        for (first, second, delay_us) in [(0, 1, 20_000), (1, 2, 90_000), (2, 3, 500), (3, 1, 70)] {
            let lead_us = expected_us[first] - expected_us[second];
            min_transit_us[first][second] = Some(delay_us + lead_us);
            min_transit_us[second][first] = Some(delay_us - lead_us);
        }
        let offsets_us = estimate_clock_offsets_us(&min_transit_us);
        assert_eq!(offsets_us[..4], expected_us.map(Some));
        assert_eq!(offsets_us[4], None);
    }

    #[test]
    fn drift_is_interpolated_between_windows() {
        let samples = [(1000, 10), (3000, -30)];
        let offsets_us = [0, 1000, 2000, 9000].map(|t_us| interpolate_offset_us(&samples, t_us));
        assert_eq!(offsets_us, [10, 10, -10, -30]);
        assert_eq!(interpolate_offset_us(&[], 5), 0);
    }
}
