//! Ranks a replica lower in the choice of its stage's lead, whatever demotion count it claims.

use super::{Ledger, MemberId, Refusal};

impl Ledger {
    pub fn get_lead_penalty(&self, member_id: MemberId) -> u32 {
        self.lead_penalties.get(&member_id).copied().unwrap_or(0)
    }

    /// Applies `Command::PenalizeLead`. The penalty doubles, so that it soon exceeds the counts of honest replicas.
    pub(super) fn penalize_lead(&mut self, member_id: MemberId) -> Result<(), Refusal> {
        self.members.get(&member_id).ok_or(Refusal::UnknownMember(member_id))?;
        self.lead_penalties.insert(member_id, self.get_lead_penalty(member_id) << 1 | 1);
        Ok(())
    }
}
