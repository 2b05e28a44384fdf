//! A validator's state at one height: a deterministic function of the logged inputs, around Malachite's driver.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use malachite_driver::{Input as DriverInput, Output as DriverOutput};
use malachite_types::{
    Context as _, NilOrVal, PolkaCertificate, PolkaSignature, Round, SignedMessage, Timeout, TimeoutKind, Validity,
    VoteType,
};

use crate::malachite::{self, Context, Driver, Validator};
use crate::vote_store::VoteStore;
use crate::{ChainTip, Digest, Input, Proposal, Segment, Step, VoteKind, VoteSet, VoteSubject};

pub struct HeightState {
    driver: Driver,
    parent: ChainTip,
    pub own_index: u16,
    pub round: u32,
    pub votes: VoteStore,
    pub proposals: BTreeMap<(u32, Digest), Arc<Proposal>>,
    /// The start time of each running timer of `round`.
    pub timers: BTreeMap<Step, Duration>,
    /// Votes that the driver has chosen. Replay only fills this queue, so it never signs.
    unsigned_votes: VecDeque<VoteSubject>,
    /// The subject for which a quorum has precommitted a block.
    decision: Option<VoteSubject>,
}

impl HeightState {
    pub fn new(parent: &ChainTip, own_index: u16, now: Duration) -> Self {
        let mut state = Self {
            driver: malachite::create_driver(parent.height + 1, &parent.committee, own_index),
            parent: parent.clone(),
            own_index,
            round: 0,
            votes: VoteStore::default(),
            proposals: BTreeMap::new(),
            timers: BTreeMap::new(),
            unsigned_votes: VecDeque::new(),
            decision: None,
        };
        state.start_round(0, now);
        state
    }

    pub fn apply_input(&mut self, input: &Input, now: Duration) {
        match input {
            Input::Proposal { proposal, is_valid } => {
                let Proposal { round, valid_round, .. } = **proposal;
                let digest = proposal.block.header.compute_digest();
                self.proposals.insert((round, digest), proposal.clone());
                let proposer = self.get_proposer(round);
                let message =
                    Context.new_proposal(self.driver.height(), round.into(), digest, valid_round.into(), proposer);
                self.run_driver(
                    DriverInput::Proposal(SignedMessage::new(message, ()), Validity::from_bool(*is_valid)),
                    now,
                );
            }
            Input::Votes(set) => self.apply_votes(set, now),
            Input::Timeout { round, step } => {
                self.timers.remove(step);
                let kind = match step {
                    Step::Propose => TimeoutKind::Propose,
                    Step::Prevote => TimeoutKind::Prevote,
                    Step::Precommit => TimeoutKind::Precommit,
                };
                self.run_driver(DriverInput::TimeoutElapsed(Timeout::new(Round::new(*round), kind)), now);
            }
        }
    }

    fn apply_votes(&mut self, set: &VoteSet, now: Duration) {
        let subject = set.subject;
        let had_quorum = self.has_quorum(subject);
        self.votes.insert_votes(set);
        let (height, round) = (self.driver.height(), Round::new(subject.round));
        let value = subject.block_digest.map_or(NilOrVal::Nil, NilOrVal::Val);
        let kind = if subject.kind == VoteKind::Prevote { VoteType::Prevote } else { VoteType::Precommit };
        for vote in &set.votes {
            let vote = malachite::Vote { height, round, kind, value, voter: Validator(vote.validator_index) };
            self.run_driver(DriverInput::Vote(SignedMessage::new(vote, ())), now);
        }
        let Some(value_id) = subject.block_digest.filter(|_| !had_quorum && self.has_quorum(subject)) else { return };
        if subject.kind == VoteKind::Precommit {
            self.decision = Some(subject);
            return;
        }
        // The driver ignores an equivocator's second vote. Without the certificate it could miss a quorum on which
        // other validators are locked, and never accept their proposals.
        let votes = self.votes.get_vote_set(subject).votes;
        let polka_signatures =
            votes.iter().map(|vote| PolkaSignature::new(Validator(vote.validator_index), ())).collect();
        self.run_driver(
            DriverInput::PolkaCertificate(PolkaCertificate { height, round, value_id, polka_signatures }),
            now,
        );
    }

    fn start_round(&mut self, round: u32, now: Duration) {
        self.round = round;
        self.timers = BTreeMap::from([(Step::Propose, now)]);
        self.run_driver(DriverInput::NewRound(self.driver.height(), round.into(), self.get_proposer(round)), now);
    }

    fn run_driver(&mut self, input: DriverInput<Context>, now: Duration) {
        let convert_round = |round: Round| round.as_u32().expect("round 0 has started");
        for output in self.driver.process(input).expect("the input's height and validator are verified") {
            match output {
                DriverOutput::NewRound(_, round) => self.start_round(convert_round(round), now),
                DriverOutput::Vote(vote) => self.unsigned_votes.push_back(VoteSubject {
                    height: vote.height.0,
                    round: convert_round(vote.round),
                    kind: if vote.kind == VoteType::Prevote { VoteKind::Prevote } else { VoteKind::Precommit },
                    block_digest: if let NilOrVal::Val(digest) = vote.value { Some(digest) } else { None },
                }),
                DriverOutput::ScheduleTimeout(Timeout { kind: TimeoutKind::Prevote, .. }) => {
                    self.timers.insert(Step::Prevote, now);
                }
                DriverOutput::ScheduleTimeout(Timeout { kind: TimeoutKind::Precommit, .. }) => {
                    self.timers.insert(Step::Precommit, now);
                }
                // The engine derives these from the state, so that they also happen after a replay.
                DriverOutput::ScheduleTimeout(_)
                | DriverOutput::GetValue(..)
                | DriverOutput::Propose(_)
                | DriverOutput::Decide(..) => {}
            }
        }
        if !self.is_awaiting_proposal() {
            self.timers.remove(&Step::Propose);
        }
    }

    fn get_proposer(&self, round: u32) -> Validator {
        Validator(self.parent.committee.find_index(self.parent.get_proposer(round)).expect("a proposer is a validator"))
    }

    pub fn is_awaiting_proposal(&self) -> bool {
        self.driver.step_is_propose()
    }

    pub fn has_quorum(&self, subject: VoteSubject) -> bool {
        self.votes.count_votes(subject) >= self.parent.committee.get_quorum()
    }

    /// Whether so many validators have prevoted nil in `round` that no delayed prevote can complete a block's quorum.
    pub fn is_round_refused(&self, round: u32) -> bool {
        let (committee, nil_subject) = (&self.parent.committee, self.create_subject(round, VoteKind::Prevote, None));
        self.votes.count_votes(nil_subject) > committee.get_validators().len() - committee.get_quorum()
    }

    pub fn create_subject(&self, round: u32, kind: VoteKind, block_digest: Option<Digest>) -> VoteSubject {
        VoteSubject { height: self.parent.height + 1, round, kind, block_digest }
    }

    pub fn count_proposals(&self, round: u32) -> usize {
        self.proposals.values().filter(|proposal| proposal.round == round).count()
    }

    /// Returns whether `subject` is nil or a proposal of its block is known.
    pub fn has_block(&self, subject: VoteSubject) -> bool {
        subject.block_digest.is_none_or(|digest| self.find_proposal(digest).is_some())
    }

    fn find_proposal(&self, digest: Digest) -> Option<&Proposal> {
        self.proposals.iter().find(|(key, _)| key.1 == digest).map(|(_, proposal)| &**proposal)
    }

    /// Returns the last known round in which a quorum has prevoted a known block, and a proposal of that block.
    pub fn get_valid_proposal(&self) -> Option<(u32, &Proposal)> {
        let mut subjects = self.votes.list_subjects().rev().filter(|it| it.kind == VoteKind::Prevote);
        subjects.find_map(|subject| {
            Some((subject.round, self.find_proposal(subject.block_digest.filter(|_| self.has_quorum(subject))?)?))
        })
    }

    /// Returns the last round in which this validator has precommitted a block.
    pub fn find_precommit_round(&self) -> Option<u32> {
        let mut subjects = self.votes.list_subjects().rev().filter(|it| it.kind == VoteKind::Precommit);
        let subject =
            subjects.find(|it| it.block_digest.is_some() && self.votes.get_vote(*it, self.own_index).is_some());
        subject.map(|subject| subject.round)
    }

    /// Returns the next vote to sign. Skips each round and kind for which a vote of this validator is known.
    pub fn pop_unsigned_vote(&mut self) -> Option<VoteSubject> {
        std::iter::from_fn(|| self.unsigned_votes.pop_front())
            .find(|subject| self.votes.find_cast_votes(*subject, self.own_index).next().is_none())
    }

    pub fn get_decided_segment(&self) -> Option<Segment> {
        let subject = self.decision?;
        Some(Segment {
            blocks: vec![self.find_proposal(subject.block_digest?)?.block.clone()],
            certificate: self.votes.get_vote_set(subject),
        })
    }
}
