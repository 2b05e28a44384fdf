//! A replica deletes a superseded file only once the superseding entry is committed and on its disk.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::ledger::admission::{FounderAction, Proposal};
use shapeshift_protocol::ledger::checkpoints::CheckpointKind;
use shapeshift_protocol::ledger::disk_budget::LOG_BYTES_PER_PARAMETER;
use shapeshift_protocol::message::{ControlMessage, Message};
use shapeshift_protocol::{Input, Ledger, RunConfig, read_stored_ledger, restore_stored_version};
use shapeshift_simulator::scripted::{TestCluster, create_config};

fn form_paused_cluster() -> TestCluster {
    form_sized_cluster(3)
}

fn form_sized_cluster(voter_count: usize) -> TestCluster {
    let mut config = create_config(2, 3);
    config.placement.formation_sizes = vec![voter_count, 3];
    config.membership.eviction_timeout = Duration::from_secs(3600);
    config.checkpoints.periodic_count = 1;
    let mut cluster = TestCluster::form(config);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    cluster
}

fn count_snapshots(cluster: &TestCluster, index: usize) -> usize {
    cluster.read_disk(index).files.keys().filter(|name| name.starts_with("stage-")).count()
}

/// Counts the nodes whose disks hold the saved version of `ledger`.
fn count_holders(cluster: &TestCluster, ledger: &Ledger) -> usize {
    let is_holder = |index: &usize| {
        let stage_index = cluster.nodes[*index].stage_index.unwrap();
        let version = ledger.get_saved_version(stage_index).unwrap();
        restore_stored_version(&cluster.read_disk(*index), &ledger.genesis, stage_index, version).is_ok()
    };
    (0..cluster.nodes.len()).filter(is_holder).count()
}

#[test]
fn superseded_bases_and_segments_are_deleted_after_the_commit() {
    for is_rotation in [true, false] {
        let mut cluster = form_paused_cluster();
        let previous = cluster.ledger.clone();
        let action = match is_rotation {
            true => FounderAction::SetRotationInterval(Duration::from_secs(5)),
            false => FounderAction::Resume,
        };
        let has_withheld_save = Rc::new(Cell::new(false));
        let recorded_flag = has_withheld_save.clone();
        cluster.proposal_filter = Some(Box::new(move |_, submissions| {
            let save_count = submissions.extract_if(.., |it| matches!(it.command, Command::Save(_))).count();
            recorded_flag.set(recorded_flag.get() || save_count > 0);
        }));
        cluster.execute_action(0, action);
        cluster.wait_until(|_| has_withheld_save.get());
        cluster.run_for(Duration::from_secs(2));
        assert_eq!(count_holders(&cluster, &previous), 6, "is_rotation={is_rotation}");

        cluster.proposal_filter = None;
        cluster.wait_until(|cluster| count_holders(cluster, &previous) == 0);
    }
}

fn count_archives(cluster: &TestCluster) -> Vec<usize> {
    (0..cluster.nodes.len()).map(|index| cluster.read_disk(index).archives.len()).collect()
}

/// Returns a paused cluster with two checkpoints, and the action that makes the older one expire.
fn form_cluster_with_checkpoints() -> (TestCluster, FounderAction) {
    let mut cluster = form_paused_cluster();
    let [first_step, second_step] = [(); 2].map(|()| {
        cluster.execute_action(0, FounderAction::Resume);
        cluster.wait_for_steps(1);
        cluster.execute_action(0, FounderAction::Pause);
        cluster.run_for(Duration::from_secs(2));
        cluster.execute_action(0, FounderAction::PinCheckpoint);
        cluster.wait_until(|cluster| count_archives(cluster) == [cluster.ledger.checkpoints.retained.len(); 6]);
        cluster.ledger.get_saved_step()
    });
    cluster.execute_action(0, FounderAction::ReleaseCheckpoint { step: second_step });
    cluster.run_for(Duration::from_secs(2));
    (cluster, FounderAction::ReleaseCheckpoint { step: first_step })
}

#[test]
fn checkpoint_is_deleted_after_the_commit() {
    let (mut cluster, release) = form_cluster_with_checkpoints();
    cluster.is_consensus_stopped = true;
    let proposal = cluster.run.create_proposal(release, 2);
    let submit_release = |cluster: &mut TestCluster| {
        cluster.handle_input(0, Input::SubmitProposal(Box::new(proposal.clone())));
        cluster.run_for(Duration::from_secs(5));
    };
    submit_release(&mut cluster);
    assert_eq!(count_archives(&cluster), [2; 6]);

    cluster.is_consensus_stopped = false;
    (0..3).for_each(|_| submit_release(&mut cluster));
    cluster.wait_until(|cluster| count_archives(cluster) == [1; 6]);
}

#[test]
fn released_checkpoint_is_deleted_from_a_disk_that_is_too_full_for_the_ledger() {
    let (mut cluster, release) = form_cluster_with_checkpoints();
    cluster.get_file_system(cluster.list_replicas(1)[2]).set_capacity(Some(0));
    cluster.execute_action(0, release);
    cluster.wait_until(|cluster| count_archives(cluster) == [1; 6]);
}

/// Fills a replica's disk while it has two segments, and returns whether it stores a later ledger all the same.
fn is_full_disk_freed(config: RunConfig) -> bool {
    let mut cluster = TestCluster::form(config);
    let index = cluster.list_replicas(1)[2];
    cluster.wait_until(|cluster| count_snapshots(cluster, index) == 2);
    let disk = cluster.get_file_system(index);
    disk.set_capacity(Some(disk.get_byte_count()));
    cluster.wait_for_steps(40);
    read_stored_ledger(&cluster.read_disk(index)).unwrap().unwrap().get_saved_step() > 20
}

#[test]
fn full_disk_is_freed_of_a_segment_that_its_ledger_does_not_name() {
    let mut config = create_config(2, 3);
    config.model.ffn_width = 512;
    assert!(is_full_disk_freed(config));
}

/// A snapshot of this stage is smaller than the ledger.
#[test]
fn full_disk_is_freed_of_a_superseded_segment() {
    assert!(is_full_disk_freed(create_config(2, 3)));
}

#[test]
fn stage_trains_on_disks_without_space_for_a_full_log() {
    let mut config = create_config(2, 3);
    config.model.ffn_width = 2048;
    let parameter_count = config.count_stage_parameters(1) as usize;
    let mut cluster = TestCluster::form(config);
    for index in cluster.list_replicas(1) {
        // The checkpoint of step 0 and two snapshots fit, but not beside eight updates.
        cluster.get_file_system(index).set_capacity(Some(40 * parameter_count));
    }
    cluster.wait_for_steps(40);
}

#[test]
fn training_retains_a_bounded_number_of_segments() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    cluster.wait_for_steps(120);
    let snapshot_count = count_snapshots(&cluster, 0);
    assert!(snapshot_count <= 6, "snapshot_count={snapshot_count}");
}

/// Rolls back to step 0 after full disks have made stage 1 unavailable. Returns the cluster and the replaced step.
fn begin_rollback_on_full_disks(has_stale_replica: bool) -> (TestCluster, u64) {
    // Stage 0 is a quorum by itself, because a validator with a full disk cannot store its votes.
    let mut cluster = form_sized_cluster(6);
    let replicas = cluster.list_replicas(1);
    if has_stale_replica {
        cluster.stop_node(replicas[2]);
    }
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(2);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    let full_replicas = &replicas[..if has_stale_replica { 2 } else { 3 }];
    let member_ids = Vec::from_iter(full_replicas.iter().map(|index| cluster.get_member_id(*index).unwrap()));
    for index in full_replicas {
        let disk = cluster.get_file_system(*index);
        disk.set_capacity(Some(disk.get_byte_count()));
    }
    // The storage failures persist, and a stale replica loads the target before it has downloaded the saved version.
    cluster.interceptor = Box::new(move |_, _, message| {
        if let Message::Control(ControlMessage::Report(report)) = message {
            let members = report.members.iter_mut().filter(|member| member_ids.contains(&member.member_id));
            members.for_each(|member| member.health.has_storage_failed = true);
        }
        !matches!(message, Message::Transfer(_))
    });
    cluster.wait_until(|cluster| cluster.ledger.get_available_replicas(1).next().is_none());
    let saved_step = cluster.ledger.get_saved_step();
    cluster.execute_action(0, FounderAction::RollBack { step: 0, skipped_step_count: 0 });
    if has_stale_replica {
        cluster.restart_node(replicas[2]);
    }
    cluster.run_for(Duration::from_secs(10));
    (cluster, saved_step)
}

#[test]
fn rollback_waits_for_the_replaced_version_of_unavailable_replicas() {
    let (cluster, saved_step) = begin_rollback_on_full_disks(false);
    assert_eq!(cluster.ledger.get_available_replicas(1).count(), 0);
    assert_eq!(cluster.ledger.get_saved_step(), saved_step);
    let reasons = cluster.get_status(0).wait_reasons.concat();
    assert!(reasons.contains(&format!("to write a checkpoint of step {saved_step}")), "{reasons}");
    free_disks_and_undo_rollback(cluster, saved_step);
}

fn free_disks_and_undo_rollback(mut cluster: TestCluster, saved_step: u64) {
    cluster.interceptor = Box::new(|_, _, _| true);
    cluster.list_replicas(1).into_iter().for_each(|index| cluster.get_file_system(index).set_capacity(None));
    cluster.wait_until(|cluster| cluster.get_status(0).checkpoints.iter().any(|status| status.step == saved_step));
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() == 0);
    crate::checkpoints::roll_back(&mut cluster, saved_step, 0);
}

#[test]
fn rollback_waits_for_full_disks_despite_a_stale_replica() {
    let (cluster, saved_step) = begin_rollback_on_full_disks(true);
    assert!(cluster.ledger.checkpoints.rollback.is_some(), "a stale replica has completed the rollback");
    free_disks_and_undo_rollback(cluster, saved_step);
}

#[test]
fn rollback_and_replacement_checkpoints_may_use_the_working_space() {
    let mut config = create_config(2, 3);
    (config.checkpoints.interval_steps, config.checkpoints.periodic_count) = (Some(4), 2);
    let mut cluster = TestCluster::form(config);
    for (step, is_replacement) in [(4, false), (8, true)] {
        cluster.wait_until(|cluster| cluster.ledger.get_saved_step() == step);
        let position = cluster.ledger.checkpoints.retained.last().unwrap().saved.position;
        assert_eq!(cluster.ledger.replaces_held_checkpoint(position, |other| other.is_complete), is_replacement);
        assert!(!cluster.ledger.replaces_held_checkpoint(position, |_| true), "an incomplete file takes the space");
        assert!(!cluster.ledger.is_rollback_checkpoint(position));
    }
    cluster.wait_for_steps(1);
    cluster.execute_action(0, FounderAction::Pause);
    let step = cluster.ledger.checkpoints.retained[0].saved.position.step;
    cluster.execute_action(0, FounderAction::RollBack { step, skipped_step_count: 0 });
    let positions = cluster.ledger.checkpoints.retained.iter().map(|checkpoint| checkpoint.saved.position);
    let exempt = positions.filter(|position| cluster.ledger.is_rollback_checkpoint(*position));
    assert_eq!(Vec::from_iter(exempt.map(|position| position.step)), [step, cluster.ledger.get_saved_step()]);
}

#[test]
fn every_node_warns_of_dropped_periodic_checkpoints() {
    let mut config = create_config(2, 3);
    config.checkpoints.interval_steps = Some(4);
    let mut cluster = TestCluster::form(config);
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() == 18);
    assert!(!cluster.get_status(0).warnings.concat().contains("no periodic checkpoint"));
    cluster.forge_ledger(|ledger| {
        let retained = &mut ledger.checkpoints.retained;
        retained[0].saved.position.step = 4;
        for checkpoint in &mut retained[1..] {
            checkpoint.is_complete = false;
            checkpoint.saved.stages[1].holders.clear();
        }
    });
    let warnings = cluster.get_status(0).warnings.concat();
    assert!(warnings.contains("after step 4 is complete, because fewer than two members of stage 1"), "{warnings}");
}

#[test]
fn incomplete_checkpoint_yields_its_space_to_the_segments() {
    let mut config = create_config(2, 3);
    config.checkpoints.interval_steps = Some(20);
    let mut cluster = TestCluster::form(config);
    let replicas = cluster.list_replicas(1);
    cluster.wait_until(|cluster| count_archives(cluster) == [1; 6]);
    for index in cluster.list_replicas(0) {
        cluster.get_file_system(index).set_unwritable_prefix(Some("checkpoint"));
    }
    cluster.wait_until(|cluster| replicas.iter().all(|index| count_archives(cluster)[*index] == 3));
    replicas.iter().for_each(|index| cluster.get_file_system(*index).set_unwritable_prefix(Some("stage")));
    cluster.wait_until(|cluster| count_archives(cluster) == [1; 6]);
    let checkpoint = &cluster.ledger.checkpoints.retained[0];
    assert_eq!(cluster.ledger.find_min_holder_count(checkpoint).0, 3, "position={:?}", checkpoint.saved.position);
}

/// Pins a step whose checkpoint stage 1 cannot write, and trains beyond that step's segment. Returns the proposal and the step.
fn pin_unwritable_checkpoint(cluster: &mut TestCluster) -> (Proposal, u64) {
    set_archive_writes(cluster, false);
    let proposal = cluster.run.create_proposal(FounderAction::PinCheckpoint, 2);
    cluster.handle_input(0, Input::SubmitProposal(Box::new(proposal.clone())));
    cluster.wait_until(|cluster| cluster.ledger.has_executed_proposal(&proposal));
    let step = cluster.ledger.checkpoints.retained.last().unwrap().saved.position.step;
    cluster.wait_for_steps(30);
    (proposal, step)
}

fn set_archive_writes(cluster: &mut TestCluster, is_enabled: bool) {
    for index in cluster.list_replicas(1) {
        cluster.get_file_system(index).set_unwritable_prefix((!is_enabled).then_some("checkpoint"));
    }
}

fn count_pins(cluster: &TestCluster) -> usize {
    cluster.ledger.checkpoints.retained.iter().filter(|checkpoint| checkpoint.kind == CheckpointKind::Pinned).count()
}

#[test]
fn pin_that_restarts_have_lost_is_reported_as_cancelled() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let (proposal, step) = pin_unwritable_checkpoint(&mut cluster);
    cluster.list_replicas(1).into_iter().for_each(|index| cluster.restart_node(index));
    set_archive_writes(&mut cluster, true);
    cluster.wait_for_steps(3);
    cluster.execute_action(0, FounderAction::PinCheckpoint);
    cluster.wait_until(|cluster| !cluster.ledger.awaits_checkpoint(&proposal));
    let reason = cluster.ledger.find_cancellation(&proposal).map(|cancellation| cancellation.to_string());
    let expected_reason = format!("the pin of step {step} was cancelled, because stage 1 has no available intact copy");
    assert_eq!(reason, Some(expected_reason));
    assert_eq!(count_pins(&cluster), 1);
}

#[test]
fn pin_stays_pending_until_the_last_replica_with_its_version_has_written_it() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let (proposal, step) = pin_unwritable_checkpoint(&mut cluster);
    for index in cluster.list_replicas(1).into_iter().skip(1) {
        cluster.restart_node(index);
        cluster.wait_for_steps(20);
    }
    assert!(cluster.ledger.awaits_checkpoint(&proposal));
    let warnings = cluster.get_status(0).warnings.concat();
    assert!(warnings.contains(&format!("the pin of step {step} is incomplete")), "{warnings}");

    set_archive_writes(&mut cluster, true);
    cluster.wait_until(|cluster| !cluster.ledger.awaits_checkpoint(&proposal));
    assert_eq!(cluster.ledger.find_cancellation(&proposal), None);
    crate::checkpoints::roll_back(&mut cluster, step, 0);
}

#[test]
fn release_cancels_a_pending_pin() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let (proposal, step) = pin_unwritable_checkpoint(&mut cluster);
    cluster.execute_action(0, FounderAction::ReleaseCheckpoint { step });
    assert!(!cluster.ledger.awaits_checkpoint(&proposal));
    let reason = cluster.ledger.find_cancellation(&proposal).map(|cancellation| cancellation.to_string());
    assert!(reason.as_ref().is_some_and(|reason| reason.contains("by a release")), "{reason:?}");
}

#[test]
fn older_replica_downloads_a_pin_that_newer_ones_cannot_write() {
    let mut config = create_config(2, 8);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    let mut replicas = cluster.list_replicas(1);
    replicas.sort_by_key(|index| cluster.get_member_id(*index));
    let older_index = replicas[2];
    replicas[2..].iter().for_each(|index| cluster.get_file_system(*index).set_unwritable_prefix(Some("checkpoint")));
    cluster.wait_for_steps(1);
    cluster.execute_action(0, FounderAction::PinCheckpoint);
    let position = cluster.ledger.checkpoints.retained.last().unwrap().saved.position;
    let count_pin_holders = |cluster: &TestCluster| {
        cluster.ledger.checkpoints.find_checkpoint(position).unwrap().saved.stages[1].holders.len()
    };
    cluster.wait_for_steps(20);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.stop_node(older_index);
    cluster.get_file_system(older_index).set_unwritable_prefix(None);
    cluster.restart_node(older_index);
    cluster.wait_until(|cluster| cluster.is_serving(older_index));
    cluster.run_for(Duration::from_secs(15));
    assert_eq!(count_pin_holders(&cluster), 2, "the newer replicas have priority at first");

    let is_downloaded = (0..90).any(|_| {
        cluster.run_for(Duration::from_secs(1));
        count_pin_holders(&cluster) == 3
    });
    assert!(is_downloaded, "the only other replica with disk space has not downloaded the pin");
}

#[test]
fn log_of_a_large_stage_stays_within_its_disk_budget_at_any_reduction_bits() {
    let mut config = create_config(2, 3);
    (config.model.width, config.model.ffn_width) = (32, 16_384);
    (config.training.steps, config.codec.whitening_threshold) = (7, None);
    let parameter_count = config.count_stage_parameters(1);
    assert!(parameter_count > 1_400_000, "parameter_count={parameter_count}");
    // The margin covers the records' headers.
    let max_log_bytes = (LOG_BYTES_PER_PARAMETER * parameter_count) as usize + 16_384;
    let mut cluster = TestCluster::form(config);
    let index = cluster.list_replicas(1)[0];
    let train_until_step = |cluster: &mut TestCluster, last_step: u64| {
        for step in cluster.ledger.get_saved_step() + 1..=last_step {
            cluster.wait_until(|cluster| cluster.ledger.get_saved_step() >= step);
            for (name, records) in cluster.read_disk(index).logs.iter().filter(|(name, _)| name.starts_with("stage-")) {
                let log_bytes: usize = records.iter().map(|record| record.len()).sum();
                assert!(log_bytes <= max_log_bytes, "step={step}, {name}: {log_bytes} > {max_log_bytes}");
            }
        }
    };
    train_until_step(&mut cluster, 7);

    // The restarted replica appends smaller updates to a log that has larger ones.
    cluster.restart_node(index);
    cluster.wait_until(|cluster| cluster.is_serving(index));
    cluster.execute_action(0, crate::scheduled_changes::create_change(Some(9), "codec.reduction_bits=8"));
    cluster.execute_action(0, FounderAction::Extend { total_steps: 18 });
    train_until_step(&mut cluster, 18);
}
