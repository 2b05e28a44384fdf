//! The caller's interface to a running member.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use bytes::Bytes;
use shapeshift_storage::FileSystem;
use tokio::sync::{mpsc, oneshot, watch};

use crate::member::{Member, Settings};
use crate::{ConsensusConfig, ConsensusError, Event, PeerId, StateMachine, Status, Witnessed};

/// The largest command that [`Consensus::propose`] accepts.
pub const MAX_COMMAND_BYTE_COUNT: usize = 4 << 20;
const INPUT_QUEUE_CAPACITY: usize = 4096;

/// A queued call on the handle.
pub(crate) enum Input {
    Message(PeerId, Bytes),
    Proposal(Bytes),
    Transfer(PeerId),
    VoterSurvey(BTreeSet<PeerId>),
}

/// A running member. No method blocks. Dropping the handle stops the member and waits for its thread.
#[derive(Debug)]
pub struct Consensus {
    inputs: mpsc::Sender<Input>,
    settings: watch::Sender<Settings>,
    status: watch::Receiver<Status>,
    stop_signal: Option<oneshot::Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl Consensus {
    /// Reads `file_system` and runs the member on a new thread, which calls `on_event`. `on_event` must not block.
    ///
    /// The stored commands are reported again first: an [`Event::Restored`], then the later [`Event::Committed`]s.
    pub fn start(
        config: ConsensusConfig,
        file_system: impl FileSystem,
        state_machine: impl StateMachine,
        on_event: impl Fn(Event) + Send + Sync + 'static,
    ) -> Result<Self, ConsensusError> {
        let (mut consensus, task) = Self::create_task(config, file_system, state_machine, on_event)?;
        let run_task = move || {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            match builder.enable_time().max_blocking_threads(1).thread_name("consensus-disk").build() {
                Ok(runtime) => runtime.block_on(task),
                Err(error) => tracing::error!(%error, "cannot create the consensus runtime"),
            }
        };
        let thread = thread::Builder::new().name("consensus".to_owned()).spawn(run_task);
        consensus.thread = Some(thread.map_err(ConsensusError::from_runtime_error)?);
        Ok(consensus)
    }

    /// Like [`start`](Self::start), but returns a task for the caller's tokio runtime, such as one with a paused clock.
    pub fn create_task(
        config: ConsensusConfig,
        file_system: impl FileSystem,
        state_machine: impl StateMachine,
        on_event: impl Fn(Event) + Send + Sync + 'static,
    ) -> Result<(Self, impl Future<Output = ()> + Send + 'static), ConsensusError> {
        config.validate()?;
        let (inputs, input_receiver) = mpsc::channel(INPUT_QUEUE_CAPACITY);
        let witnessed = Witnessed { index: config.witnessed_index, ..Witnessed::default() };
        let (settings, settings_receiver) = watch::channel(Settings { witnessed, ..Settings::default() });
        let (stop_signal, stop_receiver) = oneshot::channel();
        let (member, stored_log) = Member::open(
            config,
            file_system,
            Box::new(state_machine),
            Arc::new(on_event),
            input_receiver,
            settings_receiver,
        )?;
        let status = member.status.subscribe();
        let task = async move {
            tokio::select! {
                biased;
                _ = stop_receiver => {}
                () = member.run_sessions(stored_log) => {}
            }
        };
        Ok((Self { inputs, settings, status, stop_signal: Some(stop_signal), thread: None }, task))
    }

    /// Appends a command if this member leads. Otherwise, or under overload, the command is dropped.
    ///
    /// Only an [`Event::Committed`] confirms a proposal.
    pub fn propose(&self, command: Bytes) {
        if command.len() > MAX_COMMAND_BYTE_COUNT {
            tracing::error!(byte_count = command.len(), limit = MAX_COMMAND_BYTE_COUNT, "dropped an oversized command");
        } else {
            self.queue_input(Input::Proposal(command));
        }
    }

    /// Makes `successor` campaign at once, if this member leads and `successor` is a voter that has caught up.
    pub fn transfer_leadership(&self, successor: PeerId) {
        self.queue_input(Input::Transfer(successor));
    }

    /// Delivers the bytes of an [`Event::Send`]. The caller authenticates `peer` and checks that it may be a member.
    pub fn handle_message(&self, peer: PeerId, bytes: Bytes) {
        self.queue_input(Input::Message(peer, bytes));
    }

    /// Sets the desired voters. While this member leads a term up to `max_term`, it promotes each once it has caught up
    /// and removes all others. Another leader may have changed the voters before a later term.
    pub fn set_voters(&self, voters: BTreeSet<PeerId>, max_term: u64) {
        self.settings.send_modify(|settings| (settings.desired_voters, settings.max_voters_term) = (voters, max_term));
    }

    /// Asks `peers`, and the voters that they or this member name, for their membership. The caller repeats this for as
    /// long as it needs [`Event::Voters`].
    pub fn survey_voters(&self, peers: BTreeSet<PeerId>) {
        self.queue_input(Input::VoterSurvey(peers));
    }

    /// While `is_candidate` is false, this member still votes and follows, but neither leads nor campaigns.
    pub fn set_candidacy(&self, is_candidate: bool) {
        self.settings.send_modify(|settings| settings.is_candidacy_withdrawn = !is_candidate);
    }

    /// Withdraws the candidacy after `timeout`, until the next call. The member has its own thread, so it would otherwise
    /// keep leading for a caller that hangs.
    pub fn renew_candidacy(&self, timeout: Duration) {
        self.settings.send_modify(|settings| settings.candidacy_deadline = Some(tokio::time::Instant::now() + timeout));
    }

    /// Extends the time for which a follower waits for its leader, and a leader for its quorum.
    pub fn set_timeout_margin(&self, margin: Duration) {
        self.settings.send_modify(|settings| settings.timeout_margin = margin);
    }

    /// Records that `index` is committed in this generation. No vote goes to a candidate with a shorter log.
    pub fn set_witnessed_index(&self, index: u64) {
        self.settings.send_modify(|settings| settings.witnessed.index = settings.witnessed.index.max(index));
    }

    /// Records that an entry of `term` is committed, which is true of every term in which a leader was named.
    ///
    /// This member then follows no leader of a lower term and votes for no log that ends in one. The index alone does
    /// not exclude a deposed leader, whose log may be long but divergent.
    pub fn set_witnessed_term(&self, term: u64) {
        self.settings.send_modify(|settings| settings.witnessed.term = settings.witnessed.term.max(term));
    }

    /// Records that a quorum of witnesses, asked after this member started, knows of no index or term beyond those set.
    pub fn confirm_witness_quorum(&self) {
        self.settings.send_modify(|settings| settings.witnessed.has_quorum = true);
    }

    /// Returns the member's view of the group.
    pub fn get_status(&self) -> Status {
        self.status.borrow().clone()
    }

    /// Returns whether `peer` is a committed voter, or a voter whose answer to the inquiry is outstanding.
    pub fn is_known_voter(&self, peer: &PeerId) -> bool {
        let status = self.status.borrow();
        status.voters.contains(peer) || status.awaited_peers.contains(peer)
    }

    fn queue_input(&self, input: Input) {
        if self.inputs.try_send(input).is_err() {
            tracing::debug!(capacity = INPUT_QUEUE_CAPACITY, "dropped a consensus input: the queue is full or closed");
        }
    }
}

impl Drop for Consensus {
    fn drop(&mut self) {
        self.stop_signal.take();
        if self.thread.take().is_some_and(|thread| thread.join().is_err()) {
            tracing::error!("the consensus thread panicked");
        }
    }
}
