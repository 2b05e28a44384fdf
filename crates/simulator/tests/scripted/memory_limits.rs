//! A replica keeps no more tensors and checkpoints than its memory allows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc;
use std::time::Duration;

use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::ledger::checkpoints::CheckpointKind;
use shapeshift_protocol::message::{StepBody, StepMessage, TensorKind};
use shapeshift_protocol::{Input, MemoryLimits, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

const MICROBATCH_COUNT: u32 = 12;

/// Stage 1 has `replica_count` replicas.
fn form_cluster(replica_count: usize, overlap_steps: bool) -> TestCluster {
    let mut config = create_config(3, 3);
    config.placement.formation_sizes = vec![3, replica_count, 3];
    config.membership.eviction_timeout = Duration::from_secs(3600);
    config.training.microbatch_sequences = 1;
    config.training.batch_tokens = MICROBATCH_COUNT as usize * config.model.sequence_length;
    (config.training.overlap_steps, config.training.max_unsaved_steps) = (overlap_steps, 6);
    (config.training.min_steps_in_flight, config.training.max_steps_in_flight) = (2, 3);
    let mut cluster = TestCluster::form(config);
    cluster.wait_for_steps(3);
    cluster
}

fn limit_share(cluster: &mut TestCluster, index: usize, max_microbatch_count: u32) {
    cluster.handle_input(index, Input::MemoryLimits(MemoryLimits { max_microbatch_count, ..MemoryLimits::UNLIMITED }));
}

/// Runs `script`, and returns the most activations that each node has computed in one attempt of a step.
fn measure_shares(cluster: &mut TestCluster, script: impl FnOnce(&mut TestCluster)) -> BTreeMap<usize, u32> {
    let (sender, tensors) = mpsc::channel();
    cluster.interceptor = Box::new(move |index, _, message| {
        if let Message::Step(StepMessage { tag, body, .. }) = message
            && let StepBody::Tensor { kind: TensorKind::Activation, microbatch_index, .. } = body
        {
            let _ = sender.send(((index, tag.position, tag.attempt), *microbatch_index));
        }
        true
    });
    script(cluster);
    let (mut shares, mut max_counts) = (BTreeMap::<_, BTreeSet<u32>>::new(), BTreeMap::new());
    tensors.try_iter().for_each(|(key, microbatch_index)| _ = shares.entry(key).or_default().insert(microbatch_index));
    for ((index, ..), share) in shares {
        let max_count = max_counts.entry(index).or_default();
        *max_count = (share.len() as u32).max(*max_count);
    }
    max_counts
}

#[test]
fn shares_stay_within_their_limits_while_replicas_fail() {
    let cases = [[1, 12, 12, 12, 12], [3, 3, 6, 3, 3], [4; 5], [2, 2, 8, 12, 12]];
    for (max_counts, overlap_steps) in cases.into_iter().flat_map(|counts| [(counts, false), (counts, true)]) {
        let mut cluster = form_cluster(5, overlap_steps);
        let replicas = cluster.list_replicas(1);
        replicas.iter().zip(max_counts).for_each(|(index, count)| limit_share(&mut cluster, *index, count));
        cluster.wait_for_steps(10);
        let shares = measure_shares(&mut cluster, |cluster| {
            for index in &replicas[3..] {
                cluster.stop_node(*index);
                cluster.wait_for_steps(10);
            }
        });
        let counts = Vec::from_iter(replicas.iter().map(|index| shares.get(index).copied().unwrap_or(0)));
        assert!(counts.iter().zip(max_counts).all(|(count, max)| *count <= max), "{counts:?} exceed {max_counts:?}");
    }
}

#[test]
fn stage_without_the_memory_for_a_batch_rotates_and_trains_once_a_replica_returns() {
    let mut cluster = form_cluster(3, false);
    let replicas = cluster.list_replicas(1);
    replicas.iter().for_each(|index| limit_share(&mut cluster, *index, 5));
    cluster.wait_for_steps(10);
    let shares = measure_shares(&mut cluster, |cluster| {
        cluster.stop_node(replicas[2]);
        let expected = "the working replicas of stage 1 lack the memory for the batch";
        cluster.wait_until(|cluster| cluster.get_status(0).wait_reasons.concat().contains(expected));
        let rotation_count = cluster.ledger.rotation_count;
        cluster.run_for(4 * cluster.ledger.rotation_interval.max(Duration::from_secs(30)));
        assert!(cluster.ledger.rotation_count >= rotation_count + 3);
        assert!(cluster.ledger.members.values().all(|member| member.quarantine.is_none()));
        cluster.restart_node(replicas[2]);
        limit_share(cluster, replicas[2], 5);
        cluster.wait_for_steps(10);
    });
    assert!(replicas.iter().all(|index| shares[index] <= 5), "{shares:?}");
}

#[test]
#[should_panic(expected = "known issue: a pause ignores the memory of the remaining replicas")]
fn known_issue_pause_waits_while_the_others_cannot_hold_the_batch() {
    let mut cluster = form_cluster(3, false);
    let replicas = cluster.list_replicas(1);
    replicas.iter().for_each(|index| limit_share(&mut cluster, *index, 5));
    cluster.wait_for_steps(10);
    cluster.handle_input(replicas[0], Input::Pause);
    cluster.run_for(Duration::from_secs(30));
    assert!(cluster.is_serving(replicas[0]), "known issue: a pause ignores the memory of the remaining replicas");
}

#[test]
fn open_member_that_lowers_its_limit_aborts_no_step() {
    let mut cluster = form_cluster(3, false);
    let index = cluster.invite_node(false);
    cluster.wait_until(|cluster| cluster.is_serving(index));
    cluster.wait_for_steps(20);
    let attempt = cluster.ledger.attempt;
    for max_count in [0, MICROBATCH_COUNT, 0] {
        limit_share(&mut cluster, index, max_count);
        cluster.run_for(Duration::from_secs(15));
        cluster.wait_for_steps(10);
    }
    assert_eq!(cluster.ledger.attempt, attempt);
}

#[test]
fn unwritten_checkpoints_stay_within_their_limit_and_a_pin_replaces_a_periodic_one() {
    let mut config = create_config(2, 3);
    config.checkpoints.interval_steps = Some(4);
    let mut cluster = TestCluster::form(config);
    let (replicas, limits) =
        (cluster.list_replicas(1), MemoryLimits { unwritten_checkpoint_count: 1, ..MemoryLimits::UNLIMITED });
    for index in &replicas {
        cluster.handle_input(*index, Input::MemoryLimits(limits));
        cluster.get_file_system(*index).set_unwritable_prefix(Some("checkpoint"));
    }
    cluster.wait_for_steps(10);
    let mut pinned_positions = Vec::new();
    for _ in 0..3 {
        cluster.execute_action(0, FounderAction::PinCheckpoint);
        let pins = cluster.ledger.checkpoints.retained.iter().filter(|it| it.kind == CheckpointKind::Pinned);
        pinned_positions.extend(pins.map(|checkpoint| checkpoint.saved.position));
        cluster.wait_for_steps(10);
    }
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(5));
    for index in &replicas {
        assert_eq!(cluster.get_process(*index).unwrap().count_unwritten_checkpoints(), 1);
        cluster.get_file_system(*index).set_unwritable_prefix(None);
    }
    cluster
        .wait_until(|it| it.ledger.checkpoints.find_checkpoint(pinned_positions[0]).is_some_and(|it| it.is_complete));
}
