//! The timers of a height, whose timeouts adapt to the delays of earlier heights.
//!
//! Tendermint's timeouts grow only within a height. An application whose later rounds carry no commands needs more: a
//! round 0 that is long enough for any constant delay.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Engine;
use crate::backoff::Backoff;
use crate::config::scale_timeout;
use crate::{Application, Input, NodeId, Proposal, Step, VoteKind};

/// Only bounds the arithmetic. A delay of an hour is an outage.
const MAX_ROUND_EXTENSION: Duration = Duration::from_secs(3600);
/// The limit for expiries whose proposer has sent nothing. It may have crashed, and an outage of all eligible proposers
/// would otherwise delay the first block afterward by as long as it has lasted.
const MAX_SILENT_PROPOSER_EXTENSION: Duration = Duration::from_millis(3500);
/// A proposer that withholds quorums keeps its role, and delays each block by this much. Longer delays make the
/// validators broadcast their votes.
const MAX_AGGREGATION_EXTENSION: Duration = Duration::from_secs(4);
/// A busy proposer's blocks begin before they are due, so their lateness understates their delay.
const LATENESS_FACTOR: u32 = 4;
/// The estimate of a block's duration at most doubles, plus this, so that one outage barely changes it.
const MAX_DURATION_STEP: Duration = Duration::from_millis(500);
/// A wrong suspicion of every proposer only raises the extension by this factor, so the chain still grows.
const FAILED_PROPOSER_DIVISOR: u32 = 8;
/// Polls slow down at most to one recent proposal at this rate. Across cut links, the polls themselves determine a block's
/// duration, so each slow block would otherwise make the next one slower.
const MIN_POLL_BYTES_PER_SECOND: f64 = 5000.0;

#[derive(Default)]
pub(super) struct Timeouts {
    round_backoff: Backoff,
    aggregation_backoff: Backoff,
    /// The recent peak of the time from a proposal to its commit.
    block_duration: Duration,
    /// The recent peak of the proposals' sizes.
    proposal_byte_count: usize,
    /// The round of the present height in which a timer has expired, when, and that round's proposer.
    expiry: Option<(u32, Duration, NodeId)>,
    /// The validators that have sent a message since a delay last raised the extension.
    pub recent_senders: BTreeSet<NodeId>,
    /// When the proposal of the present height's round 0 arrived, and how long after it was due.
    proposal_arrival: Option<(Duration, Duration)>,
}

impl<A: Application> Engine<A> {
    /// Returns what failed rounds have added to the configured timeouts.
    pub fn get_timeout_extension(&self) -> Duration {
        self.timeouts.round_backoff.get_extension()
    }

    /// Returns the recent peak of the time from a proposal's arrival to its commit.
    pub fn get_block_duration(&self) -> Duration {
        self.timeouts.block_duration
    }

    /// Returns for how long what this validator lacks may be on its way, so that a poll would only add a copy.
    pub(super) fn get_poll_delay(&self) -> Duration {
        let transfer_duration = self.timeouts.proposal_byte_count as f64 / MIN_POLL_BYTES_PER_SECOND;
        self.timeouts.block_duration.min(Duration::from_secs_f64(transfer_duration))
    }

    /// Returns how long this validator waits for votes that the proposer collects.
    pub(super) fn get_aggregation_timeout(&self) -> Duration {
        let extension = self.get_timeout_extension() + self.timeouts.aggregation_backoff.get_extension();
        self.config.vote_timeout + self.reduce_for_failed_proposer(extension)
    }

    fn reduce_for_failed_proposer(&self, extension: Duration) -> Duration {
        let has_failed = self.config.failed_proposer.is_some_and(|proposer| proposer == self.get_proposer());
        if has_failed { extension / FAILED_PROPOSER_DIVISOR } else { extension }
    }

    /// Returns the time from which the next block is due.
    pub(super) fn get_block_due_time(&self) -> Duration {
        if self.get_round() > 0 {
            return self.committed_at;
        }
        let idle_deadline = self.committed_at + self.config.idle_interval;
        let oldest = self.pool.list_commands().first();
        oldest.map_or(idle_deadline, |pending| pending.received_at.clamp(self.committed_at, idle_deadline))
    }

    pub(super) fn get_next_timer(&self) -> Option<(Duration, Step)> {
        let state = self.state.as_ref().filter(|_| self.is_voting() && self.decision_deadline.is_none())?;
        let extend_timeout = |timeout| scale_timeout(timeout, state.round) + self.get_timeout_extension();
        let compute_deadline = |step, started_at: Duration| match step {
            Step::Propose => {
                started_at.max(self.get_block_due_time())
                    + scale_timeout(self.config.propose_timeout, state.round)
                    + self.reduce_for_failed_proposer(self.get_timeout_extension())
            }
            Step::Prevote if state.is_round_refused(state.round) => started_at,
            Step::Precommit if state.has_quorum(state.create_subject(state.round, VoteKind::Precommit, None)) => {
                started_at
            }
            Step::Prevote | Step::Precommit => started_at + extend_timeout(self.config.vote_timeout),
        };
        state.timers.iter().map(|(step, started_at)| (compute_deadline(*step, *started_at), *step)).min()
    }

    pub(super) fn expire_timer(&mut self, step: Step) {
        let round = self.get_round();
        // The vote timers also end a round in which the validators have objected in time. Later nil prevotes may be
        // those of validators that have not received the proposal.
        let is_refused = self.state.as_ref().is_some_and(|state| state.is_round_refused(round))
            && self.now.monotonic < self.get_block_due_time() + self.config.propose_timeout;
        if step == Step::Propose || (step == Step::Prevote && !is_refused) {
            self.timeouts.expiry.get_or_insert((round, self.now.monotonic, self.tip.get_proposer(round)));
        }
        self.record_input(Input::Timeout { round, step });
    }

    /// Extends the timeouts if a timer has expired in a round before `round`. A later round often fails because its
    /// proposer is absent, so it counts only if its votes were slow too.
    pub(super) fn record_failed_rounds(&mut self, round: u32) {
        let timeout = self.config.propose_timeout + self.get_timeout_extension();
        let Timeouts { expiry, recent_senders, proposal_arrival, round_backoff, .. } = &mut self.timeouts;
        let Some((failed_round, expired_at, proposer)) = expiry.take_if(|(expired, ..)| *expired < round) else {
            return;
        };
        let is_proposer_running =
            proposer == self.node_id || proposal_arrival.is_some() || recent_senders.contains(&proposer);
        if self.now.monotonic > expired_at + timeout || (failed_round == 0 && is_proposer_running) {
            recent_senders.clear();
            round_backoff.record_expiry(MAX_ROUND_EXTENSION);
        } else if failed_round == 0 && round_backoff.get_extension() < MAX_SILENT_PROPOSER_EXTENSION {
            round_backoff.record_expiry(MAX_SILENT_PROPOSER_EXTENSION);
        }
    }

    pub(super) fn record_proposal_arrival(&mut self, proposal: &Proposal) {
        let (now, due_time) = (self.now.monotonic, self.get_block_due_time());
        self.timeouts.proposal_byte_count = proposal.count_bytes().max(self.timeouts.proposal_byte_count / 8 * 7);
        if proposal.round == 0 {
            self.timeouts.proposal_arrival.get_or_insert((now, now.saturating_sub(due_time)));
        }
    }

    /// Adapts the timeouts to the height that has just ended with the new tip.
    pub(super) fn adapt_timeouts(&mut self, has_commands: bool) {
        let now = self.now.monotonic;
        let round = self.tip.last_commit.as_ref().map_or(0, |(_, certificate)| certificate.subject.round);
        self.record_failed_rounds(round);
        let timeouts = &mut self.timeouts;
        timeouts.expiry = None;
        // In a failed round, the proposer had no quorum to relay.
        if self.aggregation.has_timed_out && round == 0 {
            timeouts.aggregation_backoff.record_expiry(MAX_AGGREGATION_EXTENSION);
        }
        let Some((arrived_at, lateness)) = timeouts.proposal_arrival.take().filter(|_| round == 0) else { return };
        let (duration, previous) = (now.saturating_sub(arrived_at), timeouts.block_duration);
        timeouts.block_duration = duration.clamp(previous / 8 * 7, 2 * previous + MAX_DURATION_STEP);
        let required = (LATENESS_FACTOR * lateness).max(2 * duration).saturating_sub(self.config.propose_timeout);
        timeouts.round_backoff.record_timely_height(now, required, has_commands);
        if !self.aggregation.has_timed_out {
            // The block has waited for two quorums, so its duration leaves slack for one.
            let required = duration.saturating_sub(self.config.vote_timeout / 2);
            timeouts.aggregation_backoff.record_timely_height(now, required, has_commands);
        }
    }
}
