//! The number of members that exchange control messages with the coordinator does not grow with the stages' size.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::message::{ControlMessage, FeedMessage};
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

const STAGE_COUNT: usize = 4;
const REPLICA_COUNT: usize = 7;

fn form_cluster() -> TestCluster {
    let mut cluster = TestCluster::form(create_config(STAGE_COUNT, REPLICA_COUNT));
    cluster.wait_for_steps(3);
    cluster
}

/// Asserts that during `action` the coordinator has one peer in each other stage, apart from the senders of tensors.
#[track_caller]
fn assert_one_peer_per_stage(cluster: &mut TestCluster, action: impl FnOnce(&mut TestCluster)) {
    let (coordinator, peers) = (cluster.leader.unwrap(), Rc::new(RefCell::new(BTreeSet::new())));
    let recorded_peers = peers.clone();
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        // Validators exchange their tips along with their votes.
        let is_counted = matches!(message, Message::Control(_) | Message::Feed(_))
            && !matches!(message, Message::Feed(FeedMessage::Tip(_)));
        if [sender, recipient].contains(&coordinator) && is_counted {
            recorded_peers.borrow_mut().extend([sender, recipient]);
        }
        true
    });
    action(cluster);
    let count_peers = |stage| peers.borrow().iter().filter(|it| cluster.nodes[**it].stage_index == Some(stage)).count();
    assert_eq!(Vec::from_iter((1..STAGE_COUNT).map(count_peers)), [1; STAGE_COUNT - 1]);
}

#[track_caller]
fn assert_complete_metrics(cluster: &TestCluster) {
    for index in 0..cluster.nodes.len() {
        let stages = cluster.get_status(index).stages;
        assert!(stages.iter().all(|stage| stage.metrics.gradient_norm.is_some()), "node {index}");
    }
}

fn has_all_checkpoint_holders(cluster: &TestCluster) -> bool {
    let stages = cluster.ledger.checkpoints.retained.iter().flat_map(|checkpoint| &checkpoint.saved.stages);
    stages.map(|stage| stage.holders.len()).min() == Some(REPLICA_COUNT)
}

/// Pins a checkpoint of which the ledger records only the first holder of each stage, so that the others report theirs.
fn pin_checkpoint_without_holders(cluster: &mut TestCluster) {
    cluster.execute_action(0, FounderAction::PinCheckpoint);
    cluster.run_for(Duration::from_secs(3));
    cluster.forge_ledger(|ledger| {
        for stage in ledger.checkpoints.retained.iter_mut().flat_map(|checkpoint| &mut checkpoint.saved.stages) {
            stage.holders = stage.holders.iter().copied().take(1).collect();
        }
    });
    assert!(!has_all_checkpoint_holders(cluster));
}

#[test]
fn only_leads_poll_the_coordinator_during_slow_steps() {
    assert_one_peer_per_stage(&mut form_cluster(), |cluster| {
        (0..cluster.nodes.len()).for_each(|index| cluster.set_job_duration(index, Duration::from_secs(10)));
        cluster.run_for(Duration::from_secs(20));
        assert_complete_metrics(cluster);
    });
}

#[test]
fn exporters_get_the_metrics_of_all_stages_from_their_leads() {
    assert_one_peer_per_stage(&mut form_cluster(), |cluster| {
        (0..cluster.nodes.len()).for_each(|index| cluster.handle_input(index, Input::RefreshStageMetrics));
        cluster.run_for(Duration::from_secs(1));
        assert_complete_metrics(cluster);
    });
}

#[test]
fn leads_relay_the_reports_of_checkpoint_files() {
    assert_one_peer_per_stage(&mut form_cluster(), |cluster| {
        pin_checkpoint_without_holders(cluster);
        cluster.wait_until(has_all_checkpoint_holders);
    });
}

#[test]
fn members_bypass_a_lead_that_drops_their_proposals() {
    let mut cluster = form_cluster();
    cluster.interceptor =
        Box::new(|_, _, message| !matches!(message, Message::Control(ControlMessage::RelayedProposals { .. })));
    pin_checkpoint_without_holders(&mut cluster);
    cluster.wait_until(has_all_checkpoint_holders);
}
