//! No saved step contains a tensor of an unsaved version that a repair has replaced.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use shapeshift_model::CodecConfig;
use shapeshift_protocol::Message;
use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::message::{ChecksumTrace, ControlMessage, StepBody, StepMessage};
use shapeshift_simulator::scripted::{TestCluster, create_config};

/// A step and an attempt.
type StepKey = (u64, u64);

#[derive(Default)]
struct Observations {
    /// The only replica that receives its own shard.
    failing_index: Option<usize>,
    /// The first tensor for each step, kind and microbatch.
    tensors: BTreeMap<(StepKey, usize, u32), Bytes>,
    /// The steps in which one microbatch had two different tensors.
    conflicting_steps: BTreeSet<StepKey>,
    saved_steps: BTreeSet<StepKey>,
}

fn form_cluster(overlaps_steps: bool) -> TestCluster {
    let mut config = create_config(2, 4);
    config.codec.reduction_bits = CodecConfig::default().reduction_bits;
    (config.training.overlap_steps, config.training.stale_stage_fraction) = (overlaps_steps, 0.5);
    (config.training.max_unsaved_steps, config.training.microbatch_sequences) = (4, 1);
    let mut cluster = TestCluster::start(config);
    cluster.complete_formation();
    cluster
}

#[test]
fn repeat_the_steps_that_used_a_replaced_version() {
    assert_eq!(replace_versions(), [Outcome { is_replaced: true, attempts: (0, 1) }; 4]);
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Outcome {
    /// Whether a microbatch had two different tensors in one attempt.
    is_replaced: bool,
    /// The attempts at the failure and at the end.
    attempts: (u64, u64),
}

/// Fails the only holder of a version in each stage, with and without overlap.
fn replace_versions() -> Vec<Outcome> {
    let mut outcomes = Vec::new();
    for (stage_index, overlaps_steps) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut cluster = form_cluster(overlaps_steps);
        let (replicas, failure_step) = (cluster.list_replicas(stage_index), cluster.ledger.get_saved_step() + 8);
        let observations = Rc::new(RefCell::new(Observations::default()));
        let (message_observations, entry_observations) = (observations.clone(), observations.clone());
        cluster.interceptor = Box::new(move |sender, recipient, message| {
            let observations = &mut *message_observations.borrow_mut();
            match message {
                Message::Step(StepMessage {
                    tag,
                    body: StepBody::Tensor { kind, microbatch_index, bytes, .. },
                    ..
                }) => {
                    let key = (tag.position.step, tag.attempt);
                    let first = observations.tensors.entry((key, *kind as usize, *microbatch_index));
                    observations.conflicting_steps.extend((first.or_insert(bytes.clone()) != bytes).then_some(key));
                    true
                }
                Message::Step(StepMessage { tag, body: StepBody::Shard(_), .. })
                    if tag.position.step == failure_step && replicas.contains(&sender) =>
                {
                    *observations.failing_index.get_or_insert(sender) != sender || recipient == sender
                }
                Message::Transfer(_) => observations.failing_index != Some(sender),
                _ => true,
            }
        });
        cluster.entry_filter = Box::new(move |ledger, bytes| {
            for command in ledger.decode_entry(&bytes).unwrap() {
                if let Command::Save(save) = command {
                    entry_observations.borrow_mut().saved_steps.insert((save.position.step, save.attempt));
                }
            }
            bytes
        });
        cluster.wait_until(|_| observations.borrow().failing_index.is_some());
        cluster.run_for(Duration::from_millis(500));
        let failing_index = observations.borrow().failing_index.unwrap();
        let first_attempt = cluster.ledger.attempt;
        cluster.stop_node(failing_index);
        cluster.wait_until(|cluster| cluster.ledger.get_saved_step() > failure_step + 4);

        let Observations { conflicting_steps, saved_steps, .. } = &*observations.borrow();
        let description = format!("stage_index = {stage_index}, overlaps_steps = {overlaps_steps}");
        assert!(conflicting_steps.is_disjoint(saved_steps), "{description}: {conflicting_steps:?} in {saved_steps:?}");
        let attempts = (first_attempt, cluster.ledger.attempt);
        outcomes.push(Outcome { is_replaced: !conflicting_steps.is_empty(), attempts });
    }
    outcomes
}

/// Saves 20 steps while the returned node forges its checksums.
fn forge_checksums() -> (TestCluster, usize) {
    let mut cluster = form_cluster(true);
    let byzantine_index = cluster.list_replicas(1)[1];
    cluster.interceptor = Box::new(move |sender, _, message| {
        if let Message::Step(StepMessage { body: StepBody::Tensor { checksums, .. }, .. }) = message {
            checksums.total = checksums.total.wrapping_add(u32::from(sender == byzantine_index));
        }
        true
    });
    cluster.wait_for_steps(20);
    assert!(cluster.ledger.attempt > 0, "no forged checksum was used");
    (cluster, byzantine_index)
}

#[test]
fn forger_of_checksums_loses_its_work() {
    let (cluster, byzantine_index) = forge_checksums();
    assert!(!cluster.is_serving(byzantine_index));
}

/// Selects the checksum that a forger changes.
type ChecksumSelector = fn(&mut StepBody) -> Option<&mut u32>;

/// Changes the forger's trace, and returns whether to send it.
type TraceFilter = fn(&mut ChecksumTrace) -> bool;

#[test]
fn steps_stop_running_twice_whatever_a_forger_changes_and_states() {
    let selectors: [ChecksumSelector; 4] = [
        |body| if let StepBody::Tensor { checksums, .. } = body { Some(&mut checksums.total) } else { None },
        |body| if let StepBody::Tensor { checksums, .. } = body { Some(&mut checksums.upstream) } else { None },
        |body| if let StepBody::Contribution(part) = body { part.checksum.as_mut() } else { None },
        |body| if let StepBody::Shard(part) = body { part.checksum.as_mut() } else { None },
    ];
    let filters: [TraceFilter; 4] = [
        |_| true,
        |_| false,
        |trace| {
            trace.sent_gradients.values_mut().for_each(|total| *total = total.wrapping_add(1));
            true
        },
        |trace| {
            *trace = ChecksumTrace::default();
            true
        },
    ];
    for (selector_index, select_checksum) in selectors.into_iter().enumerate() {
        for (filter_index, filter_trace) in filters.into_iter().enumerate() {
            let mut cluster = TestCluster::form(create_config(3, 3));
            cluster.wait_for_steps(10);
            // Only the first shard's checksum enters the record, and its owner's own term crosses no link.
            let plan = &cluster.ledger.plans.last().unwrap().stages[1];
            let forger_id = plan.get_active_shares().nth(usize::from(selector_index == 2)).unwrap().member_id;
            let forger = cluster.list_replicas(1).into_iter().find(|it| cluster.get_member_id(*it) == Some(forger_id));
            cluster.interceptor = Box::new(move |sender, _, message| match message {
                Message::Step(message) if Some(sender) == forger => {
                    select_checksum(&mut message.body).into_iter().for_each(|it| *it = it.wrapping_add(1));
                    true
                }
                Message::Control(ControlMessage::ChecksumTrace(_, trace)) if Some(sender) == forger => {
                    filter_trace(trace)
                }
                _ => true,
            });
            let (case, first_attempt) =
                (format!("selector {selector_index}, filter {filter_index}"), cluster.ledger.attempt);
            cluster.wait_for_steps(15);
            let attempt = cluster.ledger.attempt;
            cluster.wait_for_steps(20);
            assert!(attempt > first_attempt, "{case}: no forged checksum was used");
            assert_eq!((cluster.ledger.attempt, cluster.ledger.is_available(forger_id)), (attempt, false), "{case}");
        }
    }
}

/// One replica gets an earlier step's sum, so it sends tensors of a version that no other replica has.
#[test]
fn repeat_the_step_after_a_divergence_without_a_repair() {
    let mut cluster = form_cluster(false);
    cluster.wait_for_steps(10);
    cluster.forge_ledger(|ledger| ledger.abort_attempt());
    cluster.wait_for_steps(3);
    let [owner, _, .., diverging_index] = cluster.list_replicas(0)[..] else { panic!("expected three replicas") };
    let (step, attempt, mut earlier_sums) =
        (cluster.ledger.get_saved_step() + 8, cluster.ledger.attempt, BTreeMap::new());
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        if let Message::Step(StepMessage { tag, body: StepBody::Shard(part), .. }) = message
            && (sender, recipient) == (owner, diverging_index)
        {
            let earlier_sum = earlier_sums.entry(part.shard_index).or_insert(part.bytes.clone());
            if tag.position.step == step {
                part.bytes = earlier_sum.clone();
            }
        }
        true
    });
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() > step + 2);
    assert_eq!(cluster.ledger.attempt, attempt + 1);
}
