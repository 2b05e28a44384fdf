//! Vetted candidates that a forming run does not need yet.
//!
//! A stage is fixed for life, so a spare that drew a full stage could not replace a member that dies. Spares therefore
//! stay queued until a slot opens or the run has formed.

use super::draw::Candidate;
use crate::Ledger;

impl Ledger {
    pub(super) fn retains_spares(&self) -> bool {
        self.saved.is_none()
    }

    /// The number of vetted candidates that a draw may assign, or `None` if it assigns all.
    pub(super) fn count_formation_vacancies(&self) -> Option<usize> {
        let placement = &self.get_config().placement;
        let sizes = self.retains_spares().then(|| self.get_vetted_draw_sizes())?.into_iter().enumerate();
        Some(sizes.map(|(stage_index, size)| placement.get_formation_size(stage_index).saturating_sub(size)).sum())
    }

    /// Whether a draw is in progress or has a candidate to assign.
    pub fn is_draw_due(&self) -> bool {
        let candidates = &self.admission.candidates;
        let needs_slot = |Candidate { contact, terms, .. }: &Candidate| {
            terms.is_vetted
                && self.find_member_id(&contact.public_key).is_none()
                && self.find_operator_stage(terms.get_operator(contact.public_key)).is_none()
        };
        // Voters ask this for every input, and counting the vacancies visits every member.
        let has_only_spares = || {
            self.members.len() >= self.count_formation_slots()
                && self.count_formation_vacancies() == Some(0)
                && candidates.iter().all(needs_slot)
        };
        !candidates.is_empty() && (self.admission.draw.is_sealed() || !has_only_spares())
    }
}
