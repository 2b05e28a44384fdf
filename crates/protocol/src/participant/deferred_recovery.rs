//! Keeps an unconfirmed recovery from replacing entries that may be confirmed.
//!
//! A recovery without a majority of some stage does not stop the previous generation. If its first voter fails, that
//! generation can continue for any time and delete the recovery's saved version. No user was told of an unconfirmed
//! recovery, so ignoring one loses nothing. The members that have promised can confirm it without the others.
//!
//! A confirmed recovery may replace confirmed entries, but only while every stage has a running holder of its saved
//! version. Otherwise the run would give up its only complete model.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;

use super::Participant;
use crate::admission::is_responsible_for_recovery;
use crate::context::{Context, Environment};
use crate::feed::EndorsedLedger;
use crate::identity::PublicKey;
use crate::ledger::Ledger;
use crate::message::AdmissionMessage;
use crate::version::Version;

/// A deferred ledger is dropped this long after a peer has last sent it.
const RETENTION_DURATION: Duration = Duration::from_secs(60);
/// The number of each stage's replicas that are asked for the saved version at each receipt of a deferred ledger.
const HOLDER_REQUEST_COUNT: usize = 2;
/// A holder counts as running for this long after its answer.
const ANSWER_LIFETIME: Duration = Duration::from_secs(15);

/// The authentic ledger of a later generation that this node has not installed.
pub(super) struct DeferredRecovery {
    endorsed: EndorsedLedger,
    sender: PublicKey,
    receipt_time: Instant,
    /// When each member of `endorsed` has last answered from its generation, and the version that it has attested.
    answers: BTreeMap<PublicKey, (Instant, Version)>,
}

impl DeferredRecovery {
    pub fn is_expired(&self, now: Instant) -> bool {
        now - self.receipt_time > RETENTION_DURATION
    }

    pub fn describe_conflict(&self, ledger: &Ledger) -> String {
        let (cause, alternative) = if self.endorsed.ledger.has_unconfirmed_recovery() {
            let alternative = format!(
                ", or `shapeshift propose recover --generation {}` with the voters of this node's history",
                ledger.get_generation_number() + 1
            );
            ("is unconfirmed", alternative)
        } else {
            // A second confirmed recovery with the same generation number would be a fork.
            ("has no running holder of some stage", String::new())
        };
        format!(
            "this node ignores generation {} of {}, which {cause} and lacks entries that may be confirmed; if this \
             persists, use `shapeshift propose remove` on that generation's voters{alternative}",
            self.endorsed.ledger.get_generation_number(),
            self.sender
        )
    }
}

/// Whether `recovered` lacks an entry of `ledger` up to `index`.
fn lacks_entry(recovered: &Ledger, ledger: &Ledger, index: u64) -> bool {
    recovered.get_lineage().contains_history(&ledger.get_lineage().get_prefix(index)) == Some(false)
}

/// Returns the stages of which `recovered` has another saved version than `ledger`.
fn list_replaced_stages<'a>(recovered: &'a Ledger, ledger: &'a Ledger) -> impl Iterator<Item = usize> + 'a {
    (0..recovered.get_stage_count()).filter(|stage_index| {
        let [digest, own_digest] = [&*recovered, &*ledger].map(|it| Some(it.get_saved_version(*stage_index)?.digest));
        digest.is_some() && digest != own_digest
    })
}

impl Participant {
    /// Whether `recovered` lacks an entry that this process has confirmed, or whose confirmation its ledger records.
    fn lacks_confirmed_entry(&self, recovered: &Ledger) -> bool {
        let ledger = self.get_ledger();
        lacks_entry(recovered, ledger, ledger.get_retired_index().max(self.confirmer.quorum_index))
    }

    /// Whether this node may install `recovered` only once its recovery is confirmed and its holders have answered.
    pub(super) fn must_defer_recovery(&self, environment: &Environment, sender: PublicKey, recovered: &Ledger) -> bool {
        let ledger = self.get_ledger();
        if ledger.compare_generation(recovered.index).is_ge() || self.fork.is_some() {
            return false;
        }
        if !recovered.has_unconfirmed_recovery() {
            // A further save shows running holders, even if this node cannot reach them.
            let has_saved = self.deferred_recovery.as_ref().is_some_and(|previous| {
                previous.sender == sender
                    && previous.endorsed.ledger.get_saved_position() < recovered.get_saved_position()
            });
            // A restarted process does not know which entries are confirmed, and a set need not have changed.
            let has_later_entry = lacks_entry(recovered, ledger, ledger.index);
            // The generation may be waiting for this copy.
            let saved_version = recovered.get_saved_version(self.process.stage_index);
            let is_holder = saved_version.is_some_and(|version| self.replica.has_archived_version(version));
            return !has_saved
                && !is_holder
                && (has_later_entry || self.lacks_confirmed_entry(recovered))
                && list_replaced_stages(recovered, ledger).next().is_some();
        }
        // The confirmation needs the members that have promised, so a possible loss does not suffice for them.
        let has_promised = environment.promised_generation >= Some(ledger.get_generation_number())
            && recovered.find_member_id(&environment.public_key).is_some_and(|id| recovered.admission.is_active(id));
        self.lacks_confirmed_entry(recovered)
            || (!has_promised && lacks_entry(recovered, ledger, ledger.index) && recovered.lacks_majority_of(ledger))
    }

    pub(super) fn defer_recovery(
        &mut self,
        environment: &mut Environment,
        sender: PublicKey,
        endorsed: EndorsedLedger,
    ) {
        let (ledger, recovered) = (self.process.feed.get_ledger(), &endorsed.ledger);
        self.admission.exclude_from_survey(ledger, &sender);
        for stage_index in list_replaced_stages(recovered, ledger).filter(|_| !recovered.has_unconfirmed_recovery()) {
            let Some(version) = recovered.get_saved_version(stage_index) else { continue };
            let request = AdmissionMessage::HolderRequest(version);
            let holders = recovered.replicas[stage_index].iter().filter(|id| recovered.is_live(**id));
            for member_id in holders.choose_multiple(&mut environment.rng, HOLDER_REQUEST_COUNT) {
                let member = &recovered.members[member_id];
                let own_record = ledger.find_member_id(&member.public_key).map(|id| &ledger.members[&id]);
                if own_record.is_none_or(|own| own.registration_count < member.registration_count) {
                    environment.outbox.set_addresses(member.public_key, member.addresses.clone());
                }
                environment.send_public_message(member.public_key, request.clone());
            }
        }
        let answers = self.deferred_recovery.take().map(|previous| previous.answers).unwrap_or_default();
        self.deferred_recovery = Some(DeferredRecovery { endorsed, sender, receipt_time: environment.now, answers });
    }

    /// Attests `requested_version`, or the saved version if that is later.
    pub(super) fn answer_holder_request(
        &mut self,
        environment: &mut Environment,
        peer: PublicKey,
        requested_version: Version,
    ) {
        let context = &mut self.process.get_context(environment);
        let ledger = context.ledger;
        let Some(requester) = ledger.find_member_id(&peer) else { return };
        let saved_version = ledger.get_saved_version(context.stage_index);
        let version =
            saved_version.filter(|saved| saved.position > requested_version.position).unwrap_or(requested_version);
        if self.replica.verify_held_version(context, version) {
            context.send(requester, AdmissionMessage::HolderReply { ledger_index: ledger.index, version }.into());
        }
    }

    /// Installs a deferred ledger whose recovery is confirmed, once a holder of each stage has attested its saved
    /// version or a later one.
    pub(super) fn record_holder_reply(
        &mut self,
        environment: &mut Environment,
        peer: PublicKey,
        index: u64,
        version: Version,
    ) {
        let Some(DeferredRecovery { endorsed, answers, .. }) = &mut self.deferred_recovery else { return };
        let recovered = &endorsed.ledger;
        if recovered.find_member_id(&peer).is_none() || recovered.compare_generation(index).is_ne() {
            return;
        }
        answers.insert(peer, (environment.now, version));
        let ledger = self.process.feed.get_ledger();
        let is_removed = |peer| ledger.find_member_id(&peer).is_some_and(|id| ledger.admission.is_removed(id));
        answers.retain(|peer, (time, _)| environment.now - *time < ANSWER_LIFETIME && !is_removed(*peer));
        let has_holder = |stage_index: usize| {
            let holders = recovered.replicas[stage_index].iter().filter(|id| recovered.is_live(**id));
            holders.filter_map(|id| answers.get(&recovered.members[id].public_key)).any(|(_, held)| {
                recovered
                    .get_saved_version(stage_index)
                    .is_some_and(|saved| *held == saved || held.position > saved.position)
            })
        };
        if !recovered.has_unconfirmed_recovery()
            && list_replaced_stages(recovered, ledger).all(has_holder)
            && let Some(deferred) = self.deferred_recovery.take()
        {
            self.install_ledger(environment, deferred.endorsed);
        }
    }

    /// Installs the deferred ledger if `message` shows that the founders recover from it, and this node has no
    /// coordinator. The node may have the last copy of its stage. It keeps a confirmed entry unless it has that copy,
    /// or a checkpoint that the deferred ledger lists.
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
                || self.replica.has_checkpoint_of(recovered, self.process.stage_index)
                || version
                    .is_none_or(|it| self.replica.retain_for_recovery(&mut self.process.get_context(environment), it)))
            && let Some(deferred) = self.deferred_recovery.take()
        {
            self.install_ledger(environment, deferred.endorsed);
        }
    }
}
