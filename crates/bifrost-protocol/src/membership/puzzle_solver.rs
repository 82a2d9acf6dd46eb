//! How a peer whose address is a suspect earns links: it solves one challenger's puzzle at a time.
//!
//! A challenge does not name the required level, which changes with the demand. The solver sends
//! each higher level that it reaches, until a pong arrives or it has passed the highest.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use rand::seq::IndexedRandom;

use super::puzzle::{MAX_LEVEL, MIN_LEVEL, Puzzle};
use super::selection::{ANSWER_LIFETIME, PROBE_ROUND_DURATION};
use super::{Membership, MembershipTimer};
use crate::collections::push_bounded;
use crate::context::REQUIRED_PARTNER_COUNT;
use crate::links::outbound::{LinkPurpose, PROBE_TIMEOUT};
use crate::message::membership::{Probe, Solution};
use crate::token_bucket::TokenBucket;
use crate::{Context, Instant};

const MAX_CHALLENGE_COUNT: usize = 32;
const MAX_SOLVED_ADDRESS_COUNT: usize = 16;
/// How often a solution of [`MAX_LEVEL`] is sent before its challenger is given up.
const FINAL_SEND_COUNT: u32 = 3;
/// Limits on the puzzles of a peer that has a trusted neighbor. Any address that it probes can
/// challenge it, and this keeps such addresses from taking over 5% of a core in the long run.
const OPTIONAL_PUZZLE_BURST: f64 = 20.0;
const OPTIONAL_PUZZLES_PER_SECOND: f64 = 1.0 / 600.0;

pub(super) struct PuzzleSolver {
    /// The latest challenges, one for each address.
    challenges: VecDeque<Challenge>,
    attempt: Option<Attempt>,
    is_job_running: bool,
    /// The latest challengers that accepted a solution.
    solved_addresses: VecDeque<SocketAddr>,
    optional_budget: TokenBucket,
}

#[derive(Clone, Copy)]
struct Challenge {
    address: SocketAddr,
    puzzle: Puzzle,
    received_at: Instant,
}

/// The work on one challenge.
struct Attempt {
    challenge: Challenge,
    solution: Solution,
    batch_count: u64,
    sent_level: u32,
    final_send_count: u32,
}

impl Default for PuzzleSolver {
    fn default() -> Self {
        Self {
            challenges: VecDeque::new(),
            attempt: None,
            is_job_running: false,
            solved_addresses: VecDeque::new(),
            optional_budget: TokenBucket::new(OPTIONAL_PUZZLES_PER_SECOND, OPTIONAL_PUZZLE_BURST),
        }
    }
}

impl Membership {
    /// `address` answered a ping of this peer with a challenge.
    pub(super) fn record_challenge(
        &mut self,
        context: &mut Context,
        address: SocketAddr,
        puzzle: Puzzle,
    ) {
        let solver = &mut self.puzzle_solver;
        solver.challenges.retain(|other| other.address != address);
        let challenge = Challenge {
            address,
            puzzle,
            received_at: context.now,
        };
        push_bounded(&mut solver.challenges, challenge, MAX_CHALLENGE_COUNT);
        if solver.attempt.is_none() {
            // The delay lets a signed proof succeed, and farther challengers be chosen too.
            context.advance_membership_timer(MembershipTimer::Puzzle, PROBE_ROUND_DURATION);
        }
    }

    /// `address` sent a pong. Dials it if this peer was working for that.
    pub(super) fn finish_challenge(&mut self, context: &mut Context, address: SocketAddr) {
        let solver = &mut self.puzzle_solver;
        solver.challenges.retain(|other| other.address != address);
        let attempt = (solver.attempt).take_if(|attempt| attempt.challenge.address == address);
        if attempt.is_some() {
            solver.solved_addresses.retain(|other| *other != address);
            push_bounded(
                &mut solver.solved_addresses,
                address,
                MAX_SOLVED_ADDRESS_COUNT,
            );
            self.dial_for(context, address, LinkPurpose::Random);
        }
    }

    /// Searches the next batch, of a new puzzle if none is in progress and one is needed.
    pub(super) fn continue_puzzle(&mut self, context: &mut Context) {
        let Some(interval_ms) = context.config.overlay.puzzle_batch_interval_ms else {
            return;
        };
        if self.puzzle_solver.attempt.is_none() {
            self.puzzle_solver.attempt = self.choose_attempt(context);
        }
        let solver = &mut self.puzzle_solver;
        let Some(attempt) = solver.attempt.as_mut().filter(|_| !solver.is_job_running) else {
            return;
        };
        if attempt.sent_level >= MAX_LEVEL {
            return self.repeat_final_solution(context);
        }
        let (challenge, solution) = (attempt.challenge, attempt.solution);
        let batch_index = attempt.batch_count;
        let next_batch_at = context.now + Duration::from_millis(interval_ms);
        solver.is_job_running = true;
        context.spawn_job(
            move || challenge.puzzle.search_batch(solution, batch_index),
            move |this: &mut Self, context, solution| {
                this.puzzle_solver.is_job_running = false;
                this.handle_batch_result(context, challenge.address, solution);
                context
                    .advance_membership_timer(MembershipTimer::Puzzle, next_batch_at - context.now);
            },
        );
    }

    fn choose_attempt(&mut self, context: &mut Context) -> Option<Attempt> {
        let solver = &self.puzzle_solver;
        let has_trusted_neighbor =
            (context.links.values()).any(|link| link.is_trusted && link.is_usable());
        // Neighbors that asked for no work do not count: they may be the authors of the reports.
        let earned_link_count = (solver.solved_addresses.iter())
            .filter(|address| context.is_connected(**address))
            .count();
        if has_trusted_neighbor
            && (earned_link_count >= REQUIRED_PARTNER_COUNT
                || context.is_trusted(&context.peer_id()))
        {
            return None;
        }
        let challenges: Vec<_> = (solver.challenges.iter().copied())
            .filter(|challenge| context.now - challenge.received_at < ANSWER_LIFETIME)
            .filter(|challenge| !context.is_connected(challenge.address))
            .collect();
        let challenge = *challenges.choose(&mut context.rng)?;
        let budget = &mut self.puzzle_solver.optional_budget;
        if has_trusted_neighbor && !budget.try_take(context.now, 1.0) {
            return None;
        }
        context.metrics.add("puzzles", "started", 1);
        Some(Attempt {
            challenge,
            solution: Puzzle::INITIAL_SOLUTION,
            batch_count: 0,
            sent_level: MIN_LEVEL - 1,
            final_send_count: 0,
        })
    }

    fn handle_batch_result(
        &mut self,
        context: &mut Context,
        address: SocketAddr,
        solution: Solution,
    ) {
        context.metrics.add("puzzles", "batches", 1);
        let Some(attempt) = (self.puzzle_solver.attempt.as_mut())
            .filter(|attempt| attempt.challenge.address == address)
        else {
            return;
        };
        attempt.solution = solution;
        attempt.batch_count += 1;
        let level = attempt.challenge.puzzle.compute_level(&solution);
        if level > attempt.sent_level {
            attempt.sent_level = level;
            self.send_solution(context, address, solution);
        }
    }

    fn repeat_final_solution(&mut self, context: &mut Context) {
        let solver = &mut self.puzzle_solver;
        let Some(attempt) = &mut solver.attempt else {
            return;
        };
        let (address, solution) = (attempt.challenge.address, attempt.solution);
        if attempt.final_send_count < FINAL_SEND_COUNT {
            attempt.final_send_count += 1;
            self.send_solution(context, address, solution);
        } else {
            solver.attempt = None;
            solver.challenges.retain(|other| other.address != address);
            context.metrics.add("puzzles", "abandoned", 1);
        }
        context.advance_membership_timer(MembershipTimer::Puzzle, PROBE_TIMEOUT);
    }

    fn send_solution(&mut self, context: &mut Context, address: SocketAddr, solution: Solution) {
        // The pong is accepted only for an address in the book, which may have evicted this one.
        context
            .address_book
            .add_unverified(address, &mut context.rng);
        let nonce = self.record_probe(context, address);
        self.send_probe(context, address, &Probe::Solution { nonce, solution });
    }
}
