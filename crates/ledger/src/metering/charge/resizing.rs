//! Raises the reservation of an answer that grows, and lowers that of one that has stopped.

use super::{Metering, Reservation, TokenCounts};

impl Reservation {
    /// Returns the key of its `SharedHold`, if it has one.
    fn get_hold_key(&self) -> Option<[u8; 16]> {
        self.position.and(self.idempotency).map(|idempotency| idempotency.key)
    }
}

impl Metering {
    /// Whether reservations hold more than half of the balance or the quota of the account `member`.
    pub fn has_scarce_funds(&self, member: &str) -> bool {
        self.accounts.get(member).is_some_and(|account| {
            let available_tokens = account.token_quota.unwrap_or(u64::MAX).saturating_sub(account.usage.get_total());
            account.reserved_amount > account.balance / 2 || account.reserved_tokens > available_tokens / 2
        })
    }

    /// Whether free funds cover one more token for `reservation`.
    pub fn can_extend_reservation(&self, reservation: &Reservation) -> bool {
        let tokens = TokenCounts { prompt: 0, completion: 1 };
        let account = self.accounts.get(&reservation.member);
        account.is_some_and(|account| account.limit_to_free_funds(tokens, reservation.prices) == tokens)
    }

    /// Raises the completion limit of a held `reservation` toward `completion_limit`, as far as earlier attempts have
    /// paid for it or free funds cover it.
    pub(crate) fn extend_reservation(&mut self, reservation: &mut Reservation, completion_limit: u64) {
        let Some(account) = self.accounts.get_mut(&reservation.member) else { return };
        let key = reservation.get_hold_key();
        let hold = key.and_then(|key| account.shared_holds.get(&key));
        let held_tokens = hold.map_or(reservation.held_tokens, |hold| hold.held_tokens);
        let known_paid_tokens = reservation.get_paid_tokens().get_maximum(reservation.receipt_tokens);
        let paid_tokens = reservation.find_receipt(account).map_or(known_paid_tokens, |receipt| receipt.charged_tokens);
        let covered_count = paid_tokens.completion.saturating_add(held_tokens.completion);
        let missing_count = if reservation.is_prepaid { 0 } else { completion_limit.saturating_sub(covered_count) };
        let added_tokens =
            account.limit_to_free_funds(TokenCounts { prompt: 0, completion: missing_count }, reservation.prices);
        account.hold_funds(added_tokens, reservation.prices);
        key.and_then(|key| account.shared_holds.get_mut(&key))
            .into_iter()
            .for_each(|it| it.held_tokens.add_counts(added_tokens));
        reservation.held_tokens.add_counts(added_tokens);
        let granted_limit = completion_limit - (missing_count - added_tokens.completion);
        reservation.is_used_up &= granted_limit <= reservation.limit.completion;
        reservation.limit.completion = reservation.limit.completion.max(granted_limit);
    }

    /// Records that the answer of a held `reservation` uses `completion_tokens`, and releases the funds of the rest unless
    /// another attempt shares them.
    pub(crate) fn reduce_reservation(&mut self, reservation: &mut Reservation, completion_tokens: u64) {
        reservation.is_used_up = true;
        let Some(account) = self.accounts.get_mut(&reservation.member) else { return };
        let hold = reservation.get_hold_key().and_then(|key| account.shared_holds.get_mut(&key));
        if hold.as_ref().is_some_and(|hold| hold.attempt_count > hold.settled_count + 1) {
            return;
        }
        let unused_count = reservation.limit.completion.saturating_sub(completion_tokens);
        let held_tokens = hold.map_or(&mut reservation.held_tokens, |hold| &mut hold.held_tokens);
        let released_tokens = TokenCounts { prompt: 0, completion: unused_count.min(held_tokens.completion) };
        *held_tokens = held_tokens.get_excess(released_tokens);
        reservation.limit.completion -= unused_count;
        account.release_funds(released_tokens, reservation.prices);
    }
}
