//! Gives the joiners of one completed draw their stages.

use std::collections::BTreeSet;

use super::draw::{Candidate, DrawInputs};
use super::placement::{Eligibility, compute_weights, draw_stage};
use super::stage_capacities::Joiner;
use super::state::AdmissionState;
use crate::RunConfig;
use crate::identity::compute_digest;

fn read_random_value(digest: [u8; 32]) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| digest[index]))
}

impl RunConfig {
    /// Returns the stages that an invitation permits. `vetter_stages` is present if a vetter has signed it.
    pub fn list_permitted_stages(&self, is_vetted: bool, vetter_stages: Option<&BTreeSet<usize>>) -> Vec<usize> {
        let stage_count = self.model.stage_count;
        let stages = (0..stage_count).filter(|index| is_vetted || !self.placement.is_guarded(*index, stage_count));
        stages.filter(|index| vetter_stages.is_none_or(|indices| indices.contains(index))).collect()
    }
}

/// The stages that the joiner's invitation permits and that it claims to hold, or only the one that it may request.
fn list_possible_stages(
    config: &RunConfig,
    admission: &AdmissionState,
    Candidate { terms, claim, .. }: &Candidate,
) -> Vec<usize> {
    let appointment = terms.get_vetter().and_then(|vetter| admission.get_appointment(vetter));
    let permitted_stages = config.list_permitted_stages(terms.is_vetted, appointment.map(|it| &it.stage_indices));
    let stages = claim.list_holdable_stages(config, permitted_stages);
    let request = claim.requested_stage.filter(|index| config.placement.allow_stage_requests && stages.contains(index));
    request.map_or(stages, |stage_index| vec![stage_index])
}

impl DrawInputs {
    /// Returns the joiners that receive a stage, with its index. `is_restricted` is false while open members count
    /// toward quorums. `is_replay` selects the rule of the releases up to 0.5.0.
    pub(super) fn assign_stages(
        mut self,
        config: &RunConfig,
        admission: &AdmissionState,
        (is_restricted, is_replay): (bool, bool),
        mut joiners: Vec<Candidate>,
        randomness: [u8; 32],
    ) -> Vec<(Candidate, usize)> {
        self.stage_sizes.resize(config.model.stage_count, 0);
        self.open_sizes.resize(config.model.stage_count, 0);
        // Small machines go first, so that the slots of the large stages remain for the machines that can hold them.
        joiners.sort_by_key(|joiner| joiner.claim.max_parameter_count.unwrap_or(u64::MAX));
        let mut assignments = Vec::new();
        for joiner in joiners {
            let digest = compute_digest("shapeshift stage v1", &(randomness, joiner.contact.public_key));
            let stages = list_possible_stages(config, admission, &joiner);
            let Some(stage_index) =
                self.draw_stage(config, (is_restricted, is_replay), &joiner, &stages, read_random_value(digest))
            else {
                continue;
            };
            self.stage_sizes[stage_index] += 1;
            self.open_sizes[stage_index] += usize::from(is_restricted && !joiner.terms.is_vetted);
            if let Some(capacities) = self.capacities.as_mut().filter(|_| joiner.terms.is_vetted) {
                capacities.add_machine(stage_index, &joiner.claim);
            }
            assignments.push((joiner, stage_index, stages));
        }
        if let Some(capacities) = &mut self.capacities {
            let vetted = assignments.iter_mut().filter(|(joiner, ..)| joiner.terms.is_vetted);
            let joiners = vetted.map(|(joiner, stage_index, holdable_stages)| Joiner {
                claim: joiner.claim,
                holdable_stages,
                stage_index,
            });
            capacities.exchange_stages(joiners.collect(), read_random_value(randomness));
        }
        assignments.into_iter().map(|(joiner, stage_index, _)| (joiner, stage_index)).collect()
    }

    fn draw_stage(
        &self,
        config: &RunConfig,
        (is_restricted, is_replay): (bool, bool),
        joiner: &Candidate,
        stages: &[usize],
        random_value: u64,
    ) -> Option<usize> {
        let (placement, is_forming) = (&config.placement, self.is_forming);
        let is_possible = |index: usize| stages.binary_search(&index).is_ok();
        if !joiner.terms.is_vetted {
            let has_vacancy =
                |index| is_possible(index) && self.open_sizes[index] < placement.max_open_members_per_stage;
            let eligibility = Eligibility::UnguardedStages;
            return draw_stage(placement, &self.stage_sizes, is_forming, eligibility, has_vacancy, random_value);
        }
        let sizes: Vec<_> =
            self.stage_sizes.iter().zip(&self.open_sizes).map(|(size, open)| size.saturating_sub(*open)).collect();
        // The founders can start the run at any size, so its formation slots fill evenly.
        let has_free_slot =
            !is_replay && stages.iter().any(|index| sizes[*index] < placement.get_formation_size(*index));
        let is_even = is_restricted && (!is_forming || has_free_slot);
        let eligibility = if is_even { Eligibility::AllStages } else { Eligibility::GuardedStagesFirst };
        let Some(capacities) = self.capacities.as_ref().filter(|_| !placement.disable_defenses) else {
            return draw_stage(placement, &sizes, is_forming, eligibility, is_possible, random_value);
        };
        let list_drawable_stages = |is_included: &dyn Fn(usize) -> bool| {
            let is_drawable = |index| is_possible(index) && is_included(index);
            let weights = compute_weights(placement, &sizes, is_forming, eligibility, is_drawable);
            Vec::from_iter(weights.into_iter().map(|(stage_index, _)| stage_index))
        };
        let is_saturated = |index| capacities.is_saturated(index, placement.get_formation_size(index), &joiner.claim);
        let mut drawable_stages = list_drawable_stages(&|_| true);
        if is_forming && drawable_stages.iter().any(|index| is_saturated(*index)) {
            let alternatives = list_drawable_stages(&|index| {
                sizes[index] < placement.get_formation_size(index) && !is_saturated(index)
            });
            drawable_stages = if alternatives.is_empty() { drawable_stages } else { alternatives };
        }
        capacities.choose_stage(placement, &sizes, is_forming, &drawable_stages, &joiner.claim, random_value)
    }
}
