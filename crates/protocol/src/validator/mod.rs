//! Orders the ledger with the Tendermint engine, while this node is in the ledger's committee.
//!
//! The engine decides only the next block. A validator that lags takes entries and snapshots from the [`LedgerFeed`] like
//! any other node, and the last block without an entry from a peer's `FeedMessage::Tip`. No blocks are stored.

mod application;
mod locked_entry;
mod lost_votes;
mod objections;
mod proposer;
mod proposer_monitor;
mod vote_log;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use shapeshift_bft::{self as bft, CatchUpWait, Engine, NodeId, Segment};

use self::application::{Decision, LedgerApplication};
pub use self::application::{decode_entry, encode_submission, list_submissions};
use self::lost_votes::DiskCheck;
pub(crate) use self::lost_votes::{MARKER_LOG_NAME, detect_empty_disk, set_lost_votes};
use self::objections::{StallTimer, is_timely};
use self::proposer::Proposer;
use self::proposer_monitor::ProposerMonitor;
use self::vote_log::VoteLog;
pub(crate) use self::vote_log::read_stored_votes;
use crate::context::{CommitPace, Environment, get_protection_duration};
use crate::feed::{LedgerFeed, create_chain_tip};
use crate::identity::PublicKey;
use crate::io::{ConsensusEvent, ConsensusRequest, ExitReason, StoredContents};
use crate::ledger::evidence::Submission;
use crate::ledger::{Ledger, MemberId};
use crate::message::{Endorsement, EntryBatch, FeedMessage, LedgerStateId, LockedEntry};
use crate::stored_records::CHECKED_AT_START;

/// An idle coordinator proposes an empty block at this interval, so that the validators notice its failure.
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// A longer time between two calls of the engine is a pause of this process.
const MAX_POLL_GAP: Duration = Duration::from_millis(500);

const MIN_SILENCE_DURATION: Duration = Duration::from_secs(2);
/// A stalled validator polls eight others a second, so this covers five expected polls by each peer.
const SILENCE_PER_VALIDATOR: Duration = Duration::from_millis(625);

/// When a first voter may help to decide the run's first entry.
#[derive(Clone, Copy)]
pub enum Formation {
    NotBefore(Instant),
    /// The node knows that the run has begun.
    Never,
    /// The node has started after the start deadline of the genesis. Like `NotBefore` if its clock is corrected to an earlier
    /// time, and otherwise like `Never`.
    PastDeadline(Instant),
}

impl Formation {
    /// Returns `None` if the node may not help at the present Unix time of `environment`.
    pub(crate) fn find_start_time(self, environment: &Environment, ledger: &Ledger) -> Option<Instant> {
        let find_deadline = || ledger.genesis.find_passed_start_deadline(environment.get_unix_time().as_secs());
        match self {
            Self::NotBefore(time) => Some(time),
            Self::Never => None,
            Self::PastDeadline(time) => find_deadline().is_none().then_some(time),
        }
    }
}

pub(crate) struct Validator {
    /// Present while this node may vote.
    engine: Option<Engine<LedgerApplication>>,
    log: VoteLog,
    disk_check: DiskCheck,
    /// Whether the ledger has named this process, and so was current.
    is_registered: bool,
    proposer: Proposer,
    proposer_monitor: ProposerMonitor,
    stall_timer: StallTimer,
    /// The origin of the engine's clock, which does not count the pauses of this process.
    start_time: Instant,
    poll_time: Instant,
    pub formation: Formation,
    /// The last ledger index at which this node was found outside the committee.
    excluded_index: Option<u64>,
    /// When each validator has last sent a consensus message.
    message_times: BTreeMap<PublicKey, Instant>,
}

/// Extends the engine's timeouts by the environment's margin and by `round_trip_time`, that of the link to the proposer.
fn create_config(
    environment: &Environment,
    ledger: &Ledger,
    round_trip_time: Duration,
    is_registered: bool,
) -> bft::Config {
    // No disk is older than a generation's first ledger.
    let is_current = is_registered || ledger.index == ledger.get_generation().first_index;
    let (config, margin) = (bft::Config::default(), environment.timeout_margin + round_trip_time);
    bft::Config {
        propose_timeout: config.propose_timeout + margin,
        vote_timeout: config.vote_timeout + margin,
        idle_interval: IDLE_INTERVAL,
        max_broadcast_validator_count: match environment.always_aggregates_votes {
            true => 0,
            false => config.max_broadcast_validator_count,
        },
        // The next vote follows within an idle interval, which leaves half of its predecessor's protection for delays.
        vote_broadcast_interval: (get_protection_duration(ledger) / 2).saturating_sub(IDLE_INTERVAL),
        max_broadcast_byte_count: CommitPace::compute_max_broadcast_byte_count(environment.uplink_bytes_per_second),
        restart_delay: if is_current { Duration::ZERO } else { config.restart_delay },
        ..config
    }
}

impl Validator {
    pub fn new(now: Instant, contents: &StoredContents, ledger: &Ledger) -> Self {
        let votes = read_stored_votes(contents).expect(CHECKED_AT_START);
        Self {
            engine: None,
            disk_check: DiskCheck::new(ledger, votes.ledger_index),
            is_registered: false,
            log: VoteLog::new(votes),
            proposer: Proposer::default(),
            proposer_monitor: ProposerMonitor::default(),
            stall_timer: StallTimer::new(now),
            start_time: now,
            poll_time: now,
            formation: Formation::NotBefore(now),
            excluded_index: None,
            message_times: BTreeMap::new(),
        }
    }

    pub fn is_running(&self) -> bool {
        self.engine.is_some()
    }

    /// Whether the feed has every entry that this validator has decided.
    pub fn is_settled(&self) -> bool {
        !self.log.has_waiting_decisions()
    }

    /// Returns the entry after `ledger` that other nodes may have committed with this validator's precommit.
    pub fn find_locked_entry(&self, ledger: &Ledger) -> Option<LockedEntry> {
        let state = Some(self.log.get_state()).filter(|state| state.ledger_index == ledger.index)?;
        locked_entry::find_locked_entry(&state.inputs, ledger.get_committee().get_quorum())
    }

    /// Says why this validator does not vote, if that is due to a disk.
    pub fn describe_wait(&self, ledger: &Ledger) -> Option<String> {
        let voted_index = self.log.get_state().ledger_index;
        match &self.log.failure {
            Some(reason) if self.is_running() => Some(format!("this validator cannot store its votes: {reason}")),
            _ if !self.is_running() && self.is_settled() && voted_index > ledger.index => Some(format!(
                "this validator has voted at ledger index {voted_index}, and waits for a peer to restore that ledger"
            )),
            _ => Some(match self.engine.as_ref()?.get_catch_up_wait()? {
                CatchUpWait::MoreValidators { remaining_duration } => format!(
                    "only a bare quorum of validators has started, so it waits {} s for others that may have a later ledger",
                    remaining_duration.as_secs()
                ),
                CatchUpWait::IntactLogs { lost_count, tolerated_count } => format!(
                    "{lost_count} of the running validators have an empty or old disk, and only {tolerated_count} of those \
                     count toward a quorum; start validators with their data, or use `shapeshift propose recover`"
                ),
            }),
        }
    }

    /// Returns the last decided block, if it has no entry.
    pub fn get_tip(&self) -> Option<&Endorsement> {
        self.log.get_state().tip.as_ref()
    }

    pub fn set_pending_entry(&mut self, ledger_index: u64, submissions: Vec<Submission>) {
        self.proposer.set_pending_entry(ledger_index, submissions);
    }

    /// Returns the validators from which this running one has received nothing for several polls.
    pub fn list_silent_validators(&self, environment: &Environment, ledger: &Ledger) -> Vec<MemberId> {
        let validator_count = ledger.list_validators().count() as u32;
        let timeout = MIN_SILENCE_DURATION + validator_count * SILENCE_PER_VALIDATOR + environment.timeout_margin;
        let is_silent = |member_id: &MemberId| {
            let key = ledger.members[member_id].public_key;
            let message_time = self.message_times.get(&key).unwrap_or(&self.start_time);
            self.is_running() && key != environment.public_key && environment.now - *message_time > timeout
        };
        ledger.list_validators().filter(is_silent).collect()
    }

    /// Calls the engine, if it runs.
    fn run_engine<T>(
        &mut self,
        environment: &Environment,
        feed: &LedgerFeed,
        call: impl FnOnce(&mut Engine<LedgerApplication>, &mut Proposer, bft::Time) -> T,
    ) -> Option<T> {
        let now = self.advance_clock(environment);
        let engine = self.engine.as_mut().filter(|it| it.get_application().get_index() >= feed.get_ledger().index)?;
        engine.get_application_mut().set_base(Some(feed.share_ledger()));
        engine.get_application_mut().has_lost_votes = environment.has_lost_votes;
        let result = call(engine, &mut self.proposer, now);
        engine.get_application_mut().set_base(None);
        Some(result)
    }

    fn advance_clock(&mut self, environment: &Environment) -> bft::Time {
        let gap = environment.now - std::mem::replace(&mut self.poll_time, environment.now);
        self.start_time += gap.saturating_sub(MAX_POLL_GAP);
        let unix_time_ms = environment.get_unix_time().as_millis() as u64;
        bft::Time { monotonic: environment.now - self.start_time, unix_time_ms }
    }

    pub fn handle_message(
        &mut self,
        environment: &mut Environment,
        feed: &LedgerFeed,
        peer: PublicKey,
        message: bft::Message,
    ) {
        if self.engine.as_ref().is_some_and(|it| it.get_tip().committee.find_index(NodeId(peer.0)).is_some()) {
            if self.message_times.len() >= 2 * bft::MAX_VALIDATOR_COUNT {
                self.message_times.clear();
            }
            self.message_times.insert(peer, environment.now);
        }
        match message {
            // The feed carries decided entries, and only the coordinator proposes one.
            bft::Message::Segment(_) | bft::Message::Submission(_) => {
                environment.reject_message(peer, "validators exchange neither segments nor submissions")
            }
            // The peer counts this node as a validator, so one of the two lacks entries.
            bft::Message::Inventory(_) | bft::Message::HeightRequest { .. } if !self.is_running() => {
                environment.send_public_message(peer, FeedMessage::Request { index: feed.get_ledger().index });
                if let Some(endorsement) = feed.get_endorsement() {
                    environment.send_public_message(peer, FeedMessage::Tip(Box::new(endorsement.clone())));
                }
            }
            message => {
                if let (Some(_), Some(engine)) = (message.get_proposal(), &mut self.engine) {
                    engine.get_application_mut().observations =
                        self.stall_timer.list_observations(environment, feed.get_ledger(), engine.get_tip());
                }
                let result = self.run_engine(environment, feed, |engine, _, now| {
                    engine.handle_message(NodeId(peer.0), message, now)
                });
                match result {
                    None | Some(Ok(()) | Err(bft::Error::RateLimited(_))) => {}
                    Some(Err(error)) => environment.reject_message(peer, error),
                }
            }
        }
    }

    /// Skips to the block of `tip`, if that is later and leaves the feed's ledger as it is.
    pub fn handle_tip(&mut self, environment: &mut Environment, feed: &LedgerFeed, peer: PublicKey, tip: Endorsement) {
        let ledger = feed.get_ledger();
        let is_later = |engine: &Engine<LedgerApplication>| {
            engine.get_application().get_index() == ledger.index && engine.get_tip().height < tip.header.height
        };
        if tip.state != LedgerStateId::from_ledger(ledger) || !self.engine.as_ref().is_some_and(is_later) {
            return;
        }
        if let Err(error) = tip.verify_successor(environment, ledger) {
            return environment.reject_message(peer, error);
        }
        let chain_tip = create_chain_tip(ledger, Some(&tip));
        self.log.append_tip(tip);
        self.run_engine(environment, feed, |engine, _, now| engine.skip_to_tip(chain_tip, now));
    }

    pub fn handle_tick(&mut self, environment: &mut Environment, feed: &LedgerFeed) {
        let failed_proposer = self.engine.as_ref().and_then(|engine| {
            let (height, proposer) = (engine.get_tip().height, engine.get_proposer());
            let message_time = self.message_times.get(&PublicKey(proposer.0)).copied();
            self.proposer_monitor.detect_failure(environment, (height, proposer), message_time)
        });
        let is_registered = self.is_registered;
        self.run_engine(environment, feed, |engine, _, now| {
            let link = environment.links.get(&PublicKey(engine.get_proposer().0));
            let round_trip_time = link.map_or(Duration::ZERO, |it| it.round_trip_time);
            let config = create_config(environment, feed.get_ledger(), round_trip_time, is_registered);
            *engine.get_config_mut() = bft::Config { failed_proposer, ..config };
            if now.monotonic >= engine.get_deadline() {
                engine.handle_timeout(now);
            }
        });
    }

    pub fn handle_storage_result(&mut self, now: Instant, request_id: u64, result: &Result<(), String>) {
        self.log.handle_storage_result(now, request_id, result);
    }

    /// Carries out the roles' requests and the engine's outputs, and returns what has been decided since the last call.
    /// With `is_stopped`, this node signs nothing further.
    pub fn poll_events(
        &mut self,
        environment: &mut Environment,
        feed: &LedgerFeed,
        is_stopped: bool,
        is_registered: bool,
    ) -> Result<Vec<ConsensusEvent>, ExitReason> {
        let (ledger, is_voting) = (feed.get_ledger(), self.engine.as_ref().is_some_and(Engine::is_voting));
        self.is_registered = is_registered;
        self.disk_check.update_lost_votes(environment, feed, is_registered, is_voting);
        self.record_outputs(feed)?;
        self.follow_ledger(environment, feed, is_stopped);
        self.update_commit_pace(&mut environment.commit_pace);
        let tip = self.engine.as_ref().map(Engine::get_tip);
        tip.into_iter().for_each(|tip| self.stall_timer.observe_tip(ledger, tip, environment.now));
        let unix_time_ms = tip.map_or(0, bft::ChainTip::get_next_time);
        let block_time = (unix_time_ms > 0).then(|| Duration::from_millis(unix_time_ms));
        if environment.block_time.map(|(known, _)| known) != block_time {
            environment.block_time = block_time.zip(Some(environment.now));
        }
        for request in std::mem::take(&mut environment.outbox.consensus_requests) {
            match request {
                ConsensusRequest::Propose { ledger_index, mut submissions } => {
                    submissions.retain(|it| {
                        ledger.check_own_evidence(&it.command, &it.evidence).is_ok()
                            && is_timely(&it.command, unix_time_ms)
                    });
                    match environment.diverts_proposals {
                        true => environment.outbox.divert_proposal(ledger_index, submissions),
                        false => self.set_pending_entry(ledger_index, submissions),
                    }
                }
                ConsensusRequest::TransferLeadership(successor) => {
                    self.run_engine(environment, feed, |engine, _, now| {
                        engine.transfer_proposer_role(NodeId(successor.0), now)
                    });
                }
            }
        }
        self.record_outputs(feed)?;
        if self.log.get_state().ledger_index == ledger.index {
            let is_stalled =
                environment.omitting_anchor.is_some() || self.stall_timer.is_run_stalled(environment, ledger);
            self.run_engine(environment, feed, |engine, proposer, now| {
                proposer.act_as_proposer(environment, engine, ledger, is_stalled, now)
            });
            self.record_outputs(feed)?;
        }
        let decisions = self.log.flush_log(environment, ledger.index);
        decisions.iter().flat_map(|batch| &batch.entries).for_each(|it| environment.outbox.report_commit(it.clone()));
        let mut events = Vec::from_iter(decisions.into_iter().map(|batch| ConsensusEvent::Committed(Box::new(batch))));
        let refusal = self.engine.as_ref().and_then(|engine| engine.get_application().refusal.take());
        events.extend(refusal.map(|(ledger_index, reason)| ConsensusEvent::ProposalRefused { ledger_index, reason }));
        if self.log.get_state().ledger_index == ledger.index || !self.is_running() {
            events.extend(self.proposer.poll_leader_change(self.engine.as_ref(), ledger));
        }
        Ok(events)
    }

    fn update_commit_pace(&self, pace: &mut CommitPace) {
        pace.proposed_index = self.engine.as_ref().map(|engine| engine.get_application().get_proposed_index());
        let voting_tip = self.engine.as_ref().filter(|engine| engine.is_voting()).map(Engine::get_tip);
        pace.tip = voting_tip.map(|tip| (tip.height, tip.proposers.anchor));
        let Some(engine) = &self.engine else { return };
        let tip = engine.get_tip();
        (pace.timeout_extension, pace.block_duration) = (engine.get_timeout_extension(), engine.get_block_duration());
        pace.relay_count = tip.committee.get_relay_count();
        if tip.proposers.since_height == tip.height {
            pace.is_role_transferred = tip.last_commit.as_ref().is_some_and(|(_, votes)| votes.subject.round == 0);
        }
    }

    /// Starts, stops or advances the engine, as the feed's ledger requires.
    fn follow_ledger(&mut self, environment: &mut Environment, feed: &LedgerFeed, is_stopped: bool) {
        let (ledger, voted_index) = (feed.get_ledger(), self.log.get_state().ledger_index);
        if is_stopped {
            self.engine = None;
        }
        if is_stopped || voted_index > ledger.index || self.excluded_index == Some(ledger.index) {
            return;
        }
        let own_id = NodeId(environment.public_key.0);
        if let Some(engine) = self.engine.as_ref().filter(|_| voted_index == ledger.index) {
            if engine.get_tip().committee.find_index(own_id).is_some() {
                return;
            }
        } else if ledger.index == 0
            && self.formation.find_start_time(environment, ledger).is_none_or(|time| environment.now < time)
        {
            return;
        }
        if ledger.awaits_upgrade() || ledger.get_committee().find_index(own_id).is_none() {
            (self.engine, self.excluded_index) = (None, Some(ledger.index));
            return;
        }
        if voted_index < ledger.index {
            self.log.skip_to_ledger(ledger.index);
        }
        let (state, application) = (self.log.get_state(), LedgerApplication::new(ledger));
        let tip = create_chain_tip(ledger, state.tip.as_ref().or(feed.get_endorsement()));
        let is_continued =
            |engine: &&mut Engine<_>| engine.get_tip().chain_id == tip.chain_id && engine.get_tip().height < tip.height;
        self.proposer.handle_engine_start();
        if let Some(engine) = self.engine.as_mut().filter(is_continued) {
            *engine.get_application_mut() = application;
            self.run_engine(environment, feed, |engine, _, now| engine.skip_to_tip(tip, now));
            return;
        }
        let (signer, nonce) = (Box::new(environment.consensus_signer.clone()), rand::Rng::random(&mut environment.rng));
        let inputs = Vec::from_iter(state.inputs.iter().filter(|input| input.height == tip.height + 1).cloned());
        let now = self.advance_clock(environment);
        let config = create_config(environment, ledger, Duration::ZERO, self.is_registered);
        self.engine = Engine::start(config, signer, application, tip, &inputs, nonce, now).ok();
        // The engine may relay a stored vote, and a full disk must show before the first one.
        self.log.require_sync();
    }

    /// Passes the engine's outputs to the log.
    fn record_outputs(&mut self, feed: &LedgerFeed) -> Result<(), ExitReason> {
        let Some(engine) = &mut self.engine else { return Ok(()) };
        let mut outputs = engine.take_outputs();
        if outputs.requires_sync {
            self.log.require_sync();
        }
        let decisions = std::mem::take(&mut engine.get_application_mut().decisions);
        for (Segment { blocks, certificate }, Decision { entry, committee, state }) in
            outputs.segments.into_iter().zip(decisions)
        {
            let header = blocks[0].header.clone();
            let previous_committee = header.next_committee.is_some().then(|| committee.clone());
            let endorsement = Endorsement {
                state: state.id,
                state_digest: state.digest,
                header,
                certificate,
                previous_committee,
                committee_changes: Vec::new(),
            };
            if !endorsement.matches_header(&committee) {
                let reason =
                    "the validators have certified another state than the one that this node has computed".to_owned();
                return Err(ExitReason::UnreadableLedger { index: state.id.index, reason });
            }
            match entry {
                Some(entry) => {
                    self.proposer.handle_decided_entry(entry.index, endorsement.header.commands_digest);
                    self.log.append_batch(EntryBatch { entries: vec![entry], endorsement });
                }
                None => self.log.append_tip(endorsement),
            }
        }
        outputs.records.retain(|record| record.height > engine.get_tip().height);
        if !outputs.records.is_empty() {
            self.log.append_inputs(outputs.records);
        }
        outputs.messages.into_iter().for_each(|(recipients, message)| self.log.queue_message(recipients, message));
        for (peer, _) in outputs.block_requests {
            let tip = self.log.get_state().tip.as_ref().or(feed.get_endorsement()).cloned();
            tip.into_iter().for_each(|tip| self.log.queue_tip(PublicKey(peer.0), tip));
        }
        Ok(())
    }
}
