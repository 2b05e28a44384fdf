//! A replica adopts only the operations that the ledger prescribes, and none that only an open replica vouches for.

use std::time::Duration;

use shapeshift_model::StageState;
use shapeshift_protocol::ledger::{Command, Plan, Share, Transition};
use shapeshift_protocol::message::{SeedMessage, StepBody, StepMessage};
use shapeshift_protocol::version::Version;
use shapeshift_protocol::{Message, restore_stored_version};
use shapeshift_simulator::scripted::{TestCluster, create_config};
use shapeshift_simulator::{FalseOffer, Forgery, forge_offer};

use crate::operators::add_siblings;

const STAGE_INDEX: usize = 1;

/// Returns a cluster of three stages, and an open replica of the middle one.
fn form_cluster(rotation_interval: Duration) -> (TestCluster, usize) {
    let mut config = create_config(3, 3);
    config.rotation.interval = rotation_interval;
    let mut cluster = TestCluster::form(config);
    let open_replica = cluster.invite_node(false);
    cluster.wait_until(|cluster| cluster.is_serving(open_replica));
    (cluster, open_replica)
}

fn read_saved_state(cluster: &TestCluster, index: usize) -> (Version, StageState) {
    let version = cluster.ledger.get_saved_version(STAGE_INDEX).unwrap();
    let state = restore_stored_version(&cluster.read_disk(index), &cluster.ledger.genesis, STAGE_INDEX, version);
    (version, state.unwrap())
}

fn push_offer(cluster: &mut TestCluster, sender: usize, recipient: usize, offer: &FalseOffer) {
    offer.messages.iter().for_each(|message| cluster.inject_message(sender, recipient, message.clone()));
    cluster.run_for(Duration::from_millis(300));
}

fn stop_training(cluster: &mut TestCluster) {
    cluster.interceptor = Box::new(|_, _, message| !matches!(message, Message::Step(_)));
    cluster.run_for(Duration::from_secs(2));
    cluster.forge_ledger(|ledger| ledger.abort_attempt());
    cluster.run_for(Duration::from_secs(1));
}

#[test]
fn refuse_an_open_replicas_gradient_and_any_other_learning_rate() {
    let (mut cluster, open_replica) = form_cluster(Duration::from_secs(3600));
    let [recipient, vetted_replica] = [0, 1].map(|index| cluster.list_replicas(STAGE_INDEX)[index]);
    stop_training(&mut cluster);
    let (saved, state) = read_saved_state(&cluster, recipient);
    for (sender, forgery) in [(open_replica, Forgery::Gradient), (vetted_replica, Forgery::LearningRate)] {
        let offer = forge_offer(&cluster.ledger, saved, &state, forgery).unwrap();
        push_offer(&mut cluster, sender, recipient, &offer);
        assert_eq!(cluster.get_status(recipient).held_position, Some(saved.position), "{forgery:?}");
    }
    assert!(cluster.nodes[recipient].rejections.last().unwrap().contains("learning_rate_scale"));
}

#[test]
#[should_panic(expected = "known issue: one vetted replica's offer is adopted with any gradient")]
fn known_issue_vetted_replicas_false_gradient_is_refused() {
    let (mut cluster, _) = form_cluster(Duration::from_secs(3600));
    let [recipient, sender] = [0, 1].map(|index| cluster.list_replicas(STAGE_INDEX)[index]);
    stop_training(&mut cluster);
    let (saved, state) = read_saved_state(&cluster, recipient);
    let offer = forge_offer(&cluster.ledger, saved, &state, Forgery::Gradient).unwrap();
    push_offer(&mut cluster, sender, recipient, &offer);
    let position = cluster.get_status(recipient).held_position;
    assert_eq!(position, Some(saved.position), "known issue: one vetted replica's offer is adopted with any gradient");
}

#[test]
fn adopt_at_most_the_unsaved_steps_that_the_ledger_allows() {
    let (mut cluster, _) = form_cluster(Duration::from_secs(3600));
    let [recipient, sender] = [0, 1].map(|index| cluster.list_replicas(STAGE_INDEX)[index]);
    stop_training(&mut cluster);
    let (mut version, mut state) = read_saved_state(&cluster, recipient);
    let max_step = version.position.step + cluster.ledger.get_config().training.max_unsaved_steps;
    while version.position.step < max_step + 3 {
        let offer = forge_offer(&cluster.ledger, version, &state, Forgery::Gradient).unwrap();
        push_offer(&mut cluster, sender, recipient, &offer);
        (version, state) = (offer.version, offer.state);
    }
    assert_eq!(cluster.get_status(recipient).held_position.unwrap().step, max_step);
}

#[test]
fn refuse_a_fold_with_seeds_that_are_not_the_committed_ones() {
    let (mut cluster, open_replica) = form_cluster(Duration::from_secs(5));
    let vetted_replicas = cluster.list_replicas(STAGE_INDEX);
    let [lead, recipient] = [true, false]
        .map(|is_lead| *vetted_replicas.iter().find(|index| cluster.get_status(**index).is_lead == is_lead).unwrap());
    cluster.wait_until(|cluster| cluster.ledger.rotation.is_none());
    // `recipient` cannot fold by itself.
    cluster.interceptor = Box::new(move |_, index, message| {
        index != recipient || !matches!(message, Message::Seed(SeedMessage::Seed { .. }))
    });
    cluster.wait_until(|TestCluster { ledger, .. }| {
        matches!(ledger.get_transition(ledger.get_saved_position()), Some(Transition::Fold(_)))
            && ledger.get_seed_commitments(ledger.next_epoch - 1, STAGE_INDEX).is_some()
    });
    cluster.is_consensus_stopped = true;
    cluster.forge_ledger(|_| {});
    cluster.run_for(Duration::from_millis(500));
    let (saved, state) = read_saved_state(&cluster, recipient);
    let offer = forge_offer(&cluster.ledger, saved, &state, Forgery::Seeds).unwrap();
    for sender in [open_replica, lead] {
        push_offer(&mut cluster, sender, recipient, &offer);
        assert_eq!(cluster.get_status(recipient).held_position, Some(saved.position));
    }
    assert!(cluster.nodes[recipient].rejections.iter().any(|reason| reason.contains("committed seeds")));
}

/// Makes node `owner` the only replica that can finish a later step, and returns that step.
fn withhold_shards(cluster: &mut TestCluster, owner: usize) -> u64 {
    let member_id = cluster.get_member_id(owner).unwrap();
    let step = cluster.ledger.get_saved_step() + 4;
    cluster.forge_ledger(|ledger| {
        let mut plan = Plan { first_step: step, ..ledger.plans.last().unwrap().clone() };
        plan.stages[STAGE_INDEX].shares.push(Share {
            member_id,
            microbatch_count: 0,
            shard_weight: u16::MAX,
            is_active: true,
        });
        ledger.plans.push(plan);
    });
    cluster.entry_filter = Box::new(|ledger, bytes| {
        let mut commands = ledger.decode_entry(&bytes).unwrap();
        commands.retain(|command| !matches!(command, Command::SetPlan(_)));
        ledger.encode_entry(&commands).into()
    });
    cluster.interceptor = Box::new(move |sender, _, message| {
        let is_shard = matches!(message, Message::Step(StepMessage { tag, body: StepBody::Shard(_), .. }) if tag.position.step == step);
        sender != owner || !is_shard
    });
    step
}

#[test]
fn adopt_a_step_that_only_a_vetted_machine_without_a_vote_has_finished() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let voting_machine = cluster.list_replicas(STAGE_INDEX)[0];
    let [sibling] = add_siblings(&mut cluster, voting_machine);
    let (step, attempt) = (withhold_shards(&mut cluster, sibling), cluster.ledger.attempt);
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() > step);
    assert_eq!(cluster.ledger.attempt, attempt);
}

#[test]
fn redo_a_step_that_only_an_open_replica_has_finished_without_an_abort() {
    let (mut cluster, open_replica) = form_cluster(Duration::from_secs(3600));
    let step = withhold_shards(&mut cluster, open_replica);
    let (attempt, start_time) = (cluster.ledger.attempt, cluster.elapsed);
    cluster.wait_until(|cluster| !cluster.is_serving(open_replica));
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() > step && cluster.is_serving(open_replica));
    assert_eq!(cluster.ledger.attempt, attempt);
    assert!(cluster.elapsed - start_time < Duration::from_secs(10));
}
