//! Trains `model/weights.bin`; see `model/README.md`.
//!
//! A first pass trains a table with room for every frequent context, and measures how much each
//! context reduces the loss. The best context for each row of the final table is then trained anew.

use anyhow::{Result, bail};
use bifrost_text::features::{CONTEXT_COUNT, Context, Match, Matcher};
use bifrost_text::model::{
    LOGIT_LIMIT, LOGIT_SCALE, MATCH_WEIGHT_COUNT, ROW_BYTES, ROW_COUNT, locate_match_weight,
    locate_row,
};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

const CANDIDATE_ROW_COUNT: usize = 1 << 23;
const EPOCH_COUNT: usize = 2;
/// The parameters of AdaGrad.
const LEARNING_RATE: f32 = 0.2;
const INITIAL_SQUARED_GRADIENT: f32 = 0.5;

struct Sample {
    context: Context,
    prediction: Match,
    byte: u8,
}

impl Sample {
    fn get_prefix(&self, bit_count: usize) -> u32 {
        (u32::from(self.byte) | 0x100) >> (8 - bit_count)
    }
}

#[derive(Clone, Copy, Default)]
struct Weight {
    value: f32,
    squared_gradient: f32,
}

impl Weight {
    fn apply_error(&mut self, error: f32) {
        self.squared_gradient += error * error;
        self.value +=
            LEARNING_RATE * error / (INITIAL_SQUARED_GRADIENT + self.squared_gradient).sqrt();
    }

    fn quantize_value(&self) -> u8 {
        ((self.value * LOGIT_SCALE as f32).round() as i8).cast_unsigned()
    }
}

struct Trainer {
    /// For each row, the hash of its context and the loss that the row has saved.
    contexts: Vec<(u64, f32)>,
    rows: Vec<[Weight; ROW_BYTES]>,
    match_weights: Vec<Weight>,
}

impl Trainer {
    fn new(contexts: &[(u64, f32)]) -> Self {
        Self {
            contexts: contexts.iter().map(|(hash, _)| (*hash, 0.0)).collect(),
            rows: vec![Default::default(); contexts.len()],
            match_weights: vec![Weight::default(); MATCH_WEIGHT_COUNT],
        }
    }

    fn train_epoch(&mut self, samples: &[Sample]) {
        let mut loss_bits = 0.0;
        let mut row_indices = Vec::with_capacity(CONTEXT_COUNT);
        for sample in samples {
            for first_bit in [0, 4] {
                row_indices.clear();
                for hash in sample.context.compute_hashes(sample.get_prefix(first_bit)) {
                    let (index, check) = locate_row(hash, self.rows.len());
                    if self.get_check(index) == check {
                        row_indices.push(index);
                    }
                }
                loss_bits -= f64::from(self.train_nibble(sample, first_bit, &row_indices).log2());
            }
        }
        println!(
            "{} rows: {:.3} bits per byte",
            self.rows.len(),
            loss_bits / samples.len() as f64
        );
    }

    /// Returns the probability that the nibble had before the update.
    fn train_nibble(&mut self, sample: &Sample, first_bit: usize, row_indices: &[usize]) -> f32 {
        let (mut node, mut likelihood) = (1, 1.0);
        for bit_index in first_bit..first_bit + 4 {
            let logit: f32 = row_indices
                .iter()
                .map(|index| self.rows[*index][node].value)
                .sum();
            let scaled_logit = (logit * LOGIT_SCALE as f32) as i32;
            let (match_index, factor) = locate_match_weight(
                sample.prediction,
                sample.get_prefix(bit_index),
                bit_index,
                scaled_logit,
            );
            let match_weight = &mut self.match_weights[match_index];
            let probability = compute_probability(logit + factor as f32 * match_weight.value);
            let bit = sample.get_prefix(bit_index + 1) & 1;
            let error = bit as f32 - probability;
            match_weight.apply_error(factor as f32 * error);
            for index in row_indices {
                let weight = &mut self.rows[*index][node];
                // The second-order estimate of the loss that removing this weight would add.
                let curvature = 0.5 * probability * (1.0 - probability);
                self.contexts[*index].1 += weight.value * (error + curvature * weight.value);
                weight.apply_error(error);
            }
            likelihood *= (1.0 - error.abs()).max(1e-6);
            node = 2 * node + bit as usize;
        }
        likelihood
    }

    fn get_check(&self, index: usize) -> u8 {
        locate_row(self.contexts[index].0, self.rows.len()).1
    }

    fn serialize_model(&self) -> Vec<u8> {
        let mut output = Vec::new();
        for (index, row) in self.rows.iter().enumerate() {
            output.push(self.get_check(index));
            output.extend(row[1..].iter().map(Weight::quantize_value));
        }
        output.extend(self.match_weights.iter().map(Weight::quantize_value));
        for logit in -LOGIT_LIMIT..LOGIT_LIMIT {
            let probability = compute_probability(logit as f32 / LOGIT_SCALE as f32);
            output.extend(((probability * 65536.0) as u16).to_le_bytes());
        }
        output
    }
}

fn compute_probability(logit: f32) -> f32 {
    1.0 / (1.0 + (-logit).exp())
}

fn list_samples(corpus: &[u8]) -> Vec<Sample> {
    let mut samples = Vec::with_capacity(corpus.len());
    for document in corpus.split(|byte| *byte == 0) {
        let (mut context, mut matcher) =
            (Context::from_text(&[]), Matcher::new(&[], document.len()));
        for &byte in document {
            samples.push(Sample {
                context,
                prediction: matcher.get_match(),
                byte,
            });
            context.push_byte(byte);
            matcher.push_byte(byte);
        }
    }
    samples.shuffle(&mut ChaCha8Rng::seed_from_u64(1));
    samples
}

/// Elects a frequent context for each candidate row, by the Boyer-Moore majority vote.
fn elect_candidates(samples: &[Sample]) -> Vec<(u64, f32)> {
    let mut candidates = vec![(0, 0.0); CANDIDATE_ROW_COUNT];
    for sample in samples {
        let hashes =
            [0, 4].map(|bit_count| sample.context.compute_hashes(sample.get_prefix(bit_count)));
        for &hash in hashes.as_flattened() {
            let (leader, votes) = &mut candidates[locate_row(hash, CANDIDATE_ROW_COUNT).0];
            *leader = std::hint::select_unpredictable(*votes == 0.0, hash, *leader);
            *votes += f32::from(*leader == hash) * 2.0 - 1.0;
        }
    }
    candidates
}

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [corpus_path, output_path] = &arguments[..] else {
        bail!("expected the arguments CORPUS OUTPUT");
    };
    let samples = list_samples(&std::fs::read(corpus_path)?);
    let mut trainer = Trainer::new(&elect_candidates(&samples));
    trainer.train_epoch(&samples);
    let mut selected = vec![(0, 0.0); ROW_COUNT];
    for (hash, saved_loss) in trainer.contexts {
        let best = &mut selected[locate_row(hash, ROW_COUNT).0];
        if saved_loss > best.1 {
            *best = (hash, saved_loss);
        }
    }
    let mut trainer = Trainer::new(&selected);
    (0..EPOCH_COUNT).for_each(|_| trainer.train_epoch(&samples));
    Ok(std::fs::write(output_path, trainer.serialize_model())?)
}
