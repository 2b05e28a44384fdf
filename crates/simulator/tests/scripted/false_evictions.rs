//! A coordinator evicts no running replica of any stage, and the check of that delays no real eviction.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use shapeshift_protocol::ledger::evidence::Submission;
use shapeshift_protocol::ledger::{Command, MemberId, StageShrink};
use shapeshift_protocol::message::ControlMessage;
use shapeshift_protocol::{Input, Ledger, Message};
use shapeshift_simulator::scripted::TestCluster;

use super::departure_rule::form_cluster;
use super::evidence::propose_forgery;

const EVICTION_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns a run of five stages, in which `stage_index` has five replicas.
fn form_wide_stage(stage_index: usize) -> TestCluster {
    form_cluster(&Vec::from_iter((0..5).map(|index| if index == stage_index { 5 } else { 3 })), EVICTION_TIMEOUT)
}

/// Returns the command that leaves `stage_index` with two of its recorded holders.
fn create_eviction(ledger: &Ledger, stage_index: usize, is_shrink: bool) -> Option<Submission> {
    let (saved, ledger_index) = (ledger.saved.as_ref()?, ledger.index);
    let replicas = BTreeSet::from_iter(saved.stages[stage_index].holders.iter().copied().take(2));
    let (position, holders) = (saved.position, replicas.clone());
    Some(Submission::from(match is_shrink {
        true => Command::ShrinkStage(StageShrink { stage_index, replicas, position, holders, ledger_index }),
        false => Command::SetReplicas { stage_index, replicas, position: Some(position), holders, ledger_index },
    }))
}

/// Makes the coordinator announce `member_ids` of stage 4 in every entry, until the test replaces the filter.
fn announce_evictions(cluster: &mut TestCluster, member_ids: BTreeSet<MemberId>) {
    let announced_count = member_ids.len();
    cluster.proposal_filter = Some(Box::new(move |_, submissions| {
        submissions.retain(|it| !matches!(it.command, Command::AnnounceEvictions { .. } | Command::SetReplicas { .. }));
        submissions.push(Command::AnnounceEvictions { stage_index: 4, member_ids: member_ids.clone() }.into());
    }));
    cluster.wait_until(|cluster| cluster.ledger.list_announced_evictions().count() == announced_count);
}

#[track_caller]
fn assert_eviction_is_refused(cluster: &mut TestCluster, stage_index: usize, is_shrink: bool) {
    let reasons = propose_forgery(cluster, move |ledger, _| create_eviction(ledger, stage_index, is_shrink));
    assert!(reasons.iter().any(|reason| reason.starts_with("it evicts member")), "{reasons:?}");
    cluster.wait_for_steps(2);
    assert_eq!(cluster.list_replicas(stage_index).len(), 5);
}

#[track_caller]
fn assert_eviction_is_refuted(cluster: &mut TestCluster, victim_id: MemberId) {
    let reasons = propose_forgery(cluster, move |ledger, _| {
        let (position, holders) = (ledger.get_saved_position(), ledger.saved.as_ref()?.stages[4].holders.clone());
        let (replicas, ledger_index) = (&ledger.replicas[4] - &[victim_id].into(), ledger.index);
        Some(Command::SetReplicas { stage_index: 4, replicas, position, holders, ledger_index }.into())
    });
    assert!(reasons.iter().any(|reason| reason.contains("has answered a probe")), "{reasons:?}");
}

#[test]
fn coordinator_cannot_evict_reachable_replicas_without_an_announcement() {
    for (stage_index, is_shrink) in [(3, false), (4, false), (4, true)] {
        assert_eviction_is_refused(&mut form_wide_stage(stage_index), stage_index, is_shrink);
    }
}

#[test]
fn coordinator_cannot_evict_reachable_replicas_at_any_time_after_an_announcement() {
    for seconds in [0, 5, 30] {
        let mut cluster = form_wide_stage(4);
        let member_ids = cluster.ledger.replicas[4].clone();
        announce_evictions(&mut cluster, member_ids);
        cluster.run_for(Duration::from_secs(seconds));
        assert_eviction_is_refused(&mut cluster, 4, false);
        cluster.wait_until(|cluster| cluster.ledger.list_announced_evictions().count() == 0);
    }
}

#[test]
fn faulty_validators_cannot_hide_the_answers_of_announced_replicas() {
    let mut cluster = form_wide_stage(4);
    let (validators, fault_count) = (cluster.list_validators(), cluster.ledger.get_committee().get_fault_tolerance());
    for first_index in 0..validators.len() {
        let faulty = Vec::from_iter(validators.iter().copied().cycle().skip(first_index).take(fault_count));
        cluster.interceptor = Box::new(move |_, recipient, message| {
            !faulty.contains(&recipient) || !matches!(message, Message::Control(ControlMessage::Refutations(_)))
        });
        let member_ids = cluster.ledger.replicas[4].clone();
        announce_evictions(&mut cluster, member_ids.clone());
        cluster.run_for(Duration::from_secs(5));
        let reasons = propose_forgery(&mut cluster, move |ledger, _| {
            let (position, holders) = (ledger.get_saved_position(), ledger.saved.as_ref()?.stages[4].holders.clone());
            let victim = *member_ids.iter().nth(first_index % 5)?;
            let (replicas, ledger_index) = (&member_ids - &[victim].into(), ledger.index);
            Some(Command::SetReplicas { stage_index: 4, replicas, position, holders, ledger_index }.into())
        });
        assert!(reasons.iter().any(|reason| reason.starts_with("it evicts member")), "{reasons:?}");
        cluster.interceptor = Box::new(|_, _, _| true);
        cluster.wait_until(|cluster| cluster.ledger.list_announced_evictions().count() == 0);
    }
    assert_eq!(cluster.list_replicas(4).len(), 5);
}

#[test]
fn announcement_from_an_outage_permits_no_eviction_after_it() {
    let mut cluster = form_wide_stage(4);
    let victim = cluster.list_replicas(4)[4];
    let victim_id = cluster.get_member_id(victim).unwrap();
    cluster.partition = [victim].into();
    announce_evictions(&mut cluster, [victim_id].into());
    cluster.run_for(Duration::from_secs(20));
    cluster.partition.clear();
    cluster.run_for(Duration::from_secs(12));
    assert_eviction_is_refuted(&mut cluster, victim_id);
}

/// Stage 4 loses its majority, and the other stages lose two of five replicas.
#[test]
fn failure_of_40_percent_is_handled_in_time_with_few_probes() {
    let mut cluster = form_cluster(&[5; 7], EVICTION_TIMEOUT);
    let probers = Rc::new(RefCell::new(BTreeMap::<usize, BTreeSet<usize>>::new()));
    let (recorded_probers, coordinator, term_count) = (probers.clone(), cluster.leader.unwrap(), cluster.term_count);
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        if let Message::Control(ControlMessage::EvictionProbe { .. }) = message {
            recorded_probers.borrow_mut().entry(recipient).or_default().insert(sender);
        }
        true
    });
    let max_prober_count = cluster.ledger.get_committee().get_fault_tolerance() + 2;
    for stage_index in 0..7 {
        let victims = cluster.list_replicas(stage_index).into_iter().rev().filter(|index| *index != coordinator);
        victims.take(if stage_index == 4 { 3 } else { 2 }).for_each(|index| cluster.stop_node(index));
    }
    // The successor of a failed lead needs about a second to take over.
    let tolerance = Duration::from_secs(2);
    cluster.run_for(EVICTION_TIMEOUT / 4 + tolerance);
    assert_eq!([4, 5, 6].map(|stage_index| cluster.list_replicas(stage_index).len()), [2, 5, 5]);
    assert!(probers.borrow().len() == 3 && probers.borrow().values().all(|it| it.len() <= 2 * max_prober_count));
    cluster.run_for(3 * EVICTION_TIMEOUT / 4);
    assert_eq!([4, 5, 6].map(|stage_index| cluster.list_replicas(stage_index).len()), [2, 3, 3]);
    assert_eq!((probers.borrow().len(), cluster.term_count), (7, term_count));
    cluster.wait_for_steps(2);
}

#[test]
fn leaving_replica_is_evicted_without_an_announcement() {
    let mut cluster = form_wide_stage(4);
    let (leaver, term_count) = (cluster.list_replicas(4)[4], cluster.term_count);
    cluster.handle_input(leaver, Input::Leave);
    cluster.wait_until(|cluster| {
        assert_eq!(cluster.ledger.list_announced_evictions().count(), 0);
        !cluster.list_replicas(4).contains(&leaver)
    });
    assert!(cluster.get_process(leaver).is_some(), "the replica has exited before its eviction");
    assert_eq!(cluster.term_count, term_count);
}

/// The replica's answers to probes reach a voter, but its heartbeats and reports reach nobody.
#[test]
fn honest_coordinator_is_not_replaced_for_a_replica_that_only_other_validators_reach() {
    let mut cluster = form_cluster(&[3, 3, 3, 3, 5], Duration::from_secs(15));
    let (victim, term_count) = (cluster.list_replicas(4)[4], cluster.term_count);
    let (peers, has_answered) =
        ([cluster.list_replicas(0), cluster.list_replicas(4)].concat(), Rc::new(Cell::new(false)));
    let is_cut = move |first, second| first == victim && second != victim && peers.contains(&second);
    let recorded_answer = has_answered.clone();
    let witness = cluster.list_replicas(0).into_iter().find(|index| cluster.leader != Some(*index)).unwrap();
    cluster.interceptor = Box::new(move |from, to, message| {
        let is_answer = matches!(message, Message::Control(ControlMessage::Refutations(_)));
        recorded_answer.set(recorded_answer.get() || is_answer);
        (is_answer && to == witness) || (!is_cut(from, to) && !is_cut(to, from))
    });
    cluster.run_for(Duration::from_secs(45));
    assert!(has_answered.get() && cluster.list_replicas(4).contains(&victim));
    cluster.wait_for_steps(3);
    cluster.stop_node(victim);
    cluster.wait_until(|cluster| !cluster.list_replicas(4).contains(&victim));
    assert_eq!(cluster.term_count, term_count);
}

/// Drops the messages between `first_nodes` and `second_nodes`.
fn cut_links(cluster: &mut TestCluster, first_nodes: Vec<usize>, second_nodes: Vec<usize>) {
    let is_cut = move |first, second| first_nodes.contains(&first) && second_nodes.contains(&second);
    cluster.interceptor = Box::new(move |from, to, _| !is_cut(from, to) && !is_cut(to, from));
}

/// Cuts all but two replicas of `stage_index` from those two and from stage 0, and requires that the stage continues.
fn assert_shrink_after_partial_partition(replica_counts: [usize; 5], stage_index: usize) {
    let mut cluster = form_cluster(&replica_counts, EVICTION_TIMEOUT);
    let (mut survivors, term_count) = (cluster.list_replicas(stage_index), cluster.term_count);
    let (victims, peers) = (survivors.split_off(2), [cluster.list_replicas(0), survivors.clone()].concat());
    cut_links(&mut cluster, victims, peers);
    cluster.run_for(EVICTION_TIMEOUT / 4 + Duration::from_secs(3));
    assert_eq!(cluster.list_replicas(stage_index), survivors, "the stage has not shrunk");
    cluster.wait_for_steps(3);
    assert_eq!(cluster.term_count, term_count);
    cluster.interceptor = Box::new(|_, _, _| true);
    cluster.wait_until(|cluster| cluster.list_replicas(stage_index).len() == replica_counts[stage_index]);
}

#[test]
fn stage_drops_a_majority_that_reaches_its_probers_but_not_stage_0() {
    for replica_count in [4, 5] {
        assert_shrink_after_partial_partition([3, 3, 3, 3, replica_count], 4);
    }
}

#[test]
#[should_panic(expected = "the stage has not shrunk")]
fn known_issue_validating_stage_drops_a_majority_that_does_not_reach_stage_0() {
    assert_shrink_after_partial_partition([3, 3, 3, 4, 3], 3);
}

/// The victim reaches one correct voter, whose replies the coordinator withholds. A faulty voter forwards the refutation first.
#[test]
fn coordinator_cannot_evict_a_replica_by_ignoring_it() {
    let mut cluster = form_wide_stage(4);
    let (victim, voters, peers) = (cluster.list_replicas(4)[4], cluster.list_replicas(0), cluster.list_replicas(4));
    let victim_id = cluster.get_member_id(victim).unwrap();
    let witness = *voters.iter().find(|index| cluster.leader != Some(**index)).unwrap();
    let accomplice = *voters.iter().find(|index| **index != witness && cluster.leader != Some(**index)).unwrap();
    let (queue_sender, queue) = std::sync::mpsc::channel();
    cluster.interceptor = Box::new(move |from, to, message| {
        let is_cut = |first, second| {
            first == victim && second != witness && (voters.contains(&second) || peers.contains(&second))
        };
        match message {
            Message::Control(ControlMessage::RelayedReport { lead_id, .. }) if *lead_id == victim_id => false,
            Message::Control(ControlMessage::Refutations(_)) if (from, to) == (victim, witness) => {
                queue_sender.send(message.clone()).is_err()
            }
            _ => !is_cut(from, to) && !is_cut(to, from),
        }
    });
    cluster.run_for(Duration::from_secs(10));
    announce_evictions(&mut cluster, [victim_id].into());
    for _ in 0..50 {
        cluster.run_for(Duration::from_millis(100));
        for message in queue.try_iter() {
            for sender in [accomplice, victim] {
                let (peer, message) = (cluster.nodes[sender].identity, message.clone());
                cluster.handle_input(witness, Input::Message { peer, message });
            }
        }
    }
    assert_eviction_is_refuted(&mut cluster, victim_id);
    assert!(cluster.list_replicas(4).contains(&victim));
}
