//! How validators verify the first ledger of a restart, so that its first voter can neither omit nor forge an entry.
//!
//! Each promise states where its signer has stopped voting. A validator that holds the restart's base checks that a quorum
//! of those statements lies within it, computes the first ledger itself, and countersigns the seal. A quorum shares `f + 1`
//! validators with every commit, so that many hold the base or its last entry as their lock.

use super::RecoveryRole;
use crate::context::{Context, Environment};
use crate::identity::{PublicKey, Signature};
use crate::ledger::admission::Proposal;
use crate::ledger::{Ledger, MemberId};
use crate::message::{FinalState, LedgerReport, LedgerStateId, LockedEntry, RestartDraft};

const FINAL_STATE_DOMAIN: &str = "shapeshift restart final state v1";

/// A node's ledger and the ledgers after up to two locked entries, each with the rank of its entry.
type LedgerChain = Vec<(Ledger, (u64, u32))>;

impl FinalState {
    fn verify_signature(&self, restart: &Proposal) -> bool {
        let content = (restart.run_id, &restart.terms, self.state, self.lock);
        self.signer.verify(FINAL_STATE_DOMAIN, &content, &self.signature)
    }

    /// Whether `chain` has every entry that may be committed with the signer's precommit.
    fn is_within_chain(&self, chain: &LedgerChain) -> bool {
        let Some(index) = chain.iter().position(|(ledger, _)| LedgerStateId::from_ledger(ledger) == self.state) else {
            return self.state.index < chain[0].0.index;
        };
        self.lock.is_none_or(|(state, rank)| {
            chain.get(index + 1).is_some_and(|next| LedgerStateId::from_ledger(&next.0) == state || rank < next.1)
        })
    }
}

impl RestartDraft {
    /// Returns the chain from `own` to the base, through `own_lock`, the draft's locked entry, both or neither.
    fn find_chain(
        &self,
        environment: &Environment,
        own: &Ledger,
        own_lock: Option<&LockedEntry>,
    ) -> Option<LedgerChain> {
        let offered_lock = self.locked_entry.as_ref();
        [[None, None], [None, offered_lock], [own_lock, None], [own_lock, offered_lock]].into_iter().find_map(|locks| {
            let mut chain = vec![(own.clone(), (0, 0))];
            for locked in locks.into_iter().flatten() {
                chain.push((locked.apply_entry(environment, &chain.last()?.0)?, locked.get_rank()));
            }
            (chain.last()?.0.compute_state_digest() == self.base_digest).then_some(chain)
        })
    }

    /// Whether a quorum of each committee in `chain` has stopped within it.
    fn rules_out_later_entries(&self, restart: &Proposal, chain: &LedgerChain) -> bool {
        chain.iter().all(|(ledger, _)| {
            let has_stopped = |member_id: MemberId| {
                let final_state =
                    self.final_states.iter().find(|it| it.signer == ledger.members[&member_id].public_key);
                self.answered_ids.contains(&member_id)
                    && final_state.is_some_and(|it| it.is_within_chain(chain) && it.verify_signature(restart))
            };
            ledger.rules_out_later_entries(has_stopped)
        })
    }
}

impl RecoveryRole {
    /// Adds what the first voter of a verified restart needs. `report` is otherwise complete.
    pub fn add_verification_fields(&self, context: &Context, report: &mut LedgerReport) {
        let (ledger, environment) = (context.ledger, &*context.environment);
        let restart = self.suspension.get_lease(ledger, context.now);
        let Some(restart) = restart.filter(|it| it.get_verifying_committee().is_some()) else { return };
        let locked = report.locked_entry.as_ref();
        let next = locked.and_then(|locked| locked.apply_entry(environment, ledger));
        report.base_digests = [Some(ledger), next.as_ref()].map(|it| it.map(Ledger::compute_state_digest));
        if report.is_settled && report.promised_id == Some(restart.compute_restart_digest()) {
            let state = LedgerStateId::from_ledger(ledger);
            let lock = next.as_ref().map(LedgerStateId::from_ledger).zip(locked.map(LockedEntry::get_rank));
            let signature = environment.signer.sign(FINAL_STATE_DOMAIN, &(restart.run_id, &restart.terms, state, lock));
            report.final_state = Some(FinalState { signer: environment.public_key, state, lock, signature });
        }
    }

    /// Returns the restart that this node has promised, if `first_voter` carries it out and it needs countersignatures.
    pub(super) fn find_unverified_restart(&self, ledger: &Ledger, first_voter: &PublicKey) -> Option<&Proposal> {
        self.suspension.get_promised_restart().filter(|restart| {
            restart.get_verifying_committee().is_some()
                && restart.get_recovery_generation() > Some(ledger.get_generation_number())
                && restart.get_recovery_voters().and_then(<[_]>::first) == Some(first_voter)
        })
    }

    /// Returns this node's countersignature, if it holds the base of `draft` and no later entry can be committed.
    pub fn countersign_draft(
        &self,
        context: &Context,
        (first_voter, draft): (&PublicKey, &RestartDraft),
        own_lock: Option<&LockedEntry>,
    ) -> Option<Signature> {
        let (restart, signer) =
            (self.find_unverified_restart(context.ledger, first_voter)?, &context.environment.signer);
        let chain = draft.find_chain(context.environment, context.ledger, own_lock)?;
        let (base, named_ledger) = (&chain.last()?.0, restart.terms.action.get_restart_terms()?.ledger);
        if !named_ledger.is_none_or(|id| base.contains_ledger(&id)) || !draft.rules_out_later_entries(restart, &chain) {
            return None;
        }
        let has_answered = |member_id| draft.answered_ids.contains(&member_id);
        let first = base.create_first_ledger(restart, draft.unix_time, has_answered, Vec::new(), Vec::new(), signer);
        Some(first.ok()?.restart_seal?.create_countersignature(restart, signer))
    }
}
