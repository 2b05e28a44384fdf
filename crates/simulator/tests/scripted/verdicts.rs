//! A replica whose training results are finite but wrong is removed, and no other.

use std::collections::BTreeSet;
use std::time::Duration;

use shapeshift_model::compute::{ArithmeticFault, FaultKind, ResultKind};
use shapeshift_model::{CodecConfig, RowCoding};
use shapeshift_protocol::io::{ExitReason, TICK_INTERVAL};
use shapeshift_protocol::ledger::{Command, Offense, Verdict};
use shapeshift_protocol::message::{StepBody, StepMessage, StepTag, TensorKind, VerificationMessage};
use shapeshift_protocol::version::Position;
use shapeshift_protocol::{Ledger, Message, PublicKey, RunConfig};
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::checkpoints::roll_back;
use super::scheduled_changes::create_change;
use super::withholding::quarantine_node;

const MAX_DETECTION_STEP_COUNT: u64 = 50;
const SOLE_OWNER: usize = 1;
const WRONG_RESULTS: [FaultKind; 6] =
    [FaultKind::Zeros, FaultKind::Noise, FaultKind::SignFlip, FaultKind::Scale, FaultKind::Stale, FaultKind::Skip];

fn inject_fault(cluster: &mut TestCluster, index: usize, fault: impl Into<ArithmeticFault>) {
    cluster.has_arithmetic_faults = true;
    cluster.nodes[index].backend.as_ref().unwrap().inject_fault(Some(fault.into()));
}

fn get_revenue_share(ledger: &Ledger, operator: PublicKey) -> f64 {
    let volunteers = ledger.metering.create_report().volunteers;
    volunteers.iter().find(|volunteer| volunteer.identity == operator.to_string()).unwrap().share
}

/// Waits until `index` has exited because of a verdict, and returns its offense.
fn wait_for_removal(cluster: &mut TestCluster, index: usize, first_step: u64) -> Offense {
    let ExitReason::RemovedByVerdict(offense) = cluster.wait_for_exit(index) else { panic!("expected a verdict") };
    let step = cluster.ledger.get_saved_step();
    assert!((first_step..=step).contains(&offense.step), "{offense:?} is not within steps {first_step} to {step}");
    assert!(step <= first_step + MAX_DETECTION_STEP_COUNT, "{offense:?} lasted from step {first_step} to {step}");
    offense
}

fn check_removal(config: RunConfig, stage_index: usize, kind: FaultKind, result: ResultKind) {
    println!("{kind:?} in the {result} of stage {stage_index}");
    let mut cluster = TestCluster::form(config);
    cluster.wait_for_steps(3);
    let (replicas, first_step) = (cluster.list_replicas(stage_index), cluster.ledger.get_saved_step());
    let (faulty, identity) = (replicas[1], cluster.nodes[replicas[1]].identity);
    assert!(get_revenue_share(&cluster.ledger, identity) > 0.0);
    inject_fault(&mut cluster, faulty, ArithmeticFault { result: Some(result), ..kind.into() });
    let offense = wait_for_removal(&mut cluster, faulty, first_step);
    assert_eq!((offense.result, offense.is_false_accusation), (result, false));
    cluster.wait_for_steps(3);
    assert_eq!(get_revenue_share(&cluster.ledger, identity), 0.0);
    let status = cluster.get_status(replicas[0]);
    assert_eq!(Vec::from_iter(status.verification.verdicts.iter().map(|verdict| verdict.identity)), [identity]);
    assert!(
        status
            .warnings
            .contains(&format!("replica {identity} of stage {stage_index} was removed, because it {offense}"))
    );
}

#[test]
fn remove_the_producer_of_every_kind_of_wrong_result() {
    for (index, kind) in WRONG_RESULTS.into_iter().enumerate() {
        check_removal(create_config(3, 3), index % 2, kind, ResultKind::Activation);
        check_removal(create_config(3, 3), 1 + index % 2, kind, ResultKind::InputGradient);
        check_removal(create_config(3, 3), index % 3, kind, ResultKind::WeightGradient);
        check_removal(create_config(3, 3), index % 3, kind, ResultKind::ShardSum);
    }
}

/// Returns a run in which node `SOLE_OWNER` owns every shard of stage 0.
fn form_with_sole_owner(mut config: RunConfig, codec: CodecConfig) -> TestCluster {
    config.codec = CodecConfig { gradient_bits: 4, ..codec };
    let mut cluster = TestCluster::start(config);
    let member_id = cluster.get_member_id(SOLE_OWNER).unwrap();
    cluster.entry_filter = Box::new(move |ledger, bytes| {
        let mut commands = ledger.decode_entry(&bytes).unwrap();
        for command in &mut commands {
            let Command::SetPlan(plan) = command else { continue };
            plan.stages[0].shares.iter_mut().for_each(|it| it.shard_weight = u16::from(it.member_id == member_id));
        }
        ledger.encode_entry(&commands).into()
    });
    cluster.complete_formation();
    cluster
}

fn create_whitened_codec(whitening_step: f32, whitening_feedback: f32) -> CodecConfig {
    CodecConfig { whitening_threshold: Some(0), whitening_step, whitening_feedback, ..CodecConfig::default() }
}

/// Whether `SOLE_OWNER` is without work after any of the next `step_count` steps.
fn loses_work(cluster: &mut TestCluster, step_count: u64) -> bool {
    (0..step_count).any(|_| {
        cluster.wait_for_steps(1);
        !cluster.is_serving(SOLE_OWNER)
    })
}

#[test]
fn detect_a_shard_owners_wrong_contribution() {
    let plain_codec = CodecConfig { whitening_threshold: None, ..CodecConfig::default() };
    for codec in [plain_codec, create_whitened_codec(1.0, 1.0 / 3.0), create_whitened_codec(1.0, 1.0)] {
        let mut cluster = form_with_sole_owner(create_config(2, 3), codec);
        let fault = ArithmeticFault { result: Some(ResultKind::WeightGradient), ..FaultKind::SignFlip.into() };
        inject_fault(&mut cluster, SOLE_OWNER, fault);
        assert!(loses_work(&mut cluster, 3 * MAX_DETECTION_STEP_COUNT), "{codec:?}");
    }
}

/// The owner of all shards repeats its previous contribution, and proves the correct terms.
fn assert_stale_contribution_is_detected(replica_count: usize) {
    let mut config = create_config(2, 3);
    config.placement.formation_sizes = vec![replica_count, 3];
    config.training.batch_tokens = replica_count * config.model.sequence_length;
    let mut cluster = form_with_sole_owner(config, create_whitened_codec(0.6, 1.0));
    let fault = ArithmeticFault { result: Some(ResultKind::WeightGradient), ..FaultKind::Stale.into() };
    inject_fault(&mut cluster, SOLE_OWNER, fault);
    assert!(
        loses_work(&mut cluster, 3 * MAX_DETECTION_STEP_COUNT),
        "known issue: the allowance for the sum's rounding errors exceeds the owner's own term"
    );
}

#[test]
fn shard_owners_stale_whitened_contribution_is_detected_in_a_stage_of_3() {
    assert_stale_contribution_is_detected(3);
}

#[test]
#[should_panic(expected = "known issue: the allowance for the sum's rounding errors exceeds the owner's own term")]
fn known_issue_shard_owners_stale_whitened_contribution_is_detected_in_a_stage_of_20() {
    assert_stale_contribution_is_detected(20);
}

#[test]
fn approve_an_honest_shard_owners_whitened_contribution() {
    for (replica_count, whitening_step) in [(3, 0.2), (3, 1.0), (3, 1.5), (8, 1.0), (8, 1.5)] {
        let mut cluster =
            form_with_sole_owner(create_config(2, replica_count), create_whitened_codec(whitening_step, 1.0));
        assert!(!loses_work(&mut cluster, 300), "replica_count={replica_count} whitening_step={whitening_step}");
        let statuses = cluster.list_replicas(0).into_iter().map(|index| cluster.get_status(index).verification);
        let [timeout_count, check_count] =
            statuses.fold([0; 2], |[a, b], it| [a + it.timeout_count, b + it.check_count]);
        assert!(20 * timeout_count <= check_count, "timeout_count={timeout_count} check_count={check_count}");
    }
}

/// Has stale weights, lossy codecs and constant rotation.
fn create_overlapped_config() -> RunConfig {
    let mut config = create_config(3, 3);
    (config.codec, config.rotation.interval) = (CodecConfig::default(), Duration::from_secs(1));
    let training = &mut config.training;
    (training.overlap_steps, training.max_unsaved_steps) = (true, 6);
    (training.min_steps_in_flight, training.max_steps_in_flight, config.optimizer.extrapolation_gain) = (3, 3, 0.5);
    config
}

#[test]
fn approve_every_challenged_result_of_honest_replicas() {
    let mut whitened_config = create_overlapped_config();
    (whitened_config.codec.row_coding, whitened_config.codec.gradient_bits) = (RowCoding::Whitened, 4);
    whitened_config.codec = CodecConfig { whitening_threshold: Some(0), ..whitened_config.codec }.fit_to_length(10_000);
    // The quantization residual of a tiny shard can exceed its limit by chance.
    for (config, max_timeout_count) in [(create_config(3, 3), 0), (create_overlapped_config(), 0), (whitened_config, 5)]
    {
        assert_approvals(config, max_timeout_count);
    }
}

#[test]
fn check_each_microbatch_of_a_partly_stale_step_on_its_own_version() {
    let mut config = create_overlapped_config();
    let training = &mut config.training;
    (training.min_steps_in_flight, training.max_steps_in_flight) = (2, 2);
    (training.stale_microbatch_fraction, training.microbatch_sequences) = (Some(0.5), 1);
    assert!((0..config.get_microbatch_count()).any(|index| !config.get_stale_microbatches(0).contains(index)));
    assert_approvals(config, 0);
}

fn assert_approvals(config: RunConfig, max_timeout_count: u64) {
    let mut cluster = TestCluster::form(config);
    (0..2).for_each(|_| cluster.wait_for_steps(100));
    for index in 0..cluster.nodes.len() {
        let status = cluster.get_status(index).verification;
        assert!(
            status.check_count > 10 && status.timeout_count <= max_timeout_count && status.verdicts.is_empty(),
            "{status:?}"
        );
    }
}

/// The cluster fails the test at the first dispute.
#[test]
fn dispute_nothing_across_changed_settings_and_rollbacks_that_skip_data() {
    let mut config = create_overlapped_config();
    (config.checkpoints.interval_steps, config.checkpoints.periodic_count) = (Some(4), 16);
    let mut cluster = TestCluster::form(config);
    let changes = [
        "training.batch_tokens=48 codec.gradient_bits=4",
        "model.sequence_length=8 codec.whitening_threshold=0",
        "training.batch_tokens=24 codec.gradient_bits=8 codec.whitening_step=0.6",
        "model.sequence_length=4 codec.whitening_threshold=1000000 codec.whitening_step=1.5",
    ];
    for settings in changes.into_iter().cycle().take(16) {
        cluster.execute_action(0, create_change(None, settings));
        cluster.wait_for_steps(12);
        let step = cluster.get_status(0).checkpoints.last().unwrap().step;
        roll_back(&mut cluster, step, 3);
        cluster.wait_for_steps(4);
    }
    let check_counts = (0..cluster.nodes.len()).map(|index| cluster.get_status(index).verification.check_count);
    assert!(check_counts.sum::<u64>() > 300);
}

#[test]
fn remove_a_producer_with_several_steps_in_flight() {
    let config = create_overlapped_config();
    for result in [ResultKind::Activation, ResultKind::InputGradient, ResultKind::WeightGradient, ResultKind::ShardSum]
    {
        check_removal(config.clone(), 1, FaultKind::Scale, result);
    }
}

#[test]
fn reach_a_verdict_in_a_stage_of_three_with_quarantined_replicas() {
    for (quarantined_count, result) in [
        (1, ResultKind::Activation),
        (1, ResultKind::InputGradient),
        (1, ResultKind::WeightGradient),
        (1, ResultKind::ShardSum),
        (2, ResultKind::Activation),
        (2, ResultKind::WeightGradient),
    ] {
        println!("wrong {result} with {quarantined_count} quarantined replicas");
        let mut cluster = TestCluster::form(create_config(3, 3));
        let replicas = cluster.list_replicas(1);
        replicas[1..=quarantined_count].iter().for_each(|index| quarantine_node(&mut cluster, *index));
        // The second quarantine can exchange the replica that works, because either end of a link may be blamed.
        let (working, quarantined): (Vec<_>, Vec<_>) = replicas.iter().partition(|index| cluster.is_serving(**index));
        assert_eq!(quarantined.len(), quarantined_count);
        let (faulty_id, first_step) = (cluster.get_member_id(working[0]).unwrap(), cluster.ledger.get_saved_step());
        inject_fault(&mut cluster, working[0], ArithmeticFault { result: Some(result), ..FaultKind::SignFlip.into() });
        cluster.wait_until(|cluster| {
            !cluster.ledger.verdicts.is_empty()
                || cluster.ledger.get_saved_step() > first_step + MAX_DETECTION_STEP_COUNT
        });
        assert_eq!(Vec::from_iter(cluster.ledger.verdicts.keys()), [&faulty_id]);
        assert!(!cluster.is_serving(quarantined[0]));
    }
}

#[test]
fn check_a_contribution_to_the_producers_own_shard() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let plan = &cluster.ledger.plans.last().unwrap().stages[1];
    let owner_id = plan.get_shards(1, 1)[0].0;
    let faulty =
        cluster.list_replicas(1).into_iter().find(|index| cluster.get_member_id(*index) == Some(owner_id)).unwrap();
    let mut sent_items = BTreeSet::new();
    // Only a contribution that the producer has never sent can be challenged.
    cluster.interceptor = Box::new(move |sender, recipient, message| match message {
        Message::Step(message) if sender == faulty => {
            sent_items.extend(message.body.get_result().map(|(item, _)| item));
            true
        }
        Message::Verification(VerificationMessage::Challenge(challenge)) if recipient == faulty => {
            challenge.result.item.get_kind() != ResultKind::WeightGradient
                || !sent_items.contains(&challenge.result.item)
        }
        _ => true,
    });
    inject_fault(
        &mut cluster,
        faulty,
        ArithmeticFault { result: Some(ResultKind::WeightGradient), ..FaultKind::Noise.into() },
    );
    assert!(matches!(cluster.wait_for_exit(faulty), ExitReason::RemovedByVerdict(_)));
}

#[test]
fn ignore_tensors_for_the_microbatches_of_other_replicas() {
    let [loss, expected_loss] = [true, false].map(|is_forged| {
        let mut cluster = TestCluster::form(create_config(3, 3));
        while cluster.ledger.get_saved_step() < 10 {
            let (ledger, sender) = (&cluster.ledger, cluster.list_replicas(1)[0]);
            let position = Position { step: ledger.get_saved_step() + 2, epoch: 0 };
            let owners = ledger.get_plan(position.step).unwrap().stages[1].get_microbatch_owners();
            let microbatch_index =
                owners.iter().position(|id| Some(*id) != cluster.get_member_id(sender)).unwrap() as u32;
            let bytes = vec![0; ledger.get_config().get_activation_bytes()].into();
            let body = StepBody::Tensor {
                kind: TensorKind::Activation,
                microbatch_index,
                checksums: Default::default(),
                bytes,
            };
            let message =
                StepMessage { tag: StepTag { position, attempt: ledger.attempt }, ledger_index: ledger.index, body };
            for recipient in cluster.list_replicas(2).into_iter().filter(|_| is_forged) {
                cluster.inject_message(sender, recipient, Message::Step(message.clone()));
            }
            cluster.run_round(TICK_INTERVAL);
        }
        (cluster.ledger.saved.unwrap().training_loss, cluster.ledger.attempt)
    });
    assert_eq!(loss, expected_loss);
}

#[test]
fn remove_false_accusers_and_keep_the_accused() {
    let mut cluster = TestCluster::form(create_config(3, 5));
    let (replicas, first_step) = (cluster.list_replicas(1), cluster.ledger.get_saved_step());
    for accuser in [replicas[0], replicas[3]] {
        inject_fault(&mut cluster, accuser, FaultKind::FalseAccusation);
    }
    for accuser in [replicas[0], replicas[3]] {
        assert!(wait_for_removal(&mut cluster, accuser, first_step).is_false_accusation);
    }
    cluster.wait_for_steps(3);
    assert_eq!(cluster.ledger.verdicts.len(), 2);
}

#[test]
fn refuse_a_verdict_without_a_quorum_of_the_members_stage() {
    let cluster = TestCluster::form(create_config(3, 5));
    let (replicas, neighbor) = (cluster.list_replicas(1), cluster.list_replicas(2)[0]);
    let member_id = cluster.get_member_id(replicas[0]).unwrap();
    let offense = Offense { step: 1, result: ResultKind::Activation, is_false_accusation: false };
    let is_accepted = |last_voter: usize, last_signer: usize| {
        let sign_vote = |(voter, signer): (usize, usize)| {
            (
                cluster.get_member_id(voter).unwrap(),
                offense.sign_vote(&cluster.ledger, member_id, &cluster.nodes[signer].key),
            )
        };
        let votes = [(replicas[1], replicas[1]), (replicas[2], replicas[2]), (last_voter, last_signer)].map(sign_vote);
        cluster.ledger.check_verdict(&Verdict { member_id, offense, votes: votes.into() }).is_ok()
    };
    assert!(is_accepted(replicas[3], replicas[3]));
    for (voter, signer) in
        [(replicas[2], replicas[2]), (replicas[3], replicas[2]), (neighbor, neighbor), (replicas[0], replicas[0])]
    {
        assert!(!is_accepted(voter, signer), "node {signer} has voted as node {voter}");
    }
}

#[test]
fn keep_a_member_with_a_verdict_while_saves_need_its_copy() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let [_, faulty, absent] = cluster.list_replicas(1)[..] else { panic!("expected three replicas") };
    inject_fault(&mut cluster, faulty, FaultKind::SignFlip);
    cluster.wait_until(|cluster| !cluster.ledger.verdicts.is_empty());
    cluster.stop_node(absent);
    cluster.wait_for_steps(5);
    let status = cluster.get_status(faulty);
    let member = status.stages[1].members.iter().find(|member| member.identity == cluster.nodes[faulty].identity);
    assert_eq!(member.unwrap().microbatch_count, 0);
    assert!(status.wait_reasons.iter().any(|reason| reason.contains("its stage has contradicted its results")));
    cluster.restart_node(absent);
    assert!(matches!(cluster.wait_for_exit(faulty), ExitReason::RemovedByVerdict(_)));
    cluster.wait_for_steps(3);
}
