//! A Bloom filter of each row, with one hash function. The filters are stored by bit position, so
//! one word answers for 64 rows, and a verdict skips most rows without reading them.

/// The bits of one row's filter. A row of 200 pairs has 18% false positives.
const BIT_COUNT: usize = 1024;

const ROWS_PER_GROUP: usize = u64::BITS as usize;

/// The first rows have no filter: so few are searched quickly, and a small view stays small.
const UNFILTERED_GROUP_COUNT: usize = 4;

#[derive(Clone, Debug, Default)]
pub(crate) struct RowFilter {
    /// Bit `r` of word `b` is set if row `r` of the group has a peer index of `b` modulo
    /// [`BIT_COUNT`].
    groups: Vec<Box<[u64; BIT_COUNT]>>,
}

impl RowFilter {
    pub fn get_memory_bytes(&self) -> usize {
        self.groups.len() * size_of::<[u64; BIT_COUNT]>()
            + self.groups.capacity() * size_of::<usize>()
    }

    /// Sets or clears the bits of `peer_indexes`, which must be all those of the row.
    pub fn set_row(
        &mut self,
        row_index: usize,
        peer_indexes: impl Iterator<Item = u32>,
        is_present: bool,
    ) {
        let Some(group) = (row_index / ROWS_PER_GROUP).checked_sub(UNFILTERED_GROUP_COUNT) else {
            return;
        };
        if self.groups.len() <= group {
            self.groups.resize(group + 1, Box::new([0; BIT_COUNT]));
        }
        let mask = 1 << (row_index % ROWS_PER_GROUP);
        for peer_index in peer_indexes {
            let word = &mut self.groups[group][peer_index as usize % BIT_COUNT];
            *word = if is_present {
                *word | mask
            } else {
                *word & !mask
            };
        }
    }

    /// Lists, in ascending order, the rows below `row_count` that may hold `peer_index`.
    pub fn list_candidates(&self, peer_index: u32, row_count: usize) -> Vec<usize> {
        let unfiltered_count = UNFILTERED_GROUP_COUNT * ROWS_PER_GROUP;
        let mut rows: Vec<_> = (0..row_count.min(unfiltered_count)).collect();
        let words: Vec<_> = (self.groups.iter())
            .map(|group| group[peer_index as usize % BIT_COUNT])
            .collect();
        for (group, mut word) in words.into_iter().enumerate() {
            let first_row = unfiltered_count + group * ROWS_PER_GROUP;
            while word != 0 {
                rows.push(first_row + word.trailing_zeros() as usize);
                word &= word - 1;
            }
        }
        rows
    }
}
