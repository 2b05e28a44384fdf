//! What a node does once it has seen two committed histories of one generation.
//!
//! Two restarts halt it at once. Otherwise Raft has lost entries, which it may do until they are confirmed.
//! If only one has confirmed entries after the split, the nodes of the other set theirs aside and follow it. If both may
//! have, which takes more old disks than a restart tolerates, a node keeps its ledger and its stage, stops training and
//! serving, and shows the proof to its peers, who then stop too. Only a founders' recovery ends that state.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use super::Participant;
use crate::context::{Context, Environment};
use crate::event::Event;
use crate::feed::{EndorsedLedger, create_offer};
use crate::identity::PublicKey;
use crate::io::StoredContents;
use crate::ledger::{Ledger, MemberId};
use crate::message::{AdmissionMessage, Endorsement, FeedMessage, Message, Snapshot, SnapshotKind};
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
    Ok(contents.read_records(FORK_LOG_NAME)?.pop())
}

/// The state of a node that a fork has stopped.
pub(super) struct Fork {
    /// Present once the whole run has to stop. Until then this node may still set its history aside.
    record: Option<ForkRecord>,
    /// The message that replaces the snapshot of `record`, if that is large.
    offer: OnceCell<Option<AdmissionMessage>>,
    /// The members that have sent a control message since the last notice, and so have not stopped.
    running_peers: BTreeSet<MemberId>,
    notice_time: Option<Instant>,
}

impl Fork {
    fn new(record: Option<ForkRecord>) -> Self {
        Self { record, offer: OnceCell::new(), running_peers: BTreeSet::new(), notice_time: None }
    }

    /// Returns the fork that an earlier process found, unless `ledger` follows a later recovery.
    pub fn load_unresolved(contents: &StoredContents, ledger: &Ledger) -> Option<Self> {
        let record = read_stored_fork(contents).expect(CHECKED_AT_START);
        record
            .filter(|record| record.generation_number == ledger.get_generation_number())
            .map(|record| Self::new(Some(record)))
    }

    pub fn send_notices(&mut self, context: &mut Context) {
        if self.notice_time.is_some_and(|time| context.now - time < NOTICE_INTERVAL) {
            return;
        }
        self.notice_time = Some(context.now);
        let own_id = context.member_id;
        let voters = context.ledger.get_voter_ids().filter(move |voter| *voter != own_id);
        if self.record.is_none() {
            // The survey needs the other history's present ledger.
            let voter = voters.clone().choose(&mut context.environment.rng);
            voter.into_iter().for_each(|id| context.send(id, Message::Feed(FeedMessage::SnapshotRequest)));
        }
        let Some(ForkRecord { generation_number, .. }) = self.record else { return };
        self.running_peers.extend(voters.choose_multiple(&mut context.environment.rng, NOTIFIED_VOTER_COUNT));
        for recipient in std::mem::take(&mut self.running_peers) {
            context.send(recipient, Message::Feed(FeedMessage::ForkNotice { generation_number }));
        }
    }

    pub fn describe_activity(&self, status: &mut Status) {
        "stopped: the ledger has forked".clone_into(&mut status.activity);
        status.coordinator = None;
        let Some(record) = &self.record else {
            status.wait_reasons = vec![format!(
                "this node's history, with saved step {}, conflicts with the run's; it follows the run once enough \
                 replicas have shown that its own entries were never confirmed",
                status.saved_step
            )];
            return;
        };
        let other_step = record.saved_step.map(|step| format!(", which has step {step}")).unwrap_or_default();
        status.wait_reasons = vec![format!(
            "the ledger has forked: this node's history, with saved step {}, conflicts with another{other_step}; the \
             run is stopped until the founders choose one with `shapeshift propose recover`",
            status.saved_step
        )];
    }
}

impl Participant {
    fn has_recorded_fork(&self) -> bool {
        self.fork.as_ref().is_some_and(|fork| fork.record.is_some())
    }

    /// Stops this node alone, because its history cannot continue.
    pub(super) fn stop_at_fork(&mut self, environment: &mut Environment) {
        if self.fork.is_none() {
            (self.fork, self.coordinator) = (Some(Fork::new(None)), None);
            self.group.announcements.set_consensus_leader(&self.process.get_context(environment), None);
        }
    }

    /// Stops this node across restarts, and through its notices the run.
    pub(super) fn record_fork(&mut self, environment: &mut Environment, other: EndorsedLedger) {
        if !self.has_recorded_fork() {
            let ledger = self.get_ledger();
            let (saved, other_saved) = (ledger.get_saved_position(), other.ledger.get_saved_position());
            let (generation_number, saved_step) = (ledger.get_generation_number(), Some(other.ledger.get_saved_step()));
            let snapshot = other.endorsement.map(|endorsement| Snapshot::new(&other.ledger, endorsement));
            let record = ForkRecord { generation_number, saved_step, snapshot };
            environment.store_record(FORK_LOG_NAME, &record);
            environment.emit_event(Event::ForkDetected { saved, other_saved });
            self.stop_at_fork(environment);
            self.fork = Some(Fork::new(Some(record)));
        }
    }

    /// Handles every message but those of admission and recovery while this node is stopped.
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
                if let Some(snapshot) = fork.record.as_ref().and_then(|record| record.snapshot.clone()) {
                    let decode_offer = || create_offer(&Ledger::from_bytes(&snapshot.bytes).ok()?, SnapshotKind::Fork);
                    match fork.offer.get_or_init(decode_offer).clone() {
                        Some(offer) => environment.send_public_message(peer, offer),
                        None => environment.send_public_message(peer, FeedMessage::Snapshot(Box::new(snapshot))),
                    }
                }
            }
            Message::Feed(message @ (FeedMessage::Snapshot(_) | FeedMessage::ForkNotice { .. })) => {
                self.handle_feed_message(environment, peer, sender, message);
            }
            _ => {}
        }
    }

    /// Returns the segments and the endorsement of the ledger that `kind` names.
    pub fn encode_snapshot(
        &mut self,
        environment: &Environment,
        kind: SnapshotKind,
    ) -> Option<(Vec<Bytes>, Endorsement)> {
        if kind == SnapshotKind::Archive {
            let archived = self.recovery.superseded.get_archived_ledger()?;
            return Some((archived.ledger.to_segments(), archived.endorsement.clone()?));
        }
        if kind == SnapshotKind::Fork {
            let Snapshot { bytes, endorsement } = self.fork.as_ref()?.record.as_ref()?.snapshot.clone()?;
            return Some((vec![bytes], endorsement));
        }
        Some((self.get_ledger().to_segments(), self.process.feed.get_endorsement(environment)?))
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
        } else if !self.has_recorded_fork() {
            environment.send_public_message(peer, FeedMessage::SnapshotRequest);
        }
    }
}
