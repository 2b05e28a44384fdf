//! A busy replica finishes the oldest step in flight before it works on later ones.

use std::cell::RefCell;
use std::num::NonZeroUsize;
use std::rc::Rc;
use std::time::Duration;

use shapeshift_protocol::io::Input;
use shapeshift_protocol::message::{StepBody, TensorKind};
use shapeshift_protocol::{MemoryLimits, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

#[test]
fn finish_the_oldest_step_first_with_memory_for_one_weight_tape_a_step() {
    let mut config = create_config(4, 3);
    config.training.batch_tokens = 90 * config.model.sequence_length;
    let training = &mut config.training;
    (training.overlap_steps, training.max_steps_in_flight, training.max_unsaved_steps) = (true, 4, 8);
    let mut cluster = TestCluster::start(config);
    for _ in 0..cluster.run.count_formation_volunteers() {
        cluster.invite_node(true);
    }
    cluster.wait_until(|cluster| cluster.ledger.is_formed());
    cluster.set_job_duration(0, Duration::from_millis(40));
    cluster.handle_input(0, Input::MemoryLimits(MemoryLimits { weight_tape_count: 1, ..MemoryLimits::UNLIMITED }));
    let sent_messages = Rc::new(RefCell::new(Vec::new()));
    let recorded_messages = sent_messages.clone();
    cluster.interceptor = Box::new(move |sender, _, message| {
        if let (0, Message::Step(message)) = (sender, message) {
            recorded_messages.borrow_mut().push((message.tag.position.step, message.body.clone()));
        }
        true
    });
    cluster.wait_for_steps(1);

    let messages = sent_messages.borrow();
    let contribution_index = messages.iter().position(|(_, body)| matches!(body, StepBody::Contribution(_))).unwrap();
    let later_activation_count = messages[..contribution_index]
        .iter()
        .filter(|(step, body)| *step > 1 && matches!(body, StepBody::Tensor { kind: TensorKind::Activation, .. }))
        .count();
    assert!(later_activation_count < 15, "later_activation_count = {later_activation_count}");
}

#[test]
fn start_no_stale_pass_while_fresh_ones_of_the_previous_step_wait_for_credit() {
    let mut config = create_config(2, 4);
    config.training.batch_tokens = 120 * config.model.sequence_length;
    let training = &mut config.training;
    (training.overlap_steps, training.max_steps_in_flight, training.stale_stage_fraction) = (true, 2, 0.5);
    (training.stale_microbatch_fraction, training.microbatch_sequences) = (Some(0.5), 1);
    (training.max_unsaved_steps, config.placement.formation_sizes) = (4, vec![3, 4]);
    let window_bytes = NonZeroUsize::new(2 * config.get_activation_bytes()).unwrap();
    let mut cluster = TestCluster::start(config);
    (0..3).for_each(|index| cluster.set_send_window(index, window_bytes));
    cluster.complete_formation();
    let sent_steps = Rc::new(RefCell::new([const { Vec::new() }; 3]));
    let (recorded_steps, step) = (sent_steps.clone(), cluster.ledger.get_saved_step() + 4);
    cluster.interceptor = Box::new(move |sender, _, message| {
        if let Message::Step(message) = message
            && matches!(message.body, StepBody::Tensor { kind: TensorKind::Activation, .. })
        {
            recorded_steps.borrow_mut()[sender].push(message.tag.position.step);
        }
        true
    });
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() > step);

    for steps in sent_steps.borrow().iter() {
        // Only the passes that had already started may follow: a window and one tensor for each of two recipients.
        let later_steps = steps.iter().skip_while(|sent_step| **sent_step <= step);
        let overtaken_count = later_steps.filter(|sent_step| **sent_step == step).count();
        assert!(steps.contains(&(step + 1)) && overtaken_count <= 6, "overtaken_count = {overtaken_count}: {steps:?}");
    }
}

/// Returns whether the last stage has sent a gradient of a step of which one activation never arrives.
fn sends_gradients_before_the_last_activation(stale_microbatch_fraction: Option<f32>) -> bool {
    let mut config = create_config(2, 3);
    config.training.batch_tokens = 30 * config.model.sequence_length;
    let training = &mut config.training;
    (training.overlap_steps, training.max_steps_in_flight, training.stale_stage_fraction) = (true, 2, 0.5);
    (training.stale_microbatch_fraction, training.microbatch_sequences) = (stale_microbatch_fraction, 1);
    training.max_unsaved_steps = 4;
    let mut cluster = TestCluster::form(config);
    let (last_index, step) = (cluster.list_replicas(1)[0], cluster.ledger.get_saved_step() + 4);
    cluster.handle_input(last_index, Input::Links { peers: Default::default(), uplink_bytes_per_second: Some(100) });
    let counts = Rc::new(RefCell::new([0; 2]));
    let (shared_counts, mut dropped_index) = (counts.clone(), None);
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        let Message::Step(message) = message else { return true };
        let StepBody::Tensor { kind, microbatch_index, .. } = message.body else { return true };
        let is_input = message.tag.position.step == step && recipient == last_index && kind == TensorKind::Activation;
        let is_dropped = is_input && *dropped_index.get_or_insert(microbatch_index) == microbatch_index;
        shared_counts.borrow_mut()[0] += usize::from(is_dropped);
        shared_counts.borrow_mut()[1] += usize::from(message.tag.position.step == step && sender == last_index);
        !is_dropped
    });
    // The second drop is that of a retransmission, which a replica requests after its other passes.
    cluster.wait_until(|_| counts.borrow()[0] > 1);
    counts.borrow()[1] > 0
}

#[test]
fn hold_no_gradients_at_the_last_stage_of_a_partly_stale_run() {
    assert_eq!([None, Some(0.9)].map(sends_gradients_before_the_last_activation), [false, true]);
}
