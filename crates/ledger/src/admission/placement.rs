//! The placement draw: a pure function from stage sizes and shared randomness to a stage index.

use super::config::PlacementConfig;

/// Weight of a stage at or above its target size.
const BASE_WEIGHT: usize = 100;
/// Weight of the most depleted stage relative to [`BASE_WEIGHT`]. A larger ratio would let a joiner choose its stage
/// by timing its request to a vacancy.
const MAXIMUM_WEIGHT_RATIO: usize = 3;

/// The stages that an identity can draw.
#[derive(Clone, Copy, Debug)]
pub enum Eligibility {
    UnguardedStages,
    AllStages,
    /// The rule for a vetted identity beyond the slots of a forming run, or while open members count toward quorums.
    GuardedStagesFirst,
}

/// Draws the stage of one identity. Returns `None` if the identity is not eligible for any stage.
///
/// `stage_sizes` counts each stage's replicas, learners and assigned identities that wait for pacing. A stage for which
/// `has_vacancy` is false is never drawn.
pub fn draw_stage(
    config: &PlacementConfig,
    stage_sizes: &[usize],
    is_forming: bool,
    eligibility: Eligibility,
    has_vacancy: impl Fn(usize) -> bool,
    random_value: u64,
) -> Option<usize> {
    let weights = compute_weights(config, stage_sizes, is_forming, eligibility, has_vacancy);
    let total_weight: usize = weights.iter().map(|(_, weight)| weight).sum();
    let random_value = if config.disable_defenses { 0 } else { random_value };
    let mut remainder = random_value.checked_rem(total_weight as u64)? as usize;
    weights.into_iter().find_map(|(stage_index, weight)| match remainder.checked_sub(weight) {
        Some(next_remainder) => {
            remainder = next_remainder;
            None
        }
        None => Some(stage_index),
    })
}

/// Returns the stages that the draw can produce, with their weights.
pub(super) fn compute_weights(
    config: &PlacementConfig,
    sizes: &[usize],
    is_forming: bool,
    eligibility: Eligibility,
    has_vacancy: impl Fn(usize) -> bool,
) -> Vec<(usize, usize)> {
    let is_guarded = |stage_index: &usize| config.is_guarded(*stage_index, sizes.len());
    let stages = (0..sizes.len()).filter(|stage_index| has_vacancy(*stage_index));
    let (preferred, others): (Vec<usize>, Vec<usize>) = match eligibility {
        Eligibility::UnguardedStages => (Vec::new(), stages.filter(|stage_index| !is_guarded(stage_index)).collect()),
        Eligibility::AllStages => (Vec::new(), stages.collect()),
        Eligibility::GuardedStagesFirst => stages.partition(is_guarded),
    };

    let get_required_size =
        |index| if is_forming { config.get_formation_size(index) } else { config.get_minimum_size(index) };
    for group in [&preferred, &others] {
        let depleted: Vec<usize> =
            group.iter().copied().filter(|&index| sizes[index] < get_required_size(index)).collect();
        if !depleted.is_empty() {
            // Open members add copies to an unguarded stage, so an equally small guarded one is at greater risk.
            let (guarded, unguarded): (Vec<_>, _) =
                select_smallest(&depleted, sizes).into_iter().partition(|(stage_index, _)| is_guarded(stage_index));
            return if guarded.is_empty() { unguarded } else { guarded };
        }
    }

    let preferred_size: usize = preferred.iter().map(|&index| sizes[index]).sum();
    let preferred_target: usize = preferred.iter().map(|&index| config.get_target_size(index)).sum();
    let eligible = if preferred_size < preferred_target { preferred } else { [preferred, others].concat() };
    if is_forming || config.disable_defenses {
        return select_smallest(&eligible, sizes);
    }

    // The weight rises linearly from the largest surplus to the largest deficit.
    let get_deficit = |index: usize| config.get_target_size(index) as isize - sizes[index] as isize;
    let smallest_deficit = eligible.iter().map(|&index| get_deficit(index)).min().unwrap_or(0);
    let get_excess = |index: usize| get_deficit(index).abs_diff(smallest_deficit);
    let largest_excess = eligible.iter().map(|&index| get_excess(index)).max().unwrap_or(0).max(1);
    let get_weight =
        |index| BASE_WEIGHT + (MAXIMUM_WEIGHT_RATIO - 1) * BASE_WEIGHT * get_excess(index) / largest_excess;
    eligible.iter().map(|&index| (index, get_weight(index))).collect()
}

fn select_smallest(stage_indices: &[usize], sizes: &[usize]) -> Vec<(usize, usize)> {
    let smallest_size = stage_indices.iter().map(|&index| sizes[index]).min();
    stage_indices.iter().filter(|&&index| Some(sizes[index]) == smallest_size).map(|&index| (index, 1)).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn open_identity_never_draws_a_guarded_stage(
            sizes in prop::collection::vec(0_usize..6, 1..40), is_forming: bool, random_value: u64,
        ) {
            let config = PlacementConfig::default();
            let stage_index = draw_stage(&config, &sizes, is_forming, Eligibility::UnguardedStages, |_| true, random_value);
            prop_assert_eq!(stage_index.is_some(), sizes.len() > 2);
            prop_assert!(stage_index.is_none_or(|index| !config.is_guarded(index, sizes.len())));
        }

        #[test]
        fn depleted_stages_are_favored_at_most_three_to_one(sizes in prop::collection::vec(3_usize..40, 32)) {
            let unguarded_stages = Some((8..31).collect());
            let config = PlacementConfig { formation_size: 20, unguarded_stages, ..PlacementConfig::default() };
            let weights = compute_weights(&config, &sizes, false, Eligibility::UnguardedStages, |_| true);
            prop_assert_eq!(weights.len(), 23);
            for (index, weight) in &weights {
                for (other_index, other_weight) in &weights {
                    prop_assert!(*weight <= 3 * other_weight);
                    prop_assert!(sizes[*index] > sizes[*other_index] || weight >= other_weight);
                }
            }
        }

        #[test]
        fn formation_reaches_the_configured_sizes_with_any_random_values(
            formation_sizes in prop::collection::vec(3_usize..7, 8),
            random_values in prop::collection::vec(any::<u64>(), 48),
        ) {
            let config = PlacementConfig { formation_sizes: formation_sizes.clone(), ..PlacementConfig::default() };
            let mut sizes = vec![0; 8];
            for random_value in random_values.into_iter().take(formation_sizes.iter().sum()) {
                let stage_index = draw_stage(&config, &sizes, true, Eligibility::AllStages, |_| true, random_value).unwrap();
                sizes[stage_index] += 1;
            }
            prop_assert_eq!(sizes, formation_sizes);
        }
    }

    #[test]
    fn stage_below_its_minimum_receives_the_next_joiner() {
        let mut sizes = vec![5; 32];
        sizes[17] = 2;
        for random_value in 0..100 {
            let config = PlacementConfig { unguarded_stages: Some((8..31).collect()), ..PlacementConfig::default() };
            assert_eq!(
                draw_stage(&config, &sizes, false, Eligibility::UnguardedStages, |_| true, random_value),
                Some(17)
            );
        }
    }
}
