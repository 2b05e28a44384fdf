//! The founders can remove a member that is silent or withholds a dataset, and while admission is stopped.

use std::time::Duration;

use shapeshift_protocol::Input;
use shapeshift_protocol::io::ExitReason;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::version::Digest;
use shapeshift_simulator::scripted::TestCluster;

use super::departure_rule::{assert_admission, form_cluster};
use super::holders::{form_cluster_with_one_dataset_source, submit_proposals};

const EVICTION_TIMEOUT: Duration = Duration::from_secs(40);

/// Stops two of the five validators of each stage, so that training continues and admission stops. Returns those six.
pub fn stop_admission(cluster: &mut TestCluster) -> Vec<usize> {
    let indices = Vec::from_iter((0..3).flat_map(|stage_index| cluster.list_replicas(stage_index).split_off(3)));
    indices.iter().for_each(|index| cluster.stop_node(*index));
    cluster.wait_until(|cluster| cluster.list_validators().len() == 9);
    assert!(cluster.ledger.ratifications.get_pending_index().is_some());
    indices
}

#[test]
fn removal_gives_up_stopped_admission_after_the_eviction_timeout() {
    let mut cluster = form_cluster(&[5, 5, 5], EVICTION_TIMEOUT);
    stop_admission(&mut cluster);
    let target = cluster.list_replicas(2)[0];
    let proposals = [cluster.run.create_proposal(FounderAction::RemoveIdentity(cluster.nodes[target].identity), 2)];
    assert!(!submit_proposals(&mut cluster, &proposals, 5), "the absent validators may still return");
    assert!(submit_proposals(&mut cluster, &proposals, 60));
    assert_eq!(cluster.wait_for_exit(target), ExitReason::Removed);
    cluster.wait_for_steps(3);
}

#[test]
fn admission_resumes_if_the_validators_return_during_a_removal() {
    let mut cluster = form_cluster(&[5, 5, 5], EVICTION_TIMEOUT);
    let stopped_indices = stop_admission(&mut cluster);
    let target = cluster.list_replicas(2)[0];
    let proposals = [cluster.run.create_proposal(FounderAction::RemoveIdentity(cluster.nodes[target].identity), 2)];
    assert!(!submit_proposals(&mut cluster, &proposals, 5));
    stopped_indices.iter().for_each(|index| cluster.restart_node(*index));
    assert!(submit_proposals(&mut cluster, &proposals, 60));
    assert_admission(&mut cluster);
}

#[test]
fn silent_last_source_of_a_dataset_is_removed() {
    let (mut cluster, indices) = form_cluster_with_one_dataset_source();
    cluster.stop_node(indices[0]);
    let action = FounderAction::RemoveIdentity(cluster.nodes[indices[0]].identity);
    let proposals = [cluster.run.create_proposal(action, 2)];
    let timeout_seconds = cluster.ledger.get_config().membership.eviction_timeout.as_secs() + 30;
    assert!(submit_proposals(&mut cluster, &proposals, timeout_seconds));
}

#[test]
fn withholder_of_a_dataset_is_removed_once_the_founders_replace_that_dataset() {
    let (mut cluster, indices) = form_cluster_with_one_dataset_source();
    cluster.execute_action(indices[1], FounderAction::PinCheckpoint);
    indices[1..].iter().for_each(|index| cluster.handle_input(*index, Input::Datasets(Vec::new())));
    let action = FounderAction::RemoveIdentity(cluster.nodes[indices[0]].identity);
    let proposals = [cluster.run.create_proposal(action, 2)];
    assert!(!submit_proposals(&mut cluster, &proposals, 20));
    cluster.execute_action(indices[1], FounderAction::SetDataset(Digest([1; 32])));
    assert!(submit_proposals(&mut cluster, &proposals, 60));
}
