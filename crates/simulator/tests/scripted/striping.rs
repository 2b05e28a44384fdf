//! A striped and compressed reduction trains like a plain one, also when a replica fails between two stripes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use shapeshift_model::{CodecConfig, GradientCodec};
use shapeshift_protocol::io::{LinkState, TICK_INTERVAL};
use shapeshift_protocol::message::{StepBody, StepMessage, TransferMessage};
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

const FAILURE_STEP: u64 = 6;
const FINAL_STEP: u64 = 8;

/// Returns the final loss, the number of compressed sums and the number of dropped ones.
fn train_with_failure(reduction_stripe_bytes: usize) -> (f32, [usize; 2]) {
    let mut config = create_config(2, 4);
    (config.model.width, config.model.ffn_width, config.codec) = (96, 96, CodecConfig::default());
    config.training.reduction_stripe_bytes = reduction_stripe_bytes;
    let block_byte_count = GradientCodec::new(&config.model, 1, &config.codec).get_byte_count(0..1);
    let mut cluster = TestCluster::form(config);
    assert!(cluster.ledger.get_saved_step() < FAILURE_STEP);
    let (failing_index, counts) = (cluster.list_replicas(1)[1], Arc::new([0, 0].map(AtomicUsize::new)));
    let (shared_counts, attempt) = (counts.clone(), cluster.ledger.attempt);
    cluster.interceptor = Box::new(move |sender, _, message| {
        let Message::Step(StepMessage { tag, body: StepBody::Shard(part), .. }) = message else { return true };
        let is_dropped = sender == failing_index && tag.position.step == FAILURE_STEP && part.shard_index >= 8;
        for (count, is_counted) in shared_counts.iter().zip([part.bytes.len() % block_byte_count != 0, is_dropped]) {
            count.fetch_add(usize::from(is_counted), Ordering::Relaxed);
        }
        !is_dropped
    });
    cluster
        .wait_until(|cluster| counts[1].load(Ordering::Relaxed) > 0 || cluster.ledger.get_saved_step() >= FAILURE_STEP);
    cluster.stop_node(failing_index);
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() == FINAL_STEP);
    assert_eq!(cluster.ledger.attempt, attempt, "an attempt was aborted");
    let loss = cluster.ledger.saved.as_ref().unwrap().training_loss.unwrap();
    (loss, counts.each_ref().map(|count| count.load(Ordering::Relaxed)))
}

#[test]
fn follow_plain_reduction_despite_failure_between_stripes() {
    let [(expected, plain_counts), (actual, striped_counts)] = [1 << 20, 20_000].map(train_with_failure);
    assert!(plain_counts == [0, 0] && !striped_counts.contains(&0), "{plain_counts:?}, {striped_counts:?}");
    assert!((actual / expected - 1.0).abs() < 0.01, "loss {actual} differs from {expected}");
}

#[test]
fn offer_the_whole_update_only_after_queued_sums_are_lost() {
    let mut cluster = TestCluster::form(create_config(2, 2));
    assert!(cluster.ledger.get_saved_step() < FAILURE_STEP);
    let [owner, waiter] = cluster.list_replicas(1)[..] else { panic!("stage 1 must have two replicas") };
    let (counts, attempt) = (Arc::new([0, 0].map(AtomicUsize::new)), cluster.ledger.attempt);
    let shared_counts = counts.clone();
    cluster.interceptor = Box::new(move |sender, _, message| {
        let is_dropped = sender == owner
            && matches!(message, Message::Step(StepMessage { tag, body: StepBody::Shard(_), .. }) if tag.position.step == FAILURE_STEP);
        let is_offer = sender == owner && matches!(message, Message::Transfer(TransferMessage::Successors { .. }));
        for (count, is_counted) in shared_counts.iter().zip([is_dropped, is_offer]) {
            count.fetch_add(usize::from(is_counted), Ordering::Relaxed);
        }
        !is_dropped
    });
    let [dropped_count, offer_count] = &*counts;
    cluster.wait_until(|_| dropped_count.load(Ordering::Relaxed) > 0);
    let (end_time, earlier_offer_count) =
        (cluster.elapsed + Duration::from_secs(4), offer_count.load(Ordering::Relaxed));
    while cluster.elapsed < end_time {
        let link = LinkState { queued_tensor_bytes: 1, ..LinkState::default() };
        let peers = [(cluster.nodes[waiter].identity, link)].into();
        cluster.handle_input(owner, Input::Links { peers, uplink_bytes_per_second: None });
        cluster.run_round(TICK_INTERVAL);
    }
    assert_eq!(offer_count.load(Ordering::Relaxed), earlier_offer_count);
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() >= FINAL_STEP);
    assert_eq!(cluster.ledger.attempt, attempt, "an attempt was aborted");
}
