//! The last contributor of a striped reduction delegates the broadcast of its sums, and no delegate can alter or stall them.

use std::cell::RefCell;
use std::rc::Rc;

use shapeshift_protocol::Message;
use shapeshift_protocol::message::{GradientPart, StepBody, StepMessage};
use shapeshift_simulator::scripted::{TestCluster, create_config};

const STEP_COUNT: u64 = 4;

/// In one step, a replica of stage 1 must request a lost tensor. `filter_sum` sees each sum that a delegate forwards, and returns whether to
/// deliver it. Returns the cluster, and the numbers of delegated sums that owners and delegates have sent.
fn train_with_late_replica(filter_sum: impl Fn(&mut GradientPart) -> bool + 'static) -> (TestCluster, [usize; 2]) {
    let mut config = create_config(2, 4);
    config.training.reduction_stripe_bytes = 768;
    let mut cluster = TestCluster::form(config);
    let (late_index, attempt) = (cluster.list_replicas(1)[1], cluster.ledger.attempt);
    let member_ids = Vec::from_iter((0..cluster.nodes.len()).map(|index| cluster.get_member_id(index)));
    let (counts, mut has_dropped_tensor) = (Rc::new(RefCell::new([0; 2])), false);
    let (shared_counts, late_step) = (counts.clone(), cluster.ledger.get_saved_step() + 3);
    cluster.interceptor = Box::new(move |sender, recipient, message| match message {
        Message::Step(StepMessage { tag, body, .. }) if tag.position.step == late_step => match body {
            StepBody::Tensor { .. } => recipient != late_index || std::mem::replace(&mut has_dropped_tensor, true),
            StepBody::Shard(part) => part.delegation.as_ref().map(|it| Some(it.owner)).is_none_or(|owner| {
                let is_forwarded = owner != member_ids[sender];
                shared_counts.borrow_mut()[usize::from(is_forwarded)] += 1;
                !is_forwarded || filter_sum(part)
            }),
            _ => true,
        },
        _ => true,
    });
    cluster.wait_for_steps(STEP_COUNT);
    assert_eq!(cluster.ledger.attempt, attempt, "an attempt was aborted");
    assert_eq!(cluster.ledger.get_available_replicas(1).count(), 4);
    let counts = *counts.borrow();
    assert!(!counts.contains(&0), "counts = {counts:?}");
    (cluster, counts)
}

fn count_delegation_rejections(cluster: &TestCluster) -> usize {
    cluster.nodes.iter().flat_map(|node| &node.rejections).filter(|reason| reason.contains("valid delegation")).count()
}

#[test]
fn send_a_delegated_sum_once_to_each_replica() {
    let (cluster, [owner_count, delegate_count]) = train_with_late_replica(|_| true);
    assert_eq!((delegate_count, count_delegation_rejections(&cluster)), (2 * owner_count, 0));
}

#[test]
fn request_a_sum_from_its_owner_if_the_delegate_withholds_it() {
    train_with_late_replica(|_| false);
}

#[test]
fn reject_a_sum_that_the_delegate_has_altered() {
    let alterations: [fn(&mut GradientPart); 3] = [
        |part| part.loss.nats += 1.0,
        |part| part.checksum = None,
        |part| part.bytes = vec![0; part.bytes.len()].into(),
    ];
    for alter_sum in alterations {
        let (cluster, [_, delegate_count]) = train_with_late_replica(move |part| {
            alter_sum(part);
            true
        });
        assert_eq!(count_delegation_rejections(&cluster), delegate_count);
    }
}
