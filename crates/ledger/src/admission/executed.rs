//! The record of which action each executed proposal ID had.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;

use super::proposal::{FounderAction, Proposal};
use crate::Ledger;
use crate::identity::{PublicKey, compute_digest};

type ShortDigest = ByteArray<8>;

/// The digests of an executed action's effect and of the ID of the account that it has named, and a top-up's reference.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ExecutedAction(
    ShortDigest,
    Option<ShortDigest>,
    #[serde(default, skip_serializing_if = "Option::is_none")] Option<ByteArray<16>>,
);

/// By proposal ID.
pub(super) type ExecutedActions = BTreeMap<ByteArray<16>, ExecutedAction>;

fn truncate_digest(digest: [u8; 32]) -> ShortDigest {
    ByteArray::new(std::array::from_fn(|index| digest[index]))
}

fn compute_account_digest(account_id: &str) -> ShortDigest {
    truncate_digest(compute_digest("shapeshift named account v1", account_id))
}

/// A top-up has the same effect whichever billing key signs it.
fn erase_billing_key(action: &FounderAction) -> Cow<'_, FounderAction> {
    let mut action = Cow::Borrowed(action);
    if matches!(*action, FounderAction::TopUp { .. })
        && let FounderAction::TopUp { billing_key, .. } = action.to_mut()
    {
        *billing_key = PublicKey([0; 32]);
    }
    action
}

impl Ledger {
    /// Whether a proposal with the ID of `proposal` has taken effect. It may have had another action.
    pub fn has_executed_proposal(&self, proposal: &Proposal) -> bool {
        self.has_executed_id(proposal.terms.id)
    }

    pub fn has_executed_id(&self, id: [u8; 16]) -> bool {
        self.admission.executed_proposals.contains(&id) || self.admission.executed_actions.contains_key(&id)
    }

    pub(crate) fn list_executed_ids(&self) -> impl Iterator<Item = &[u8; 16]> {
        self.admission.executed_proposals.iter().chain(self.admission.executed_actions.keys().map(|id| &**id))
    }

    /// Whether the ID of `proposal` was executed with an action that is not equivalent. It is false for an ID that was
    /// executed by release 0.2.0 or earlier, which recorded no action.
    pub fn has_executed_other_action(&self, proposal: &Proposal) -> bool {
        self.admission.executed_actions.get(&proposal.terms.id).is_some_and(|ExecutedAction(effect, account, _)| {
            let action = &proposal.terms.action;
            let (own_effect, own_account) = self.compute_action_digests(&erase_billing_key(action));
            // The digests that release 0.3.0 recorded cover the billing key.
            let has_same_effect = own_effect == *effect || self.compute_action_digests(action).0 == *effect;
            let has_other_account = match (own_account, action.get_sealed_name()) {
                // A name that earlier founders have sealed matches no account once its last comparable name is replaced.
                (None, Some(name)) => self.metering.list_matchable_names().any(|(account_id, stored_name)| {
                    Some(compute_account_digest(account_id)) == *account
                        && stored_name.is_comparable_with(name, &self.genesis)
                }),
                _ => own_account != *account,
            };
            !has_same_effect || has_other_account
        })
    }

    /// Whether the sealed name in `proposal` matches no account, as a replaced founder's does after resealing.
    pub fn has_unresolved_account(&self, proposal: &Proposal) -> bool {
        proposal.terms.action.get_sealed_name().is_some_and(|name| self.metering.find_account_id(name).is_none())
    }

    /// Returns the IDs of the proposals that this ledger has executed and `other` has not. A top-up's ID is derived
    /// from its reference, which comes with it.
    pub fn list_proposals_missing_from(&self, other: &Self) -> Vec<([u8; 16], Option<[u8; 16]>)> {
        let actions = self.admission.executed_actions.iter().map(|(id, action)| (**id, action.2.as_deref().copied()));
        let proposals = actions.chain(self.admission.executed_proposals.iter().map(|id| (*id, None)));
        proposals.filter(|(id, _)| !other.has_executed_id(*id)).collect()
    }

    pub(crate) fn find_top_up_reference(&self, id: &[u8; 16]) -> Option<[u8; 16]> {
        self.admission.executed_actions.get(id)?.2.as_deref().copied()
    }

    /// Returns the IDs of the executed proposals that have named an account, or whose action is not recorded.
    pub(crate) fn list_account_proposal_ids(&self) -> Vec<[u8; 16]> {
        let actions = self.admission.executed_actions.iter().filter(|(_, action)| action.1.is_some());
        actions.map(|(id, _)| **id).chain(self.admission.executed_proposals.iter().copied()).collect()
    }

    /// Whether `action` repeats `proposal`. Once that is executed, it also recognizes a name that has been resealed.
    pub fn is_repetition(&self, proposal: &Proposal, action: &FounderAction) -> bool {
        let executed_digests = self.admission.executed_actions.get(&proposal.terms.id).map(|it| (it.0, it.1));
        erase_billing_key(&proposal.terms.action).is_equivalent(&erase_billing_key(action))
            || (executed_digests == Some(self.compute_action_digests(action))
                && !self.has_executed_other_action(proposal))
    }

    /// Records `proposal` after its action, which may have created its account.
    pub fn record_execution(&mut self, proposal: &Proposal) {
        let action = &proposal.terms.action;
        let (effect, account) = self.compute_action_digests(&erase_billing_key(action));
        let reference =
            if let FounderAction::TopUp { reference, .. } = action { Some((*reference).into()) } else { None };
        self.admission.executed_actions.insert(proposal.terms.id.into(), ExecutedAction(effect, account, reference));
        self.append_execution(proposal);
    }

    /// Each founder seals a name differently, so the second digest covers the account's ID instead.
    fn compute_action_digests(&self, action: &FounderAction) -> (ShortDigest, Option<ShortDigest>) {
        let account_id = action.get_sealed_name().and_then(|name| self.metering.find_account_id(name));
        (truncate_digest(action.compute_effect_digest()), account_id.as_deref().map(compute_account_digest))
    }
}
