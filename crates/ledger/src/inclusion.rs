//! The commands that a coordinator must not omit: proposals, the parts of an admission, and verdicts.

use super::{Command, Ledger};
use crate::admission::{AdmissionCommand, AdmissionStatus, Candidate};

impl Ledger {
    /// Whether `command` is of a kind that a coordinator must include, and this ledger lacks its effect.
    pub fn lacks_mandatory_command(&self, command: &Command) -> bool {
        match command {
            Command::Verdict(verdict) => !self.verdicts.contains_key(&verdict.member_id),
            Command::Admission(command) => match command {
                AdmissionCommand::Execute { proposal, .. } => !self.has_executed_proposal(proposal),
                AdmissionCommand::RepeatRevocation(claim) => self.accepts_revocation_claim(claim),
                AdmissionCommand::Enqueue(candidates) => candidates.iter().any(|it| self.lacks_candidate(it)),
                AdmissionCommand::RequestAccess(member_id) => {
                    self.admission.get_status(*member_id) == Some(AdmissionStatus::Inactive)
                }
                vote => vote.is_validator_vote() && !vote.is_obsolete_vote(self),
            },
            _ => false,
        }
    }

    fn lacks_candidate(&self, Candidate { contact, terms, .. }: &Candidate) -> bool {
        self.admission.candidates.iter().all(|queued| queued.contact.public_key != contact.public_key)
            && self.find_member_id(&contact.public_key).is_none_or(|id| !self.admission.has_invitation(id, *terms))
    }

    /// Applies `command` outside an entry, so this must be a copy. Returns whether that has had the effect which
    /// [`Self::lacks_mandatory_command`] tests.
    pub fn simulate_mandatory_command(&mut self, command: &Command) -> bool {
        self.lacks_mandatory_command(command)
            && self.apply_command(command, None).is_ok()
            && !self.lacks_mandatory_command(command)
    }
}
