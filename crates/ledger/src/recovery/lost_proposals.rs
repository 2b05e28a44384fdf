//! The order and the effects of the executed proposals, by which the founders repeat those that a restart has given up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;

use super::ExecutedRevocation;
use crate::Ledger;
use crate::admission::{FounderAction, Proposal};
use crate::identity::compute_digest;
use crate::metering::{KeyHash, MeteringCommand, TreasuryCommand};

const EXECUTION_DOMAIN: &str = "shapeshift execution prefix v1";
/// [`ExecutionDigests`] has every prefix that lacks fewer proposals than this, and then one for each power of two.
const DENSE_PREFIX_COUNT: usize = 32;

/// What a proposal has done to an account: the account's ID, the deposit, whether it has revoked keys, and the ID of the
/// key that a treasurer has added or revoked. The ledger has one for each proposal, so the fields have no names.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AccountEffect(Option<String>, u64, bool, Option<ByteArray<8>>);

/// A proposal's ID, and its effect if it has changed an account.
pub(crate) type Execution = (ByteArray<16>, Option<AccountEffect>);

/// A proposal's ID, its reference if it is a top-up, its effect if that is recorded, and the whole proposal if it revokes
/// API keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LostProposal(
    pub [u8; 16],
    pub Option<[u8; 16]>,
    #[serde(default)] pub Option<AccountEffect>,
    #[serde(default)] pub Option<Box<ExecutedRevocation>>,
);

/// The lengths and digests of some prefixes of a history's executed proposals. With them, a node that may not receive that
/// ledger finds a part which the two have in common.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ExecutionDigests(BTreeMap<usize, ByteArray<8>>);

impl AccountEffect {
    fn from_treasury_command(key_hash: &KeyHash, is_revocation: bool) -> Self {
        Self(None, 0, is_revocation, key_hash.0.first_chunk().copied().map(ByteArray::new))
    }

    /// Returns `None` unless it has a deposit or a change of keys to describe.
    pub fn describe_effect(&self) -> Option<String> {
        Some(match self {
            Self(_, _, true, Some(key_id)) => format!("revoked the API key {}", hex::encode(**key_id)),
            Self(_, _, false, Some(key_id)) => format!("added the API key {}", hex::encode(**key_id)),
            Self(None, ..) | Self(_, 0, false, _) => return None,
            Self(Some(account_id), 0, true, _) => format!("revoked the API keys of account {account_id}"),
            Self(Some(account_id), amount, true, _) => {
                format!("revoked the API keys of account {account_id} and deposited {amount}")
            }
            Self(Some(account_id), amount, false, _) => format!("deposited {amount} to account {account_id}"),
        })
    }
}

impl Ledger {
    fn compute_account_effect(&self, proposal: &Proposal) -> Option<AccountEffect> {
        match &proposal.terms.action {
            FounderAction::TopUp { account_id, amount, .. } => {
                Some(AccountEffect(Some(account_id.clone()), *amount, false, None))
            }
            FounderAction::Metering(
                MeteringCommand::UpdateSealedAccount { update, .. } | MeteringCommand::CreateSealedAccount(update),
            ) => {
                let account_id = self.metering.find_account_id(&update.member);
                Some(AccountEffect(account_id, update.deposit, update.revoke_keys, None))
            }
            FounderAction::Treasury { command, .. } => match &**command {
                TreasuryCommand::AddKey { key_hash, .. } | TreasuryCommand::CreateAccount { key_hash, .. } => {
                    Some(AccountEffect::from_treasury_command(key_hash, false))
                }
                TreasuryCommand::RevokeKey(key_hash) => Some(AccountEffect::from_treasury_command(key_hash, true)),
                TreasuryCommand::AddLabel { .. } => None,
            },
            _ => None,
        }
    }

    pub(crate) fn append_execution(&mut self, proposal: &Proposal) {
        let effect = self.compute_account_effect(proposal);
        self.history.executions.push((proposal.terms.id.into(), effect));
        self.record_revocation(proposal, self.get_generation_number());
    }

    fn create_lost_proposal(&self, (id, effect): &Execution) -> LostProposal {
        let revocation = self.history.revocations.get(id).cloned().map(Box::new);
        LostProposal(**id, self.find_top_up_reference(id), effect.clone(), revocation)
    }

    /// Returns the founders' revocations that this ledger has only repeated, so that they are not among its executions.
    fn list_repeated_revocations(&self) -> impl Iterator<Item = LostProposal> {
        let repeated = self.history.revocations.iter().filter(|(_, it)| !self.has_executed_proposal(&it.proposal));
        repeated.map(|(id, it)| self.create_lost_proposal(&(*id, self.compute_account_effect(&it.proposal))))
    }

    /// Returns the proposals that `successor` lacks, in commit order, except restarts, which are not to be repeated.
    /// Those of releases up to 0.5.0 have no recorded order, and come first. Repeated revocations come last.
    pub fn list_lost_proposals(&self, successor: &Self) -> Vec<LostProposal> {
        let mut references = BTreeMap::from_iter(self.list_proposals_missing_from(successor));
        self.admission.list_recoveries().for_each(|restart| _ = references.remove(&restart.terms.id));
        let take_lost = |it: &Execution| references.remove(&*it.0).map(|_| self.create_lost_proposal(it));
        let ordered = Vec::from_iter(self.history.executions.iter().filter_map(take_lost));
        let unordered = references.into_iter().map(|(id, reference)| LostProposal(id, reference, None, None));
        let repeated = self.list_repeated_revocations().filter(|it| !successor.history.revocations.contains_key(&it.0));
        unordered.chain(ordered).chain(repeated).collect()
    }

    /// Returns the length and the digest of each prefix of the executed proposals, shortest first.
    fn list_prefix_digests(&self) -> impl Iterator<Item = (usize, ByteArray<8>)> {
        let extend_digest = |digest: &mut [u8; 32], (id, _): &Execution| {
            *digest = compute_digest(EXECUTION_DOMAIN, &(ByteArray::new(*digest), id));
            digest.first_chunk().copied().map(ByteArray::new)
        };
        (1..).zip(self.history.executions.iter().scan([0; 32], extend_digest))
    }

    /// Selects the prefixes near the end of this ledger, and the ends of those that earlier restarts have continued.
    pub(super) fn compute_execution_digests(&self) -> ExecutionDigests {
        let executions = &self.history.executions;
        let is_selected = |(length, _): &(usize, _)| {
            let distance = executions.len() - length;
            distance < DENSE_PREFIX_COUNT
                || distance.is_power_of_two()
                || self
                    .admission
                    .list_recoveries()
                    .rev()
                    .take(DENSE_PREFIX_COUNT)
                    .any(|it| it.terms.id == *executions[*length].0)
        };
        ExecutionDigests(self.list_prefix_digests().filter(is_selected).collect())
    }

    /// Returns, in commit order, the proposals after the longest prefix that `other` confirms. That includes every
    /// recorded proposal which the history of `other` lacks. The repeated revocations follow, because `other` confirms none.
    pub(super) fn list_unconfirmed_proposals(&self, other: &ExecutionDigests) -> Vec<LostProposal> {
        let common = self.list_prefix_digests().filter(|(length, digest)| other.0.get(length) == Some(digest)).last();
        let executions = self.history.executions.iter().skip(common.map_or(0, |(length, _)| length));
        let is_restart = |id: &[u8; 16]| self.admission.list_recoveries().any(|restart| restart.terms.id == *id);
        let unconfirmed = executions.filter(|(id, _)| !is_restart(id)).map(|it| self.create_lost_proposal(it));
        unconfirmed.chain(self.list_repeated_revocations()).collect()
    }

    /// A treasurer repeats a command under a new ID, so its effect identifies it.
    pub fn has_repeated_proposal(&self, LostProposal(id, _, effect, _): &LostProposal) -> bool {
        self.has_executed_id(*id)
            || (matches!(effect, Some(AccountEffect(.., Some(_))))
                && self.history.executions.iter().rev().any(|(_, other)| other == effect))
    }
}
