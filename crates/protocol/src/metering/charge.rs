//! Reservations and charges for answers.

use serde::{Deserialize, Serialize};

use super::{Idempotency, KeyHash, Metering, MeteringError, Prices, TokenCounts};

/// Idempotency keys that the ledger remembers, over all members.
pub(super) const MAX_RECEIPT_COUNT: usize = 16_384;

/// A gateway's request to hold quota and balance for one answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReservationRequest {
    /// The member's API key.
    pub key_hash: KeyHash,
    /// The prompt's length and the longest allowed completion.
    pub limit: TokenCounts,
    /// Present if the client sent an `Idempotency-Key`.
    pub idempotency: Option<Idempotency>,
}

/// Quota and balance held for one answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reservation {
    pub(super) member: String,
    prices: Prices,
    /// The request's limit, less what earlier attempts under the same idempotency key have paid.
    held_tokens: TokenCounts,
    limit: TokenCounts,
    idempotency: Option<Idempotency>,
}

impl Metering {
    /// Returns the reservation that [`Metering::reserve_tokens`] would make now.
    pub fn check_reservation(&self, request: &ReservationRequest) -> Result<Reservation, MeteringError> {
        let member = self.get_member(&request.key_hash)?;
        let account = self.accounts.get(member).ok_or(MeteringError::UnknownKey)?;
        let mut held_tokens = request.limit;
        if let Some(idempotency) = &request.idempotency
            && let Some(receipt) = account.receipts.get_receipt(idempotency)
        {
            if receipt.fingerprint != idempotency.fingerprint {
                return Err(MeteringError::IdempotencyKeyReused);
            }
            held_tokens = held_tokens.get_excess(receipt.charged_tokens);
        }
        let committed_tokens = account.usage.get_total().saturating_add(account.reserved_tokens);
        let available_tokens = account.token_quota.unwrap_or(u64::MAX).saturating_sub(committed_tokens);
        if held_tokens.get_total() > available_tokens {
            return Err(MeteringError::QuotaExceeded { required_tokens: held_tokens.get_total(), available_tokens });
        }
        let required_amount = self.prices.compute_cost(held_tokens);
        let available_amount = account.balance - account.reserved_amount;
        if required_amount > available_amount {
            return Err(MeteringError::InsufficientBalance { required_amount, available_amount });
        }
        let ReservationRequest { limit, idempotency, .. } = *request;
        Ok(Reservation { member: member.to_owned(), prices: self.prices, held_tokens, limit, idempotency })
    }

    /// Holds quota and balance until the result is passed to [`Metering::settle_reservation`].
    pub fn reserve_tokens(&mut self, request: &ReservationRequest) -> Result<Reservation, MeteringError> {
        let reservation = self.check_reservation(request)?;
        let account = self.accounts.get_mut(&reservation.member).ok_or(MeteringError::UnknownKey)?;
        account.reserved_tokens += reservation.held_tokens.get_total();
        account.reserved_amount += reservation.prices.compute_cost(reservation.held_tokens);
        Ok(reservation)
    }

    /// Releases a reservation, charges for the prompt and `completion_tokens` unless that is `None`, and returns the
    /// number of tokens charged.
    ///
    /// All attempts under one idempotency key together pay for the prompt once and for their longest completion.
    pub fn settle_reservation(&mut self, reservation: Reservation, completion_tokens: Option<u64>) -> u64 {
        let Reservation { member, prices, held_tokens, limit, idempotency } = reservation;
        let Some(account) = self.accounts.get_mut(&member) else { return 0 };
        account.reserved_tokens -= held_tokens.get_total();
        account.reserved_amount -= prices.compute_cost(held_tokens);
        let Some(completion) = completion_tokens else { return 0 };
        let used_tokens = TokenCounts { prompt: limit.prompt, completion: completion.min(limit.completion) };
        let receipt = idempotency.and_then(|idempotency| account.receipts.get_receipt(&idempotency).copied());
        let (idempotency, paid_tokens) = match (idempotency, receipt) {
            // Two different requests ran concurrently under one key, and the other one settled first.
            (Some(own), Some(receipt)) if own.fingerprint != receipt.fingerprint => (None, TokenCounts::default()),
            (_, Some(receipt)) => (idempotency, receipt.charged_tokens),
            // Non-zero if the receipt was evicted while this retry ran.
            (_, None) => (idempotency, limit.get_excess(held_tokens)),
        };
        let unpaid_tokens = used_tokens.get_excess(paid_tokens);
        let charged_tokens = unpaid_tokens.get_excess(unpaid_tokens.get_excess(held_tokens));
        let cost = prices.compute_cost(charged_tokens);
        account.request_count += u64::from(paid_tokens == TokenCounts::default());
        account.usage.add_counts(charged_tokens);
        account.balance -= cost;
        account.charged_amount = account.charged_amount.saturating_add(cost);
        let recorded_tokens = if receipt.is_some() { charged_tokens } else { used_tokens };
        if idempotency.is_some_and(|idempotency| account.receipts.record_charge(idempotency, recorded_tokens)) {
            self.count_new_receipt();
        }
        charged_tokens.get_total()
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
