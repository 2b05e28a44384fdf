//! Raises the reservation of an answer that grows, and lowers that of one that has stopped.

use std::collections::BTreeMap;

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

    /// Records that the answer of a held `reservation` uses `completion_tokens`, and releases the funds of the rest. Those
    /// of a shared hold await `trim_shared_holds`.
    pub(crate) fn reduce_reservation(&mut self, reservation: &mut Reservation, completion_tokens: u64) {
        let unused_count = reservation.limit.completion.saturating_sub(completion_tokens);
        reservation.limit.completion -= unused_count;
        reservation.is_used_up = true;
        if let Some(account) =
            self.accounts.get_mut(&reservation.member).filter(|_| reservation.get_hold_key().is_none())
        {
            let released_tokens =
                TokenCounts { prompt: 0, completion: unused_count.min(reservation.held_tokens.completion) };
            reservation.held_tokens = reservation.held_tokens.get_excess(released_tokens);
            account.release_funds(released_tokens, reservation.prices);
        }
    }

    /// Reduces each shared hold whose attempts are all used up to the largest limit, less what was paid before it. `reservations` are all
    /// that hold funds.
    pub(crate) fn trim_shared_holds<'a>(&mut self, reservations: impl Iterator<Item = &'a Reservation>) {
        let mut needs_by_hold: BTreeMap<_, (u64, u64)> = BTreeMap::new();
        for (reservation, key) in
            reservations.filter(|it| it.is_used_up).filter_map(|it| Some((it, it.get_hold_key()?)))
        {
            let (attempt_count, needed_count) = needs_by_hold.entry((&reservation.member, key)).or_default();
            *attempt_count += 1;
            *needed_count = reservation.limit.get_excess(reservation.get_paid_tokens()).completion.max(*needed_count);
        }
        for ((member, key), (attempt_count, needed_count)) in needs_by_hold {
            if let Some(account) = self.accounts.get_mut(member)
                && let Some(hold) = account.shared_holds.get_mut(&key)
                && hold.attempt_count == hold.settled_count + attempt_count
            {
                let released_tokens =
                    TokenCounts { prompt: 0, completion: hold.held_tokens.completion.saturating_sub(needed_count) };
                hold.held_tokens = hold.held_tokens.get_excess(released_tokens);
                let prices = hold.prices;
                account.release_funds(released_tokens, prices);
            }
        }
    }
}
