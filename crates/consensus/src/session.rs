//! One run of openraft under one Raft ID.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use openraft::{Instant, ServerState};
use shapeshift_storage::FileSystem;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::durable_state::DurableState;
use crate::election::{ElectionTimer, TICKS_PER_TIMEOUT};
use crate::log_store::LogStore;
use crate::member::{Incoming, Interruption, Member, create_interval};
use crate::membership::{commit_change, plan_change};
use crate::message::{Body, Request, Response};
use crate::raft_network::ClientFactory;
use crate::raft_server::RaftServer;
use crate::restart_rule::SKIPPED_TERM_COUNT;
use crate::state_machine::StateMachineAdapter;
use crate::types::{Command, LogId, Metrics, Raft, RaftId, get_index, get_position, get_term, lock_mutex};
use crate::{ConsensusError, PeerId, Role, VoteFloor};

/// The leader drops proposals while this many entries are uncommitted.
const MAX_UNCOMMITTED_ENTRY_COUNT: u64 = 1024;
/// A leader commits without its own disk, so a stalled disk fills this queue, which ends the session.
const WRITE_QUEUE_CAPACITY: usize = 4096;
const MAX_PENDING_REQUEST_COUNT: usize = 1024;
/// A member at most this many entries behind the commit index may become a voter.
const MAX_VOTER_LAG: u64 = 64;
/// Ticks between the leader's requests for the Raft IDs of desired voters that are not yet members.
const TICKS_PER_DISCOVERY: u64 = 10;
/// A leader that cannot commit for this many ticks starts a new session as a follower. Otherwise one that sends but does
/// not receive would prevent elections, and one whose transfer has failed would refuse commands forever.
const MAX_STALLED_TICK_COUNT: u64 = 3 * TICKS_PER_TIMEOUT as u64;

/// A request that openraft has answered.
struct Reply {
    sender: RaftId,
    request_id: u64,
    /// The candidate's last log ID, for a vote or pre-vote request.
    candidate_log_id: Option<LogId>,
    response: Option<Response>,
}

struct Session<'a, F> {
    member: &'a mut Member<F>,
    own_id: RaftId,
    raft: Raft,
    server: RaftServer,
    log_store: LogStore,
    floor: VoteFloor,
    timer: ElectionTimer,
    /// The term in which the timer's lease has replaced openraft's.
    released_lease_term: Option<u64>,
    /// Whether the log had no entry at the previous update of the status.
    was_log_empty: bool,
    /// The temporary Raft IDs that first voters used up to the first entry. Followers may never see their later ones.
    bootstrap_ids: BTreeSet<RaftId>,
    is_campaign_cancelled: Arc<AtomicBool>,
    pre_vote_round_trip: Arc<Mutex<Option<Duration>>>,
    replies: FuturesUnordered<BoxFuture<'static, Reply>>,
    /// At most one membership change.
    membership_changes: JoinSet<()>,
    /// Commands that wait for the leader's lease to be renewed.
    proposals: Vec<Bytes>,
    tick_count: u64,
    /// The leader's latest quorum acknowledgement and the tick at which it was seen.
    quorum_acknowledgement: Option<(openraft::TokioInstant, u64)>,
    /// The tick since which this member has led other voters.
    leadership_start_tick: u64,
    /// The tick at which this leader began to transfer its leadership.
    transfer_tick: Option<u64>,
}

/// Runs openraft on `state` until a write fails, openraft stops, or a peer finds the disk outdated.
pub(crate) async fn run_session<F: FileSystem>(
    member: &mut Member<F>,
    state: DurableState,
    floor: VoteFloor,
) -> Result<Infallible, Interruption> {
    let (writes, write_receiver) = mpsc::channel(WRITE_QUEUE_CAPACITY);
    let log_store = LogStore::new(state, writes);
    let writer = member.disk.share_store().run_writer(write_receiver, member.transport.clone());
    let mut writer = std::pin::pin!(writer);
    let interruption = tokio::select! {
        biased;
        Err(error) = &mut writer => return Err(error.into()),
        Err(interruption) = run_raft(member, log_store.clone(), floor) => interruption,
    };
    member.withdraw_leader();
    // The next session reads the disk, so the queued writes must finish first.
    log_store.close_queue();
    writer.await.ok();
    Err(interruption)
}

async fn run_raft<F: FileSystem>(
    member: &mut Member<F>,
    log_store: LogStore,
    floor: VoteFloor,
) -> Result<Infallible, Interruption> {
    let own_id = member.get_own_id();
    let is_campaign_cancelled = Arc::new(AtomicBool::new(false));
    let pre_vote_round_trip = Arc::new(Mutex::new(None));
    let factory = ClientFactory {
        transport: member.transport.clone(),
        request_timeout: member.config.get_request_timeout(),
        is_campaign_cancelled: is_campaign_cancelled.clone(),
        pre_vote_round_trip: pre_vote_round_trip.clone(),
    };
    let adapter = StateMachineAdapter::new(member.applier.clone(), log_store.clone());
    let config = Arc::new(member.config.build_raft_config());
    let raft = Raft::new(own_id, config, factory, log_store.clone(), adapter).await;
    let raft = raft.map_err(ConsensusError::from_runtime_error)?;

    let (voters, term, has_followed_leader) = log_store.read_state(|state| {
        let voters = state.get_membership().iter().flat_map(|membership| membership.voter_ids()).collect();
        (voters, state.get_term(), state.vote.is_some_and(|vote| vote.committed))
    });
    // After a restart openraft honors the previous leader's lease, so an earlier campaign would fail.
    // A restart on the evidence of witnesses waits as long, so that late evidence can still prevent a loss.
    let last_term = log_store.read_state(|state| get_position(state.get_last_log_id()).term);
    let initial_ticks = if has_followed_leader || term.saturating_sub(last_term) >= SKIPPED_TERM_COUNT {
        TICKS_PER_TIMEOUT
    } else {
        TICKS_PER_TIMEOUT / 5
    };
    let session = Session {
        member,
        own_id,
        server: RaftServer::new(raft.clone()),
        raft,
        log_store,
        floor,
        timer: ElectionTimer::new(own_id, voters, term, initial_ticks),
        released_lease_term: None,
        was_log_empty: false,
        bootstrap_ids: BTreeSet::new(),
        is_campaign_cancelled,
        pre_vote_round_trip,
        replies: FuturesUnordered::new(),
        membership_changes: JoinSet::new(),
        proposals: Vec::new(),
        tick_count: 0,
        quorum_acknowledgement: None,
        leadership_start_tick: 0,
        transfer_tick: None,
    };
    session.run_event_loop().await
}

impl<F: FileSystem> Session<'_, F> {
    async fn run_event_loop(mut self) -> Result<Infallible, Interruption> {
        let mut ticks = create_interval(self.member.config.election_timeout / TICKS_PER_TIMEOUT);
        // The metrics are placeholders until openraft's task has run, so the first tick must not be immediate.
        ticks.reset();
        let mut metrics = self.raft.metrics();
        loop {
            if !self.proposals.is_empty() {
                let has_lease = self.has_lease(&metrics.borrow_watched());
                self.submit_proposals(has_lease).await?;
            }
            tokio::select! {
                biased;
                Some(reply) = self.replies.next() => self.send_reply(reply),
                _ = ticks.tick() => {
                    let current_metrics = metrics.borrow_watched().clone();
                    self.handle_tick(&current_metrics).await?;
                    self.check_leader_progress(&current_metrics)?;
                    if lock_mutex(&self.member.applier).take_compaction_request() {
                        self.raft.trigger().snapshot().await.map_err(ConsensusError::from_runtime_error)?;
                    }
                }
                result = metrics.changed() => {
                    let current_metrics = metrics.borrow_and_update();
                    current_metrics.running_state.clone().map_err(ConsensusError::from_runtime_error)?;
                    result.map_err(|_| ConsensusError::from_runtime_error("openraft stopped"))?;
                    self.report_leader(&current_metrics);
                }
                Some(input) = self.member.inputs.recv() => match self.member.handle_input(input, self.get_first_pending_index())? {
                    Some(Incoming::Proposal(command)) => self.queue_proposal(command),
                    Some(Incoming::Transfer(successor)) => {
                        let current_metrics = metrics.borrow_watched().clone();
                        self.transfer_leadership(&current_metrics, successor).await?;
                    }
                    Some(Incoming::Request { sender, request_id, request }) => self.handle_request(sender, request_id, request),
                    Some(Incoming::Inquiry(peer, inquiry)) => {
                        self.log_store.read_state(|state| self.member.answer_inquiry(peer, inquiry, state));
                    }
                    Some(Incoming::Report(..)) | None => {}
                },
            }
        }
    }

    /// Returns the first index whose quorum this member is collecting: 0 in a campaign, and `u64::MAX` as a follower.
    fn get_first_pending_index(&self) -> u64 {
        self.log_store.read_state(|state| match state.vote.filter(|vote| vote.leader_id.voted_for == self.own_id) {
            Some(vote) if vote.committed => get_index(state.committed) + 1,
            Some(_) => 0,
            None => u64::MAX,
        })
    }

    fn is_leader(&self) -> bool {
        self.member.status.borrow().leader == Some(self.own_id.peer)
    }

    fn queue_proposal(&mut self, command: Bytes) {
        let uncommitted_count = self
            .log_store
            .read_state(|state| get_index(state.get_last_log_id()).saturating_sub(get_index(state.committed)));
        if self.is_leader() && uncommitted_count + (self.proposals.len() as u64) < MAX_UNCOMMITTED_ENTRY_COUNT {
            self.proposals.push(command);
        } else {
            tracing::debug!(uncommitted_count, "dropped a proposal: this member does not lead or is overloaded");
        }
    }

    /// A sole voter, as after a founders' recovery, is its own quorum and receives no acknowledgements.
    fn is_sole_voter(&self, metrics: &Metrics) -> bool {
        metrics.membership_config.voter_ids().eq([self.own_id])
    }

    /// Leaves a tenth of the lease for the command's way to openraft.
    fn has_lease(&self, metrics: &Metrics) -> bool {
        let max_age = self.member.config.get_lease_duration() * 9 / 10;
        self.is_sole_voter(metrics) || metrics.last_quorum_acked.is_some_and(|time| Instant::elapsed(&*time) < max_age)
    }

    /// openraft discards a command while the lease is expired. With one heartbeat in flight, that is part of every
    /// cycle once the round trip exceeds half of the lease, so commands wait for the next acknowledgement.
    async fn submit_proposals(&mut self, has_lease: bool) -> Result<(), ConsensusError> {
        if !self.is_leader() {
            self.proposals.clear();
        } else if has_lease {
            for command in std::mem::take(&mut self.proposals) {
                self.raft.client_write_ff(Command(command), None).await.map_err(ConsensusError::from_runtime_error)?;
            }
        }
        Ok(())
    }

    async fn transfer_leadership(&mut self, metrics: &Metrics, successor: PeerId) -> Result<(), ConsensusError> {
        let target = metrics.membership_config.voter_ids().find(|id| id.peer == successor && *id != self.own_id);
        if let Some(target) = target.filter(|id| self.is_leader() && self.get_current_ids(metrics).contains(id)) {
            self.transfer_tick.get_or_insert(self.tick_count);
            self.raft.trigger().transfer_leader(target).await.map_err(ConsensusError::from_runtime_error)?;
        }
        Ok(())
    }

    fn check_leader_progress(&mut self, metrics: &Metrics) -> Result<(), Interruption> {
        if metrics.state == ServerState::Leader && !self.is_candidate() {
            return Err(Interruption::WithdrawnLeader(metrics.current_term));
        }
        if metrics.state != ServerState::Leader || self.is_sole_voter(metrics) {
            (self.leadership_start_tick, self.transfer_tick) = (self.tick_count, None);
        }
        let contact_tick = self.quorum_acknowledgement.map_or(0, |(_, tick)| tick).max(self.leadership_start_tick);
        if self.tick_count - self.transfer_tick.unwrap_or(contact_tick)
            > MAX_STALLED_TICK_COUNT + u64::from(self.timer.margin_ticks)
        {
            return Err(Interruption::StalledLeader(metrics.current_term));
        }
        Ok(())
    }

    fn is_candidate(&self) -> bool {
        let settings = self.member.settings.borrow();
        !settings.is_candidacy_withdrawn
            && settings.candidacy_deadline.is_none_or(|deadline| tokio::time::Instant::now() < deadline)
    }

    fn permits_candidate(&self, last_log_id: Option<LogId>) -> bool {
        let now = tokio::time::Instant::now().into_std();
        self.floor.permits_candidate(get_position(last_log_id), self.member.get_witnessed_position(), now)
    }

    fn get_last_log_id(&self) -> Option<LogId> {
        self.log_store.read_state(DurableState::get_last_log_id)
    }

    fn handle_request(&mut self, sender: RaftId, request_id: u64, request: Request) {
        let mut candidate_log_id = None;
        let is_permitted = match &request {
            Request::Vote { request, is_pre_vote } => {
                candidate_log_id = request.last_log_id;
                let has_lease = self.released_lease_term == Some(self.log_store.read_state(DurableState::get_term))
                    && self.timer.has_leader_lease();
                self.permits_candidate(candidate_log_id) && !(*is_pre_vote && has_lease)
            }
            Request::TransferLeader(request) => self.permits_candidate(request.last_log_id().copied()),
            Request::Append(_) | Request::Snapshot(_) => {
                let term = request.get_vote().leader_id.term;
                let is_stale = term < self.log_store.read_state(DurableState::get_term);
                let is_deposed = term < self.floor.get_witnessed_term(self.member.get_witnessed_position());
                if !is_stale && !is_deposed {
                    self.timer.record_leader_contact(sender);
                }
                let committed = self.log_store.read_state(|state| state.committed);
                let is_forked = committed.is_some_and(|committed| request.contradicts_entry(committed));
                // openraft answers a stale leader with the higher vote, which makes it step down.
                is_stale || !(is_deposed || is_forked)
            }
        };
        if !is_permitted || self.replies.len() >= MAX_PENDING_REQUEST_COUNT {
            return self.member.refuse_request(sender.peer, request_id);
        }
        let response = self.server.handle_request(request);
        self.replies
            .push(response.map(move |response| Reply { sender, request_id, candidate_log_id, response }).boxed());
    }

    fn send_reply(&mut self, reply: Reply) {
        let Reply { sender, request_id, candidate_log_id, response } = reply;
        if matches!(&response, Some(Response::Vote(response)) if response.vote_granted) {
            self.timer.postpone_campaign();
            // Of two simultaneous pre-vote rounds only the greater continues, which avoids a split vote.
            if (candidate_log_id, sender) > (self.get_last_log_id(), self.own_id) {
                self.is_campaign_cancelled.store(true, Ordering::Relaxed);
            }
        }
        self.member.transport.send_message(sender.peer, Body::Response { request_id, response });
    }

    async fn handle_tick(&mut self, metrics: &Metrics) -> Result<(), ConsensusError> {
        self.tick_count += 1;
        let tick_interval = self.member.config.election_timeout / TICKS_PER_TIMEOUT;
        let count_ticks = |duration: Duration| duration.div_duration_f64(tick_interval) as u32;
        self.timer.margin_ticks = count_ticks(self.member.settings.borrow().timeout_margin);
        if let Some(round_trip) = lock_mutex(&self.pre_vote_round_trip).take() {
            self.timer.record_round_trip(count_ticks(round_trip));
        }
        let voters: BTreeSet<_> = metrics.membership_config.voter_ids().collect();
        let is_committed_voter = metrics.committed_membership_config.voter_ids().any(|id| id == self.own_id);
        let may_campaign = (is_committed_voter || voters.contains(&self.own_id)) && self.is_candidate();
        self.timer.set_voters(voters);
        let own_log = self.log_store.read_state(DurableState::summarize_log);
        self.member.voter_survey.record_report(self.own_id, own_log.clone());
        self.member.voter_survey.own_log = own_log;
        self.timer.set_term(metrics.current_term);
        let is_leader = metrics.state == ServerState::Leader;
        self.release_expired_lease(metrics).await?;
        if is_leader {
            self.timer.record_leader_contact(self.own_id);
            self.reconcile_membership(metrics);
        } else if self.timer.advance_tick() && may_campaign && self.permits_candidate(self.get_last_log_id()) {
            self.is_campaign_cancelled.store(false, Ordering::Relaxed);
            self.raft.trigger().elect(true).await.map_err(ConsensusError::from_runtime_error)?;
        }
        self.report_leader(metrics);
        if self.floor.requires_witnesses(get_position(self.get_last_log_id()), tokio::time::Instant::now().into_std()) {
            self.member.request_witnesses();
        }
        let lost_voters = self.find_lost_voters(metrics);
        let incoming_voters = match metrics.committed_membership_config.get_joint_config().as_slice() {
            [previous, .., next] => next.difference(previous).map(|id| id.peer).collect(),
            _ => BTreeSet::new(),
        };
        self.member.status.send_modify(|status| {
            status.role = match (is_leader, is_committed_voter) {
                (true, _) => Role::Leader,
                (false, true) => Role::Follower,
                (false, false) => Role::Learner,
            };
            status.voters = metrics.committed_membership_config.voter_ids().map(|id| id.peer).collect();
            status.applied_index = get_index(metrics.last_applied);
            status.awaited_peers.clear();
            (status.lost_voters, status.incoming_voters) = (lost_voters, incoming_voters);
        });
        Ok(())
    }

    /// Returns the committed voters that have a new Raft ID, other than one that they used while they bootstrapped.
    fn find_lost_voters(&mut self, metrics: &Metrics) -> BTreeSet<PeerId> {
        let find_new_id = |id: RaftId| self.get_latest_id(id.peer).filter(|latest_id| *latest_id != id);
        let new_ids = BTreeSet::from_iter(metrics.committed_membership_config.voter_ids().filter_map(find_new_id));
        let is_log_empty = get_index(self.get_last_log_id()) <= self.member.get_initial_index();
        if std::mem::replace(&mut self.was_log_empty, is_log_empty) || is_log_empty {
            self.bootstrap_ids.clone_from(&new_ids);
        }
        new_ids.difference(&self.bootstrap_ids).map(|id| id.peer).collect()
    }

    /// openraft's lease has a fixed length. A transfer from the leader to itself ends it for the rest of the term.
    async fn release_expired_lease(&mut self, metrics: &Metrics) -> Result<(), ConsensusError> {
        let leader = metrics.vote.leader_id.voted_for;
        if metrics.vote.committed
            && leader != self.own_id
            && !self.timer.has_leader_lease()
            && self.released_lease_term.replace(metrics.current_term) != Some(metrics.current_term)
        {
            let request = TransferLeaderRequest::new(metrics.vote, leader, None);
            self.raft.handle_transfer_leader(request).await.map_err(ConsensusError::from_runtime_error)?.ok();
        }
        Ok(())
    }

    fn report_leader(&mut self, metrics: &Metrics) {
        let term = metrics.current_term;
        let leader = if metrics.state == ServerState::Leader {
            self.check_quorum_contact(metrics).then_some(self.own_id.peer)
        } else {
            let leader = metrics.current_leader.map(|id| id.peer);
            leader.filter(|peer| *peer != self.own_id.peer && self.timer.has_leader_contact())
        };
        let has_applied_entry_of_term = metrics.last_applied.as_ref().map(get_term) == Some(term);
        self.member.report_leader(leader.filter(|_| has_applied_entry_of_term), term);
    }

    /// Returns whether a quorum has acknowledged this leader within two election timeouts of running time.
    fn check_quorum_contact(&mut self, metrics: &Metrics) -> bool {
        if self.is_sole_voter(metrics) {
            return true;
        }
        let Some(time) = metrics.last_quorum_acked.map(|time| time.into_inner()) else { return false };
        let acknowledgement = self.quorum_acknowledgement.filter(|(known_time, _)| *known_time == time);
        let (_, tick_number) = *self.quorum_acknowledgement.insert(acknowledgement.unwrap_or((time, self.tick_count)));
        self.tick_count - tick_number <= u64::from(TICKS_PER_TIMEOUT * 2) + u64::from(self.timer.margin_ticks)
    }

    /// Returns the members that respond to the leader and have caught up.
    fn get_current_ids(&self, metrics: &Metrics) -> BTreeSet<RaftId> {
        let has_responded = |id: &RaftId| {
            let age = self.member.transport.get_acknowledgement_age(*id);
            age.is_some_and(|age| age <= self.member.config.election_timeout)
        };
        let min_index = get_index(metrics.last_applied).saturating_sub(MAX_VOTER_LAG);
        let followers = metrics.replication.iter().flatten();
        let current_followers = followers
            .filter(|(id, log_id)| log_id.is_some_and(|log_id| log_id.index >= min_index) && has_responded(id));
        current_followers.map(|(id, _)| *id).chain([self.own_id]).collect()
    }

    fn get_latest_id(&self, peer: PeerId) -> Option<RaftId> {
        if peer == self.own_id.peer { Some(self.own_id) } else { self.member.transport.get_latest_id(peer) }
    }

    fn reconcile_membership(&mut self, metrics: &Metrics) {
        self.membership_changes.try_join_next();
        let membership = metrics.membership_config.membership();
        let is_settled = metrics.membership_config.log_id() == metrics.committed_membership_config.log_id();
        if !self.membership_changes.is_empty() || !is_settled || !self.is_leader() {
            return;
        }
        let settings = self.member.settings.borrow();
        let desired_peers = if settings.desired_voters.is_empty() || settings.max_voters_term < metrics.current_term {
            membership.voter_ids().map(|id| id.peer).collect()
        } else {
            settings.desired_voters.clone()
        };
        drop(settings);
        let desired_ids: BTreeMap<_, _> =
            desired_peers.into_iter().map(|peer| (peer, self.get_latest_id(peer))).collect();
        if self.tick_count.is_multiple_of(TICKS_PER_DISCOVERY) {
            for (peer, _) in desired_ids.iter().filter(|(_, id)| id.is_none()) {
                self.member.send_inquiry(*peer, 0, *metrics.membership_config.log_id());
            }
        }
        if let Some(change) = plan_change(membership, &desired_ids, &self.get_current_ids(metrics)) {
            let (raft, stored) = (self.raft.clone(), metrics.membership_config.clone());
            self.membership_changes.spawn(async move {
                if let Err(error) = commit_change(&raft, &stored, change).await {
                    tracing::debug!(%error, "a membership change failed");
                }
            });
        }
    }
}
