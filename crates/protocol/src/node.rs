//! The top of the state machine: one node, from its start to its exit.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shapeshift_model::compute::StateId;

use crate::admission::{
    Applicant, IntroductionDetails, read_stored_certificate, read_stored_invitation, store_invitation,
};
use crate::context::Environment;
use crate::encoding::DecodeError;
use crate::feed::{SnapshotDownloads, SnapshotUploads, read_endorsed_ledger};
use crate::genesis::Contact;
use crate::identity::PublicKey;
use crate::io::{
    ExitReason, FOLLOWER_TICK_INTERVAL, Input, JobResult, NodeOptions, Output, PausePhase, StoredContents,
    TICK_INTERVAL,
};
use crate::ledger::Ledger;
use crate::ledger::admission::{InvitationError, InvitationToken, MachineClaim};
use crate::ledger::serving::FinalCharges;
use crate::message::{AdmissionMessage, CopyId, Message, SnapshotKind, SnapshotTransfer};
use crate::participant::{Participant, REJOIN_WAIT_REASON, read_stored_fork};
use crate::recovery::{PROMISE_LOG_NAME, check_recovery_records};
use crate::replica::{check_download_records, check_update_records, has_stored_version};
use crate::serving::{read_peer_charges, read_stored_charges};
use crate::status::{LedgerQueryResult, Status};
use crate::stored_records::RecordError;
use crate::validator::{Formation, MARKER_LOG_NAME, set_lost_votes};

/// The logs, each with its space in bytes, that must be writable while the ledger and the votes are. A ledger without the marker
/// of lost votes looks intact, and a member that cannot promise blocks a recovery that has already stopped the others.
pub const PREALLOCATED_LOGS: [(&str, usize); 2] = [(MARKER_LOG_NAME, 1 << 10), (PROMISE_LOG_NAME, 64 << 10)];
use crate::version::{Digest, Version};

/// Why a node cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("the stored ledger is unreadable: {0}")]
    StoredLedger(DecodeError),
    #[error(transparent)]
    StoredRecord(#[from] RecordError),
    #[error(transparent)]
    Invitation(#[from] InvitationError),
    #[error("the invitation is for run {invitation_run_id}, but this node belongs to run {run_id}")]
    WrongRun { invitation_run_id: String, run_id: String },
    #[error("identity {0} is not one of the run's first voters, so it needs an invitation")]
    MissingInvitation(PublicKey),
}

// The message includes the cause, so `#[from]` would repeat it in an error chain.
impl From<DecodeError> for StartError {
    fn from(error: DecodeError) -> Self {
        Self::StoredLedger(error)
    }
}

/// Decodes the logs that the roles read later, so that an unreadable record stops the node before it writes anything.
fn check_stored_records(contents: &StoredContents) -> Result<(), RecordError> {
    read_stored_charges(contents)?;
    read_peer_charges(contents)?;
    read_stored_fork(contents)?;
    read_stored_certificate(contents)?;
    check_recovery_records(contents)?;
    crate::validator::read_stored_votes(contents)?;
    check_download_records(contents)?;
    check_update_records(contents)
}

/// One node. It is deterministic: the same options, contents and inputs give the same outputs.
pub struct Node {
    environment: Environment,
    /// Present until a ledger names this node's identity, with the contents that the participant will need.
    applicant: Option<(Applicant, StoredContents)>,
    /// Present once a ledger names this node's identity.
    participant: Option<Participant>,
    downloads: SnapshotDownloads,
    uploads: SnapshotUploads,
    /// The `Input::Leave` or `Input::Pause` that the applicant has deferred, because the run may need its stage or its dataset.
    deferred_departure: Option<Input>,
}

impl Node {
    fn from_role(
        environment: Environment,
        applicant: Option<(Applicant, StoredContents)>,
        participant: Option<Participant>,
    ) -> Self {
        Self {
            environment,
            applicant,
            participant,
            downloads: Default::default(),
            uploads: Default::default(),
            deferred_departure: None,
        }
    }

    pub fn new(options: NodeOptions, contents: StoredContents, now: Instant) -> Result<Self, StartError> {
        let mut environment = Environment::new(&options, now);
        let ledger =
            read_endorsed_ledger(&contents)?.or_else(|| options.genesis.map(|genesis| Ledger::new(genesis).into()));
        check_stored_records(&contents)?;
        let identity = environment.public_key;
        let stored_invitation = read_stored_invitation(&contents)?;
        let stored_terms = stored_invitation.as_ref().map(InvitationToken::get_terms);
        let Some(invitation) = options.invitation.or(stored_invitation) else {
            let participant = ledger.and_then(|ledger| Participant::new(&mut environment, ledger, contents, None));
            let participant = Some(participant.ok_or(StartError::MissingInvitation(identity))?);
            return Ok(Self::from_role(environment, None, participant));
        };
        if let Some(run_id) =
            ledger.as_ref().map(|stored| stored.ledger.genesis.get_run_id()).filter(|id| *id != invitation.run_id)
        {
            return Err(StartError::WrongRun {
                invitation_run_id: hex::encode(invitation.run_id),
                run_id: hex::encode(run_id),
            });
        }
        let redemption = invitation.redeem(identity)?;
        if stored_terms != Some(redemption.terms) {
            store_invitation(&mut environment, &invitation);
        }
        // A member keeps its ledger even with a new invitation, because it may hold a committed entry.
        match ledger.filter(|stored| stored.ledger.find_member_id(&identity).is_some()) {
            Some(ledger) => {
                let mut participant = Participant::new(&mut environment, ledger, contents, Some(redemption));
                participant.iter_mut().for_each(|participant| participant.add_fallback_contacts(&invitation.contacts));
                Ok(Self::from_role(environment, None, participant))
            }
            None => {
                let applicant = Applicant::new(&mut environment, &invitation, redemption);
                Ok(Self::from_role(environment, Some((applicant, contents)), None))
            }
        }
    }

    /// Replaces the credit that each peer starts with. A simulation scales it down with the model.
    pub fn set_send_window(&mut self, byte_count: NonZeroUsize) {
        self.environment.outbox.set_window_bytes(byte_count.get());
    }

    /// Replaces the key's own signer of votes. A simulation shares the results of verifications between its nodes.
    pub fn set_consensus_signer(&mut self, signer: Arc<dyn shapeshift_bft::Signer + Send + Sync>) {
        self.environment.consensus_signer = signer;
    }

    /// Passes the coordinator's entries through `Output::Proposal` and `Input::Proposal`, so that a simulation can lie.
    pub fn divert_proposals(&mut self) {
        self.environment.diverts_proposals = true;
    }

    /// With `is_forced`, a committee of any size aggregates its votes, so that a small simulation covers that path.
    pub fn set_vote_aggregation(&mut self, is_forced: bool) {
        self.environment.always_aggregates_votes = is_forced;
    }

    /// Adds voters that an earlier process knew. The node asks them if those of its ledger or invitation do not answer.
    pub fn add_fallback_contacts(&mut self, contacts: &[Contact]) {
        self.participant.iter_mut().for_each(|participant| participant.add_fallback_contacts(contacts));
        self.applicant.iter_mut().for_each(|(applicant, _)| applicant.fallback_contacts.extend_from_slice(contacts));
    }

    /// Restricts when a first voter without a ledger helps to form the run. The driver calls it before the first input.
    pub fn set_formation(&mut self, formation: Formation) {
        self.participant.iter_mut().for_each(|participant| participant.set_formation(formation));
    }

    /// Records that the stored votes are older than this node's last ones. The driver calls it before the first input.
    pub fn record_old_disk(&mut self) {
        set_lost_votes(&mut self.environment, true);
    }

    /// Keeps a former member that has shards of a dataset, but has lost its ledger, from leaving before it has rejoined.
    pub fn record_shards_without_ledger(&mut self) {
        self.environment.held_datasets.had_shards_without_ledger = true;
    }

    /// Replaces the datasets of which this node can supply at least one shard without its peers.
    /// For `unverified_digests`, see `Ledger::is_unverified_dataset_source`.
    /// `preexisting_digests` have local shards that this process has not copied.
    pub fn set_held_datasets(
        &mut self,
        digests: BTreeSet<Digest>,
        unverified_digests: BTreeSet<Digest>,
        preexisting_digests: BTreeSet<Digest>,
    ) {
        self.environment.held_datasets.preexisting_digests = preexisting_digests;
        self.environment.held_datasets.unverified_digests = unverified_digests;
        self.environment.held_datasets.digests = Some(digests);
    }

    /// Returns the datasets that a departure relies on. The driver hashes each, and then calls [`Self::finish_copy_check`].
    pub fn start_dataset_checks(&mut self) -> Vec<CopyId> {
        let (now, checks) = (self.environment.now, &mut self.environment.copy_checks);
        let copies = Vec::from_iter(
            checks.list_due_copies(now).filter(|it| matches!(it, CopyId::Dataset { .. }) && !checks.is_running(*it)),
        );
        copies.iter().for_each(|copy| checks.start_check(*copy, now));
        copies
    }

    /// Records that `copy` is intact.
    pub fn finish_copy_check(&mut self, copy: CopyId) {
        self.environment.copy_checks.finish_check(copy, self.environment.now);
    }

    /// Sets what this node tells the ledger about its memory.
    pub fn set_memory_report(&mut self, report: crate::ledger::MemoryReport) {
        self.environment.memory_report = Some(report);
    }

    /// Counts the checkpoints that wait in memory after a failed write.
    pub fn count_unwritten_checkpoints(&self) -> usize {
        self.participant.as_ref().map_or(0, Participant::count_unwritten_checkpoints)
    }

    /// Records how many more bytes the store can take. The driver calls it before `Input::StorageFinished`.
    pub fn set_free_disk_bytes(&mut self, byte_count: u64) {
        self.environment.free_disk_bytes = byte_count;
    }

    /// Returns what a member has told this applicant about the draw, along with `Output::GenesisReceived`.
    pub fn get_introduction_details(&self) -> IntroductionDetails {
        self.applicant.as_ref().map(|(applicant, _)| applicant.introduction_details.clone()).unwrap_or_default()
    }

    /// Describes this machine for the placement draw. The driver calls it on `Output::GenesisReceived`.
    pub fn set_machine_claim(&mut self, claim: MachineClaim) {
        self.applicant.iter_mut().for_each(|(applicant, _)| applicant.claim = claim);
    }

    /// Extends the timeouts after which this node suspects a peer or repeats a message by `machine_margin`, or by its
    /// stage's margin if that is longer. Returns the margin in effect.
    pub fn set_timeout_margin(&mut self, machine_margin: Duration) -> Duration {
        let stage_margin = self.participant.as_ref().map_or(Duration::ZERO, Participant::get_stage_margin);
        self.environment.machine_margin = machine_margin;
        self.environment.timeout_margin = machine_margin.max(stage_margin);
        self.environment.timeout_margin
    }

    /// Records for how long the links have carried tensors since the previous call, in all and from each sender.
    pub fn record_link_durations(
        &mut self,
        uplink_duration: Duration,
        downlink_duration: Duration,
        receptions: impl Iterator<Item = (PublicKey, Duration)>,
    ) {
        let find_stage = |identity: PublicKey| {
            let ledger = self.get_ledger()?;
            ledger.get_member_stage(ledger.find_member_id(&identity)?)
        };
        let own_stage = find_stage(self.environment.public_key);
        let receptions = Vec::from_iter(receptions.filter_map(|(peer, it)| Some((find_stage(peer)?, own_stage?, it))));
        let monitor = &mut self.environment.resource_monitor;
        monitor.add_busy_duration(crate::message::Resource::Uplink, uplink_duration);
        monitor.add_busy_duration(crate::message::Resource::Downlink, downlink_duration);
        for (sender_stage, own_stage, duration) in receptions {
            monitor.add_reception_duration(sender_stage, own_stage, duration);
        }
    }

    /// Handles one input. `now` never decreases. Afterwards the driver drains `poll_output`.
    pub fn handle(&mut self, now: Instant, input: Input) {
        self.environment.advance_time(now);
        match &input {
            Input::StorageFinished { request_id, result } => {
                self.environment.handle_storage_result(*request_id, result.is_ok())
            }
            Input::JobFinished(JobResult { id: Some(id), .. }) => {
                self.environment.job_submission_times.remove(id);
            }
            Input::Tick => {
                self.environment.stall_monitor.record_tick(now, self.environment.timeout_margin);
                self.environment.retry_record_writes();
                self.uploads.remove_idle_uploads(now);
                self.downloads
                    .handle_tick(&mut self.environment, self.participant.as_ref().map(Participant::get_ledger));
            }
            Input::SendCredit(credit) => self.environment.return_credit(*credit),
            _ => {}
        }
        match input {
            Input::Links { peers, uplink_bytes_per_second } => {
                self.environment.set_links(peers);
                self.environment.uplink_bytes_per_second = uplink_bytes_per_second;
            }
            Input::AddressesChanged(addresses) => self.environment.addresses = addresses,
            Input::MemoryLimits(limits) => self.environment.memory_limits = limits,
            Input::Message { peer, message: Message::Admission(AdmissionMessage::SnapshotTransfer(kind, message)) } => {
                self.handle_snapshot_transfer(peer, kind, message)
            }
            input => self.dispatch_input(input),
        }
        while let Some(message) = self.environment.outbox.poll_loopback() {
            self.dispatch_input(Input::Message { peer: self.environment.public_key, message });
        }
    }

    fn handle_snapshot_transfer(&mut self, peer: PublicKey, kind: SnapshotKind, message: SnapshotTransfer) {
        let is_member =
            |ledger: &Ledger| ledger.find_member_id(&peer).is_some_and(|id| !ledger.admission.is_removed(id));
        let is_source = self.applicant.as_ref().is_some_and(|(applicant, _)| applicant.is_ledger_source(&peer));
        let is_request = matches!(message, SnapshotTransfer::ChunkRequest { .. });
        let is_search_source =
            self.participant.as_ref().filter(|_| !is_request).is_some_and(|participant| match kind {
                SnapshotKind::Admission => participant.is_ledger_source(&peer),
                _ => kind.is_for_restart() && participant.is_restart_source(&peer),
            });
        let is_unsolicited = kind.is_for_restart() && !is_request;
        if !is_search_source && (is_unsolicited || !(is_source || self.get_ledger().is_some_and(is_member))) {
            return;
        }
        let (environment, key) = (&mut self.environment, (peer, kind));
        if let SnapshotTransfer::ChunkRequest { transfer_id, offset } = message {
            if let Some(participant) = &mut self.participant
                && self.uploads.accepts_upload(participant.get_ledger(), key, transfer_id)
                && let Some(snapshot) = participant.encode_snapshot(kind)
            {
                self.uploads.begin_upload(environment.now, key, transfer_id, snapshot);
            }
            return self.uploads.send_chunk(environment, key, transfer_id, offset);
        }
        self.participant.iter_mut().for_each(|participant| participant.renew_ledger_source(peer));
        let ledger = self.participant.as_ref().map(Participant::get_ledger);
        if let Some(message) = self.downloads.handle_message(environment, ledger, key, is_search_source, message) {
            self.dispatch_input(Input::Message { peer, message });
        }
    }

    fn dispatch_input(&mut self, input: Input) {
        let environment = &mut self.environment;
        match (&mut self.participant, &mut self.applicant, input) {
            (Some(participant), _, input) => participant.handle(environment, input),
            (None, Some((applicant, _)), Input::Tick) => applicant.handle_tick(environment),
            (None, Some((_, contents)), input @ (Input::Leave | Input::Pause | Input::GatewayPause))
                if has_stored_version(contents) || environment.held_datasets.had_shards_without_ledger =>
            {
                self.deferred_departure = Some(input)
            }
            (None, Some((applicant, _)), Input::Leave | Input::Pause | Input::GatewayPause) => {
                applicant.request_exit(environment, ExitReason::Left)
            }
            (None, Some((applicant, _)), Input::Message { peer, message: Message::Admission(message) }) => {
                if let Some(ledger) = applicant.handle_message(environment, peer, message)
                    && let Some((applicant, contents)) = self.applicant.take()
                {
                    self.participant = Participant::new(environment, ledger, contents, Some(applicant.redemption));
                    if let Some(input) = self.deferred_departure.take() {
                        self.dispatch_input(input);
                    }
                }
            }
            (None, Some((applicant, _)), Input::Message { peer, .. }) => applicant.recent_peers.record_peer(peer),
            _ => {}
        }
    }

    /// Follows the wall clock, which a correction or a suspension of the machine moves against the monotonic one.
    pub fn set_unix_time(&mut self, unix_time: Duration) {
        self.environment.set_unix_time(unix_time);
    }

    /// How long the driver may postpone the next `Input::Tick`, so that an idle node is woken less often.
    pub fn get_max_tick_interval(&self) -> Duration {
        let is_follower = self.participant.as_ref().is_some_and(|role| role.is_follower(&self.environment));
        if is_follower { FOLLOWER_TICK_INTERVAL } else { TICK_INTERVAL }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.environment.outbox.poll_output()
    }

    pub fn get_ledger(&self) -> Option<&Ledger> {
        self.participant.as_ref().map(Participant::get_ledger)
    }

    /// Returns `None` without a pending pause, and while the node has no ledger.
    pub fn get_pause_phase(&self) -> Option<PausePhase> {
        self.participant.as_ref()?.get_pause_phase()
    }

    /// Returns the result of the last `Input::QueryLedgers`, once that has finished.
    pub fn get_ledger_query_result(&self) -> Option<&LedgerQueryResult> {
        self.participant.as_ref()?.get_ledger_query_result()
    }

    /// Makes this process register again. Once the ledger shows the returned `registration_count`, it has every entry
    /// that was committed before this call.
    pub fn request_read_barrier(&mut self) -> Option<u64> {
        self.participant.as_mut()?.request_read_barrier()
    }

    /// Returns a gateway's uncommitted charges. After `ExitReason::Fenced` or `Removed`, the driver finishes its requests,
    /// and sends these to the voters as `AdmissionMessage::FinalCharges`.
    pub fn sign_final_charges(&self) -> Vec<FinalCharges> {
        self.participant.iter().flat_map(|participant| participant.sign_final_charges(&self.environment)).collect()
    }

    /// A power loss leaves the ledger at this index or a later one.
    pub fn get_durable_index(&self) -> u64 {
        self.environment.ledger_log.durable_index
    }

    /// This node's copy of the version that the ledger names as saved.
    pub fn get_saved_state(&self) -> Option<(Version, StateId)> {
        self.participant.as_ref()?.get_saved_state()
    }

    /// The stage that a verified certificate assigns to the active member `peer`. If the certificate is not known yet,
    /// it is requested.
    pub fn verify_peer_stage(&mut self, peer: &PublicKey) -> Option<usize> {
        self.participant.as_ref()?.verify_peer_stage(&mut self.environment, peer)
    }

    pub fn get_status(&self) -> Status {
        let status = self.participant.as_ref().map(|participant| participant.get_status(&self.environment));
        let status = status.or_else(|| self.applicant.as_ref().map(|(applicant, _)| applicant.get_status()));
        let mut status = status.unwrap_or_default();
        if self.deferred_departure.is_some() {
            status.handover_wait_reason = Some(REJOIN_WAIT_REASON.to_owned());
            status.wait_reasons.insert(0, REJOIN_WAIT_REASON.to_owned());
        }
        let byte_count = self.downloads.get_received_byte_count();
        status.wait_reasons.extend(byte_count.map(|count| format!("copying the ledger: {} MiB received", count >> 20)));
        Status { rejected_message_count: self.environment.rejected_message_count, ..status }
    }
}
