//! What a node does once it has seen two committed histories of one generation.
//!
//! That takes two restarts of one generation, or more faulty validators and old disks than the committee tolerates. The
//! node keeps its ledger and its stage, stops voting, training and serving, and shows the proof to its peers, who then
//! stop too. Only a founders' recovery ends that state.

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
use crate::recovery::exceeds_fault_tolerance;
use crate::status::{HALTED_ACTIVITY, Status};
use crate::stored_records::{CHECKED_AT_START, RecordError};

const FORK_LOG_NAME: &str = "halt.log";
const NOTICE_INTERVAL: Duration = Duration::from_secs(1);
const NOTIFIED_VOTER_COUNT: usize = 3;

/// The history that conflicts with this node's ledger.
#[derive(Serialize, Deserialize)]
pub(crate) struct ForkRecord {
    generation_number: u64,
    saved_step: u64,
    snapshot: Snapshot,
}

pub(crate) fn read_stored_fork(contents: &StoredContents) -> Result<Option<ForkRecord>, RecordError> {
    Ok(contents.read_records(FORK_LOG_NAME)?.pop())
}

/// The state of a node that a fork has stopped.
pub(super) struct Fork {
    record: ForkRecord,
    /// The message that replaces the snapshot of `record`, if that is large.
    offer: OnceCell<Option<AdmissionMessage>>,
    /// The members that have sent a control message or a vote since the last notice, and so have not stopped.
    running_peers: BTreeSet<MemberId>,
    notice_time: Option<Instant>,
}

impl Fork {
    fn new(record: ForkRecord) -> Self {
        Self { record, offer: OnceCell::new(), running_peers: BTreeSet::new(), notice_time: None }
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
        let own_id = context.member_id;
        let voters = context.ledger.get_voter_ids().filter(move |voter| *voter != own_id);
        let generation_number = self.record.generation_number;
        self.running_peers.extend(voters.choose_multiple(&mut context.environment.rng, NOTIFIED_VOTER_COUNT));
        for recipient in std::mem::take(&mut self.running_peers) {
            context.send(recipient, Message::Feed(FeedMessage::ForkNotice { generation_number }));
        }
    }

    pub fn describe_activity(&self, status: &mut Status) {
        HALTED_ACTIVITY.clone_into(&mut status.activity);
        status.coordinator = None;
        status.wait_reasons = vec![format!(
            "the ledger has forked: this node's history, with saved step {}, conflicts with another, which has step {}; \
             the run is stopped until the founders choose one with `shapeshift propose recover --accept-loss`",
            status.saved_step, self.record.saved_step
        )];
    }
}

impl Participant {
    /// Returns the ledger in `snapshot`, which this node's validators have not signed, if it still proves a fork.
    ///
    /// It does if it has ratified another committee than this node's ledger, or if more validators show such a ledger than
    /// may lie. A fork without such a ratification can verify this node's ledger, and stops by itself.
    pub(super) fn verify_fork(
        &mut self,
        environment: &Environment,
        peer: PublicKey,
        snapshot: Snapshot,
    ) -> Option<EndorsedLedger> {
        let (feed, own) = (&self.process.feed, self.process.feed.get_ledger());
        let ledger = Ledger::from_bytes(&snapshot.bytes).ok()?;
        // First voters that have lost all their files must not stop the run with an empty history.
        if (ledger.saved.is_none() && own.saved.is_some())
            || (own.awaits_upgrade() || ledger.awaits_upgrade())
            || (ledger.get_run_id(), &ledger.restart_seal) != (own.get_run_id(), &own.restart_seal)
            || !feed.conflicts_with(&ledger)
        {
            return None;
        }
        let witnesses = &mut self.recovery.fork_witnesses;
        witnesses.extend(own.find_member_id(&peer).filter(|id| own.is_validator(*id)).map(|_| peer));
        let has_rival_ratification = || {
            own.verify_ratifications(Some(&ledger)).is_none()
                && snapshot.verify(environment, &ledger, own.get_run_id(), None).is_ok()
        };
        (exceeds_fault_tolerance(own, &*witnesses) || has_rival_ratification())
            .then_some(EndorsedLedger { ledger, endorsement: snapshot.endorsement })
    }

    /// Stops this node across restarts, and through its notices the run.
    pub(super) fn record_fork(&mut self, environment: &mut Environment, other: EndorsedLedger) {
        if self.fork.is_some() {
            return;
        }
        let ledger = self.get_ledger();
        let (saved, other_saved) = (ledger.get_saved_position(), other.ledger.get_saved_position());
        let (generation_number, saved_step) = (ledger.get_generation_number(), other.ledger.get_saved_step());
        let snapshot = Snapshot::new(&other.ledger, other.endorsement.as_ref());
        let record = ForkRecord { generation_number, saved_step, snapshot };
        environment.store_record(FORK_LOG_NAME, &record);
        environment.emit_event(Event::ForkDetected { saved, other_saved });
        (self.fork, self.coordinator) = (Some(Fork::new(record)), None);
        self.group.announcements.set_consensus_leader(&self.process.get_context(environment), None);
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
            Message::Control(_) | Message::Consensus(_) => fork.running_peers.extend([sender]),
            // One of the two ledgers conflicts with the peer's, or the peer installs the first.
            Message::Feed(FeedMessage::SnapshotRequest) => {
                self.process.feed.answer_request(environment, peer, None);
                let snapshot = &fork.record.snapshot;
                let decode_offer = || create_offer(&Ledger::from_bytes(&snapshot.bytes).ok()?, SnapshotKind::Fork);
                match fork.offer.get_or_init(decode_offer).clone() {
                    Some(offer) => environment.send_public_message(peer, offer),
                    None => environment.send_public_message(peer, FeedMessage::Snapshot(Box::new(snapshot.clone()))),
                }
            }
            Message::Feed(message @ (FeedMessage::Snapshot(_) | FeedMessage::ForkNotice { .. })) => {
                self.handle_feed_message(environment, peer, message);
            }
            _ => {}
        }
    }

    /// Returns the segments and the endorsement of the ledger that `kind` names.
    pub fn encode_snapshot(&self, kind: SnapshotKind) -> Option<(Vec<Bytes>, Option<Endorsement>)> {
        let feed = &self.process.feed;
        match kind {
            SnapshotKind::Archive => {
                let archived = self.recovery.superseded.get_archived_ledger()?;
                Some((archived.ledger.to_segments(), archived.endorsement.clone()))
            }
            SnapshotKind::Fork => {
                let Snapshot { bytes, endorsement } = self.fork.as_ref()?.record.snapshot.clone();
                Some((vec![bytes], endorsement))
            }
            _ if kind != SnapshotKind::Restart && !feed.is_relayable() => None,
            _ => Some((feed.get_ledger().to_segments(), feed.get_endorsement().cloned())),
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
