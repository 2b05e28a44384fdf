//! The entries that paying clients cause reach the leads in batches, and through relays.

use std::time::Duration;

use shapeshift_protocol::Message;
use shapeshift_protocol::message::FeedMessage;
use shapeshift_simulator::scripted::{ClientLoad, TestCluster, TrafficTable, create_config};

const STAGE_COUNT: usize = 20;
/// The leads of the stages that do not validate.
const LEAD_COUNT: usize = STAGE_COUNT - 4;

fn start_load() -> ClientLoad {
    let mut load = ClientLoad::start(STAGE_COUNT, 3, 30);
    load.measure_traffic(Duration::from_secs(4));
    load
}

fn have_all_entries(cluster: &TestCluster) -> bool {
    (0..cluster.nodes.len()).all(|index| cluster.get_status(index).ledger_index == cluster.ledger.index)
}

#[test]
fn coordinator_uploads_few_copies_of_few_batches() {
    let mut load = start_load();
    let statistics = load.measure_traffic(Duration::from_secs(10));
    let count_messages = |table: &TrafficTable, index| table[&index].get("entries").map_or(0, |it| it.message_count);
    let batch_count = count_messages(&statistics.received, load.cluster.list_replicas(STAGE_COUNT - 1)[2]);
    let copy_count = count_messages(&statistics.sent, load.cluster.leader.unwrap());
    let case = format!("entry_count={} batch_count={batch_count} copy_count={copy_count}", statistics.entry_count);
    assert!(statistics.answer_durations.len() > 30 && statistics.step_count > 5, "{case}");
    assert!(2 * batch_count <= statistics.entry_count as usize, "{case}");
    assert!(2 * copy_count <= batch_count * LEAD_COUNT, "{case}");
}

#[test]
fn deferred_entries_arrive_without_a_later_save() {
    let mut load = start_load();
    load.cluster.forge_ledger(|ledger| ledger.total_steps = ledger.get_saved_step());
    load.measure_traffic(Duration::from_secs(4));
    let last_replica = load.cluster.list_replicas(STAGE_COUNT - 1)[0];
    let has_deferred_entries = (0..250).any(|_| {
        load.run_round();
        load.cluster.get_status(last_replica).ledger_index + 3 <= load.cluster.ledger.index
    });
    assert!(has_deferred_entries);
    load.cluster.wait_until(have_all_entries);
}

#[test]
fn leads_request_the_entries_that_a_relay_drops() {
    let mut load = start_load();
    let stage_indices = Vec::from_iter(load.cluster.nodes.iter().map(|node| node.stage_index));
    load.cluster.interceptor = Box::new(move |sender, recipient, message| {
        !matches!(message, Message::Feed(FeedMessage::Entries(_)))
            || [Some(0), stage_indices[recipient]].contains(&stage_indices[sender])
    });
    let first_step = load.cluster.ledger.get_saved_step();
    let answer_count: usize = (0..250).map(|_| load.run_round().len()).sum();
    let step_count = load.cluster.ledger.get_saved_step() - first_step;
    assert!(answer_count > 30 && step_count > 5, "answer_count={answer_count} step_count={step_count}");
}

#[test]
fn stage_stays_available_if_its_voters_do_not_reach_the_coordinator() {
    let mut config = create_config(3, 5);
    config.membership.eviction_timeout = Duration::from_secs(600);
    let mut cluster = TestCluster::form(config);
    cluster.wait_for_steps(2);
    let (coordinator, mut voters, stage) =
        (cluster.leader.unwrap(), cluster.list_replicas(0), cluster.list_replicas(1));
    voters.retain(|index| *index != coordinator);
    // The next lead of stage 0 is the only voter that reaches the coordinator, and stage 1 reaches neither of them.
    let lead = voters.remove(0);
    let is_cut = move |first, second| {
        (first == coordinator && voters.contains(&second))
            || ([coordinator, lead].contains(&first) && stage.contains(&second))
    };
    cluster.interceptor =
        Box::new(move |sender, recipient, _| !is_cut(sender, recipient) && !is_cut(recipient, sender));
    cluster.run_for(Duration::from_secs(90));
    let is_reported = cluster.ledger.get_available_replicas(1).count() > 0;
    assert!(is_reported, "no report of stage 1 has reached the coordinator");
}
