//! A busy replica finishes the oldest step in flight before it works on later ones.

use std::cell::RefCell;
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
