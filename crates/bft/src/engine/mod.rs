//! The engine's inputs, timers and command forwarding.

mod aggregation;
mod catch_up;
mod commit;
mod proposals;
mod ratifications;
mod relays;
mod synchronization;
mod timeouts;
mod votes;

use std::collections::BTreeMap;
use std::time::Duration;

use crate::command_pool::CommandPool;
use crate::height_state::HeightState;
use crate::rate_limit::{INVALID_MESSAGE_COST, RateLimiter, estimate_request_cost};
use crate::{
    Application, ChainTip, Config, Digest, Error, Input, Message, NodeId, Outputs, Record, Signer, Submission, Time,
    VoteKind,
};
use aggregation::{Aggregation, VoteBroadcast};
pub use catch_up::CatchUpWait;
use catch_up::{CatchUp, HeightReports, ReadBarriers};
use commit::{CommittedBlock, create_history};
use ratifications::Collection;
use relays::Relays;
use synchronization::AnswerKey;
use timeouts::Timeouts;

/// One node's view of the chain. After each call that takes a [`Time`], execute [`Self::take_outputs`], and call
/// [`Self::handle_timeout`] at [`Self::get_deadline`].
pub struct Engine<A> {
    config: Config,
    signer: Box<dyn Signer + Send>,
    node_id: NodeId,
    application: A,
    tip: ChainTip,
    history: BTreeMap<u64, CommittedBlock>,
    /// `None` on a node outside the committee or without the private state, and after a halt.
    state: Option<HeightState>,
    aggregation: Aggregation,
    last_vote_broadcast: Option<VoteBroadcast>,
    relays: Relays,
    /// Until when each answer may be in transit.
    answer_deadlines: BTreeMap<AnswerKey, Duration>,
    timeouts: Timeouts,
    /// Until when the decided block waits for more precommits. See [`Application::requires_more_signers`].
    decision_deadline: Option<Duration>,
    pool: CommandPool,
    /// See [`Self::propose_commands`].
    own_submissions: Option<Vec<Submission>>,
    /// See [`Self::transfer_proposer_role`].
    successor: Option<NodeId>,
    /// By requester. This node has an entry until it has caught up, and during a read barrier.
    height_reports: BTreeMap<NodeId, HeightReports>,
    catch_up: CatchUp,
    barriers: ReadBarriers,
    collection: Option<Collection>,
    request_limiter: RateLimiter,
    invalid_message_limiter: RateLimiter,
    /// The latest proposal for a later height, which can arrive before the last precommits, and its sender.
    early_proposal: Option<(NodeId, Message)>,
    early_votes: BTreeMap<(NodeId, VoteKind), Message>,
    halted_height: Option<u64>,
    now: Time,
    committed_at: Duration,
    proposer_changed_at: Duration,
    retry_at: Duration,
    polled_at: Duration,
    random_state: Digest,
    outputs: Outputs,
}

impl<A: Application> Engine<A> {
    /// Starts or restarts a node. `application` has applied the blocks up to `tip`, `records` is the stored log, and
    /// both are durable. `nonce` is random, and differs at each start.
    pub fn start(
        config: Config,
        signer: Box<dyn Signer + Send>,
        application: A,
        tip: ChainTip,
        records: &[Record],
        nonce: u64,
        now: Time,
    ) -> Result<Self, Error> {
        let node_id = signer.get_node_id();
        let mut engine = Self {
            config,
            node_id,
            signer,
            application,
            history: create_history(&tip),
            tip,
            state: None,
            aggregation: Aggregation::default(),
            last_vote_broadcast: None,
            relays: Relays::default(),
            answer_deadlines: BTreeMap::new(),
            timeouts: Timeouts::default(),
            decision_deadline: None,
            pool: CommandPool::default(),
            height_reports: BTreeMap::from([(node_id, HeightReports::new(nonce))]),
            own_submissions: None,
            successor: None,
            catch_up: CatchUp::default(),
            barriers: ReadBarriers::default(),
            collection: None,
            request_limiter: RateLimiter::default(),
            invalid_message_limiter: RateLimiter::default(),
            early_proposal: None,
            early_votes: BTreeMap::new(),
            halted_height: None,
            now,
            committed_at: now.monotonic,
            proposer_changed_at: now.monotonic,
            retry_at: now.monotonic,
            polled_at: now.monotonic,
            random_state: Digest::compute("nonce", &nonce),
            outputs: Outputs::default(),
        };
        engine.start_height();
        let tip_height = engine.tip.height;
        for record in records.iter().filter(|record| record.height > tip_height) {
            let state = engine.state.as_mut().filter(|_| record.height == tip_height + 1);
            let state = state.ok_or(Error::MissingBlocks { record_height: record.height, tip_height })?;
            // A damaged log may name a validator that the committee lacks. It then counts as an old one.
            if !matches!(&record.input, Input::Votes(set) if set.list_voters(&engine.tip.committee).count() < set.votes.len())
            {
                state.apply_input(&record.input, now.monotonic);
            }
        }
        Ok(engine)
    }

    /// Retransmits `submission` until it is committed or rejected, or this node stops.
    pub fn submit_command(&mut self, submission: Submission, now: Time) -> Result<(), Error> {
        self.now = now;
        self.check_not_halted()?;
        self.pool.insert_command(submission.clone(), true, now.monotonic, &self.application)?;
        self.send_message([self.get_proposer()], Message::Submission(submission));
        self.advance_state();
        Ok(())
    }

    /// An error means that `message` was dropped.
    pub fn handle_message(&mut self, sender: NodeId, message: Message, now: Time) -> Result<(), Error> {
        self.now = now;
        let request_cost = estimate_request_cost(&message);
        let limiter = if request_cost.is_some() { &self.request_limiter } else { &self.invalid_message_limiter };
        if limiter.is_limited(sender, now.monotonic) {
            return Err(Error::RateLimited(sender));
        }
        if self.tip.committee.find_index(sender).is_some() {
            self.timeouts.recent_senders.insert(sender);
        }
        let result = self.restore_certificate(sender, message).map_or(Ok(()), |it| self.dispatch_message(sender, it));
        match (request_cost, &result) {
            (Some(cost), _) => self.request_limiter.add_cost(sender, cost, now.monotonic),
            (None, Err(_)) => self.invalid_message_limiter.add_cost(sender, INVALID_MESSAGE_COST, now.monotonic),
            (None, Ok(())) => {}
        }
        self.advance_state();
        result
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.now = now;
        self.advance_state();
        if now.monotonic >= self.retry_at {
            self.retry_at = now.monotonic + self.config.retry_interval;
            self.retransmit_commands();
            self.poll_peers();
            self.request_signatures();
            self.request_limiter.remove_idle_peers(now.monotonic);
            self.invalid_message_limiter.remove_idle_peers(now.monotonic);
        }
    }

    /// Returns the monotonic time of the next timeout.
    pub fn get_deadline(&self) -> Duration {
        let deadlines = [
            self.get_next_timer().map(|(deadline, _)| deadline),
            self.get_proposal_time(),
            self.get_aggregation_deadline(),
            self.decision_deadline,
            self.relays.deferred_proposal.as_ref().map(|(deadline, _)| *deadline),
        ];
        deadlines.into_iter().flatten().fold(self.retry_at, Duration::min)
    }

    pub fn take_outputs(&mut self) -> Outputs {
        std::mem::take(&mut self.outputs)
    }

    pub fn get_application(&self) -> &A {
        &self.application
    }

    /// The caller must not change what the results of [`Application`] that all nodes share depend on.
    pub fn get_application_mut(&mut self) -> &mut A {
        &mut self.application
    }

    /// Safety does not depend on these settings, so they may change at any time.
    pub fn get_config_mut(&mut self) -> &mut Config {
        &mut self.config
    }

    pub fn get_tip(&self) -> &ChainTip {
        &self.tip
    }

    pub fn get_round(&self) -> u32 {
        self.state.as_ref().map_or(0, |state| state.round)
    }

    pub fn get_proposer(&self) -> NodeId {
        self.tip.get_proposer(self.get_round())
    }

    /// Returns whether this node is a validator that has caught up and has not halted.
    pub fn is_voting(&self) -> bool {
        self.state.is_some() && self.catch_up.is_complete()
    }

    fn has_large_committee(&self) -> bool {
        self.tip.committee.get_validators().len() > self.config.max_broadcast_validator_count
    }

    fn check_not_halted(&self) -> Result<(), Error> {
        self.halted_height.map_or(Ok(()), |height| Err(Error::Halted { height }))
    }

    fn dispatch_message(&mut self, sender: NodeId, message: Message) -> Result<(), Error> {
        let is_early = |height| height >= self.tip.height + 2 && self.tip.committee.find_index(sender).is_some();
        match message {
            Message::Submission(submission) => {
                self.check_not_halted()?;
                self.pool.insert_command(submission, false, self.now.monotonic, &self.application)?;
            }
            _ if let Some(proposal) = message.get_proposal().filter(|it| is_early(it.block.header.height)) => {
                // It may have overtaken the precommits of its parent, which it contains.
                if let Some(certificate) = proposal.parent_certificate.clone() {
                    self.handle_votes(sender, certificate)?;
                }
                let proposer = self.get_proposer();
                if sender == proposer || self.early_proposal.as_ref().is_none_or(|(known, _)| *known != proposer) {
                    self.early_proposal = Some((sender, message));
                }
            }
            Message::Votes(ref set) if is_early(set.subject.height) => {
                self.early_votes.insert((sender, set.subject.kind), message);
            }
            Message::Proposal(proposal) => self.handle_proposal(proposal)?,
            Message::Votes(set) => self.handle_votes(sender, set)?,
            Message::Relay { content, recipients } => self.handle_relay_request(sender, content, recipients)?,
            Message::Segment(segment) => self.handle_segment(segment)?,
            Message::Inventory(inventory) => self.handle_inventory(sender, &inventory),
            Message::HeightRequest { query, hop_count, reporters_digest } => {
                self.handle_height_request(sender, query, hop_count, reporters_digest)
            }
            Message::HeightResponse { query, reports } => self.handle_height_response(query, reports)?,
            Message::RatificationRequest { height } => self.handle_ratification_request(sender, height),
            Message::RatificationResponse { height, signature } => {
                self.handle_ratification_response(sender, height, signature)?
            }
        }
        Ok(())
    }

    /// Commits, votes, proposes and expires timers until nothing is due.
    fn advance_state(&mut self) {
        loop {
            if let Some((_, proposal)) = self.relays.deferred_proposal.take_if(|(time, _)| *time <= self.now.monotonic)
            {
                // It has passed the checks that can fail.
                let _ = self.handle_proposal(proposal);
            }
            self.update_catch_up();
            self.record_failed_rounds(self.get_round());
            self.decision_deadline.take_if(|deadline| *deadline <= self.now.monotonic);
            let state = self.state.as_ref().filter(|_| self.decision_deadline.is_none());
            // A quorum on another history may decide this height. Catch-up then reveals the fork.
            let segment = state.and_then(HeightState::get_decided_segment);
            if let Some(segment) = segment.filter(|it| it.blocks[0].header.parent_digest == self.tip.digest) {
                self.relay_quorum(segment.certificate.subject);
                self.commit_segment(segment);
            } else if !self.is_voting() {
                return;
            } else if let Some(subject) = self.state.as_mut().and_then(HeightState::pop_unsigned_vote) {
                self.cast_vote(subject);
            } else if self.get_proposal_time().is_some_and(|time| time <= self.now.monotonic) {
                self.propose_block();
            } else if self.get_aggregation_deadline().is_some_and(|time| time <= self.now.monotonic) {
                self.abandon_aggregation();
            } else if let Some((_, step)) =
                self.get_next_timer().filter(|(deadline, _)| *deadline <= self.now.monotonic)
            {
                self.expire_timer(step);
            } else {
                return;
            }
        }
    }

    fn start_height(&mut self) {
        self.height_reports
            .retain(|node_id, _| *node_id == self.node_id || self.tip.committee.find_index(*node_id).is_some());
        self.timeouts.recent_senders.retain(|node_id| self.tip.committee.find_index(*node_id).is_some());
        let own_index = self.tip.committee.find_index(self.node_id).filter(|_| self.application.has_private_state());
        self.state = own_index.map(|index| HeightState::new(&self.tip, index, self.now.monotonic));
        (self.aggregation, self.decision_deadline) = (Aggregation::default(), None);
        let early_votes = std::mem::take(&mut self.early_votes).into_iter().map(|((sender, _), votes)| (sender, votes));
        for (sender, message) in self.early_proposal.take().into_iter().chain(early_votes) {
            // An invalid message is dropped, and the call that delivered it has already returned.
            let _ = self.dispatch_message(sender, message);
        }
    }

    /// Every change of the height's state passes through here, so the log reproduces it.
    fn record_input(&mut self, input: Input) {
        if let Input::Proposal { proposal, .. } = &input {
            self.record_proposal_arrival(proposal);
        }
        let Some(state) = &mut self.state else { return };
        state.apply_input(&input, self.now.monotonic);
        self.outputs.records.push(Record { height: self.tip.height + 1, input });
    }

    /// Sends delayed commands to the proposer again. Only the oldest is relayed, and only the oldest local one goes to
    /// all validators to start their timers, so that a backlog does not multiply the traffic.
    fn retransmit_commands(&mut self) {
        let delayed: Vec<_> = (self.pool.list_commands().iter())
            .take_while(|pending| pending.received_at + self.config.retry_interval <= self.now.monotonic)
            .map(|pending| (pending.is_local, Message::Submission(pending.submission.clone())))
            .collect();
        let first_local_index = delayed.iter().position(|(is_local, _)| *is_local);
        for (index, (is_local, message)) in delayed.into_iter().enumerate() {
            if Some(index) == first_local_index {
                self.broadcast_message(message);
            } else if is_local || index == 0 {
                self.send_message([self.get_proposer()], message);
            }
        }
    }

    fn send_message(&mut self, recipients: impl IntoIterator<Item = NodeId>, message: Message) {
        let recipients: Vec<_> = recipients.into_iter().filter(|recipient| *recipient != self.node_id).collect();
        if !recipients.is_empty() {
            self.outputs.messages.push((recipients, message));
        }
    }

    fn broadcast_message(&mut self, message: Message) {
        let committee = self.tip.committee.clone();
        self.send_message(committee.get_validators().iter().copied(), message);
    }
}
