//! Settings and datasets change from a named step, and earlier updates are still replayed with their own.

use std::collections::BTreeMap;

use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::ledger::amendments::{Mixture, ScheduledChange};
use shapeshift_protocol::version::Digest;
use shapeshift_protocol::{Ledger, restore_stored_version};
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::checkpoints::roll_back;
use super::ledger_driver::LedgerDriver;

pub fn create_change(first_step: Option<u64>, text: &str) -> FounderAction {
    let settings = text.split(' ').map(|setting| setting.split_once('=').unwrap());
    let settings = settings.map(|(name, value)| (name.to_owned(), value.to_owned())).collect();
    FounderAction::ScheduleChange(ScheduledChange { first_step, settings, mixture: None })
}

fn get_first_sequence_index(ledger: &Ledger) -> u64 {
    ledger.locate_microbatch(ledger.get_saved_step() + 1, 0)[0].1.start
}

#[test]
fn change_starts_at_its_step_and_a_rollback_returns_to_the_earlier_settings() {
    let mut config = create_config(3, 3);
    (config.training.steps, config.checkpoints.interval_steps) = (1, Some(2));
    let mut cluster = TestCluster::form(config.clone());
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() == 1);
    let absent = cluster.list_replicas(1)[2];
    cluster.stop_node(absent);
    let settings = "training.batch_tokens=40 model.sequence_length=8 optimizer.muon_momentum=0.5 codec.reduction_bits=8 \
                    codec.whitening_threshold=0 codec.activation_bits=8";
    cluster.execute_action(0, create_change(Some(4), settings));
    cluster.execute_action(0, FounderAction::Extend { total_steps: 5 });
    cluster.wait_until(|cluster| {
        assert_eq!(*cluster.ledger.get_config() == config, cluster.ledger.get_saved_step() < 3);
        cluster.ledger.get_saved_step() == 5
    });
    assert_eq!((cluster.ledger.count_saved_tokens(), get_first_sequence_index(&cluster.ledger)), (3 * 24 + 2 * 40, 28));
    let decoded = Ledger::from_bytes(&cluster.ledger.to_bytes()).unwrap();
    assert_eq!(decoded.get_config(), cluster.ledger.get_config());

    // The returning replica fetches the updates of both periods, and its log replays them.
    cluster.restart_node(absent);
    cluster.wait_until(|cluster| {
        let version = cluster.ledger.get_saved_version(1).unwrap();
        restore_stored_version(&cluster.read_disk(absent), &decoded.genesis, 1, version).is_ok()
    });
    assert!(!cluster.read_disk(absent).files.keys().any(|name| name.starts_with("stage-5-")));
    assert_eq!(cluster.nodes[absent].rejections, [""; 0]);

    cluster.execute_action(0, FounderAction::Pause);
    roll_back(&mut cluster, 2, 1);
    assert_eq!(*cluster.ledger.get_config(), config);
    assert_eq!((cluster.ledger.count_saved_tokens(), get_first_sequence_index(&cluster.ledger)), (2 * 24, 18));
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() == 5);
    assert_eq!((cluster.ledger.get_config(), get_first_sequence_index(&cluster.ledger)), (decoded.get_config(), 34));
}

#[test]
fn each_version_keeps_the_rope_theta_of_its_step() {
    let mut config = create_config(3, 3);
    (config.training.steps, config.checkpoints.interval_steps) = (1, Some(2));
    let mut cluster = TestCluster::form(config);
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() == 1);
    let absent = cluster.list_replicas(1)[2];
    cluster.stop_node(absent);
    cluster.execute_action(0, create_change(Some(4), "model.rope_theta=50"));
    let train_until = |cluster: &mut TestCluster, total_steps| {
        cluster.execute_action(0, FounderAction::Extend { total_steps });
        cluster.wait_until(|cluster| cluster.ledger.get_saved_step() == total_steps);
    };
    let wait_for_rope_theta = |cluster: &mut TestCluster, node_index, expected: f32| {
        cluster.wait_until(|cluster| {
            let (disk, version) = (cluster.read_disk(node_index), cluster.ledger.get_saved_version(1).unwrap());
            let state = restore_stored_version(&disk, &cluster.ledger.genesis, 1, version);
            state.inspect(|state| assert_eq!(state.get_weights().get_config().rope_theta, expected)).is_ok()
        })
    };
    // The ledger already has the settings of step 4.
    train_until(&mut cluster, 3);
    let present = cluster.list_replicas(1)[0];
    wait_for_rope_theta(&mut cluster, present, 10_000.0);
    train_until(&mut cluster, 5);
    cluster.restart_node(absent);
    wait_for_rope_theta(&mut cluster, absent, 50.0);

    cluster.execute_action(0, FounderAction::Pause);
    roll_back(&mut cluster, 2, 1);
    wait_for_rope_theta(&mut cluster, present, 10_000.0);
}

#[test]
fn every_step_of_the_schedule_must_have_valid_settings() {
    let LedgerDriver { mut run, mut ledger, .. } = LedgerDriver::form(create_config(3, 3), 1);
    for (first_step, settings, expected_error) in [
        (Some(20), "model.sequence_length=8", None),
        (Some(10), "training.batch_tokens=28", Some("from step 20, training.batch_tokens is 28")),
        (Some(0), "training.batch_tokens=32", Some("at least 1")),
        (None, "codec.reduction_bits=9", Some("codec.reduction_bits")),
        (None, "model.sequence_length=0", Some("model.sequence_length")),
        (None, "training.batch_tokens=18446744073709551608", Some("training.batch_tokens")),
        (None, "model.rope_theta=0", Some("model.rope_theta")),
        (None, "serving.validation_tokens=0", Some("serving.validation_tokens")),
        (None, &format!("serving.chat_template={}", "x".repeat(32_769)), Some("at most 32768 bytes")),
        (None, "model.width=16", Some("cannot be changed")),
        (Some(5), "model.sequence_length=2", None),
        (Some(10), "training.batch_tokens=30", None),
    ] {
        let (bytes, proposal) = (ledger.to_bytes(), run.create_proposal(create_change(first_step, settings), 2));
        match (ledger.execute_proposal(&proposal, 0), expected_error) {
            (Ok(()), None) => {}
            (Err(error), Some(text)) => {
                assert!(error.to_string().contains(text) && ledger.to_bytes() == bytes, "{error}")
            }
            (result, _) => panic!("{settings}: {result:?}"),
        }
    }
    let pending = Vec::from_iter(ledger.list_pending_changes().map(ToString::to_string));
    assert_eq!(pending, ["model.sequence_length=2 from step 5", "training.batch_tokens=30 from step 10"]);
    assert_eq!(ledger.count_remaining_tokens(), 9 * 24 + (ledger.total_steps - 9) * 30);
}

#[test]
fn mixture_reads_each_sequence_of_each_dataset_once() {
    let mut config = create_config(3, 3);
    config.training.microbatch_sequences = 4;
    let LedgerDriver { mut run, mut ledger, .. } = LedgerDriver::form(config, 1);
    let mixture = Some(Mixture(vec![(Digest([1; 32]), 7), (Digest([2; 32]), 3)]));
    let action = FounderAction::ScheduleChange(ScheduledChange { mixture, ..Default::default() });
    ledger.execute_proposal(&run.create_proposal(action, 2), 0).unwrap();
    let mut indices = BTreeMap::<_, Vec<_>>::new();
    for (digest, sequences) in
        (1..=100).flat_map(|step| [0, 1].map(|index| ledger.locate_microbatch(step, index))).flatten()
    {
        indices.entry(digest).or_default().extend(sequences);
    }
    assert_eq!(indices.values().map(Vec::len).sum::<usize>(), 600);
    for (indices, expected_count) in indices.into_values().zip([420, 180]) {
        assert!(indices.len().abs_diff(expected_count) <= 2, "{}", indices.len());
        assert_eq!(indices, Vec::from_iter(0..indices.len() as u64));
    }
}
