//! Carries out what the recovery role needs from the feed and the replica, and replaces this node's history.

use std::time::Duration;

use super::Participant;
use crate::context::Environment;
use crate::feed::{EndorsedLedger, create_offer};
use crate::identity::PublicKey;
use crate::io::ExitReason;
use crate::ledger::Ledger;
use crate::ledger::recovery::{AcceptedLoss, Ancestry};
use crate::message::{LedgerReport, RecoveryMessage, Snapshot, SnapshotKind};
use crate::recovery::{CoordinatorContact, RecoveryOutcome};
use crate::status::LedgerQueryResult;

/// An election takes less time than this.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(5);

impl Participant {
    pub fn get_ledger_query_result(&self) -> Option<&LedgerQueryResult> {
        self.recovery.get_query_result()
    }

    /// Whether a restart that this node carries out has asked `peer` for its ledger.
    pub fn is_restart_source(&self, peer: &PublicKey) -> bool {
        self.recovery.is_ledger_source(peer)
    }

    pub(super) fn advance_recovery(&mut self, environment: &mut Environment) {
        // A fork stops the heartbeats that would show the loss of contact.
        let is_lost = self.fork.is_some()
            || environment.now - self.contact_time >= CONTACT_TIMEOUT + 2 * environment.timeout_margin;
        let contact = match (&self.coordinator, is_lost) {
            (Some(_), _) => CoordinatorContact::IsCoordinator,
            (None, true) => CoordinatorContact::Lost,
            (None, false) => CoordinatorContact::Connected,
        };
        let outcome = self.recovery.handle_tick(&mut self.process.get_context(environment), contact);
        self.handle_recovery_outcome(environment, outcome);
        self.install_successor(environment);
    }

    pub(super) fn handle_recovery_outcome(&mut self, environment: &mut Environment, outcome: Option<RecoveryOutcome>) {
        self.recovery.check_accepted_loss(&environment.public_key, &self.process.feed);
        match self.recovery.find_excluding_loss(self.get_ledger()) {
            Some(loss) => self.record_unconfirmed_proposals(environment, &loss.clone()),
            None => self.recovery.superseded.clear_unconfirmed_proposals(),
        }
        let context = &mut self.process.get_context(environment);
        match outcome {
            Some(RecoveryOutcome::RequestLedger { .. } | RecoveryOutcome::AdmissionLost)
                if self.recovery.exceeds_accepted_loss() => {}
            Some(RecoveryOutcome::SendReport { peer, version, named_ledger }) => {
                let retained_version = version.filter(|version| self.replica.retain_for_recovery(context, *version));
                let locked_entry = self.validator.find_locked_entry(context.ledger);
                let mut report = LedgerReport {
                    locked_entry,
                    retained_version,
                    is_loading_version: self.replica.is_loading_for_recovery(),
                    is_settled: self.validator.is_settled(),
                    ..self.recovery.create_report(context, &named_ledger)
                };
                report.is_halted |= self.fork.is_some();
                // A first voter at the genesis has no votes either, but knows only beside its key that it has had any.
                report.has_lost_votes = match context.ledger.index {
                    0 => self.validator.formation.find_start_time(context.environment, context.ledger).is_none(),
                    _ => context.environment.has_lost_votes,
                };
                self.recovery.add_verification_fields(context, &mut report);
                context.environment.send_public_message(peer, RecoveryMessage::Report(Box::new(report)));
            }
            Some(RecoveryOutcome::VerifyDraft { peer, draft }) => {
                let own_lock = self.validator.find_locked_entry(context.ledger);
                if let Some(signature) = self.recovery.countersign_draft(context, (&peer, &draft), own_lock.as_ref()) {
                    environment.send_public_message(peer, RecoveryMessage::Countersignature(signature));
                } else if let Some((source, index)) = draft.source {
                    self.process.feed.observe_peer_index(environment, source, index);
                }
            }
            Some(RecoveryOutcome::SendLedger { peer, is_archived }) => self.send_base(environment, peer, is_archived),
            Some(RecoveryOutcome::RequestLedger { peer, index }) => match context.ledger.find_member_id(&peer) {
                Some(_) => self.process.feed.observe_peer_index(environment, peer, index),
                None => self.request_ledger(environment, peer),
            },
            Some(RecoveryOutcome::RequestForkProof { peer }) if self.fork.is_none() => {
                self.request_ledger(environment, peer)
            }
            // The founders have named this node, and it has checked their conditions against its own ledger too.
            Some(RecoveryOutcome::InstallLedger(ledger)) => {
                (self.recovery.successor, self.recovery.has_sealed_successor) = (Some((*ledger).into()), true)
            }
            Some(RecoveryOutcome::AdmissionLost) => self.request_exit(environment, ExitReason::AdmissionLost),
            Some(RecoveryOutcome::RequestForkProof { .. }) | None => {}
        }
    }

    /// Lists what `loss` may have given up, because this node will not receive the ledger that could show it.
    pub(super) fn record_unconfirmed_proposals(&mut self, environment: &mut Environment, loss: &AcceptedLoss) {
        let (own, superseded) = (self.process.feed.get_ledger(), &mut self.recovery.superseded);
        if !superseded.has_listed_loss(loss) {
            let locked = self.validator.find_locked_entry(own).and_then(|it| it.apply_entry(environment, own));
            superseded.record_unconfirmed_proposals(environment, locked.as_ref().unwrap_or(own), loss);
        }
    }

    /// Sends the present or the archived ledger to the first voter of a restart.
    fn send_base(&mut self, environment: &mut Environment, peer: PublicKey, is_archived: bool) {
        let (ledger, endorsement, kind) = match self.recovery.superseded.get_archived_ledger() {
            Some(archived) if is_archived => (&archived.ledger, archived.endorsement.as_ref(), SnapshotKind::Archive),
            _ => (self.get_ledger(), self.process.feed.get_endorsement(), SnapshotKind::Restart),
        };
        match create_offer(ledger, kind) {
            Some(offer) => environment.send_public_message(peer, offer),
            None => environment
                .send_public_message(peer, RecoveryMessage::Ledger(Box::new(Snapshot::new(ledger, endorsement)))),
        }
    }

    /// Continues with a ledger of a later generation if that descends from this node's, or the loss is accepted.
    pub(super) fn replace_history(&mut self, environment: &mut Environment, endorsed: EndorsedLedger) {
        let generation_number = endorsed.ledger.get_generation_number();
        if self.recovery.successor.as_ref().is_none_or(|it| it.ledger.get_generation_number() < generation_number) {
            self.recovery.successor = Some(endorsed);
            self.recovery.has_sealed_successor = false;
            self.install_successor(environment);
        }
    }

    /// Waits until everything that the successor lacks is durable in the archive.
    fn install_successor(&mut self, environment: &mut Environment) {
        let Some(endorsed) = self.recovery.successor.take() else { return };
        let (feed, successor, is_own) = (&self.process.feed, &endorsed.ledger, self.recovery.has_sealed_successor);
        let (context, own) = (&mut self.process.get_context(environment), feed.get_ledger());
        if !is_own && !self.recovery.accept_successor(context, feed, successor) {
            return;
        }
        let has_entries = |ledger: &Ledger| successor.compare_history(&ledger.compute_id()) == Ancestry::Ancestor;
        // After a power loss, a committed entry may exist only as the validators' lock.
        let locked = self.validator.find_locked_entry(own).and_then(|it| it.apply_entry(environment, own));
        let (locked, is_ancestor) = (locked.filter(|it| !has_entries(it)), has_entries(own));
        let requires_archive = !is_ancestor || locked.is_some() || self.fork.is_some();
        if !self.validator.is_settled()
            || (requires_archive && !self.recovery.superseded.archive_ledger(environment, (feed, locked), successor))
        {
            self.recovery.successor = Some(endorsed);
            return;
        }
        if self.process.feed.install_ledger(environment, endorsed) {
            let (ledger, member_id) = (self.get_ledger(), self.process.member_id);
            // A repeated draw can give this identity the same `member_id` in another stage.
            if ledger.find_member_id(&environment.public_key) != Some(member_id)
                || ledger.get_member_stage(member_id) != Some(self.process.stage_index)
            {
                return self.request_exit(environment, ExitReason::AdmissionLost);
            }
            (self.coordinator, self.fork) = (None, None);
            self.recovery.clear_witnesses();
            // The new history may lack this process's registration, although no other has replaced it.
            self.is_registered &= self.process.get_context(environment).is_registered();
            self.address_book.clear();
            self.recovery.check_accepted_loss(&environment.public_key, &self.process.feed);
            if !is_ancestor {
                self.history_id = self.history_id.wrapping_add(1);
                self.serving.discard_history(&mut self.process.get_context(environment));
            }
            self.handle_ledger_change(environment);
            // Only an entry shows that a quorum holds the first ledger, and a forming run may have no other command.
            if is_own {
                self.request_read_barrier();
            }
        }
    }
}
