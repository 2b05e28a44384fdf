//! Reservations and charges for answers.
//!
//! The attempts under one idempotency key pay once. Concurrent attempts share one hold, and its step while that is pinned.
//! Another step, or the same one after a rollback or from another published checkpoint, gives another answer. Such an
//! attempt needs the funds of a new request, and their number is bounded.

mod resizing;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::account::Receipt;
use super::debt::Debt;
use super::{Account, Idempotency, KeyHash, LaterChoice, Metering, MeteringError, Prices, TokenCounts};
use crate::version::Position;

/// Idempotency keys that the ledger remembers, over all members.
pub(super) const MAX_RECEIPT_COUNT: usize = 16_384;
/// Only this many overlapping attempts get the first one's version, so that free retries cannot keep it pinned.
const MAX_PINNING_ATTEMPT_COUNT: u64 = 8;
/// Bounds the different answers that one charge buys.
pub(super) const MAX_STEP_CHANGE_COUNT: u8 = 7;
/// No account reaches this many rollbacks. See [`ReservationRequest::get_timeline_id`].
pub(super) const FIRST_PUBLISHED_TIMELINE_ID: u64 = 1 << 63;

/// A gateway's request to hold quota and balance for one answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReservationRequest {
    /// The member's API key.
    pub key_hash: KeyHash,
    /// The prompt's length and the longest completion that is allowed without an extension.
    pub limit: TokenCounts,
    /// Present if the client sent an `Idempotency-Key`.
    pub idempotency: Option<Idempotency>,
    /// `None` for the first choice, and without an idempotency key.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub later_choice: Option<LaterChoice>,
    /// The published checkpoint that answers. `None` for the default model.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub checkpoint: Option<Position>,
    /// The version of a prefix cache that the gateway has for the prompt.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub cached_position: Option<Position>,
}

impl ReservationRequest {
    /// Returns the value of each stored `rollback_count`, which identifies the weights together with a step. A published
    /// checkpoint has one of its own, because two of them can have one step and a rollback changes neither.
    fn get_timeline_id(&self, account: &Account) -> u64 {
        self.checkpoint.map_or(account.rollback_count, |checkpoint| FIRST_PUBLISHED_TIMELINE_ID | checkpoint.epoch)
    }
}

/// Quota and balance held for one answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reservation {
    pub member: String,
    prices: Prices,
    /// The request's limit, less what earlier attempts under the same idempotency key have paid at this step.
    held_tokens: TokenCounts,
    limit: TokenCounts,
    idempotency: Option<Idempotency>,
    /// The version that must compute the answer.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub position: Option<Position>,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub(crate) later_choice: Option<LaterChoice>,
    /// The request's timeline ID when `position` was selected.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    rollback_count: u64,
    /// What earlier attempts had paid at any step. `None` without an idempotency key.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    paid_tokens: Option<TokenCounts>,
    /// Whether an earlier attempt has paid for the answer of this step up to its stop, so that this one needs no funds.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    is_prepaid: bool,
    /// A copy of the receipt's tokens after the charges of other attempts since this reservation, which can outlive
    /// that receipt.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    receipt_tokens: TokenCounts,
    /// Whether its answer has stopped, or waits at the limit for an extension, so that it will release no funds.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub is_used_up: bool,
    /// Set from the settlement, for its charge.
    #[serde(skip)]
    pub(crate) cached_tokens: u64,
}

/// The tokens of the receipts that one command has charged, by member, idempotency key and fingerprint.
#[derive(Default)]
pub(crate) struct AttemptPayments(BTreeMap<String, BTreeMap<Idempotency, TokenCounts>>);

impl AttemptPayments {
    /// Records the receipt of the settled `reservation`, if it has one.
    pub fn record_receipt(&mut self, metering: &Metering, reservation: Reservation) {
        let receipt = metering.accounts.get(&reservation.member).and_then(|account| reservation.find_receipt(account));
        if let Some((idempotency, receipt)) = reservation.idempotency.zip(receipt) {
            self.0.entry(reservation.member).or_default().insert(idempotency, receipt.charged_tokens);
        }
    }

    /// Copies each payment to those of `reservations` that are attempts of the same request.
    pub fn update_reservations<'a>(&self, reservations: impl IntoIterator<Item = &'a mut Reservation>) {
        if self.0.is_empty() {
            return;
        }
        for reservation in reservations {
            if let Some(tokens) = reservation.idempotency.and_then(|own| self.0.get(&reservation.member)?.get(&own)) {
                reservation.receipt_tokens = reservation.receipt_tokens.get_maximum(*tokens);
            }
        }
    }
}

/// The versions that a new reservation can get.
pub struct AvailableVersions {
    /// The version of a new answer.
    pub newest: Position,
    /// The versions of the answers in progress.
    pub pinned: BTreeSet<Position>,
    /// Whether a retry gets `newest`, instead of waiting, if the version of an attempt in progress has lost its pin.
    pub allows_step_change: bool,
}

/// What the concurrent attempts under one idempotency key hold together.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SharedHold {
    fingerprint: [u8; 8],
    position: Position,
    prices: Prices,
    /// Supersedes `Reservation::held_tokens`, and decreases with each attempt's charge.
    held_tokens: TokenCounts,
    attempt_count: u64,
    settled_count: u64,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    rollback_count: u64,
}

impl Reservation {
    /// Returns how many of the prompt's and `completion_tokens` generated tokens no earlier attempt had paid when the
    /// reservation was made. An answer without a token is free.
    pub fn count_chargeable_tokens(&self, completion_tokens: u64) -> u64 {
        let unpaid_tokens = self.get_used_tokens(completion_tokens).get_excess(self.get_paid_tokens());
        if completion_tokens == 0 || self.is_prepaid { 0 } else { unpaid_tokens.get_total() }
    }

    pub fn get_completion_limit(&self) -> u64 {
        self.limit.completion
    }

    fn get_used_tokens(&self, completion_tokens: u64) -> TokenCounts {
        TokenCounts { prompt: self.limit.prompt, completion: completion_tokens.min(self.limit.completion) }
    }

    fn find_receipt(&self, account: &Account) -> Option<Receipt> {
        let own = self.idempotency?;
        let receipt = account.receipts.find_receipt(&own, self.later_choice, self.limit.prompt);
        receipt.filter(|receipt| receipt.fingerprint == own.fingerprint)
    }

    fn get_paid_tokens(&self) -> TokenCounts {
        self.paid_tokens.unwrap_or(self.limit.get_excess(self.held_tokens))
    }
}

impl SharedHold {
    /// Returns the version for one more attempt.
    fn select_position(&self, versions: &AvailableVersions, timeline_id: u64) -> Result<Position, MeteringError> {
        let is_same_model =
            timeline_id == self.rollback_count || timeline_id.max(self.rollback_count) < FIRST_PUBLISHED_TIMELINE_ID;
        if (versions.newest.step, timeline_id) == (self.position.step, self.rollback_count) {
            Ok(versions.newest)
        } else if is_same_model
            && versions.pinned.contains(&self.position)
            && self.attempt_count < MAX_PINNING_ATTEMPT_COUNT
        {
            Ok(self.position)
        } else {
            Err(MeteringError::AttemptInProgress { step: self.position.step })
        }
    }

    /// Whether the hold has the funds of a new request, and each attempt could still pay for a step of its own.
    fn covers_step_change(&self, limit: TokenCounts, receipt: Option<Receipt>) -> bool {
        let step_count = receipt.map_or(0, |receipt| 1 + u64::from(receipt.step_change_count)) + self.attempt_count;
        limit.get_excess(self.held_tokens).get_total() == 0 && step_count <= MAX_STEP_CHANGE_COUNT.into()
    }
}

impl MeteringError {
    /// Whether the settlement of other requests can remove the cause.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::FundsReserved { .. } | Self::AttemptInProgress { .. })
    }
}

impl Account {
    fn check_funds(&self, tokens: TokenCounts, prices: Prices) -> Result<(), MeteringError> {
        let (required_tokens, required_amount) = (tokens.get_total(), prices.compute_cost(tokens));
        let available_tokens = self.token_quota.unwrap_or(u64::MAX).saturating_sub(self.usage.get_total());
        let Self { balance, reserved_amount, reserved_tokens, .. } = *self;
        if required_tokens > available_tokens {
            Err(MeteringError::QuotaExceeded { required_tokens, available_tokens })
        } else if required_amount > balance {
            Err(MeteringError::InsufficientBalance { required_amount, available_amount: balance })
        } else if required_tokens > available_tokens.saturating_sub(reserved_tokens)
            || required_amount > balance - reserved_amount
        {
            Err(MeteringError::FundsReserved { reserved_amount, reserved_tokens })
        } else {
            Ok(())
        }
    }

    /// Returns the longest prefix of `tokens`, prompt first, that the unreserved quota and balance cover.
    pub(super) fn limit_to_free_funds(&self, tokens: TokenCounts, prices: Prices) -> TokenCounts {
        let available_tokens = self.token_quota.unwrap_or(u64::MAX).saturating_sub(self.usage.get_total());
        let mut free_tokens = available_tokens.saturating_sub(self.reserved_tokens);
        let mut free_amount = self.balance - self.reserved_amount;
        let mut take_tokens = |count: u64, price: u64| {
            let count = count.min(free_tokens).min(free_amount.checked_div(price).unwrap_or(u64::MAX));
            (free_tokens, free_amount) = (free_tokens - count, free_amount - count * price);
            count
        };
        let prompt = take_tokens(tokens.prompt, prices.prompt);
        let completion = if prompt == tokens.prompt { take_tokens(tokens.completion, prices.completion) } else { 0 };
        TokenCounts { prompt, completion }
    }

    pub(super) fn record_payment(&mut self, tokens: TokenCounts, cached_tokens: u64, cost: u64) {
        self.usage.add_counts(tokens);
        self.cached_tokens = self.cached_tokens.saturating_add(cached_tokens);
        self.balance -= cost;
        self.charged_amount = self.charged_amount.saturating_add(cost);
    }

    fn release_funds(&mut self, tokens: TokenCounts, prices: Prices) {
        self.reserved_tokens -= tokens.get_total();
        self.reserved_amount -= prices.compute_cost(tokens);
    }

    fn hold_funds(&mut self, tokens: TokenCounts, prices: Prices) {
        self.reserved_tokens += tokens.get_total();
        self.reserved_amount += prices.compute_cost(tokens);
    }
}

impl Metering {
    /// Returns the reservation that [`Metering::reserve_tokens`] would make now.
    pub fn check_reservation(
        &self,
        request: &ReservationRequest,
        versions: Option<&AvailableVersions>,
    ) -> Result<Reservation, MeteringError> {
        self.check_reservations(&[request], versions)?;
        Ok(self.plan_reservation(request, versions)?.0)
    }

    /// Checks that all of `requests`, which have one API key, can be reserved now.
    pub fn check_reservations(
        &self,
        requests: &[&ReservationRequest],
        versions: Option<&AvailableVersions>,
    ) -> Result<(), MeteringError> {
        let mut total: Option<(&Account, TokenCounts)> = None;
        for request in requests {
            if let (reservation, Some(account)) = self.plan_reservation(request, versions)? {
                total.get_or_insert((account, TokenCounts::default())).1.add_counts(reservation.held_tokens);
            }
        }
        total.map_or(Ok(()), |(account, tokens)| account.check_funds(tokens, self.prices))
    }

    /// Returns the length of the prompt for which an attempt with the key and the fingerprint of `idempotency` has paid.
    pub fn find_paid_prompt(&self, key_hash: &KeyHash, idempotency: Idempotency) -> Option<u64> {
        let receipt = self.find_account(key_hash)?.receipts.find_receipt(&idempotency, None, 0)?;
        (receipt.fingerprint == idempotency.fingerprint && receipt.charged_tokens.completion > 0)
            .then_some(receipt.charged_tokens.prompt)
    }

    /// Returns the step of the answer that has last been charged under the idempotency key of `request`.
    pub fn get_charged_step(&self, request: &ReservationRequest) -> Option<u64> {
        let receipts = &self.find_account(&request.key_hash)?.receipts;
        receipts.find_receipt(&request.idempotency?, request.later_choice, request.limit.prompt)?.step
    }

    /// Whether an attempt with the key and the fingerprint of `idempotency` is in progress or has been charged.
    pub fn has_attempt(&self, key_hash: &KeyHash, idempotency: Idempotency) -> bool {
        self.find_account(key_hash).is_some_and(|account| {
            let held = account.shared_holds.get(&idempotency.key).map(|hold| hold.fingerprint);
            let charged = account.receipts.find_receipt(&idempotency, None, 0).map(|receipt| receipt.fingerprint);
            held.or(charged) == Some(idempotency.fingerprint)
        })
    }

    /// Distinguishes the steps of the existing receipts and holds from those that follow a rollback.
    pub(crate) fn record_rollback(&mut self) {
        self.accounts.values_mut().for_each(|account| account.rollback_count += 1);
    }

    /// Returns the reservation for `request`, and the account that must fund it unless it shares another attempt's hold.
    fn plan_reservation(
        &self,
        request: &ReservationRequest,
        versions: Option<&AvailableVersions>,
    ) -> Result<(Reservation, Option<&Account>), MeteringError> {
        let ReservationRequest { key_hash, limit, idempotency, later_choice, .. } = *request;
        let member = self.get_member(&key_hash)?.to_owned();
        let account = self.accounts.get(&member).ok_or(MeteringError::UnknownKey)?;
        let receipt = idempotency.and_then(|own| account.receipts.find_receipt(&own, later_choice, limit.prompt));
        let hold = idempotency.and_then(|idempotency| account.shared_holds.get(&idempotency.key));
        let fingerprint = hold.map(|hold| hold.fingerprint).or(receipt.map(|receipt| receipt.fingerprint));
        if idempotency.zip(fingerprint).is_some_and(|(own, expected)| own.fingerprint != expected)
            || later_choice.is_some_and(|choice| account.receipts.conflicts_with(choice))
        {
            return Err(MeteringError::IdempotencyKeyReused);
        }
        let timeline_id = request.get_timeline_id(account);
        let changes_step = hold.zip(versions).is_some_and(|(hold, versions)| {
            versions.allows_step_change
                && hold.select_position(versions, timeline_id).is_err()
                && hold.covers_step_change(limit, receipt)
        });
        let rollback_count = hold.filter(|_| !changes_step).map_or(timeline_id, |hold| hold.rollback_count);
        let is_retryable = idempotency.is_some() && versions.is_some();
        let paid_tokens = is_retryable.then(|| receipt.map(|receipt| receipt.charged_tokens).unwrap_or_default());
        let is_prepaid_at = |position: Option<Position>| {
            let step = position.map(|position| position.step);
            receipt.is_some_and(|receipt| receipt.has_stopped && receipt.has_step(step, rollback_count))
        };
        let (prices, held_tokens, position) = match hold.zip(versions) {
            Some((hold, versions)) if changes_step => (hold.prices, hold.held_tokens, Some(versions.newest)),
            Some((hold, versions)) => {
                let position = Some(hold.select_position(versions, timeline_id)?);
                // The default limit of a chat grows with the context length.
                let unfunded_tokens = limit.get_excess(paid_tokens.unwrap_or_default()).get_excess(hold.held_tokens);
                if unfunded_tokens.get_total() > 0 && !is_prepaid_at(position) {
                    return Err(MeteringError::AttemptInProgress { step: hold.position.step });
                }
                (hold.prices, hold.held_tokens, position)
            }
            None => {
                let position = versions.map(|versions| versions.newest);
                let step = position.map(|position| position.step);
                let held_tokens = match receipt {
                    _ if is_prepaid_at(position) => TokenCounts::default(),
                    Some(receipt) if receipt.has_step(step, rollback_count) => limit.get_excess(receipt.charged_tokens),
                    Some(receipt) if receipt.step_change_count >= MAX_STEP_CHANGE_COUNT => {
                        return Err(MeteringError::RetryLimitExceeded);
                    }
                    _ => limit,
                };
                (self.prices, held_tokens, position)
            }
        };
        let payer = hold.zip(versions).is_none().then_some(account);
        Ok((
            Reservation {
                member,
                prices,
                held_tokens,
                limit,
                idempotency,
                position,
                later_choice,
                rollback_count,
                paid_tokens,
                is_prepaid: is_prepaid_at(position),
                receipt_tokens: TokenCounts::default(),
                is_used_up: false,
                cached_tokens: 0,
            },
            payer,
        ))
    }

    /// Holds quota and balance until the result is passed to [`Metering::settle_reservation`]. `versions` is `None`
    /// before the first save.
    pub fn reserve_tokens(
        &mut self,
        request: &ReservationRequest,
        versions: Option<&AvailableVersions>,
    ) -> Result<Reservation, MeteringError> {
        let reservation = self.check_reservation(request, versions)?;
        let Reservation { prices, held_tokens, idempotency, position, rollback_count, .. } = reservation;
        let account = self.accounts.get_mut(&reservation.member).ok_or(MeteringError::UnknownKey)?;
        if let Some((Idempotency { key, fingerprint }, position)) = idempotency.zip(position) {
            let new_hold = SharedHold {
                fingerprint,
                position,
                prices,
                held_tokens,
                attempt_count: 0,
                settled_count: 0,
                rollback_count,
            };
            let hold = account.shared_holds.entry(key).or_insert(new_hold);
            (hold.position, hold.rollback_count) = (position, rollback_count);
            hold.attempt_count += 1;
            if hold.attempt_count > 1 {
                return Ok(reservation);
            }
        }
        account.hold_funds(held_tokens, prices);
        Ok(reservation)
    }

    pub(crate) fn get_cached_tokens(&self, member: &str) -> u64 {
        self.accounts.get(member).map_or(0, |account| account.cached_tokens)
    }

    /// Releases a reservation, charges for the prompt and `completion_tokens` unless that is `None`, and returns the
    /// number of tokens charged.
    ///
    /// All attempts with one idempotency key together pay for the prompt once and for their longest completion.
    pub fn settle_reservation(&mut self, mut reservation: Reservation, completion_tokens: Option<u64>) -> u64 {
        let Some(account) = self.accounts.get_mut(&reservation.member) else { return 0 };
        let shared_idempotency = reservation.position.and(reservation.idempotency);
        let shared_hold =
            shared_idempotency.and_then(|idempotency| account.shared_holds.remove_entry(&idempotency.key));
        reservation.held_tokens = shared_hold.map_or(reservation.held_tokens, |(_, hold)| hold.held_tokens);
        account.release_funds(reservation.held_tokens, reservation.prices);
        if let Some(count) =
            completion_tokens.filter(|_| reservation.is_prepaid && reservation.held_tokens.get_total() == 0)
        {
            // Another epoch can break a tie with the stop token differently, and so give a longer answer.
            let receipt = reservation.find_receipt(account);
            let paid_tokens = receipt.map_or(reservation.get_paid_tokens(), |receipt| receipt.charged_tokens);
            let unpaid_tokens = reservation.get_used_tokens(count).get_excess(paid_tokens);
            reservation.held_tokens = account.limit_to_free_funds(unpaid_tokens, reservation.prices);
        }
        let charged_tokens = completion_tokens
            .and_then(|count| self.charge_tokens(&reservation, count, TokenCounts::default()))
            .unwrap_or_default();
        if let Some((key, mut hold)) = shared_hold.filter(|(_, hold)| hold.settled_count + 1 < hold.attempt_count)
            && let Some(account) = self.accounts.get_mut(&reservation.member)
        {
            hold.settled_count += 1;
            hold.held_tokens = hold.held_tokens.get_excess(charged_tokens);
            account.hold_funds(hold.held_tokens, hold.prices);
            account.shared_holds.insert(key, hold);
        }
        charged_tokens.get_total()
    }

    /// Charges for a reservation that was already settled free of charge, as far as funds that nothing else holds cover
    /// it. With `allows_debt`, the account owes the rest. Returns the number of tokens charged.
    pub(crate) fn charge_released_reservation(
        &mut self,
        reservation: Reservation,
        completion_tokens: u64,
        allows_debt: bool,
    ) -> u64 {
        let Some(account) = self.accounts.get(&reservation.member) else { return 0 };
        // A retry may have paid since the reservation was made.
        let receipt = reservation.find_receipt(account);
        let paid_tokens = receipt.map_or(reservation.get_paid_tokens(), |receipt| receipt.charged_tokens);
        let paid_tokens = paid_tokens.get_maximum(reservation.receipt_tokens);
        let used_tokens = reservation.get_used_tokens(completion_tokens);
        let unpaid_tokens = used_tokens.get_excess(paid_tokens);
        let held_tokens = account.limit_to_free_funds(unpaid_tokens, reservation.prices);
        let uncovered_tokens = unpaid_tokens.get_excess(held_tokens);
        let owed_tokens = if allows_debt { uncovered_tokens } else { TokenCounts::default() };
        // The receipt omits the tokens that are neither covered nor owed, so that a retry pays for them.
        let limit = used_tokens.get_excess(uncovered_tokens.get_excess(owed_tokens));
        // The receipt of a later choice cannot record a prompt without a completion token.
        let is_unrecordable = reservation.later_choice.is_some() && limit.completion == 0;
        if limit != used_tokens && (held_tokens.get_total() == 0 || is_unrecordable) {
            return 0;
        }
        let reservation = Reservation { held_tokens, limit, paid_tokens: Some(paid_tokens), ..reservation };
        self.charge_tokens(&reservation, completion_tokens, owed_tokens).unwrap_or_default().get_total()
    }

    /// Records that the answer of the charged `reservation` has stopped after `completion_tokens`, if it is fully paid.
    pub(crate) fn record_stop(&mut self, reservation: &Reservation, completion_tokens: u64) {
        if let Some(account) = self.accounts.get_mut(&reservation.member)
            && let Some((idempotency, receipt)) = reservation.idempotency.zip(reservation.find_receipt(account))
            && receipt.has_step(reservation.position.map(|position| position.step), reservation.rollback_count)
            && reservation.get_used_tokens(completion_tokens).get_excess(receipt.charged_tokens).get_total() == 0
        {
            let receipt = Receipt { has_stopped: true, ..receipt };
            let is_new = match reservation.later_choice {
                Some(choice) => account.receipts.set_choice_receipt(choice, receipt),
                None => account.receipts.set_receipt(idempotency.key, receipt),
            };
            if is_new {
                self.count_new_receipt();
            }
        }
    }

    /// Charges for what no earlier attempt has paid, up to `reservation.held_tokens`, and returns those tokens.
    /// `owed_tokens` become a debt, and count as paid in the receipt.
    fn charge_tokens(
        &mut self,
        reservation: &Reservation,
        completion_tokens: u64,
        owed_tokens: TokenCounts,
    ) -> Option<TokenCounts> {
        let Reservation { prices, held_tokens, limit, idempotency, position, later_choice, rollback_count, .. } =
            *reservation;
        let account = self.accounts.get_mut(&reservation.member)?;
        let step = position.map(|position| position.step);
        let used_tokens = reservation.get_used_tokens(completion_tokens);
        let receipt = idempotency.and_then(|own| account.receipts.find_receipt(&own, later_choice, limit.prompt));
        let receipt =
            receipt.filter(|receipt| reservation.paid_tokens.is_some() || receipt.has_step(step, rollback_count));
        let step_change_count = receipt.map_or(0, |receipt| {
            let has_other_answer = receipt.charged_tokens.get_total() > 0 && !receipt.has_step(step, rollback_count);
            receipt.step_change_count.saturating_add(has_other_answer.into())
        });
        let (idempotency, mut paid_tokens) = match (idempotency, receipt) {
            // Another request has used the key since this reservation was released.
            (Some(own), Some(receipt)) if own.fingerprint != receipt.fingerprint => (None, TokenCounts::default()),
            (_, Some(receipt)) => (idempotency, receipt.charged_tokens),
            // Non-zero if the receipt was evicted while this retry ran.
            (_, None) => (idempotency, reservation.get_paid_tokens().get_maximum(reservation.receipt_tokens)),
        };
        let unpaid_tokens = used_tokens.get_excess(paid_tokens);
        let charged_tokens = unpaid_tokens.get_excess(unpaid_tokens.get_excess(held_tokens));
        let cached_tokens = reservation.cached_tokens.min(charged_tokens.prompt);
        let cost = prices.compute_cost(charged_tokens) - prices.compute_cache_discount(cached_tokens);
        account.request_count += u64::from(paid_tokens == TokenCounts::default());
        account.record_payment(charged_tokens, cached_tokens, cost);
        paid_tokens.add_counts(charged_tokens);
        paid_tokens.add_counts(owed_tokens);
        let recorded_tokens = if receipt.is_some() { paid_tokens } else { used_tokens };
        let record_charge = |Idempotency { key, fingerprint }| {
            let has_stopped = unpaid_tokens.get_total() == 0
                && receipt.is_some_and(|receipt| receipt.has_stopped && receipt.has_step(step, rollback_count));
            let receipt = Receipt {
                fingerprint,
                charged_tokens: recorded_tokens,
                step,
                rollback_count,
                step_change_count,
                has_stopped,
            };
            match later_choice {
                Some(choice) => account.receipts.set_choice_receipt(choice, receipt),
                None => account.receipts.set_receipt(key, receipt),
            }
        };
        if idempotency.is_some_and(record_charge) {
            self.count_new_receipt();
        }
        if owed_tokens.get_total() > 0 {
            let total_cached_tokens = reservation.cached_tokens.min(cached_tokens + owed_tokens.prompt);
            let discount =
                prices.compute_cache_discount(total_cached_tokens) - prices.compute_cache_discount(cached_tokens);
            let debt =
                Debt { prices, tokens: owed_tokens, cached_tokens: total_cached_tokens - cached_tokens, discount };
            self.add_debt(&reservation.member, debt);
        }
        Some(charged_tokens)
    }

    /// Evicts from the member with the most receipts, so that a busy member cannot displace those of the others.
    fn count_new_receipt(&mut self) {
        if self.receipt_count < MAX_RECEIPT_COUNT {
            self.receipt_count += 1;
        } else if let Some(account) = self.accounts.values_mut().max_by_key(|account| account.receipts.get_count()) {
            account.receipts.remove_oldest();
        }
    }
}
