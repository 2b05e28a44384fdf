//! A replica without work follows its stage through the broadcast of each reduction.

use std::sync::mpsc;
use std::time::Duration;

use shapeshift_protocol::message::{StepBody, TransferMessage};
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

/// Returns a cluster whose steps last for several retry intervals, and a replica of stage 1 without work.
fn form_cluster_with_idle_replica() -> (TestCluster, usize) {
    let mut cluster = TestCluster::form(create_config(2, 3));
    (0..cluster.nodes.len()).for_each(|index| cluster.set_job_duration(index, Duration::from_millis(2)));
    cluster.wait_for_steps(20);
    let index = cluster.list_replicas(1)[2];
    let member_id = cluster.get_member_id(index).unwrap();
    cluster.handle_input(index, Input::Links { peers: Default::default(), uplink_bytes_per_second: Some(1) });
    cluster.wait_until(|cluster| {
        let mut shares = cluster.ledger.plans.iter().flat_map(|plan| &plan.stages[1].shares);
        shares.all(|share| share.member_id != member_id || (share.microbatch_count, share.shard_weight) == (0, 0))
    });
    cluster.list_replicas(0).into_iter().for_each(|peer| cluster.set_job_duration(peer, Duration::from_millis(400)));
    cluster.wait_for_steps(2);
    (cluster, index)
}

#[test]
fn idle_replica_is_offered_no_update_that_it_gets_from_the_broadcast() {
    let (mut cluster, index) = form_cluster_with_idle_replica();
    let ((offer_sender, offers), (request_sender, requests)) = (mpsc::channel(), mpsc::channel());
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        match message {
            Message::Transfer(TransferMessage::Successors { .. }) if recipient == index => offer_sender.send(()),
            Message::Step(step) if sender == index && matches!(step.body, StepBody::ReductionRequest { .. }) => {
                request_sender.send(())
            }
            _ => Ok(()),
        }
        .is_ok()
    });
    cluster.wait_for_steps(4);
    assert!(requests.try_iter().count() >= 4, "the steps are shorter than the retry interval");
    assert_eq!(offers.try_iter().count(), 0);
    assert!(cluster.is_serving(index));
}

#[test]
fn idle_replica_that_misses_the_broadcast_still_casts_a_needed_vote() {
    let (mut cluster, index) = form_cluster_with_idle_replica();
    cluster.interceptor = Box::new(move |_, recipient, message| {
        recipient != index || !matches!(message, Message::Step(step) if matches!(step.body, StepBody::Shard(_)))
    });
    cluster.stop_node(cluster.list_replicas(1)[1]);
    cluster.wait_for_steps(3);
}
