//! Checkpoints and rollbacks in a node's status.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::ledger::Ledger;
use crate::ledger::checkpoints::{CheckpointKind, Publication};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CheckpointStatus {
    pub step: u64,
    pub epoch: u64,
    pub kind: CheckpointKind,
    /// Whether a rollback has left its timeline, so that the saved version does not descend from it.
    #[serde(default)]
    pub is_abandoned: bool,
    /// Whether its version has passed no check, so that it may have diverged although `training_loss` is low.
    #[serde(default)]
    pub is_unchecked: bool,
    pub training_loss: Option<f32>,
    /// The number of holders in the stage that has the fewest.
    pub min_holder_count: usize,
}

impl fmt::Display for CheckpointStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let note = match self.kind {
            _ if self.min_holder_count == 0 => ", a stage has no holder",
            CheckpointKind::Superseded => ", before a rollback",
            CheckpointKind::Periodic if self.is_abandoned => ", rolled back",
            CheckpointKind::Pinned if self.is_abandoned => ", pinned, rolled back",
            CheckpointKind::Periodic => "",
            CheckpointKind::Pinned => ", pinned",
        };
        let check = if self.is_unchecked { ", unchecked" } else { "" };
        write!(formatter, "step {} (epoch {}{note}{check})", self.step, self.epoch)
    }
}

pub(super) fn list_checkpoints(ledger: &Ledger) -> Vec<CheckpointStatus> {
    let complete = ledger.checkpoints.retained.iter().filter(|checkpoint| checkpoint.is_complete);
    let mut statuses = Vec::from_iter(complete.map(|checkpoint| CheckpointStatus {
        step: checkpoint.saved.position.step,
        epoch: checkpoint.saved.position.epoch,
        kind: if ledger.checkpoints.is_superseded(checkpoint) { CheckpointKind::Superseded } else { checkpoint.kind },
        is_abandoned: checkpoint.is_abandoned,
        is_unchecked: checkpoint.is_unchecked,
        training_loss: crate::event::omit_zero_loss(checkpoint.saved.training_loss),
        min_holder_count: ledger.find_min_holder_count(checkpoint).0,
    }));
    statuses.sort_by_key(|status| status.step);
    statuses
}

/// A checkpoint that answers the requests whose `model` is `name`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PublishedModelStatus {
    pub name: String,
    pub step: u64,
    pub context_length: usize,
}

impl fmt::Display for PublishedModelStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} (step {}, context {})", self.name, self.step, self.context_length)
    }
}

pub(super) fn list_published_models(ledger: &Ledger) -> Vec<PublishedModelStatus> {
    let describe_model = |(name, &Publication { checkpoint, context_length, .. }): (&str, _)| PublishedModelStatus {
        name: name.to_owned(),
        step: checkpoint.step,
        context_length,
    };
    ledger.checkpoints.publications.iter().map(describe_model).collect()
}

pub(super) fn describe_unchecked_publications(ledger: &Ledger) -> impl Iterator<Item = String> {
    ledger.checkpoints.list_published().filter(|checkpoint| checkpoint.is_unchecked).map(|checkpoint| {
        format!("the published step {} answers no request until it has passed a check", checkpoint.saved.position.step)
    })
}

pub(super) fn describe_rollback_wait(ledger: &Ledger) -> Option<String> {
    let rollback = ledger.checkpoints.rollback.as_ref()?;
    let (step, stage_index) = (rollback.position.step, ledger.find_unprepared_stage(rollback)?);
    let write = format!(" and to write a checkpoint of step {}", ledger.get_saved_step());
    let write = if ledger.find_unwritten_replaced_checkpoint(stage_index).is_some() { write.as_str() } else { "" };
    let (available_count, quorum_size) =
        (ledger.count_available_quorum_replicas(stage_index), ledger.get_quorum_size(stage_index));
    // A stage that has lost the saved version continues from a single holder.
    let needs_quorum = available_count > 0 || ledger.lacks_replaced_checkpoint(stage_index);
    let shortfall = if needs_quorum && available_count < quorum_size {
        format!(
            ", but only {available_count} of the {quorum_size} vetted replicas that this needs are available; restore its \
             other replicas or invite vetted volunteers"
        )
    } else {
        String::new()
    };
    Some(format!(
        "the rollback waits for stage {stage_index} to load step {step}{write}{shortfall}; `propose resume` cancels it"
    ))
}

/// The ledger keeps the last two incomplete periodic checkpoints, so a larger gap before them shows a dropped one.
pub(super) fn describe_dropped_checkpoints(ledger: &Ledger) -> Option<String> {
    let periodic = ledger.checkpoints.retained.iter().filter(|checkpoint| checkpoint.kind == CheckpointKind::Periodic);
    let periodic = Vec::from_iter(periodic);
    let checkpoints @ [complete, first, second] = periodic.last_chunk()?;
    let [step, first_step, second_step] = checkpoints.map(|checkpoint| checkpoint.saved.position.step);
    let has_gap = first_step.saturating_sub(step) > second_step.saturating_sub(first_step);
    (has_gap && complete.is_complete && !first.is_complete && !second.is_complete).then(|| {
        let (_, stage_index) = ledger.find_min_holder_count(first);
        format!(
            "no periodic checkpoint after step {step} is complete, because fewer than two members of stage {stage_index} \
             write them; check their disk space, or lower checkpoints.periodic_count"
        )
    })
}

pub(super) fn describe_pending_pins(ledger: &Ledger) -> impl Iterator<Item = String> {
    ledger.list_pending_pins().map(|checkpoint| {
        let (step, (holder_count, stage_index)) = (checkpoint.saved.position.step, ledger.find_min_holder_count(checkpoint));
        format!(
            "the pin of step {step} is incomplete: {holder_count} of the 2 required members of stage {stage_index} have written it, \
             and a restart loses a copy that is only in memory"
        )
    })
}

pub(super) fn describe_served_step(ledger: &Ledger) -> Option<String> {
    let (saved_step, state) = (ledger.get_saved_position()?.step, &ledger.checkpoints);
    let subject = match ledger.get_served_position() {
        Some(position) if position.step == saved_step => return None,
        Some(position) => format!("step {}", position.step),
        None => "no version".to_owned(),
    };
    let reason = if state.divergence.is_some() {
        "training has diverged".to_owned()
    } else if state.fallback_position.is_some() {
        "the loss has spiked".to_owned()
    } else if state.awaits_baseline() {
        "the datasets have changed, and a gateway has yet to score it on the new ones".to_owned()
    } else if ledger.exceeds_previous_limit() {
        "no checked version is left to tell whether the new datasets or a divergence have raised the loss; `propose resume` \
         accepts it"
            .to_owned()
    } else if state.serves_substitute() {
        let remedy = if saved_step < ledger.total_steps { "" } else { ", or `propose resume`" };
        format!("no later checked version is left; step {saved_step} needs a check with the training data{remedy}")
    } else if ledger.is_training() {
        "newer versions await the losses of later steps".to_owned()
    } else {
        format!("step {saved_step} awaits a check, which needs every stage and the training data")
    };
    Some(format!("{subject} answers requests, because {reason}"))
}

pub(super) fn describe_fallback(ledger: &Ledger) -> Option<String> {
    let step = ledger.checkpoints.fallback_position?.step;
    Some(format!(
        "the loss has spiked, so step {step} answers requests until it subsides or `propose resume` accepts it"
    ))
}

pub(super) fn describe_failed_rollback(ledger: &Ledger) -> Option<String> {
    let cancellation = ledger.checkpoints.cancellation?;
    cancellation.lost_stage_index.map(|_| cancellation.to_string())
}
