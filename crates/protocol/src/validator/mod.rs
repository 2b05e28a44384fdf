//! Orders the ledger with the Tendermint engine, on the members of the first stages.
//!
//! The coordinator is the engine's proposer. It needs a replica of stage 0, so any other proposer transfers the role.

mod application;
mod chain_log;

use std::time::Instant;

use shapeshift_bft::{self as bft, Application, Engine, NodeId, Segment};

use self::application::{LedgerApplication, VALIDATOR_STAGE_COUNT};
use self::chain_log::ChainLog;
pub(crate) use self::chain_log::read_stored_chain;
use crate::context::{Context, Environment};
use crate::identity::PublicKey;
use crate::io::{ConsensusEvent, StoredContents};
use crate::ledger::Ledger;
use crate::ledger::evidence::Submission;
use crate::stored_records::CHECKED_AT_START;

/// Bounds the answer to one request for blocks.
const MAX_SENT_SEGMENT_COUNT: usize = 256;

pub(crate) struct Validator {
    engine: Engine<LedgerApplication>,
    log: ChainLog,
    /// The whole chain, for peers that lag.
    segments: Vec<Segment>,
    start_time: Instant,
    /// The coordinator's next entry, and the ledger index that it follows.
    pending_entry: Option<(u64, Vec<Submission>)>,
    /// The last height at which the engine has received `pending_entry`, or a transfer of the role.
    proposal_height: Option<u64>,
    /// The proposer, and the height from which it has been that. The height serves as the coordinator's term.
    proposer: (NodeId, u64),
    reported_term: Option<u64>,
}

fn get_time(environment: &Environment, start_time: Instant) -> bft::Time {
    bft::Time { monotonic: environment.now - start_time, unix_time_ms: environment.get_unix_time().as_millis() as u64 }
}

fn update_proposer(proposer: &mut (NodeId, u64), segment: &Segment) {
    for bft::Block { header, .. } in segment.blocks.iter().map(AsRef::as_ref) {
        if header.proposers.first != proposer.0 {
            *proposer = (header.proposers.first, header.height + 1);
        }
    }
}

impl Validator {
    /// Replays the stored chain from the genesis. Returns `None` outside the validators' stages.
    pub fn start(context: &mut Context, contents: &StoredContents) -> Option<Self> {
        if context.stage_index >= VALIDATOR_STAGE_COUNT {
            return None;
        }
        let mut application = LedgerApplication::new(Ledger::new(context.ledger.genesis.create_original().into()));
        let (mut tip, mut segments, mut records) = (application.create_first_tip(), Vec::new(), Vec::new());
        let mut proposer = (tip.proposers.first, 1);
        for stored in read_stored_chain(contents).expect(CHECKED_AT_START) {
            // A write that has reported a failure may have reached the disk before its repetition.
            for segment in stored.segments {
                if segment.blocks.first().is_some_and(|block| block.header.height == tip.height + 1) {
                    segment.blocks.iter().for_each(|block| application.apply_block(block));
                    tip.apply_segment(&segment);
                    update_proposer(&mut proposer, &segment);
                    segments.push(segment);
                }
            }
            records.extend(stored.records);
        }
        let (environment, start_time) = (&mut *context.environment, context.now);
        let (signer, nonce) = (Box::new(environment.signer.clone()), rand::Rng::random(&mut environment.rng));
        let now = get_time(environment, start_time);
        let engine = Engine::start(bft::Config::default(), signer, application, tip, &records, nonce, now).ok()?;
        let (pending_entry, proposal_height, reported_term) = Default::default();
        Some(Self {
            engine,
            log: ChainLog::new(),
            segments,
            start_time,
            pending_entry,
            proposal_height,
            proposer,
            reported_term,
        })
    }

    pub fn handle_message(&mut self, environment: &mut Environment, peer: PublicKey, message: bft::Message) {
        if let Err(error) = self.engine.handle_message(NodeId(peer.0), message, get_time(environment, self.start_time))
        {
            environment.reject_message(peer, error);
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        let now = get_time(context.environment, self.start_time);
        if now.monotonic >= self.engine.get_deadline() {
            self.engine.handle_timeout(now);
            // The validators of an old tip may all have left.
            if context.ledger.index > self.engine.get_application().ledger.index && !self.engine.is_voting() {
                let voters = context.ledger.get_voter_ids().filter(|voter| context.ledger.is_live(*voter));
                let voter = rand::seq::IteratorRandom::choose(voters, &mut context.environment.rng);
                self.engine.send_inventory(voter.map(|voter| NodeId(context.ledger.members[&voter].public_key.0)));
            }
        }
        self.log.handle_tick(context.environment);
    }

    pub fn handle_storage_result(&mut self, environment: &mut Environment, request_id: u64, is_written: bool) {
        self.log.handle_storage_result(environment, request_id, is_written);
    }

    /// Proposes the entry that follows `ledger_index`, for as long as no other one does.
    pub fn propose_entry(&mut self, ledger_index: u64, submissions: Vec<Submission>) {
        (self.pending_entry, self.proposal_height) = (Some((ledger_index, submissions)), None);
    }

    pub fn transfer_role(&mut self, environment: &Environment, successor: PublicKey) {
        self.engine.transfer_proposer_role(NodeId(successor.0), get_time(environment, self.start_time));
    }

    /// Carries out the engine's outputs, and returns what has been decided since the last call.
    pub fn poll_events(&mut self, environment: &mut Environment) -> Vec<ConsensusEvent> {
        self.act_as_proposer(environment);
        let mut outputs = self.engine.take_outputs();
        outputs.segments.iter().for_each(|segment| update_proposer(&mut self.proposer, segment));
        self.segments.extend(outputs.segments.iter().cloned());
        for (peer, first_height) in std::mem::take(&mut outputs.block_requests) {
            let first_index = self.segments.partition_point(|it| it.certificate.subject.height < first_height);
            let segments = self.segments[first_index..].iter().take(MAX_SENT_SEGMENT_COUNT).cloned();
            let segments = Segment::merge_segments(segments, MAX_SENT_SEGMENT_COUNT / 8).into_iter();
            outputs.messages.extend(segments.map(|segment| (vec![peer], bft::Message::Segment(segment))));
        }
        self.log.append_outputs(environment, &mut outputs);
        let entries = std::mem::take(&mut self.engine.get_application_mut().entries);
        entries.iter().for_each(|entry| environment.outbox.report_commit(entry.clone()));
        let mut events = Vec::from_iter(entries.into_iter().map(ConsensusEvent::Committed));
        let ((proposer, term), ledger) = (self.proposer, &self.engine.get_application().ledger);
        if self.engine.is_voting() && self.reported_term.replace(term) != Some(term) {
            let peer = Some(PublicKey(proposer.0)).filter(|peer| is_voter(ledger, peer));
            events.push(ConsensusEvent::Leader { peer, term });
        }
        events
    }

    fn act_as_proposer(&mut self, environment: &Environment) {
        let (tip, application) = (self.engine.get_tip(), self.engine.get_application());
        let (ledger, now) = (&application.ledger, get_time(environment, self.start_time));
        self.pending_entry.take_if(|(ledger_index, _)| *ledger_index < ledger.index);
        if self.proposal_height == Some(tip.height) || tip.proposers.first.0 != environment.public_key.0 {
            return;
        }
        if !is_voter(ledger, &environment.public_key) {
            self.proposal_height = Some(tip.height);
            // The ledger may list a failed voter as live, so each height tries another.
            let voters = ledger.get_voter_ids().map(|voter| (ledger.is_live(voter), ledger.members[&voter].public_key));
            let has_live_voter = voters.clone().any(|(is_live, _)| is_live);
            let voters = Vec::from_iter(voters.filter(|(is_live, _)| *is_live || !has_live_voter));
            let successor = voters[usize::from(tip.digest.0[0]) % voters.len()].1;
            self.transfer_role(environment, successor);
        } else if let Some((_, submissions)) = self.pending_entry.as_ref().filter(|(index, _)| *index == ledger.index) {
            self.proposal_height = Some(tip.height);
            self.engine.propose_commands(vec![application.create_submission(submissions.clone())], now);
        }
    }
}

fn is_voter(ledger: &Ledger, key: &PublicKey) -> bool {
    ledger.find_member_id(key).is_some_and(|member_id| ledger.is_consensus_member(member_id))
}
