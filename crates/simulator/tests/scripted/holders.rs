//! Any running vetted holder is a source, a last witness and a last copy, whether or not it has a vote.

use std::sync::Arc;
use std::time::Duration;

use shapeshift_data::{Dataset, PrepareOptions, prepare_dataset};
use shapeshift_protocol::io::ExitReason;
use shapeshift_protocol::ledger::LedgerConverter;
use shapeshift_protocol::ledger::admission::{FounderAction, Proposal};
use shapeshift_protocol::ledger::amendments::{Mixture, ScheduledChange};
use shapeshift_protocol::message::TransferMessage;
use shapeshift_protocol::version::Digest;
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};
use shapeshift_storage::FileSystem;

use super::checkpoints::roll_back;
use super::operators::add_siblings;

fn stop_nodes(cluster: &mut TestCluster, indices: &[usize]) {
    indices.iter().for_each(|index| cluster.stop_node(*index));
}

/// Returns a paused run whose nodes all hold a pinned checkpoint of an earlier step, and that step.
fn form_cluster_with_pin() -> (TestCluster, u64) {
    let mut cluster = TestCluster::form(create_config(3, 3));
    cluster.execute_action(0, FounderAction::PinCheckpoint);
    let step = cluster.ledger.checkpoints.retained.last().unwrap().saved.position.step;
    cluster.wait_for_steps(3);
    pause_run(&mut cluster);
    (cluster, step)
}

/// A stage of three is less than a third of eleven validators, so admission continues after its loss.
fn form_sized_cluster(formation_sizes: [usize; 3]) -> TestCluster {
    let mut config = create_config(3, 3);
    config.placement.formation_sizes = formation_sizes.into();
    TestCluster::form(config)
}

fn pause_run(cluster: &mut TestCluster) {
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(3));
}

#[track_caller]
pub fn leave_run(cluster: &mut TestCluster, index: usize) {
    cluster.handle_input(index, Input::Leave);
    assert_eq!(cluster.wait_for_exit(index), ExitReason::Left);
}

/// Asserts that the node, which is leaving, still runs after 30 s and gives `expected_reason`.
#[track_caller]
pub fn assert_handover_wait(cluster: &mut TestCluster, index: usize, expected_reason: &str) {
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.nodes[index].exit_reason, None);
    let reason = cluster.get_status(index).handover_wait_reason.unwrap();
    assert!(reason.contains(expected_reason), "{reason}");
}

pub fn add_vetted_node(cluster: &mut TestCluster, expected_stage_index: usize) -> usize {
    let index = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.is_serving(index));
    assert_eq!(cluster.nodes[index].stage_index, Some(expected_stage_index));
    index
}

fn set_checkpoint_transfers(cluster: &mut TestCluster, is_enabled: bool) {
    cluster.interceptor = Box::new(move |_, _, message| {
        is_enabled || !matches!(message, Message::Transfer(TransferMessage::Checkpoint(_)))
    });
}

fn restart_with_only_checkpoints(cluster: &mut TestCluster, index: usize) {
    let disk = cluster.read_disk(index);
    for name in disk.files.keys().chain(disk.logs.keys()).filter(|name| name.starts_with("stage-")) {
        cluster.get_file_system(index).remove_file(name).unwrap();
    }
    cluster.restart_node(index);
}

/// Continues the run with node 0 as its only voter, and gives that node a peer with which it can save.
fn recover_run(cluster: &mut TestCluster) {
    let voters = vec![cluster.nodes[0].identity];
    cluster.execute_action(0, FounderAction::create_recovery(1, voters, true));
    cluster.restart_node(1);
    cluster.wait_until(|cluster| cluster.is_serving(1));
}

#[test]
fn recovery_accepts_secondary_machines_as_last_witnesses() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let replicas = cluster.list_replicas(2);
    replicas[..2].iter().for_each(|index| _ = add_siblings::<1>(&mut cluster, *index));
    pause_run(&mut cluster);
    stop_nodes(&mut cluster, &[&[1, 2], &replicas[..]].concat());
    recover_run(&mut cluster);
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(3);
}

#[test]
fn run_without_ledger_majority_and_saved_version_continues_from_checkpoint() {
    let (mut cluster, step) = form_cluster_with_pin();
    let replicas = cluster.list_replicas(2);
    stop_nodes(&mut cluster, &[&[1, 2], &replicas[..]].concat());
    replicas[..2].iter().for_each(|index| restart_with_only_checkpoints(&mut cluster, *index));
    recover_run(&mut cluster);
    roll_back(&mut cluster, step, 0);
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(3);
}

#[test]
fn vetted_machine_votes_for_operator_whose_key_is_an_open_member() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let open_member = cluster.invite_node(false);
    cluster.wait_until(|cluster| cluster.is_serving(open_member));
    cluster.nodes[open_member].invitation =
        Some(cluster.run.invite_identity(cluster.nodes[open_member].identity, true));
    let [machine] = add_siblings(&mut cluster, open_member);
    assert!(cluster.ledger.is_quorum_replica(cluster.get_member_id(machine).unwrap()));
    assert_eq!(cluster.ledger.get_quorum_replicas(1).count(), 4);
}

#[test]
fn secondary_machine_keeps_last_copy_until_handover() {
    let mut cluster = form_sized_cluster([4, 4, 3]);
    let replicas = cluster.list_replicas(2);
    let [secondary] = add_siblings(&mut cluster, replicas[0]);
    pause_run(&mut cluster);
    stop_nodes(&mut cluster, &replicas);
    cluster.handle_input(secondary, Input::Leave);
    assert_handover_wait(&mut cluster, secondary, "has 0 of the 2 reachable vetted holders");
    (0..2).for_each(|_| _ = cluster.invite_node(true));
    assert_eq!(cluster.wait_for_exit(secondary), ExitReason::Left);
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(3);
}

#[test]
fn returning_learner_is_source_and_last_copy_for_empty_and_old_disks() {
    for has_old_disks in [false, true] {
        let mut cluster = TestCluster::form(create_config(3, 3));
        let [holder, others @ ..]: [usize; 3] = cluster.list_replicas(2).try_into().unwrap();
        let old_disks = others.map(|index| cluster.read_disk(index));
        cluster.wait_for_steps(20);
        pause_run(&mut cluster);
        leave_run(&mut cluster, holder);
        for (index, old_disk) in others.into_iter().zip(old_disks) {
            cluster.stop_node(index);
            cluster.edit_disk(index, |contents| *contents = if has_old_disks { old_disk } else { Default::default() });
            cluster.restart_node(index);
        }
        cluster.run_for(Duration::from_secs(10));
        cluster.interceptor = Box::new(|_, _, message| !matches!(message, Message::Transfer(_)));
        cluster.restart_node(holder);
        cluster.run_for(Duration::from_secs(15));
        assert_eq!(cluster.list_replicas(2), others);
        cluster.handle_input(holder, Input::Leave);
        assert_handover_wait(&mut cluster, holder, "has 0 of the 2 reachable vetted holders");

        cluster.interceptor = Box::new(|_, _, _| true);
        assert_eq!(cluster.wait_for_exit(holder), ExitReason::Left);
        cluster.execute_action(0, FounderAction::Resume);
        cluster.wait_for_steps(3);
    }
}

#[test]
fn stage_continues_from_checkpoint_of_departed_member() {
    let (mut cluster, step) = form_cluster_with_pin();
    let [departed, others @ ..]: [usize; 3] = cluster.list_replicas(2).try_into().unwrap();
    leave_run(&mut cluster, departed);
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(3);
    stop_nodes(&mut cluster, &others);
    cluster.restart_node(departed);
    cluster.run_for(Duration::from_secs(15));
    roll_back(&mut cluster, step, 0);
    cluster.invite_node(true);
    cluster.wait_for_steps(3);
}

#[test]
fn member_with_only_checkpoints_and_no_ledger_does_not_leave_before_it_has_rejoined() {
    // A first voter starts from the genesis, and any other member as an applicant.
    for stage_index in [0, 1] {
        let (mut cluster, _) = form_cluster_with_pin();
        let index = cluster.list_replicas(stage_index)[2];
        cluster.partition = [index].into();
        cluster.stop_node(index);
        cluster.get_file_system(index).remove_file("ledger.log").unwrap();
        restart_with_only_checkpoints(&mut cluster, index);
        assert!(!cluster.read_disk(index).archives.is_empty());
        cluster.handle_input(index, Input::Leave);
        assert_handover_wait(&mut cluster, index, "has not rejoined");
        cluster.partition.clear();
        assert_eq!(cluster.wait_for_exit(index), ExitReason::Left);
    }
}

#[test]
fn leavers_wait_for_copies_of_pinned_checkpoint() {
    let (mut cluster, step) = form_cluster_with_pin();
    let [first, last @ ..]: [usize; 3] = cluster.list_replicas(2).try_into().unwrap();
    set_checkpoint_transfers(&mut cluster, false);
    leave_run(&mut cluster, first);
    add_vetted_node(&mut cluster, 2);
    cluster.handle_input(last[0], Input::Leave);
    let expected_reason = format!("the checkpoint of step {step} of stage 2 has 1 of the 2");
    assert_handover_wait(&mut cluster, last[0], &expected_reason);
    add_vetted_node(&mut cluster, 2);
    cluster.handle_input(last[1], Input::Leave);
    assert_handover_wait(&mut cluster, last[1], "has 0 of the");

    set_checkpoint_transfers(&mut cluster, true);
    last.into_iter().for_each(|index| assert_eq!(cluster.wait_for_exit(index), ExitReason::Left));
    roll_back(&mut cluster, step, 0);
    roll_back(&mut cluster, 0, 0);
}

/// Returns an upgraded run of the first protocol version, and the open members that alone hold its stage 1.
fn form_upgraded_cluster() -> (TestCluster, [usize; 3]) {
    let mut cluster = form_sized_cluster([4, 3, 4]);
    let vetted_members = cluster.list_replicas(1);
    let open_members = [(); 3].map(|()| cluster.invite_node(false));
    cluster.wait_until(|cluster| open_members.iter().all(|index| cluster.is_serving(*index)));
    cluster.wait_for_steps(1);
    let vetted_ids = Vec::from_iter(vetted_members.iter().map(|index| cluster.get_member_id(*index).unwrap()));
    stop_nodes(&mut cluster, &vetted_members);
    cluster.forge_ledger(|ledger| {
        vetted_ids.iter().for_each(|member_id| ledger.set_availability(*member_id, false));
        LedgerConverter(ledger).record_provisional_members();
    });
    cluster.wait_until(|cluster| cluster.list_replicas(1).len() == 3);
    cluster.wait_for_steps(1);
    (cluster, open_members)
}

fn invite_upgraded_nodes(cluster: &mut TestCluster) {
    (0..3).for_each(|_| _ = cluster.invite_node(true));
}

#[test]
fn first_vetted_replica_of_an_upgraded_stage_holds_every_save() {
    let (mut cluster, _) = form_upgraded_cluster();
    let index = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.is_serving(index));
    cluster.wait_for_steps(3);
    assert_eq!(cluster.nodes[index].stage_index, Some(1));
    let member_id = cluster.get_member_id(index).unwrap();
    for _ in 0..40 {
        cluster.wait_for_steps(1);
        let saved = cluster.ledger.saved.as_ref().unwrap();
        assert!(saved.stages[1].holders.contains(&member_id), "only open members hold {:?}", saved.position);
    }
}

#[test]
#[should_panic(expected = "known issue: open members have the only copies of a stage of an upgraded run")]
fn known_issue_upgraded_run_survives_the_loss_of_its_open_members() {
    let (mut cluster, open_members) = form_upgraded_cluster();
    cluster.wait_for_steps(3);
    assert!(cluster.list_replicas(1).iter().all(|index| open_members.contains(index)));
    stop_nodes(&mut cluster, &open_members);
    cluster.run_for(Duration::from_secs(5));
    let saved_step = cluster.ledger.get_saved_step();
    invite_upgraded_nodes(&mut cluster);
    let has_advanced = (0..120).any(|_| {
        cluster.run_for(Duration::from_secs(1));
        cluster.ledger.get_saved_step() > saved_step
    });
    assert!(has_advanced, "known issue: open members have the only copies of a stage of an upgraded run");
}

#[test]
fn former_provisional_members_pass_on_their_checkpoints() {
    let (mut cluster, open_members) = form_upgraded_cluster();
    cluster.execute_action(0, FounderAction::PinCheckpoint);
    let step = cluster.ledger.checkpoints.retained.last().unwrap().saved.position.step;
    cluster.wait_for_steps(3);
    pause_run(&mut cluster);

    set_checkpoint_transfers(&mut cluster, false);
    invite_upgraded_nodes(&mut cluster);
    let member_id = cluster.get_member_id(open_members[0]).unwrap();
    cluster.wait_until(|cluster| !cluster.ledger.is_quorum_member(member_id));
    open_members.into_iter().for_each(|index| cluster.handle_input(index, Input::Leave));
    assert_handover_wait(&mut cluster, open_members[0], &format!("the checkpoint of step {step}"));
    set_checkpoint_transfers(&mut cluster, true);
    open_members.into_iter().for_each(|index| assert_eq!(cluster.wait_for_exit(index), ExitReason::Left));
    roll_back(&mut cluster, step, 0);
}

/// Adds a machine for each operator of `stage_index`, and returns the revocations of their first machines.
fn add_replacement_machines(cluster: &mut TestCluster, stage_index: usize) -> Vec<Proposal> {
    Vec::from_iter(cluster.list_replicas(stage_index).into_iter().map(|index| {
        add_siblings::<1>(cluster, index);
        let node = &cluster.nodes[index];
        Proposal::create_machine_revocation(&cluster.run.genesis, &node.key, node.identity)
    }))
}

/// Submits `proposals` through a node of stage 1 once a second, and returns whether all are executed within `timeout_seconds`.
pub fn submit_proposals(cluster: &mut TestCluster, proposals: &[Proposal], timeout_seconds: u64) -> bool {
    let submitter_index = cluster.list_replicas(1)[0];
    (0..timeout_seconds).any(|_| {
        for proposal in proposals {
            if !cluster.ledger.has_executed_proposal(proposal) {
                cluster.handle_input(submitter_index, Input::SubmitProposal(Box::new(proposal.clone())));
            }
        }
        cluster.run_for(Duration::from_secs(1));
        proposals.iter().all(|proposal| cluster.ledger.has_executed_proposal(proposal))
    })
}

#[test]
fn revocations_of_replaced_machines_wait_for_copies_of_pinned_checkpoint() {
    for stage_index in [2, 0] {
        let (mut cluster, step) = form_cluster_with_pin();
        let submitter_index = cluster.list_replicas(1)[0];
        set_checkpoint_transfers(&mut cluster, false);
        let proposals = add_replacement_machines(&mut cluster, stage_index);
        assert!(!submit_proposals(&mut cluster, &proposals, 60), "every holder of stage {stage_index} was revoked");
        let reasons = cluster.get_status(submitter_index).wait_reasons.concat();
        assert!(reasons.contains("the checkpoint of step"), "{reasons}");

        set_checkpoint_transfers(&mut cluster, true);
        let is_executed = submit_proposals(&mut cluster, &proposals, 60);
        assert!(is_executed, "{:?}", cluster.get_status(submitter_index).wait_reasons);
        cluster.execute_action(submitter_index, FounderAction::RollBack { step, skipped_step_count: 0 });
        cluster.wait_until(|cluster| cluster.ledger.get_saved_step() == step);
    }
}

#[test]
fn revocations_wait_for_another_holder_of_the_saved_version() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let old_indices = cluster.list_replicas(2);
    let proposals = add_replacement_machines(&mut cluster, 2);
    cluster.wait_for_steps(3);
    let new_indices = Vec::from_iter(cluster.list_replicas(2).into_iter().filter(|index| !old_indices.contains(index)));
    stop_nodes(&mut cluster, &new_indices);
    // They may have stored every step in flight.
    cluster.wait_for_steps(cluster.ledger.get_config().training.max_unsaved_steps + 1);
    pause_run(&mut cluster);
    cluster.interceptor = Box::new(|_, _, message| !matches!(message, Message::Transfer(_)));
    new_indices.into_iter().for_each(|index| cluster.restart_node(index));
    assert!(!submit_proposals(&mut cluster, &proposals, 20), "every holder of the saved version was revoked");
    let reasons = cluster.get_status(cluster.list_replicas(1)[0]).wait_reasons.concat();
    assert!(reasons.contains("the removal of member"), "{reasons}");

    cluster.interceptor = Box::new(|_, _, _| true);
    assert!(submit_proposals(&mut cluster, &proposals, 60));
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(3);
}

#[test]
fn revocation_of_a_silent_last_holder_waits_for_the_eviction_timeout() {
    let (mut cluster, _) = form_cluster_with_pin();
    let old_indices = cluster.list_replicas(2);
    set_checkpoint_transfers(&mut cluster, false);
    let proposals = add_replacement_machines(&mut cluster, 2);
    stop_nodes(&mut cluster, &old_indices);
    let timeout_seconds = cluster.ledger.get_config().membership.eviction_timeout.as_secs();
    assert!(!submit_proposals(&mut cluster, &proposals, timeout_seconds / 2));
    assert!(submit_proposals(&mut cluster, &proposals, timeout_seconds + 10));
}

#[test]
fn leaver_waits_for_another_copy_of_the_dataset() {
    let mut cluster = TestCluster::form(create_config(2, 4));
    let [holder, others @ ..]: [usize; 4] = cluster.list_replicas(0).try_into().unwrap();
    others.into_iter().for_each(|index| cluster.handle_input(index, Input::Datasets(Vec::new())));
    cluster.run_for(Duration::from_secs(20));
    cluster.wait_for_steps(3);
    cluster.handle_input(holder, Input::Leave);
    assert_handover_wait(&mut cluster, holder, "a whole copy of the dataset");
}

#[test]
fn last_source_of_a_dataset_leaves_once_a_peer_has_copied_it() {
    let mut cluster = TestCluster::form(create_config(2, 5));
    let [first, second, others @ ..]: [usize; 5] = cluster.list_replicas(0).try_into().unwrap();
    let digests = Vec::from_iter(cluster.ledger.list_required_datasets());
    others.into_iter().for_each(|index| cluster.handle_input(index, Input::PartialDatasets(digests.clone())));
    cluster.wait_until(|cluster| {
        others.iter().all(|index| !cluster.ledger.is_dataset_source(cluster.get_member_id(*index).unwrap(), digests[0]))
    });
    [first, second].into_iter().for_each(|index| cluster.handle_input(index, Input::Leave));
    assert_handover_wait(&mut cluster, first, "a whole copy of the dataset");
    assert!(cluster.list_replicas(0).contains(&first), "an evicted member supplies no dataset");
    cluster.wait_for_steps(3);

    cluster.handle_input(others[0], Input::PartialDatasets(Vec::new()));
    [first, second].into_iter().for_each(|index| assert_eq!(cluster.wait_for_exit(index), ExitReason::Left));
}

/// Makes `indices` read the dataset from their peers, and waits until the ledger has recorded that.
fn withdraw_dataset_sources(cluster: &mut TestCluster, indices: &[usize]) {
    let digest = cluster.ledger.list_usable_datasets()[0];
    indices.iter().for_each(|index| cluster.handle_input(*index, Input::PartialDatasets(vec![digest])));
    cluster.wait_until(|cluster| {
        indices.iter().all(|index| !cluster.ledger.is_dataset_source(cluster.get_member_id(*index).unwrap(), digest))
    });
}

/// Returns a run and the only source of its dataset, followed by the other members of stage 0.
pub fn form_cluster_with_one_dataset_source() -> (TestCluster, Vec<usize>) {
    let mut cluster = TestCluster::form(create_config(2, 4));
    let (indices, digest) = (cluster.list_replicas(0), cluster.ledger.list_usable_datasets()[0]);
    cluster.wait_until(|cluster| cluster.ledger.is_dataset_source(cluster.get_member_id(indices[0]).unwrap(), digest));
    withdraw_dataset_sources(&mut cluster, &indices[1..]);
    (cluster, indices)
}

#[test]
fn last_source_with_a_corrupt_shard_leaves_once_a_peer_has_a_whole_copy() {
    let (mut cluster, indices) = form_cluster_with_one_dataset_source();
    withdraw_dataset_sources(&mut cluster, &indices[..1]);
    cluster.handle_input(indices[0], Input::Leave);
    assert_handover_wait(&mut cluster, indices[0], "a whole copy of the dataset");
    assert!(cluster.list_replicas(0).contains(&indices[0]), "an evicted member supplies no dataset");

    cluster.handle_input(indices[1], Input::PartialDatasets(Vec::new()));
    assert_eq!(cluster.wait_for_exit(indices[0]), ExitReason::Left);
}

#[test]
fn revocation_of_the_last_source_of_a_dataset_waits_for_another_copy() {
    let (mut cluster, indices) = form_cluster_with_one_dataset_source();
    let node = &cluster.nodes[indices[0]];
    let proposals = [Proposal::create_machine_revocation(&cluster.run.genesis, &node.key, node.identity)];
    assert!(!submit_proposals(&mut cluster, &proposals, 30), "the last source of the dataset was revoked");
    let reasons = cluster.get_status(cluster.list_replicas(1)[0]).wait_reasons.concat();
    assert!(reasons.contains("a whole copy of the dataset"), "{reasons}");
    cluster.wait_for_steps(3);

    cluster.handle_input(indices[1], Input::PartialDatasets(Vec::new()));
    assert!(submit_proposals(&mut cluster, &proposals, 60));
}

#[test]
fn removal_of_the_last_source_of_a_dataset_waits_for_another_copy() {
    let (mut cluster, indices) = form_cluster_with_one_dataset_source();
    let action = FounderAction::RemoveIdentity(cluster.nodes[indices[0]].identity);
    let proposals = [cluster.run.create_proposal(action, 2)];
    assert!(!submit_proposals(&mut cluster, &proposals, 30), "the last source of the dataset was removed");

    cluster.handle_input(indices[1], Input::PartialDatasets(Vec::new()));
    assert!(submit_proposals(&mut cluster, &proposals, 60));
    assert!(cluster.ledger.admission.is_removed(cluster.get_member_id(indices[0]).unwrap()));
}

#[test]
fn half_of_the_voters_hand_over_their_votes_while_no_member_is_a_source() {
    let mut config = create_config(2, 6);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    let (indices, digest) = (cluster.list_replicas(0), cluster.ledger.list_usable_datasets()[0]);
    cluster.wait_until(|it| it.ledger.replicas[0].iter().all(|id| it.ledger.is_dataset_source(*id, digest)));
    withdraw_dataset_sources(&mut cluster, &indices);
    indices[3..].iter().for_each(|index| cluster.handle_input(*index, Input::Leave));
    assert_handover_wait(&mut cluster, indices[3], "a whole copy of the dataset");
    stop_nodes(&mut cluster, &indices[3..]);
    cluster.wait_for_steps(3);
}

#[test]
fn last_source_of_a_dataset_does_not_leave_a_finished_run() {
    let (mut cluster, indices) = form_cluster_with_one_dataset_source();
    cluster.execute_action(indices[1], FounderAction::EndTraining);
    cluster.handle_input(indices[0], Input::Leave);
    assert_handover_wait(&mut cluster, indices[0], "a whole copy of the dataset");
}

#[test]
fn sole_sources_of_two_datasets_leave_a_majority_of_the_voters() {
    let mut config = create_config(2, 4);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    pause_run(&mut cluster);
    let (indices, directory) = (cluster.list_replicas(0), tempfile::tempdir().unwrap());
    let digest = Digest(prepare_dataset(&PrepareOptions::default(), directory.path()).unwrap().get_digest());
    let mixture = Some(Mixture(vec![(cluster.ledger.list_usable_datasets()[0], 1), (digest, 1)]));
    let first_step = Some(cluster.ledger.get_saved_step() + 20);
    cluster.execute_action(
        0,
        FounderAction::ScheduleChange(ScheduledChange { first_step, mixture, ..Default::default() }),
    );
    withdraw_dataset_sources(&mut cluster, &indices[..2]);
    cluster.handle_input(indices[3], Input::Datasets(vec![Arc::new(Dataset::open(directory.path()).unwrap())]));
    cluster.wait_until(|cluster| cluster.ledger.is_dataset_source(cluster.get_member_id(indices[3]).unwrap(), digest));

    indices[2..].iter().for_each(|index| cluster.handle_input(*index, Input::Leave));
    assert_handover_wait(&mut cluster, indices[2], "a whole copy of the dataset");
    assert_eq!(cluster.list_replicas(0), indices[..3]);
    stop_nodes(&mut cluster, &indices[2..]);
    cluster.execute_action(0, FounderAction::Resume);
}
