//! Replicas that vote but get no work.

use serde::{Deserialize, Serialize};

use super::{Ledger, MemberId, Refusal};

/// Why the coordinator withholds work from a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QuarantineCause {
    /// Its oldest job is a whole step late, or its heartbeats are delayed or intermittent.
    Straggler,
    /// It has reported links as broken, and more of them than peers have reported to it.
    UnreachablePeers,
    /// Peers have reported their links to it as broken.
    UnreachableMember,
    /// It has a verdict, and is removed once its stage has saved without it.
    Verdict,
    /// Peers have waited in vain for its results or their proofs, or it has said so of more peers than they of it.
    Withholding,
    /// It lacks the training data or the memory for a microbatch, and another replica does not.
    MissingInput,
    /// It is suspended, because peers have repeatedly refused its tensors.
    Suspension,
}

impl Ledger {
    pub fn get_quarantine_cause(&self, member_id: MemberId) -> Option<QuarantineCause> {
        self.members.get(&member_id)?.quarantine
    }

    /// Whether `member_id` is a reachable replica that follows the saved version, with or without work.
    pub fn is_live(&self, member_id: MemberId) -> bool {
        self.members.get(&member_id).is_some_and(|member| member.is_available || member.quarantine.is_some())
    }

    /// The replicas to which a stage broadcasts its updates. Quarantined ones fetch them, unless saves need their votes.
    pub fn get_update_recipients(&self, stage_index: usize) -> impl Iterator<Item = MemberId> + '_ {
        let working_count = self.get_quorum_replicas(stage_index).filter(|id| self.is_available(*id)).count();
        let needs_votes = working_count < self.get_quorum_size(stage_index);
        let is_recipient = move |id: &MemberId| self.is_available(*id) || (needs_votes && self.is_live(*id));
        self.replicas[stage_index].iter().copied().filter(is_recipient)
    }

    /// Applies `Command::SetAvailability`.
    pub(super) fn set_replica_state(
        &mut self,
        member_id: MemberId,
        incarnation: u64,
        is_available: bool,
        quarantine: Option<QuarantineCause>,
    ) -> Result<(), Refusal> {
        if !self.is_replica(member_id) || self.members[&member_id].incarnation != incarnation {
            return Err(Refusal::UnknownMember(member_id));
        }
        let has_verdict = self.verdicts.contains_key(&member_id);
        let (is_available, quarantine) = if has_verdict && is_available {
            (false, Some(QuarantineCause::Verdict))
        } else {
            (is_available, quarantine)
        };
        let is_active = self.admission.is_active(member_id);
        self.set_availability(member_id, is_available && is_active);
        let quarantine = quarantine.filter(|_| is_active && !is_available);
        self.members.entry(member_id).and_modify(|member| member.quarantine = quarantine);
        Ok(())
    }
}
