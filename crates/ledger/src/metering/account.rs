//! A paying member's balance, quota and usage.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;

use super::charge::{FIRST_PUBLISHED_TIMELINE_ID, SharedHold};

/// The hash of an API key. The ledger never holds the key itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyHash(pub [u8; 32]);

impl KeyHash {
    /// Hashes `api_key`. Keys are 256 random bits, so a fast hash suffices.
    pub fn from_api_key(api_key: &str) -> Self {
        Self(blake3::derive_key("shapeshift api key v1", api_key.as_bytes()))
    }
}

/// Identifies the retries of one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Idempotency {
    /// Hash of the `Idempotency-Key` header.
    pub key: [u8; 16],
    /// Hash of the prompt and parameters, which detects the reuse of a key for another request.
    pub fingerprint: [u8; 8],
}

impl Idempotency {
    /// Hashes a request's identifier and contents. `secret_request_id` must be unknown to readers of the ledger, so that
    /// they cannot test a guess of the prompt.
    pub fn new(secret_request_id: &[u8; 32], request_bytes: &[u8]) -> Self {
        let mut idempotency = Self { key: [0; 16], fingerprint: [0; 8] };
        let mut hasher = blake3::Hasher::new_keyed(secret_request_id);
        hasher.update(b"key").finalize_xof().fill(&mut idempotency.key);
        hasher.update(request_bytes).finalize_xof().fill(&mut idempotency.fingerprint);
        idempotency
    }
}

/// A choice other than the first of a request with an idempotency key. All choices share the first one's receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaterChoice {
    pub first_choice: Idempotency,
    pub index: u8,
}

/// Token counts of one request or of a sum of requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenCounts {
    /// Tokens in the prompt.
    pub prompt: u64,
    /// Generated tokens.
    pub completion: u64,
}

impl TokenCounts {
    /// Returns the sum of both counts.
    pub fn get_total(self) -> u64 {
        self.prompt.saturating_add(self.completion)
    }

    /// Returns the amounts by which the counts exceed `other`.
    pub(super) fn get_excess(self, other: Self) -> Self {
        Self {
            prompt: self.prompt.saturating_sub(other.prompt),
            completion: self.completion.saturating_sub(other.completion),
        }
    }

    /// Returns the larger value of each count.
    pub(super) fn get_maximum(self, other: Self) -> Self {
        Self { prompt: self.prompt.max(other.prompt), completion: self.completion.max(other.completion) }
    }

    pub(super) fn add_counts(&mut self, other: Self) {
        self.prompt = self.prompt.saturating_add(other.prompt);
        self.completion = self.completion.saturating_add(other.completion);
    }
}

/// Prices per token, in the collective's smallest currency unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prices {
    /// Price of a prompt token.
    pub prompt: u64,
    /// Price of a generated token.
    pub completion: u64,
}

impl Default for Prices {
    fn default() -> Self {
        Self { prompt: 1, completion: 4 }
    }
}

impl Prices {
    /// Returns the cost of `tokens`.
    pub fn compute_cost(self, tokens: TokenCounts) -> u64 {
        self.prompt.saturating_mul(tokens.prompt).saturating_add(self.completion.saturating_mul(tokens.completion))
    }

    /// Returns the reduction for `cached_tokens` of the prompt, which together cost a tenth of their price, rounded up.
    pub(super) fn compute_cache_discount(self, cached_tokens: u64) -> u64 {
        let full_cost = self.prompt.saturating_mul(cached_tokens);
        full_cost - full_cost.div_ceil(10)
    }
}

/// One member's state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Account {
    /// Deposits minus charges.
    pub balance: u64,
    /// The largest total of prompt and completion tokens that the member may ever use.
    pub token_quota: Option<u64>,
    /// The number of charged requests.
    pub request_count: u64,
    /// The charged tokens.
    pub usage: TokenCounts,
    /// The prompt tokens of `usage` that prefix caches have supplied.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub cached_tokens: u64,
    /// The sum of all charges.
    pub charged_amount: u64,
    /// Tokens held by requests in progress.
    pub reserved_tokens: u64,
    /// The part of the balance held by requests in progress.
    pub reserved_amount: u64,
    /// The most top log-probabilities a token that the member may request.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub max_top_count: u8,
    /// The rollbacks since the account's creation. After one, a step has other weights.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub(super) rollback_count: u64,
    pub(super) receipts: Receipts,
    /// By idempotency key, for the keys that have attempts in progress.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub(super) shared_holds: BTreeMap<[u8; 16], SharedHold>,
}

/// What has been charged under each recent idempotency key.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Receipts {
    /// Every endorsement serializes all receipts, and a `ByteArray` is written at once instead of byte by byte.
    by_key: BTreeMap<ByteArray<16>, Receipt>,
    insertion_order: VecDeque<ByteArray<16>>,
    /// By the key of the first choice, which is in `by_key`.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    later_choices: BTreeMap<ByteArray<16>, ChoiceCharges>,
}

/// What the later choices of one request have paid, each at the last step that has answered it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct ChoiceCharges {
    step: Option<u64>,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    rollback_count: u64,
    /// By choice index. A choice with a token has also paid for its prompt.
    completion_tokens: Vec<u32>,
    /// By choice index, the step and the rollback count where they differ from the above.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    other_steps: BTreeMap<u8, (Option<u64>, u64)>,
    /// By choice index, each `Receipt::step_change_count` that is not zero.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    step_change_counts: BTreeMap<u8, u8>,
    /// The indices of the choices with `Receipt::has_stopped`.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    stopped_choices: BTreeSet<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    #[serde(with = "serde_bytes")]
    pub fingerprint: [u8; 8],
    pub charged_tokens: TokenCounts,
    /// The step that produced the last answer. `None` in a migrated receipt that lacks it.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub step: Option<u64>,
    /// The account's `rollback_count` when that answer began, or the timeline ID of its published checkpoint.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub rollback_count: u64,
    /// How often another step has answered since the first charge.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub step_change_count: u8,
    /// Whether the answer of `step` is paid up to a stop token or a stop string.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub has_stopped: bool,
}

impl Receipt {
    /// A receipt of release 0.5.0 has the account's `rollback_count` even if a published checkpoint has answered, so it
    /// matches any checkpoint of its step. The fingerprint covers the model's name.
    pub fn has_step(&self, step: Option<u64>, rollback_count: u64) -> bool {
        let lacks_timeline_id =
            self.rollback_count < FIRST_PUBLISHED_TIMELINE_ID && rollback_count >= FIRST_PUBLISHED_TIMELINE_ID;
        self.step == step && (self.rollback_count == rollback_count || lacks_timeline_id)
    }
}

impl Receipts {
    pub fn get_count(&self) -> usize {
        self.by_key.len()
    }

    /// Returns the receipt of a request whose prompt has `prompt_tokens`. Up to release 0.3.0, a later choice
    /// had one of its own.
    pub fn find_receipt(
        &self,
        idempotency: &Idempotency,
        later_choice: Option<LaterChoice>,
        prompt_tokens: u64,
    ) -> Option<Receipt> {
        let read_choice = |choice: LaterChoice| {
            let charges = self.later_choices.get(&choice.first_choice.key).filter(|_| !self.conflicts_with(choice))?;
            let completion = *charges.completion_tokens.get(usize::from(choice.index)).filter(|count| **count > 0)?;
            let (step, rollback_count) =
                charges.other_steps.get(&choice.index).copied().unwrap_or((charges.step, charges.rollback_count));
            Some(Receipt {
                fingerprint: idempotency.fingerprint,
                charged_tokens: TokenCounts { prompt: prompt_tokens, completion: completion.into() },
                step,
                rollback_count,
                step_change_count: charges.step_change_counts.get(&choice.index).copied().unwrap_or(0),
                has_stopped: charges.stopped_choices.contains(&choice.index),
            })
        };
        later_choice.and_then(read_choice).or(self.by_key.get(&idempotency.key).copied())
    }

    /// Whether the key of the choice's request has been charged for another request.
    pub fn conflicts_with(&self, LaterChoice { first_choice, .. }: LaterChoice) -> bool {
        self.by_key.get(&first_choice.key).is_some_and(|receipt| receipt.fingerprint != first_choice.fingerprint)
    }

    /// Replaces the receipt of `key`, and returns whether it had none.
    pub fn set_receipt(&mut self, key: [u8; 16], receipt: Receipt) -> bool {
        let is_new = self.by_key.insert(key.into(), receipt).is_none();
        if is_new {
            self.insertion_order.push_back(key.into());
        }
        is_new
    }

    /// Adds `receipt` to that of the first choice, and returns whether that had none.
    pub fn set_choice_receipt(&mut self, choice: LaterChoice, receipt: Receipt) -> bool {
        if self.conflicts_with(choice) {
            return false;
        }
        let (Idempotency { key, fingerprint }, Receipt { step, rollback_count, .. }) = (choice.first_choice, receipt);
        let charges = self.later_choices.entry(key.into()).or_default();
        if charges.completion_tokens.is_empty() {
            (charges.step, charges.rollback_count) = (step, rollback_count);
        }
        // A lower step replaces the charge too, because a checkpoint answers while the loss diverges.
        if (step, rollback_count) == (charges.step, charges.rollback_count) {
            charges.other_steps.remove(&choice.index);
        } else {
            charges.other_steps.insert(choice.index, (step, rollback_count));
        }
        if receipt.step_change_count > 0 {
            charges.step_change_counts.insert(choice.index, receipt.step_change_count);
        }
        if receipt.has_stopped {
            charges.stopped_choices.insert(choice.index);
        } else {
            charges.stopped_choices.remove(&choice.index);
        }
        let (counts, index) = (&mut charges.completion_tokens, usize::from(choice.index));
        counts.resize(counts.len().max(index + 1), 0);
        counts[index] = receipt.charged_tokens.completion.try_into().unwrap_or(u32::MAX);
        let empty_receipt = Receipt {
            fingerprint,
            charged_tokens: TokenCounts::default(),
            step: None,
            rollback_count: 0,
            step_change_count: 0,
            has_stopped: false,
        };
        !self.by_key.contains_key(&key) && self.set_receipt(key, empty_receipt)
    }

    pub fn remove_oldest(&mut self) {
        if let Some(key) = self.insertion_order.pop_front() {
            self.by_key.remove(&key);
            self.later_choices.remove(&key);
        }
    }
}
