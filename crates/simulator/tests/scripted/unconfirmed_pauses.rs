//! A pause whose handover nothing can confirm, and the phases of a gateway's pause.

use std::time::Duration;

use shapeshift_protocol::Input;
use shapeshift_protocol::io::{ExitReason, PausePhase};
use shapeshift_simulator::scripted::TestCluster;

use super::departure_rule::form_cluster;
use super::holders::{assert_handover_wait, leave_run};
use super::uncooperative_targets::stop_admission;

const EVICTION_TIMEOUT: Duration = Duration::from_secs(40);

fn get_pause_phase(cluster: &TestCluster, index: usize) -> Option<PausePhase> {
    cluster.get_process(index)?.get_pause_phase()
}

#[test]
fn stopped_admission_permits_a_pause_but_no_exit() {
    let mut cluster = form_cluster(&[5, 5, 5], EVICTION_TIMEOUT);
    stop_admission(&mut cluster);
    let index = cluster.list_replicas(2)[0];
    cluster.handle_input(index, Input::Pause);
    cluster.wait_until(|cluster| get_pause_phase(cluster, index) == Some(PausePhase::Unconfirmed));
    cluster.handle_input(index, Input::Leave);
    assert_handover_wait(&mut cluster, index, "admission has");
    cluster.stop_node(index);
    cluster.wait_for_steps(3);
}

#[test]
fn node_without_a_coordinator_pauses_unless_its_ledger_shows_that_it_is_needed() {
    let mut cluster = form_cluster(&[4, 4, 3], EVICTION_TIMEOUT);
    let [needed, _, leaver] = cluster.list_replicas(2)[..] else { panic!("stage 2 must have 3 replicas") };
    leave_run(&mut cluster, leaver);
    cluster.wait_for_steps(3);
    let spare = cluster.list_replicas(1)[0];
    cluster.partition = [needed, spare].into();
    [needed, spare].into_iter().for_each(|index| cluster.handle_input(index, Input::Pause));
    cluster.wait_until(|cluster| get_pause_phase(cluster, spare) == Some(PausePhase::Unconfirmed));
    cluster.run_for(EVICTION_TIMEOUT);
    assert_eq!(get_pause_phase(&cluster, needed), Some(PausePhase::Deferred));
    assert_eq!(cluster.nodes[spare].exit_reason, None);
}

#[test]
fn gateway_hands_over_only_after_its_http_server_has_stopped() {
    let mut cluster = form_cluster(&[4, 3], EVICTION_TIMEOUT);
    cluster.handle_input(1, Input::GatewayPause);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(get_pause_phase(&cluster, 1), Some(PausePhase::Draining));
    assert!(cluster.is_serving(1));
    cluster.handle_input(1, Input::HttpStopped);
    assert_eq!(cluster.wait_for_exit(1), ExitReason::Left);
}

#[test]
fn gateway_that_the_run_needs_for_a_dataset_starts_no_handover() {
    let mut cluster = form_cluster(&[4, 3], EVICTION_TIMEOUT);
    let digests = cluster.ledger.list_usable_datasets();
    let others = Vec::from_iter(cluster.list_replicas(0).into_iter().filter(|index| *index != 1));
    others.iter().for_each(|index| cluster.handle_input(*index, Input::PartialDatasets(digests.clone())));
    cluster.wait_until(|cluster| cluster.ledger.list_live_sources(digests[0]).count() == 1);
    cluster.handle_input(1, Input::GatewayPause);
    for _ in 0..100 {
        cluster.run_for(Duration::from_secs(1));
        assert_eq!(get_pause_phase(&cluster, 1), Some(PausePhase::Deferred));
    }
    assert!(cluster.get_status(1).handover_wait_reason.unwrap().contains("a whole copy of the dataset"));
    cluster.handle_input(others[0], Input::PartialDatasets(Vec::new()));
    cluster.wait_until(|cluster| get_pause_phase(cluster, 1) == Some(PausePhase::Draining));
    cluster.handle_input(1, Input::HttpStopped);
    assert_eq!(cluster.wait_for_exit(1), ExitReason::Left);
}

#[test]
fn replicas_that_can_pause_at_the_same_moment_leave_two_available() {
    for is_deferred in [false, true] {
        let mut cluster = form_cluster(&[4, 3], EVICTION_TIMEOUT);
        let [first, second, third] = cluster.list_replicas(1).try_into().unwrap();
        if is_deferred {
            cluster.stop_node(third);
            cluster.wait_until(|cluster| cluster.ledger.get_available_replicas(1).count() == 2);
        }
        [first, second].into_iter().for_each(|index| cluster.handle_input(index, Input::Pause));
        if is_deferred {
            cluster.run_for(Duration::from_secs(5));
            cluster.restart_node(third);
        }
        cluster.wait_until(|cluster| {
            assert!(cluster.ledger.get_available_replicas(1).count() >= 2, "is_deferred={is_deferred}");
            [first, second].iter().any(|index| cluster.nodes[*index].exit_reason.is_some())
        });
    }
}
