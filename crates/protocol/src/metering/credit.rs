//! Volunteers' credit for training and serving.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::identity::PublicKey;
use crate::ledger::{Ledger, StagePlan};

/// A trained token costs a forward and a backward pass, about three times the work of a served token.
const TRAINING_TOKEN_WEIGHT: u128 = 3;

/// The tokens that one identity has processed in its stage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    /// Tokens of saved training steps.
    pub training_tokens: u64,
    /// Tokens of charged answers.
    pub served_tokens: u64,
}

impl Credit {
    /// Returns the work in units of one served token.
    pub fn get_work(&self) -> u128 {
        TRAINING_TOKEN_WEIGHT * u128::from(self.training_tokens) + u128::from(self.served_tokens)
    }
}

/// Credit by identity. An entry outlives its identity's eviction.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Credits(pub(super) BTreeMap<PublicKey, Credit>);

impl Credits {
    /// Credits `identity` with its share of a saved step.
    pub fn add_training_tokens(&mut self, identity: PublicKey, token_count: u64) {
        let credit = self.0.entry(identity).or_default();
        credit.training_tokens = credit.training_tokens.saturating_add(token_count);
    }

    /// Credits `identity` with tokens of answers whose route it was on.
    pub fn add_served_tokens(&mut self, identity: PublicKey, token_count: u64) {
        let credit = self.0.entry(identity).or_default();
        credit.served_tokens = credit.served_tokens.saturating_add(token_count);
    }
}

impl Ledger {
    /// Credits a step that is being saved to the owners of its microbatches. The coordinator assigned them, and a
    /// majority of each stage has signed the digest of an update that needs every one of them.
    pub(crate) fn credit_training_step(&mut self, step: u64) {
        let Some(plan) = self.get_plan(step) else { return };
        let stage_owners: Vec<_> = plan.stages.iter().map(StagePlan::get_microbatch_owners).collect();
        let config = &self.genesis.config;
        for owners in stage_owners {
            let mut first_index = 0;
            for owners in owners.chunk_by(|a, b| a == b) {
                let last_index = first_index + owners.len() as u32 - 1;
                let [first, last] = [first_index, last_index].map(|index| config.get_microbatch_sequences(step, index));
                if let Some(member) = self.members.get(&owners[0]) {
                    let token_count = (last.end - first.start) * config.model.sequence_length as u64;
                    self.metering.credits.add_training_tokens(member.public_key, token_count);
                }
                first_index = last_index + 1;
            }
        }
    }
}
