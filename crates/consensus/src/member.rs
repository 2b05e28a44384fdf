//! A member's life cycle: read the disk, ask the other voters, run a Raft session, and start over after a fault.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use shapeshift_storage::FileSystem;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, Interval, MissedTickBehavior};

use crate::disk::Disk;
use crate::durable_state::{DiskPosition, DurableState, StoredLog};
use crate::event::EventHandler;
use crate::handle::Input;
use crate::message::{Body, Inquiry, Report, Request};
use crate::restart_rule::{RestartDecision, RestartRule, VoteFloor, Witnessed};
use crate::session::run_session;
use crate::state_machine::Applier;
use crate::transport::Transport;
use crate::types::{INITIAL_NONCE, LogId, RaftId, create_abstention};
use crate::voter_survey::VoterSurvey;
use crate::{ConsensusConfig, ConsensusError, Event, PeerId, Role, StateMachine, Status, StoredState};

const ROUNDS_PER_REQUEST_TIMEOUT: u32 = 2;
const MAX_CONTACT_COUNT: usize = 256;
/// After a restart on the evidence of witnesses, the sequence number is at least this times the generation's term count.
/// It thereby exceeds every number of the history that the restart has given up.
const SEQUENCE_COUNT_PER_TERM: u64 = 1 << 16;

/// The values that the caller sets on the handle.
#[derive(Debug, Default)]
pub(crate) struct Settings {
    /// Empty until the caller sets it; the leader then keeps the current peers.
    pub desired_voters: BTreeSet<PeerId>,
    /// The last term in which `desired_voters` applies.
    pub max_voters_term: u64,
    pub witnessed: Witnessed,
    pub timeout_margin: Duration,
    pub is_candidacy_withdrawn: bool,
    pub candidacy_deadline: Option<tokio::time::Instant>,
}

/// Why a member stopped participating.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Interruption {
    #[error("peer {0} has seen writes that this disk lacks")]
    OutdatedDisk(RaftId),
    #[error("peer {0} has lost writes that this member may have counted")]
    RevertedPeer(RaftId),
    #[error("this member leads term {0}, but cannot commit")]
    StalledLeader(u64),
    #[error("this member leads term {0}, but has withdrawn its candidacy")]
    WithdrawnLeader(u64),
    #[error(transparent)]
    Failure(#[from] ConsensusError),
}

/// An input that needs more than [`Member::handle_input`] does in every phase.
pub(crate) enum Incoming {
    Proposal(bytes::Bytes),
    Transfer(PeerId),
    Request { sender: RaftId, request_id: u64, request: Request },
    Inquiry(PeerId, Inquiry),
    Report(RaftId, Report),
}

/// The state that outlives sessions.
pub(crate) struct Member<F> {
    pub config: ConsensusConfig,
    pub disk: Disk<F>,
    pub transport: Arc<Transport>,
    pub applier: Arc<Mutex<Applier>>,
    pub inputs: mpsc::Receiver<Input>,
    pub settings: watch::Receiver<Settings>,
    pub status: watch::Sender<Status>,
    pub voter_survey: VoterSurvey,
    on_event: EventHandler,
    initial_state: StoredState,
    /// Whether there is any sign that this generation has held an election.
    has_history: bool,
    has_requested_witnesses: bool,
    /// The result of this process's inquiry, once it is stored. A later session detects an old disk by its sequence number.
    floor: Option<VoteFloor>,
    /// The term that a restart on the evidence of witnesses has adopted, if the present session began before it.
    skipped_term: Option<u64>,
}

/// Returns an interval that does not make up for ticks missed during a stall.
pub(crate) fn create_interval(period: Duration) -> Interval {
    let mut interval = tokio::time::interval(period);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    interval
}

impl<F: FileSystem> Member<F> {
    pub fn open(
        config: ConsensusConfig,
        file_system: F,
        state_machine: Box<dyn StateMachine>,
        on_event: EventHandler,
        inputs: mpsc::Receiver<Input>,
        settings: watch::Receiver<Settings>,
    ) -> Result<(Self, StoredLog), ConsensusError> {
        let (disk, log) = Disk::open(file_system)?;
        let (stored_number, configured_number) = (log.position.generation, config.generation.number);
        if stored_number > configured_number {
            return Err(ConsensusError::NewerGeneration { stored_number, configured_number });
        }
        let create_empty_state = || StoredState { index: 0, term: 0, snapshot: state_machine.snapshot().into() };
        let member = Self {
            initial_state: config.generation.initial_state.clone().unwrap_or_else(create_empty_state),
            config,
            disk,
            transport: Arc::new(Transport::new(on_event.clone())),
            applier: Arc::new(Mutex::new(Applier::new(state_machine, on_event.clone()))),
            inputs,
            settings,
            status: watch::Sender::default(),
            voter_survey: VoterSurvey::default(),
            on_event,
            has_history: false,
            has_requested_witnesses: false,
            floor: None,
            skipped_term: None,
        };
        Ok((member, log))
    }

    /// Participates until the task is dropped.
    pub async fn run_sessions(mut self, mut log: StoredLog) {
        let mut outdated_nonce = None;
        loop {
            let interruption = self.join_group(log).await;
            self.withdraw_leader();
            let is_outdated = matches!(interruption, Interruption::OutdatedDisk(_));
            match interruption {
                Interruption::OutdatedDisk(_) => tracing::warn!("rejoining consensus: {interruption}"),
                Interruption::RevertedPeer(_) | Interruption::StalledLeader(_) | Interruption::WithdrawnLeader(_) => {
                    tracing::warn!("restarting consensus: {interruption}")
                }
                Interruption::Failure(error) => {
                    if !matches!(self.status.borrow().role, Role::Suspended(_)) {
                        tracing::warn!(%error, "suspended consensus");
                    }
                    self.suspend_member(error).await;
                }
            }
            log = loop {
                match self.disk.read_log().await {
                    Ok(log) => break log,
                    Err(error) => self.suspend_member(error).await,
                }
            };
            log.detect_data_loss(self.transport.get_position());
            // Once this member has taken part in a term after the skipped ones, the writes that a peer remembers belong to
            // a history that is given up, and the group may have no other quorum. The next session starts above them.
            let has_new_history = self.skipped_term.take().is_some_and(|term| log.state.get_term() > term);
            if is_outdated && !has_new_history {
                outdated_nonce = Some(self.transport.get_position().nonce);
            }
            log.has_lost_data |= outdated_nonce == Some(log.position.nonce);
        }
    }

    pub fn get_own_id(&self) -> RaftId {
        RaftId { peer: self.config.peer_id, nonce: self.transport.get_position().nonce }
    }

    pub fn get_witnessed_position(&self) -> Witnessed {
        self.settings.borrow().witnessed
    }

    /// Emits an [`Event::Leader`] if `peer` or its term differs from the last one.
    pub fn report_leader(&self, peer: Option<PeerId>, term: u64) {
        let has_changed = self.status.send_if_modified(|status| {
            let has_changed = status.leader != peer || (peer.is_some() && status.term != term);
            (status.leader, status.term) = (peer, term);
            has_changed
        });
        if has_changed {
            (self.on_event)(Event::Leader { peer, term });
        }
    }

    pub fn request_witnesses(&mut self) {
        if !std::mem::replace(&mut self.has_requested_witnesses, true) {
            (self.on_event)(Event::WitnessesRequired);
        }
    }

    /// Reports that no leader is known.
    pub fn withdraw_leader(&self) {
        let term = self.status.borrow().term;
        self.report_leader(None, term);
    }

    /// Decodes `input` and drops what is addressed to another session or Raft ID.
    pub fn handle_input(&mut self, input: Input, first_pending_index: u64) -> Result<Option<Incoming>, Interruption> {
        let (sender, body) = match input {
            Input::Proposal(command) => return Ok(Some(Incoming::Proposal(command))),
            Input::Transfer(successor) => return Ok(Some(Incoming::Transfer(successor))),
            Input::VoterSurvey(peers) => {
                self.survey_voters(peers);
                return Ok(None);
            }
            Input::Message(peer, bytes) => match self.transport.receive_message(peer, &bytes, first_pending_index)? {
                Some(message) => message,
                None => return Ok(None),
            },
        };
        let own_session_id = self.transport.get_session_id();
        Ok(match body {
            Body::Outdated { session_id } if session_id == own_session_id => {
                return Err(Interruption::OutdatedDisk(sender));
            }
            Body::Inquiry(inquiry) => Some(Incoming::Inquiry(sender.peer, inquiry)),
            Body::Report(report) if report.inquiry.session_id == own_session_id => {
                self.has_history |= report.has_history;
                // Only an answer to an inquiry that names no membership is certain to include the sender's.
                if report.inquiry.membership_log_id.is_none() && self.voter_survey.is_running(self.get_max_report_age())
                {
                    self.voter_survey.record_report(sender, report.log.clone());
                    (self.on_event)(Event::Voters(self.voter_survey.find_settled_voters()));
                }
                Some(Incoming::Report(sender, report))
            }
            Body::Request { request_id, target_nonce, request } if target_nonce == self.get_own_id().nonce => {
                Some(Incoming::Request { sender, request_id, request })
            }
            Body::Request { request_id, .. } => {
                // The header of the refusal tells the leader this member's current Raft ID.
                self.refuse_request(sender.peer, request_id);
                None
            }
            _ => None,
        })
    }

    fn get_max_report_age(&self) -> Duration {
        self.config.election_timeout + self.settings.borrow().timeout_margin
    }

    fn survey_voters(&mut self, mut peers: BTreeSet<PeerId>) {
        peers.extend(self.voter_survey.start_round(self.get_max_report_age()));
        peers.iter().filter(|peer| **peer != self.config.peer_id).for_each(|peer| self.send_inquiry(*peer, 1, None));
        (self.on_event)(Event::Voters(self.voter_survey.find_settled_voters()));
    }

    pub fn refuse_request(&self, peer: PeerId, request_id: u64) {
        self.transport.send_message(peer, Body::Response { request_id, response: None });
    }

    pub fn send_inquiry(&self, peer: PeerId, round_index: u32, membership_log_id: Option<LogId>) {
        let inquiry = Inquiry { session_id: self.transport.get_session_id(), round_index, membership_log_id };
        self.transport.send_message(peer, Body::Inquiry(inquiry));
    }

    pub fn answer_inquiry(&self, peer: PeerId, inquiry: Inquiry, state: &DurableState) {
        let mut log = state.summarize_log();
        if state.get_membership().is_some_and(|membership| *membership.log_id() == inquiry.membership_log_id) {
            log.voter_sets.clear();
        }
        let (has_history, witnessed) = (self.has_seen_election(state), self.get_witnessed_position());
        let report = Report { inquiry, has_history, log, witnessed };
        self.transport.send_message(peer, Body::Report(report));
    }

    fn has_seen_election(&self, state: &DurableState) -> bool {
        self.has_history
            || state.get_term() > self.initial_state.term
            || self.get_witnessed_position().index > self.initial_state.index
    }

    /// Returns the index of the state that the generation's first voters start with.
    pub fn get_initial_index(&self) -> u64 {
        self.initial_state.index
    }

    /// Chooses a Raft ID for `log` and participates under it.
    async fn join_group(&mut self, mut log: StoredLog) -> Interruption {
        let generation = self.config.generation.number;
        if log.position.generation != generation {
            log = StoredLog::default();
        }
        if log.has_lost_data {
            tracing::warn!(sequence = log.position.sequence, "the consensus log lacks synced writes");
            self.has_history = true;
        }
        let is_empty = log.state.snapshot.is_none();
        let has_new_id = is_empty || log.has_lost_data;
        if has_new_id {
            log.position =
                DiskPosition { generation, nonce: rand::random_range(INITIAL_NONCE + 1..=u64::MAX), sequence: 0 };
        }
        self.transport.start_session(log.position);
        let mut state = log.state;
        self.voter_survey.own_log = state.summarize_log();
        let result = async {
            let floor = match self.floor {
                // A new Raft ID has promised nothing, so it has nothing to verify.
                _ if has_new_id => VoteFloor::default(),
                Some(floor) => floor,
                None => self.verify_disk(&mut state).await?,
            };
            if is_empty && self.config.generation.voters.contains(&self.config.peer_id) {
                self.try_bootstrap(&mut state).await?;
            }
            // Stores the Raft ID and the adopted term, and shows that the disk is writable.
            let mut position = self.transport.get_position();
            let term_count = self.skipped_term.map_or(0, |term| term.saturating_sub(self.initial_state.term));
            position.sequence =
                position.sequence.max(term_count.saturating_mul(SEQUENCE_COUNT_PER_TERM).min(u64::MAX / 2));
            self.disk.write_checkpoint(position, state.clone()).await?;
            self.transport.set_sequence(position.sequence);
            self.floor = Some(floor);
            run_session(self, state, floor).await
        };
        let Err(interruption) = result.await;
        interruption
    }

    /// Takes an initial voter's Raft ID if all the other initial voters report that no election has been held.
    ///
    /// A majority would not do: a wiped voter and one that never started would form a second group.
    async fn try_bootstrap(&mut self, state: &mut DurableState) -> Result<(), Interruption> {
        let mut awaited_peers = self.config.generation.voters.clone();
        awaited_peers.remove(&self.config.peer_id);
        let mut rounds = self.create_round_interval();
        while !self.has_seen_election(state) {
            if awaited_peers.is_empty() {
                self.transport.start_session(DiskPosition { nonce: INITIAL_NONCE, ..self.transport.get_position() });
                *state = DurableState::create_initial(&self.config.generation, &self.initial_state);
                break;
            }
            match self.wait_for_message(&mut rounds, state).await? {
                None => {
                    awaited_peers.iter().for_each(|peer| self.send_inquiry(*peer, 0, None));
                    self.report_inquiry(Role::Inquiring, awaited_peers.clone());
                }
                Some(Incoming::Report(sender, _)) => drop(awaited_peers.remove(&sender.peer)),
                // Asking back at once lets every initial voter finish before the first election.
                Some(Incoming::Inquiry(peer, inquiry)) if inquiry.round_index == 0 && awaited_peers.contains(&peer) => {
                    self.send_inquiry(peer, 1, None);
                }
                Some(Incoming::Request { .. }) => self.has_history = true,
                Some(_) => {}
            }
        }
        Ok(())
    }

    /// Collects reports until they bound what this disk may have forgotten, and adopts the highest term.
    async fn verify_disk(&mut self, state: &mut DurableState) -> Result<VoteFloor, Interruption> {
        let mut rule = RestartRule::new(self.get_own_id(), state.summarize_log(), self.config.inquiry_timeout);
        let membership_log_id = state.get_membership().and_then(|membership| *membership.log_id());
        let mut rounds = self.create_round_interval();
        let mut round_count: u32 = 0;
        // Peers that sent Raft requests. They may be voters that an old disk does not know.
        let mut contacts = BTreeSet::new();
        loop {
            let role = match rule.evaluate_evidence(self.get_witnessed_position(), Instant::now().into_std()) {
                RestartDecision::AwaitVoters => Role::Inquiring,
                RestartDecision::AwaitWitnesses => {
                    self.request_witnesses();
                    Role::AwaitingWitnesses
                }
                RestartDecision::Participate { term, floor } => {
                    self.skipped_term = floor.is_witnessed.then_some(term);
                    if term > state.get_term() {
                        state.vote = Some(create_abstention(term));
                    }
                    return Ok(floor);
                }
            };
            match self.wait_for_message(&mut rounds, state).await? {
                None => {
                    for peer in rule.get_recipients().union(&contacts) {
                        self.send_inquiry(*peer, round_count, membership_log_id);
                    }
                    round_count = round_count.saturating_add(1);
                    self.report_inquiry(role, rule.get_awaited_peers());
                }
                Some(Incoming::Report(sender, report)) => rule.add_report(sender, report.log, report.witnessed),
                Some(Incoming::Request { sender, .. })
                    if contacts.len() < MAX_CONTACT_COUNT && contacts.insert(sender.peer) =>
                {
                    self.send_inquiry(sender.peer, 0, membership_log_id);
                }
                Some(_) => {}
            }
        }
    }

    fn create_round_interval(&self) -> Interval {
        create_interval(self.config.get_request_timeout() / ROUNDS_PER_REQUEST_TIMEOUT)
    }

    fn report_inquiry(&self, role: Role, awaited_peers: BTreeSet<PeerId>) {
        self.status.send_modify(|status| {
            status.awaited_peers = awaited_peers;
            if !matches!(status.role, Role::Suspended(_)) {
                status.role = role;
            }
        });
    }

    /// Returns the next message, or `None` at the next round. Answers inquiries and refuses Raft requests.
    async fn wait_for_message(
        &mut self,
        rounds: &mut Interval,
        state: &DurableState,
    ) -> Result<Option<Incoming>, Interruption> {
        loop {
            let input = tokio::select! {
                biased;
                _ = rounds.tick() => return Ok(None),
                Some(input) = self.inputs.recv() => input,
            };
            let Some(incoming) = self.handle_input(input, u64::MAX)? else { continue };
            match &incoming {
                Incoming::Inquiry(peer, inquiry) => self.answer_inquiry(*peer, *inquiry, state),
                Incoming::Request { sender, request_id, .. } => self.refuse_request(sender.peer, *request_id),
                _ => {}
            }
            return Ok(Some(incoming));
        }
    }

    /// Reports `error`, and serves only a survey of the voters until the next attempt.
    async fn suspend_member(&mut self, error: ConsensusError) {
        self.status.send_modify(|status| status.role = Role::Suspended(error.to_string()));
        let deadline = Instant::now() + self.config.get_request_timeout();
        while Instant::now() < deadline {
            match tokio::time::timeout_at(deadline, self.inputs.recv()).await {
                Ok(Some(input)) => drop(self.handle_input(input, u64::MAX)),
                _ => tokio::time::sleep_until(deadline).await,
            }
        }
    }
}
