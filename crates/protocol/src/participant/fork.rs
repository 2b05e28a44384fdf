//! What a node does once it has seen two committed histories, which takes more old disks than a restart tolerates.
//!
//! It keeps its ledger and its stage, stops training and serving, and shows the proof to its peers, who then stop too.
//! Only a founders' recovery ends this state.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use super::Participant;
use crate::context::{Context, Environment};
use crate::event::Event;
use crate::identity::PublicKey;
use crate::io::StoredContents;
use crate::ledger::{Ledger, MemberId};
use crate::message::{FeedMessage, Message, Snapshot};
use crate::status::Status;
use crate::stored_records::{CHECKED_AT_START, RecordError};

const FORK_LOG_NAME: &str = "fork.log";
const NOTICE_INTERVAL: Duration = Duration::from_secs(1);
const NOTIFIED_VOTER_COUNT: usize = 3;

/// The history that conflicts with this node's ledger.
#[derive(Serialize, Deserialize)]
pub(crate) struct ForkRecord {
    generation_number: u64,
    /// `None` if only entries of that history are known.
    saved_step: Option<u64>,
    /// `None` if it came from this node's own consensus member.
    snapshot: Option<Snapshot>,
}

pub(crate) fn read_stored_fork(contents: &StoredContents) -> Result<Option<ForkRecord>, RecordError> {
    Ok(contents.read_records::<ForkRecord, _>(FORK_LOG_NAME)?.pop())
}

pub(super) struct Fork {
    record: ForkRecord,
    /// The members that have sent a control message since the last notice, and so have not stopped.
    running_peers: BTreeSet<MemberId>,
    notice_time: Option<Instant>,
}

impl Fork {
    fn new(record: ForkRecord) -> Self {
        Self { record, running_peers: BTreeSet::new(), notice_time: None }
    }

    /// Returns the fork that an earlier process found, unless `ledger` follows a later recovery.
    pub fn load_unresolved(contents: &StoredContents, ledger: &Ledger) -> Option<Self> {
        let record = read_stored_fork(contents).expect(CHECKED_AT_START);
        record.filter(|record| record.generation_number == ledger.get_generation_number()).map(Self::new)
    }

    pub fn send_notices(&mut self, context: &mut Context) {
        if self.notice_time.is_some_and(|time| context.now - time < NOTICE_INTERVAL) {
            return;
        }
        self.notice_time = Some(context.now);
        let voters = context.ledger.replicas[0].iter().copied().filter(|voter| *voter != context.member_id);
        self.running_peers.extend(voters.choose_multiple(&mut context.environment.rng, NOTIFIED_VOTER_COUNT));
        let generation_number = self.record.generation_number;
        for recipient in std::mem::take(&mut self.running_peers) {
            context.send(recipient, Message::Feed(FeedMessage::ForkNotice { generation_number }));
        }
    }

    pub fn describe_activity(&self, status: &mut Status) {
        "stopped: the ledger has forked".clone_into(&mut status.activity);
        status.coordinator = None;
        let other_step = self.record.saved_step.map(|step| format!(", which has step {step}")).unwrap_or_default();
        status.wait_reasons = vec![format!(
            "the ledger has forked: this node's history, with saved step {}, conflicts with another{other_step}; the \
             run is stopped until the founders choose one with `shapeshift propose recover`, naming first a voter \
             that holds it",
            status.saved_step
        )];
    }
}

impl Participant {
    /// Stops this node, because a committed history conflicts with its own. `other` is its ledger, if known.
    pub(super) fn record_fork(
        &mut self,
        environment: &mut Environment,
        other: Option<&Ledger>,
        snapshot: Option<Snapshot>,
    ) {
        if self.fork.is_none() {
            let ledger = self.get_ledger();
            let (saved, other_saved) = (ledger.get_saved_position(), other.and_then(Ledger::get_saved_position));
            let (generation_number, saved_step) = (ledger.get_generation_number(), other.map(Ledger::get_saved_step));
            let record = ForkRecord { generation_number, saved_step, snapshot };
            environment.store_record(FORK_LOG_NAME, &record);
            environment.emit_event(Event::ForkDetected { saved, other_saved });
            (self.fork, self.coordinator, self.witness_survey) = (Some(Fork::new(record)), None, None);
            self.group.announcements.set_consensus_leader(&self.process.get_context(environment), None);
        }
    }

    /// Handles every message but those of admission, which carries the recovery, while this node is stopped.
    pub(super) fn handle_message_after_fork(
        &mut self,
        environment: &mut Environment,
        (peer, sender): (PublicKey, MemberId),
        message: Message,
    ) {
        let Some(fork) = &mut self.fork else { return };
        match message {
            Message::Control(_) => fork.running_peers.extend([sender]),
            // One of the two ledgers conflicts with the peer's, or the peer installs the first.
            Message::Feed(FeedMessage::SnapshotRequest) => {
                self.process.feed.answer_request(environment, peer, None);
                if let Some(snapshot) = fork.record.snapshot.clone() {
                    environment.send_public_message(peer, FeedMessage::Snapshot(Box::new(snapshot)));
                }
            }
            Message::Feed(message @ (FeedMessage::Snapshot(_) | FeedMessage::ForkNotice { .. })) => {
                self.handle_feed_message(environment, peer, sender, message);
            }
            _ => {}
        }
    }

    /// Asks for the proof, or sends the ledger of the recovery that has resolved the fork.
    pub(super) fn handle_fork_notice(
        &mut self,
        environment: &mut Environment,
        peer: PublicKey,
        generation_number: u64,
    ) {
        if generation_number < self.get_ledger().get_generation_number() {
            self.process.feed.answer_request(environment, peer, None);
        } else if self.fork.is_none() {
            environment.send_public_message(peer, FeedMessage::SnapshotRequest);
        }
    }
}
