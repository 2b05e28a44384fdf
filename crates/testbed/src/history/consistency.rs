//! P2: an update stays within its epoch, every stage follows one line of versions, and an epoch has one meaning.

use std::collections::{BTreeMap, BTreeSet};

use shapeshift_protocol::Event;
use shapeshift_protocol::version::{Digest, Position, Version, VersionRecord};

use super::durability::SavedDigests;
use super::{Findings, History, Promise};

/// What each epoch number stands for.
#[derive(Default)]
struct Epochs {
    /// The step after which the epoch begins.
    steps: BTreeMap<u64, u64>,
    /// The folded seed's commitment, by epoch and boundary index.
    commitments: BTreeMap<(u64, usize), Digest>,
}

impl Epochs {
    fn check_step(&mut self, epoch: u64, step: u64) -> Result<(), String> {
        match *self.steps.entry(epoch).or_insert(step) {
            first_step if first_step == step => Ok(()),
            first_step => Err(format!("epoch {epoch} begins after step {first_step} and after step {step}")),
        }
    }

    fn check_derivation(&mut self, stage_index: usize, record: &VersionRecord) -> Result<(), String> {
        let Position { step, epoch } = record.version.position;
        let Some(parent) = record.parent.map(|parent| parent.position) else { return Ok(()) };
        let is_adjacent = match record.seed_commitments.is_empty() {
            true => (Some(step), epoch) == (parent.step.checked_add(1), parent.epoch),
            false => step == parent.step && epoch > parent.epoch,
        };
        if !is_adjacent {
            return Err(format!("stage {stage_index} derived step {step} of epoch {epoch} from {parent:?}"));
        }
        for (offset, commitment) in record.seed_commitments.iter().enumerate() {
            self.check_step(epoch, step)?;
            let boundary_index = stage_index.saturating_add(offset);
            if *self.commitments.entry((epoch, boundary_index)).or_insert(*commitment) != *commitment {
                return Err(format!("two seeds were folded at boundary {boundary_index} in epoch {epoch}"));
            }
        }
        Ok(())
    }
}

pub fn check_consistency(histories: &[History], digests: &SavedDigests, findings: &mut Findings) {
    let positions: BTreeSet<_> = digests.values().flat_map(BTreeMap::keys).copied().collect();
    let (mut epochs, mut saved_steps, mut saved_epochs) = (Epochs::default(), BTreeSet::new(), BTreeSet::new());
    let saved_attempts = find_saved_attempts(histories, digests, &positions);
    for history in histories {
        let stage_index = history.owner.stage_index;
        for event in history.list_events() {
            let result = match *event {
                Event::RotationBegun { epoch, after_step } => epochs.check_step(epoch, after_step),
                Event::Saved { position, is_rotation: true, .. } => {
                    saved_epochs.insert(position.epoch);
                    epochs.check_step(position.epoch, position.step)
                }
                Event::Saved { position, .. } => {
                    saved_steps.extend(Some(position.step).filter(|step| *step > 0));
                    Ok(())
                }
                Event::VersionComputed { ref record } => epochs.check_derivation(stage_index, record).and_then(|()| {
                    // With constant weights, an aborted attempt can reach the saved digest from another parent.
                    let saved_attempt = saved_attempts.get(&(stage_index, record.version));
                    let is_aborted = saved_attempt.is_some_and(|attempt| record.attempt < *attempt);
                    if is_aborted { Ok(()) } else { check_saved_parent(stage_index, record, digests, &positions) }
                }),
                Event::Rejected { .. } => {
                    findings.coverage.rejected_message_count += 1;
                    Ok(())
                }
                _ => Ok(()),
            };
            result.unwrap_or_else(|text| findings.report_violation(Promise::P2, text));
        }
    }
    (findings.coverage.saved_step_count, findings.coverage.rotation_count) = (saved_steps.len(), saved_epochs.len());
}

/// Returns, by stage index and version, the last attempt that has derived the version from a valid parent.
fn find_saved_attempts(
    histories: &[History],
    digests: &SavedDigests,
    positions: &BTreeSet<Position>,
) -> BTreeMap<(usize, Version), u64> {
    let mut attempts = BTreeMap::new();
    for history in histories {
        let stage_index = history.owner.stage_index;
        for event in history.list_events() {
            if let Event::VersionComputed { record } = event
                && check_saved_parent(stage_index, record, digests, positions).is_ok()
            {
                let attempt = attempts.entry((stage_index, record.version)).or_default();
                *attempt = record.attempt.max(*attempt);
            }
        }
    }
    attempts
}

/// The parent of a saved version must be the version that was saved directly before it.
fn check_saved_parent(
    stage_index: usize,
    record: &VersionRecord,
    digests: &SavedDigests,
    positions: &BTreeSet<Position>,
) -> Result<(), String> {
    let get_saved_digest = |position| digests.get(&stage_index)?.get(&position).copied();
    let position = record.version.position;
    let Some(parent) = record.parent.filter(|_| get_saved_digest(position) == Some(record.version.digest)) else {
        return Ok(());
    };
    let skips_save = positions.range(..position).next_back().is_some_and(|previous| *previous > parent.position);
    if skips_save || get_saved_digest(parent.position).is_some_and(|digest| digest != parent.digest) {
        return Err(format!("stage {stage_index} saved {position:?}, but its parent {parent:?} is not the prior save"));
    }
    Ok(())
}
