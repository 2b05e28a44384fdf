//! Corrects deposits and payouts that were recorded by mistake. A reversal belongs to the open period.

use std::collections::BTreeMap;

use super::{Metering, MeteringError, SealedName};
use crate::identity::PublicKey;

impl Metering {
    /// Leaves the reserved amount, so that every request in progress can still be charged.
    pub(super) fn reverse_deposit(&mut self, member: &SealedName, amount: u64) -> Result<(), MeteringError> {
        let account = self.find_account_mut(member)?;
        let available_amount = account.balance.saturating_sub(account.reserved_amount);
        if amount > available_amount {
            return Err(MeteringError::ExcessiveDepositReversal { amount, available_amount });
        }
        account.balance -= amount;
        Ok(())
    }

    /// Reverses all of `payouts` or none.
    pub(super) fn reverse_payouts(&mut self, payouts: &BTreeMap<PublicKey, u64>) -> Result<(), MeteringError> {
        for (&identity, &amount) in payouts {
            let paid_amount = self.credits.0.get(&identity).map_or(0, |credit| credit.paid_amount);
            if amount > paid_amount {
                return Err(MeteringError::ExcessivePayoutReversal { identity, amount, paid_amount });
            }
        }
        for (identity, amount) in payouts {
            self.credits.0.entry(*identity).and_modify(|credit| credit.paid_amount -= amount);
        }
        Ok(())
    }
}
