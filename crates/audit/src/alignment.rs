//! Connects stages from different epochs.
//!
//! Every method yields series: the same rows, expressed in a boundary's basis of several epochs. Two entries of a
//! series determine the transform between their epochs, and a path through several series composes such transforms.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::Serialize;
use shapeshift_model::{ModelError, Seed, Side, StageState, create_boundary_transform};

use crate::Pipeline;
use crate::holdings::{Holdings, PromptActivations, Selection};
use crate::matrix::{Matrix, convert_to_matrix, create_stage, multiply_output, project_weights, solve_procrustes};

/// The source of the transform between two epochs of a boundary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Alignment {
    /// None: the stages are connected as they are.
    Direct,
    /// The seeds of the rotations in between.
    RecordedTransforms,
    /// Procrustes on the weights of two versions of an adjacent stage.
    TwoVersions,
    /// Procrustes on the activations of the same prompts.
    KnownPrompts,
}

impl Alignment {
    /// Every method.
    pub const ALL: [Self; 4] = [Self::Direct, Self::RecordedTransforms, Self::TwoVersions, Self::KnownPrompts];
}

/// Keyed blocks of rows, by epoch.
type Series = BTreeMap<u64, PromptActivations>;

fn create_series(entries: impl IntoIterator<Item = (u64, Matrix)>) -> Series {
    entries.into_iter().map(|(epoch, rows)| (epoch, BTreeMap::from([(Default::default(), rows)]))).collect()
}

fn list_series(holdings: &Holdings, boundary_index: usize, alignment: Alignment) -> Vec<Series> {
    let width = holdings.config.get_boundary_width();
    match alignment {
        Alignment::Direct => Vec::new(),
        Alignment::RecordedTransforms => {
            let folds = holdings.folds.iter().filter(|((index, ..), _)| *index == boundary_index);
            let series = folds.filter_map(|(&(_, epoch), &(parent_epoch, ref commitment))| {
                let transform = create_boundary_transform(&holdings.config, holdings.seeds.get(commitment)?);
                let (identity, transform) = (Matrix::identity(width, width), convert_to_matrix(&transform, width));
                Some(create_series([(parent_epoch, identity), (epoch, transform)]))
            });
            series.collect()
        }
        Alignment::TwoVersions => {
            let sides = [(boundary_index - 1, Side::Outgoing), (boundary_index, Side::Incoming)].into_iter();
            let series = sides.filter_map(|(stage_index, side)| {
                let versions = holdings.versions.get(&stage_index)?.iter();
                Some(create_series(versions.map(|(epoch, stage)| (*epoch, project_weights(stage.get_weights(), side)))))
            });
            series.collect()
        }
        Alignment::KnownPrompts => {
            let prompts = holdings.prompts.range((boundary_index, 0)..(boundary_index + 1, 0));
            vec![prompts.map(|((_, epoch), prompts)| (*epoch, prompts.clone())).collect()]
        }
    }
}

/// Returns the transform from the basis of `source` to that of `target`, if they share at least `width` rows.
fn fit_transform(source: &PromptActivations, target: &PromptActivations, width: usize) -> Option<Matrix> {
    let pairs: Vec<_> = source.iter().filter_map(|(key, rows)| Some((rows, target.get(key)?))).collect();
    let row_count: usize = pairs.iter().map(|(rows, _)| rows.nrows()).sum();
    (row_count >= width).then(|| solve_procrustes(pairs.iter().map(|(source, target)| source.tr_mul(target)).sum()))
}

/// Searches breadth first, so that the result composes as few fits as possible.
fn find_transform(series: &[Series], source_epoch: u64, target_epoch: u64, width: usize) -> Option<Matrix> {
    let mut transforms = BTreeMap::from([(source_epoch, Matrix::identity(width, width))]);
    let mut queue = VecDeque::from([source_epoch]);
    while let Some(epoch) = queue.pop_front().filter(|_| !transforms.contains_key(&target_epoch)) {
        for series in series.iter().filter(|series| series.contains_key(&epoch)) {
            for (next_epoch, rows) in series {
                if !transforms.contains_key(next_epoch)
                    && let Some(transform) = fit_transform(&series[&epoch], rows, width)
                {
                    transforms.insert(*next_epoch, &transforms[&epoch] * transform);
                    queue.push_back(*next_epoch);
                }
            }
        }
    }
    transforms.remove(&target_epoch)
}

/// Connects the versions in `selection`. A missing stage gets new initial weights, which are close to the identity
/// function, and a boundary that `alignment` cannot resolve is connected directly.
pub fn stitch_stages(holdings: &Holdings, selection: &Selection, alignment: Alignment) -> Result<Pipeline, ModelError> {
    let (config, seed) = (&holdings.config, Seed::from_bytes([1; 32]));
    let create_stage = |index: usize| {
        let held = selection.get(&index).and_then(|epoch| Some((*epoch, holdings.versions.get(&index)?.get(epoch)?)));
        let Some((epoch, stage)) = held else { return Ok(Arc::new(StageState::initialize(config, index, &seed))) };
        let transform = selection.get(&(index + 1)).filter(|next_epoch| **next_epoch != epoch).and_then(|next_epoch| {
            find_transform(
                &list_series(holdings, index + 1, alignment),
                epoch,
                *next_epoch,
                config.get_boundary_width(),
            )
        });
        transform.map_or(Ok(stage.clone()), |transform| multiply_output(stage, &transform))
    };
    (0..config.stage_count).map(create_stage).collect()
}

/// Returns `copy` with the weights that `version` has in `stage_indices`.
pub fn replace_stages(copy: &Pipeline, version: &Pipeline, stage_indices: &BTreeSet<usize>) -> Pipeline {
    let mut copy = copy.clone();
    stage_indices.iter().for_each(|&index| copy[index] = create_stage(version[index].get_weights().clone()));
    copy
}
