//! Keeps an unconfirmed recovery from replacing entries that may be confirmed.
//!
//! A recovery without a majority of some stage does not stop the previous generation. If its first voter fails, that
//! generation can continue for any time and delete the recovery's saved version. No user was told of an unconfirmed
//! recovery, so ignoring one loses nothing. The members that have promised can confirm it without the others.

use std::time::{Duration, Instant};

use super::Participant;
use crate::admission::is_responsible_for_recovery;
use crate::context::{Context, Environment};
use crate::feed::EndorsedLedger;
use crate::identity::PublicKey;
use crate::ledger::Ledger;
use crate::message::AdmissionMessage;

/// A deferred ledger is dropped this long after a peer has last sent it.
const RETENTION_DURATION: Duration = Duration::from_secs(60);

/// The authentic ledger of a later generation that this node has not installed.
pub(super) struct DeferredRecovery {
    endorsed: EndorsedLedger,
    sender: PublicKey,
    receipt_time: Instant,
}

impl DeferredRecovery {
    pub fn is_expired(&self, now: Instant) -> bool {
        now - self.receipt_time > RETENTION_DURATION
    }

    pub fn describe_conflict(&self, ledger: &Ledger) -> String {
        format!(
            "this node ignores generation {} of {}, whose recovery is unconfirmed and lacks entries that may be \
             confirmed; if this persists, `shapeshift propose recover --generation {}` with the voters of this node's \
             history makes that node follow it",
            self.endorsed.ledger.get_generation_number(),
            self.sender,
            ledger.get_generation_number() + 1
        )
    }
}

/// Whether `recovered` lacks an entry of `ledger` up to `index`.
fn lacks_entry(recovered: &Ledger, ledger: &Ledger, index: u64) -> bool {
    recovered.get_lineage().contains_history(&ledger.get_lineage().get_prefix(index)) == Some(false)
}

impl Participant {
    /// Whether `recovered` lacks an entry that this process has confirmed, or whose confirmation its ledger records.
    fn lacks_confirmed_entry(&self, recovered: &Ledger) -> bool {
        let ledger = self.get_ledger();
        lacks_entry(recovered, ledger, ledger.get_retired_index().max(self.confirmer.quorum_index))
    }

    /// Whether this node may install `recovered` only once its recovery is confirmed.
    pub(super) fn must_defer_recovery(&self, environment: &Environment, recovered: &Ledger) -> bool {
        let ledger = self.get_ledger();
        if ledger.compare_generation(recovered.index).is_ge()
            || !recovered.has_unconfirmed_recovery()
            || self.fork.is_some()
        {
            return false;
        }
        // The confirmation needs the members that have promised, so a possible loss does not suffice for them.
        let has_promised = environment.promised_generation >= Some(ledger.get_generation_number())
            && recovered.find_member_id(&environment.public_key).is_some_and(|id| recovered.admission.is_active(id));
        self.lacks_confirmed_entry(recovered)
            || (!has_promised && lacks_entry(recovered, ledger, ledger.index) && recovered.lacks_majority_of(ledger))
    }

    pub(super) fn defer_recovery(&mut self, now: Instant, sender: PublicKey, endorsed: EndorsedLedger) {
        self.admission.exclude_from_survey(self.process.feed.get_ledger(), &sender);
        self.deferred_recovery = Some(DeferredRecovery { endorsed, sender, receipt_time: now });
    }

    /// Installs the deferred ledger if `message` shows that the founders recover from it, and this node has no
    /// coordinator. The node may have the last copy of its stage. It keeps a confirmed entry unless it has that copy.
    pub(super) fn install_deferred_recovery(
        &mut self,
        environment: &mut Environment,
        peer: PublicKey,
        message: &AdmissionMessage,
    ) {
        let AdmissionMessage::RetentionRequest { proposal, version, .. } = message else { return };
        let Some(recovered) = self.deferred_recovery.as_ref().map(|deferred| &deferred.endorsed.ledger) else { return };
        let context = Context { ledger: recovered, ..self.process.get_context(environment) };
        // A suspension stops the heartbeats that would show the loss of contact.
        let lacks_coordinator = self.admission.is_generation_suspended(self.get_ledger(), context.now)
            || !self.group.has_coordinator_contact(context.now);
        let is_chosen = lacks_coordinator
            && recovered.find_member_id(&peer).is_some_and(|id| is_responsible_for_recovery(&context, id, proposal));
        if is_chosen
            && (!self.lacks_confirmed_entry(recovered)
                || version
                    .is_none_or(|it| self.replica.retain_for_recovery(&mut self.process.get_context(environment), it)))
            && let Some(deferred) = self.deferred_recovery.take()
        {
            self.install_ledger(environment, deferred.endorsed);
        }
    }
}
