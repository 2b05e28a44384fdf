//! Decides between a restart and a removal that its history lacks: the one that was signed later prevails.
//!
//! Both histories apply this rule to the same two proposals, so one of them stops. The seal's time cannot decide, because
//! a removed first voter could choose it.

use super::{RestartDocument, extract_generation_number};
use crate::Ledger;
use crate::admission::Proposal;

/// The expiry is the only time that the founders sign.
fn is_signed_after(restart: &Proposal, removal: &Proposal) -> bool {
    restart.terms.expires_at > removal.terms.expires_at
}

impl Ledger {
    /// Whether this ledger's last restart has given up `removal`, which the generation with `generation_id` has executed.
    /// A removal of this ledger's own generation, or of a later one, is always in force.
    pub fn overrides_removal(&self, removal: &Proposal, generation_id: u64) -> bool {
        generation_id != self.get_generation_id()
            && extract_generation_number(generation_id) <= self.get_generation_number()
            && self.admission.find_last_recovery().is_some_and(|restart| is_signed_after(restart, removal))
    }
}

impl RestartDocument {
    /// Whether the founders have named the first voter after the proposal with which `ledger` has removed it.
    pub fn overrides_voter_removal(&self, ledger: &Ledger) -> bool {
        let member_id = self.get_first_voter().and_then(|voter| ledger.find_member_id(&voter));
        let removal = member_id.and_then(|member_id| ledger.admission.removals.get(&member_id));
        removal.is_some_and(|removal| is_signed_after(&self.proposal, removal))
    }
}
