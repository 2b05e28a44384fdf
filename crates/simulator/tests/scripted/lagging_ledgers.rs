//! A replica whose ledger lags keeps the gradient parts of a step that its ledger has not opened yet.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use shapeshift_protocol::Message;
use shapeshift_protocol::message::StepBody;
use shapeshift_simulator::scripted::{TestCluster, create_config};

#[test]
fn contribution_that_precedes_the_owners_ledger_is_sent_once() {
    let mut config = create_config(2, 3);
    config.training.max_unsaved_steps = 1;
    let mut cluster = TestCluster::form(config);
    cluster.wait_for_steps(2);
    let shares = &cluster.ledger.plans.last().unwrap().stages[1].shares;
    let owner_id = shares.iter().rfind(|share| share.shard_weight > 0).unwrap().member_id;
    let owner = cluster.list_replicas(1).into_iter().find(|it| cluster.get_member_id(*it) == Some(owner_id)).unwrap();

    let held_messages = Rc::new(RefCell::new(Some(Vec::new())));
    let contributions = Rc::new(RefCell::new(Vec::new()));
    let (shared_messages, shared_contributions) = (held_messages.clone(), contributions.clone());
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        match (&*message, shared_messages.borrow_mut().as_mut()) {
            _ if recipient != owner => {}
            (Message::Feed(_) | Message::Consensus(_), Some(held_messages)) => {
                held_messages.push((sender, message.clone()));
                return false;
            }
            (Message::Step(step), _) => {
                if let StepBody::Contribution(part) = &step.body {
                    shared_contributions.borrow_mut().push((step.tag.position.step, sender, part.shard_index));
                }
            }
            _ => {}
        }
        true
    });
    let get_unopened_step = |cluster: &TestCluster| cluster.get_status(owner).saved_step + 2;
    cluster.wait_until(|cluster| contributions.borrow().iter().any(|(step, ..)| *step == get_unopened_step(cluster)));
    let step = get_unopened_step(&cluster);
    for (sender, message) in held_messages.take().unwrap() {
        cluster.inject_message(sender, owner, message);
    }
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() >= step);

    let contributions = contributions.borrow();
    assert_eq!(BTreeSet::from_iter(contributions.iter()).len(), contributions.len(), "{contributions:?}");
}
