//! How the first voter of a restart collects the countersignatures of [`super::verification`].

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::base::RestartBase;
use super::reports::LedgerReports;
use crate::context::{Context, Environment};
use crate::identity::{PublicKey, Signature};
use crate::ledger::Ledger;
use crate::ledger::admission::Proposal;
use crate::ledger::committee::{VALIDATOR_STAGE_COUNT, list_keys};
use crate::message::{LedgerReport, LedgerStateId, RecoveryMessage, RestartDraft};

const REQUEST_INTERVAL: Duration = Duration::from_secs(1);

/// A first ledger whose seal awaits countersignatures.
pub(super) struct CountersignatureRound {
    base_state: LedgerStateId,
    draft: RestartDraft,
    first_ledger: Ledger,
    signers: BTreeSet<PublicKey>,
    next_request_time: Instant,
}

/// Says why the verifying committee of `restart` could not countersign a first ledger that continues `base`.
pub(super) fn describe_missing_verifiers(
    restart: &Proposal,
    (base, reports): (&RestartBase, &LedgerReports),
    first_voter: &PublicKey,
) -> Option<String> {
    let committee = restart.get_verifying_committee()?;
    let digests = [base.get_committed_ledger(), base.get_ledger()].map(|it| it.map(Ledger::compute_state_digest));
    let holds_base = |report: &LedgerReport| report.base_digests.iter().any(|it| it.is_some() && digests.contains(it));
    let can_verify = |key: &PublicKey| key == first_voter || reports.get_report(key).is_some_and(holds_base);
    let (count, required_count) =
        (list_keys(committee).filter(can_verify).count(), committee.get_fault_tolerance() + 1);
    (count < required_count).then(|| {
        format!(
            "only {count} of the validators that the proposal names hold the newest ledger, and {required_count} must verify \
             it; start more of them, create the proposal again with the --data-dir of a node that has that ledger, or \
             trust the first voter with --accept-loss"
        )
    })
}

impl CountersignatureRound {
    /// `first_ledger` continues `base` with `answers` at `unix_time`. This node has verified that base itself.
    pub fn new<'a>(
        context: &Context,
        (restart, base): (&Proposal, &RestartBase),
        answers: impl Iterator<Item = (&'a PublicKey, &'a LedgerReport)>,
        (first_ledger, unix_time): (Ledger, Duration),
    ) -> Option<Self> {
        let (committed, ledger, answers) = (base.get_committed_ledger()?, base.get_ledger()?, Vec::from_iter(answers));
        let source = answers.iter().find(|(_, report)| report.ledger.id.history_digest == committed.history_digest);
        // A former validator counts for a verifier that has the base's last entry only as its lock.
        let may_validate = |peer: &PublicKey| {
            ledger.find_member_id(peer).is_some_and(|id| {
                ledger.members[&id].stage_index < VALIDATOR_STAGE_COUNT && ledger.is_quorum_member(id)
            })
        };
        let final_states =
            answers.iter().filter(|(peer, _)| may_validate(peer)).map(|(peer, it)| (peer, &it.final_state));
        let draft = RestartDraft {
            base_digest: ledger.compute_state_digest(),
            locked_entry: base.get_extension().map(|(_, locked)| locked.clone()),
            source: source.map(|(peer, _)| (**peer, committed.index)),
            unix_time,
            answered_ids: answers.iter().filter_map(|(peer, _)| ledger.find_member_id(peer)).collect(),
            final_states: final_states.filter_map(|(peer, it)| it.clone().filter(|it| it.signer == **peer)).collect(),
        };
        let environment = &*context.environment;
        let signature = first_ledger.restart_seal.as_ref()?.create_countersignature(restart, &environment.signer);
        let (base_state, signers) = (LedgerStateId::from_ledger(ledger), BTreeSet::new());
        let mut round = Self { base_state, draft, first_ledger, signers, next_request_time: context.now };
        round.add_countersignature(environment, restart, environment.public_key, signature);
        Some(round)
    }

    /// Whether this round continues `base`, and has the final states of `answer_count` members.
    pub fn is_current(&self, base: &Ledger, answer_count: usize) -> bool {
        self.base_state == LedgerStateId::from_ledger(base) && self.draft.answered_ids.len() >= answer_count
    }

    pub fn add_countersignature(
        &mut self,
        environment: &Environment,
        restart: &Proposal,
        validator: PublicKey,
        signature: Signature,
    ) {
        if let Some(seal) = &mut self.first_ledger.restart_seal
            && seal.add_countersignature(restart, (validator, signature), &environment.signer)
        {
            self.signers.insert(validator);
        }
    }

    /// Returns the first ledger once its seal is complete, and until then repeats the requests.
    pub fn poll_first_ledger(&mut self, context: &mut Context, restart: &Proposal) -> Option<Ledger> {
        if self.first_ledger.restart_seal.as_ref()?.is_countersigned(restart) {
            return Some(self.first_ledger.clone());
        }
        if context.now >= self.next_request_time {
            self.next_request_time = context.now + REQUEST_INTERVAL;
            for validator in list_keys(restart.get_verifying_committee()?).filter(|it| !self.signers.contains(it)) {
                context
                    .environment
                    .send_public_message(validator, RecoveryMessage::Draft(Box::new(self.draft.clone())));
            }
        }
        None
    }
}
