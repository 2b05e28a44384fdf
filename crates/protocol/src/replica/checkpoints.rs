//! A vetted replica's part in checkpoints: it writes them, replaces lost copies, and loads one when the ledger needs it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::Replica;
use super::archive::ArchiveKey;
use crate::context::Context;
use crate::held_copies::{HeldCopies, count_checkpoint_holders, get_required_holder_count};
use crate::ledger::checkpoints::{Checkpoint, CheckpointCommand, CheckpointKind};
use crate::ledger::{Command, Ledger, MemberId};
use crate::message::CopyId;
use crate::version::{Position, Version};

/// Newcomers download a checkpoint while their stage has fewer available holders than this.
const TARGET_HOLDER_COUNT: usize = 6;
/// Further replicas download a checkpoint whose shortage of holders lasts this long, plus the duration of one download.
const SHORTAGE_TIMEOUT: Duration = Duration::from_secs(30);
/// The rate that is assumed for that download.
const DOWNLOAD_BYTES_PER_SECOND: u64 = 1_000_000;
/// Every checkpoint is read again after this time, so that a damaged one is replaced before its other holders crash.
const SCRUB_INTERVAL: Duration = Duration::from_secs(6 * 3600);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A report that was proposed this long ago is either in the ledger or lost.
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

/// The last command that this replica has proposed, and when.
pub(super) type LastReport = Option<(CheckpointCommand, Instant)>;

/// Since when each checkpoint that this replica lacks has had fewer than `TARGET_HOLDER_COUNT` available holders.
pub(super) type ShortageTimes = BTreeMap<Position, Instant>;

fn get_key(context: &Context, checkpoint: &Checkpoint) -> ArchiveKey {
    ArchiveKey { version: checkpoint.get_version(context.stage_index), generation_number: None }
}

/// Counts the operators of the available replicas that hold `checkpoint` or satisfy `is_expected_holder`.
fn count_available_holders(
    context: &Context,
    checkpoint: &Checkpoint,
    is_expected_holder: impl Fn(MemberId) -> bool,
) -> usize {
    let Context { ledger, stage_index, member_id, .. } = *context;
    let holders = &checkpoint.saved.stages[stage_index].holders;
    let others = ledger.replicas[stage_index]
        .iter()
        .filter(|id| ledger.is_available(**id) && (holders.contains(id) || is_expected_holder(**id)));
    // Provisional members stop counting once vetted replicas have joined, so they do not spare those a download.
    let others = others.filter(|id| ledger.admission.is_vetted(**id) || !ledger.admission.is_vetted(member_id));
    ledger.count_quorum_members(others)
}

/// Whether this node is among the newest replicas that bring `checkpoint` to `TARGET_HOLDER_COUNT`. Those may be unable to
/// write it, so 1, 3, 7, ... older ones are added with each timeout since `shortage_time`.
fn is_designated_holder(context: &Context, checkpoint: &Checkpoint, shortage_time: Instant) -> bool {
    let Context { ledger, stage_index, member_id, now, .. } = *context;
    let snapshot_bytes = ledger.get_config().estimate_snapshot_bytes(stage_index);
    let timeout_seconds = SHORTAGE_TIMEOUT.as_secs() + snapshot_bytes / DOWNLOAD_BYTES_PER_SECOND;
    let added_count = (1 << ((now - shortage_time).as_secs() / timeout_seconds).min(30)) - 1;
    ledger.is_available(member_id)
        && count_available_holders(context, checkpoint, |id| id > member_id) < TARGET_HOLDER_COUNT + added_count
}

impl Replica {
    pub fn list_held_copies<'a>(&self, ledger: &'a Ledger, stage_index: usize) -> HeldCopies<'a> {
        let has_file = |version: Version| self.archive.find_file(version.digest).is_some();
        let is_held = |saved: Version| self.chain.find(saved).is_some() || has_file(saved);
        let checkpoints = ledger.checkpoints.retained.iter();
        HeldCopies {
            may_hold_saved_version: self.persistence.has_unread_segments()
                || ledger.get_saved_version(stage_index).is_some_and(is_held),
            checkpoints: checkpoints.filter(|checkpoint| has_file(checkpoint.get_version(stage_index))).collect(),
            datasets: Default::default(),
        }
    }

    pub fn count_unwritten_checkpoints(&self) -> usize {
        self.archive.list_write_failures().count()
    }

    /// Reads the next checkpoint on which a departure relies, or whose scrub is due. A damaged one is deleted.
    fn check_next_checkpoint(&mut self, context: &mut Context) {
        let Context { ledger, now, .. } = *context;
        if now >= *self.scrub_time.get_or_insert(now + SCRUB_INTERVAL) {
            self.scrub_time = None;
            for copy in ledger.checkpoints.retained.iter().map(|it| CopyId::Checkpoint(it.saved.position)) {
                context.environment.copy_checks.request_check(copy, ledger.index, now);
            }
        }
        for copy in Vec::from_iter(context.environment.copy_checks.list_due_copies(now)) {
            if let CopyId::Checkpoint(position) = copy
                && let Some(checkpoint) = ledger.checkpoints.find_checkpoint(position)
            {
                self.archive.check_file(context, get_key(context, checkpoint), copy);
            }
        }
    }

    /// Whether `checkpoint` yields its disk space to the stage's segments. Nobody relies on an incomplete periodic one, and
    /// the ledger drops it only after further training.
    fn is_expendable(&self, ledger: &Ledger, checkpoint: &Checkpoint) -> bool {
        self.persistence.get_failure().is_some()
            && checkpoint.kind == CheckpointKind::Periodic
            && !checkpoint.is_complete
            && !ledger.is_rollback_checkpoint(checkpoint.saved.position)
    }

    /// Whether a copy of `checkpoint` would only take memory, because this node's writes fail and others hold it, or
    /// because the memory has no room for a further unwritten one.
    fn awaits_disk_space(&self, context: &Context, checkpoint: &Checkpoint) -> bool {
        let (ledger, mut failures) = (context.ledger, self.archive.list_write_failures());
        if checkpoint.is_complete {
            return failures.next().is_some();
        }
        // A periodic checkpoint yields its memory to any other.
        let is_periodic = checkpoint.kind == CheckpointKind::Periodic;
        let failure_count = failures.filter(|key| is_periodic || !key.is_periodic(ledger)).count();
        failure_count >= context.environment.memory_limits.unwritten_checkpoint_count
            && !ledger.is_rollback_checkpoint(checkpoint.saved.position)
    }

    /// Deletes the expendable checkpoints that can no longer count this member as a holder.
    fn discard_expendable_checkpoints(&mut self, context: &mut Context) {
        let Context { ledger, stage_index, member_id, now, .. } = *context;
        let is_settled = self.last_checkpoint_report.as_ref().is_none_or(|(_, time)| now - *time >= REPORT_TIMEOUT);
        for checkpoint in ledger.checkpoints.retained.iter().filter(|_| is_settled) {
            if self.is_expendable(ledger, checkpoint)
                && !checkpoint.saved.stages[stage_index].holders.contains(&member_id)
            {
                self.archive.discard_version(context, get_key(context, checkpoint));
            }
        }
    }

    /// Must run before the chain drops the versions that the ledger has superseded.
    pub(super) fn capture_checkpoints(&mut self, context: &mut Context) {
        let ledger = context.ledger;
        for checkpoint in &ledger.checkpoints.retained {
            let key = get_key(context, checkpoint);
            if !self.archive.contains_version(key)
                && ledger.is_quorum_member(context.member_id)
                && !self.is_expendable(ledger, checkpoint)
                && !self.awaits_disk_space(context, checkpoint)
            {
                self.archive_version(context, key);
            }
        }
    }

    pub(super) fn maintain_checkpoints(&mut self, context: &mut Context) {
        let Context { ledger, stage_index, member_id, .. } = *context;
        if !context.is_registered() {
            return;
        }
        if !ledger.is_active_quorum_member(member_id) {
            // A former provisional member still uploads the checkpoints that it holds.
            return self.checkpoint_transfer.advance_transfers(context, &mut self.archive, None);
        }
        self.discard_expendable_checkpoints(context);
        let checkpoints = &ledger.checkpoints;
        let target = checkpoints.rollback.as_ref().and_then(|rollback| checkpoints.find_checkpoint(rollback.position));
        let required = target.into_iter().chain(checkpoints.get_served_checkpoint());
        let published = checkpoints.list_published().take(context.environment.memory_limits.published_model_count);
        for checkpoint in required.clone().chain(published.clone()) {
            // The state may come from another file with the same digest. This one is then written again.
            let key = get_key(context, checkpoint);
            if let Some(state) = self.archive.acquire_state(context, key.version.digest) {
                self.archive.store_state(key, state);
            }
        }
        self.check_next_checkpoint(context);
        let is_missing = |checkpoint: &&Checkpoint| {
            !self.archive.contains_version(get_key(context, checkpoint))
                && ledger.get_checkpoint_holders(checkpoint, stage_index).any(|holder| *holder != member_id)
        };
        // The order is: those whose sources answer, those that a leaver may wait for, pinned ones, and newer ones.
        let get_rank = |checkpoint: &&Checkpoint| {
            let holder_count = count_checkpoint_holders(ledger, checkpoint, stage_index, |_| true);
            (
                self.checkpoint_transfer.get_failure_time(checkpoint.get_version(stage_index)),
                holder_count >= get_required_holder_count(checkpoint),
                checkpoint.kind != CheckpointKind::Pinned,
            )
        };
        let previous_times = std::mem::take(&mut self.checkpoint_shortage_times);
        let mut designated = Vec::from_iter(published.filter(is_missing));
        for checkpoint in checkpoints.retained.iter().rev().filter(is_missing) {
            if count_available_holders(context, checkpoint, |_| false) < TARGET_HOLDER_COUNT {
                let shortage_time = previous_times.get(&checkpoint.saved.position).copied().unwrap_or(context.now);
                self.checkpoint_shortage_times.insert(checkpoint.saved.position, shortage_time);
                let is_designated = is_designated_holder(context, checkpoint, shortage_time);
                designated
                    .extend((is_designated && !self.awaits_disk_space(context, checkpoint)).then_some(checkpoint));
            }
        }
        let missing = required.clone().find(is_missing).or_else(|| designated.into_iter().min_by_key(get_rank));
        self.checkpoint_transfer.advance_transfers(context, &mut self.archive, missing);

        let is_prepared = target.map(|target| get_key(context, target)).is_some_and(|key| {
            self.archive.is_verified(key)
                && self.archive.find_state(key.version.digest).is_some()
                && !self.archive.is_writing()
                && !self.must_write_replaced_checkpoint(context)
        });
        let Some(command) = self.decide_checkpoint_command(context, is_prepared) else { return };
        let is_recent =
            |(last, time): &(CheckpointCommand, Instant)| *last == command && context.now - *time < REPORT_INTERVAL;
        if !self.last_checkpoint_report.as_ref().is_some_and(is_recent) {
            self.last_checkpoint_report = Some((command.clone(), context.now));
            context.propose(Command::Checkpoint(command));
        }
    }

    /// A failed write makes a replica unavailable, so the ledger cannot tell whether it still holds the saved version.
    fn must_write_replaced_checkpoint(&self, context: &Context) -> bool {
        let Context { ledger, stage_index, .. } = *context;
        let key = ledger.find_unwritten_replaced_checkpoint(stage_index).map(|replaced| get_key(context, replaced));
        key.filter(|key| !self.archive.has_file(*key)).is_some_and(|key| {
            self.archive.contains_version(key) || self.list_held_copies(ledger, stage_index).may_hold_saved_version
        })
    }

    /// Whether the ledger has yet to record that this replica has passed `checkpoint` without keeping it.
    fn has_lost_checkpoint(&self, context: &Context, checkpoint: &Checkpoint) -> bool {
        context.ledger.awaits_loss_report(checkpoint.saved.position, context.member_id)
            && self.chain.is_anchored(context)
            && !self.archive.is_loading()
            && !self.archive.contains_version(get_key(context, checkpoint))
            && self.archive.find_state(checkpoint.get_version(context.stage_index).digest).is_none()
    }

    /// Returns the command that corrects the ledger's record of this member, or else one that completes the rollback.
    fn decide_checkpoint_command(&self, context: &Context, is_prepared: bool) -> Option<CheckpointCommand> {
        let Context { ledger, stage_index, member_id, incarnation, .. } = *context;
        let (retained, rollback) = (ledger.checkpoints.retained.iter(), ledger.checkpoints.rollback.as_ref());
        let is_held = |checkpoint: &&Checkpoint| {
            self.archive.has_file(get_key(context, checkpoint)) && !self.is_expendable(ledger, checkpoint)
        };
        let is_recorded = |checkpoint: &Checkpoint| checkpoint.saved.stages[stage_index].holders.contains(&member_id);
        if retained.clone().any(|checkpoint| is_held(&checkpoint) != is_recorded(checkpoint))
            || rollback.is_some_and(|rollback| rollback.prepared_members.contains(&member_id) != is_prepared)
        {
            let positions = retained.filter(is_held).map(|checkpoint| checkpoint.saved.position).collect();
            let prepared_attempt = rollback.filter(|_| is_prepared).map(|rollback| rollback.attempt);
            return Some(CheckpointCommand::ReportFiles { member_id, incarnation, positions, prepared_attempt });
        }
        if let Some(checkpoint) = retained.clone().find(|checkpoint| self.has_lost_checkpoint(context, checkpoint)) {
            return Some(CheckpointCommand::ReportLostPin { member_id, position: checkpoint.saved.position });
        }
        let rollback =
            rollback.filter(|rollback| stage_index == 0 && ledger.find_unprepared_stage(rollback).is_none())?;
        Some(CheckpointCommand::CompleteRollback { attempt: rollback.attempt })
    }
}
