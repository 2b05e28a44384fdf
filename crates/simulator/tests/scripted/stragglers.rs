//! Slow replicas lose their work and their roles, and get work again once they have recovered.

use std::collections::{BTreeSet, VecDeque};
use std::sync::mpsc;
use std::time::Duration;

use shapeshift_protocol::io::TICK_INTERVAL;
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::reachability::cut_links;

const STAGE_COUNT: usize = 3;
const DELAY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// The process is stopped for the first half of each second.
    Pauses,
    /// The link holds all messages for the first half of each second.
    LinkOutages,
    SendDelay,
    ReceiveDelay,
}

type HeldMessage = (usize, usize, Message);

struct Fixture {
    cluster: TestCluster,
    targets: BTreeSet<usize>,
    intercepted: mpsc::Receiver<HeldMessage>,
    /// With their send times.
    held_messages: VecDeque<(Duration, HeldMessage)>,
}

impl Fixture {
    fn new(replica_count: usize, select_targets: impl Fn(&TestCluster, usize) -> Vec<usize>) -> Self {
        let mut config = create_config(STAGE_COUNT, replica_count);
        config.membership.eviction_timeout = Duration::from_secs(3600);
        let mut cluster = TestCluster::form(config);
        cluster.run_for(Duration::from_secs(3));
        let targets: BTreeSet<_> = (0..STAGE_COUNT).flat_map(|index| select_targets(&cluster, index)).collect();
        let ((held_sender, intercepted), selected) = (mpsc::channel(), targets.clone());
        cluster.interceptor = Box::new(move |sender, recipient, message| {
            let is_selected = selected.contains(&sender) || selected.contains(&recipient);
            !is_selected || held_sender.send((sender, recipient, message.clone())).is_err()
        });
        Self { cluster, targets, intercepted, held_messages: VecDeque::new() }
    }

    /// Runs for `seconds`, and returns the sequence of distinct sets of unavailable nodes.
    fn run_fault(&mut self, fault: Option<Fault>, seconds: u64) -> Vec<BTreeSet<usize>> {
        let Self { cluster, targets, intercepted, held_messages } = self;
        let (end_time, mut unavailable_sets) = (cluster.elapsed + Duration::from_secs(seconds), Vec::new());
        while cluster.elapsed < end_time {
            let is_outage = cluster.elapsed.subsec_millis() < 500;
            let is_paused = is_outage && fault == Some(Fault::Pauses);
            cluster.paused_nodes = if is_paused { targets.clone() } else { BTreeSet::new() };
            cluster.run_round(TICK_INTERVAL);
            held_messages.extend(intercepted.try_iter().map(|message| (cluster.elapsed, message)));
            for (time, (sender, recipient, message)) in std::mem::take(held_messages) {
                let is_held = fault.is_some_and(|fault| match fault {
                    Fault::Pauses => is_outage && targets.contains(&recipient),
                    Fault::LinkOutages => is_outage,
                    Fault::SendDelay => cluster.elapsed < time + DELAY && targets.contains(&sender),
                    Fault::ReceiveDelay => cluster.elapsed < time + DELAY && targets.contains(&recipient),
                });
                if is_held {
                    held_messages.push_back((time, (sender, recipient, message)));
                } else {
                    cluster.handle_input(recipient, Input::Message { peer: cluster.nodes[sender].identity, message });
                }
            }
            unavailable_sets.push((0..cluster.nodes.len()).filter(|index| !cluster.is_serving(*index)).collect());
        }
        unavailable_sets.dedup();
        unavailable_sets
    }

    fn has_work(&self, index: usize) -> bool {
        let stages = &self.cluster.ledger.plans.last().unwrap().stages;
        stages.iter().any(|stage| stage.get_microbatch_owners().contains(&self.cluster.get_member_id(index).unwrap()))
    }
}

fn check_exclusion_and_return(fault: Fault, is_lead: bool) {
    // The scripted consensus has no links, so only pauses can be applied to its leader.
    let mut fixture = Fixture::new(4, |cluster, stage_index| {
        let is_target = |index: &usize| {
            cluster.get_status(*index).is_lead == is_lead && (fault == Fault::Pauses || cluster.leader != Some(*index))
        };
        Vec::from_iter(cluster.list_replicas(stage_index).into_iter().find(is_target))
    });
    let (targets, description) = (fixture.targets.clone(), format!("{fault:?}, is_lead = {is_lead}"));
    assert!(targets.len() >= STAGE_COUNT - 1);
    assert_eq!(targets.contains(&fixture.cluster.leader.unwrap()), fault == Fault::Pauses && is_lead);

    let sets = fixture.run_fault(Some(fault), 12);
    assert!(sets.iter().all(|set| set.is_subset(&targets)), "{description}: {sets:?}, but only {targets:?} are slow");
    assert!(sets.is_sorted_by(BTreeSet::is_subset), "{description}: a slow node returned in {sets:?}");
    let saved_step = fixture.cluster.ledger.get_saved_step();
    assert_eq!(fixture.run_fault(Some(fault), 45), std::slice::from_ref(&targets), "{description}");
    assert!(fixture.cluster.ledger.get_saved_step() > saved_step, "{description}");
    assert!(!targets.contains(&fixture.cluster.leader.unwrap()), "{description}");
    assert!(targets.iter().all(|index| !fixture.cluster.get_status(*index).is_lead), "{description}");

    let sets = fixture.run_fault(None, 30);
    assert!(sets.is_sorted_by(|earlier, later| later.is_subset(earlier)), "{description}: {sets:?}");
    assert!(targets.iter().all(|index| fixture.has_work(*index)), "{description}: {sets:?}");
}

/// Fast links report no rate. The measurements of a replica without work expire after 600 s.
#[test]
fn give_no_work_to_the_only_replicas_that_report_a_slow_uplink() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let report_slow_uplink = |cluster: &mut TestCluster, index| {
        cluster.set_job_duration(index, Duration::from_millis(2));
        cluster.handle_input(index, Input::Links { peers: Default::default(), uplink_bytes_per_second: Some(100) });
    };
    let has_work = |cluster: &TestCluster, index| {
        let mut stages = cluster.ledger.plans.iter().flat_map(|plan| &plan.stages);
        stages.any(|stage| cluster.get_member_id(index).is_some_and(|id| stage.get_microbatch_owners().contains(&id)))
    };
    (0..cluster.nodes.len()).for_each(|index| cluster.set_job_duration(index, Duration::from_millis(2)));
    cluster.wait_for_steps(20);
    let replica = cluster.list_replicas(1)[2];
    report_slow_uplink(&mut cluster, replica);
    cluster.wait_until(|cluster| !has_work(cluster, replica));
    let (joiner, deadline) = (cluster.invite_node(true), cluster.elapsed + Duration::from_secs(660));
    while cluster.elapsed < deadline {
        report_slow_uplink(&mut cluster, joiner);
        cluster.run_round(TICK_INTERVAL);
        assert!(!has_work(&cluster, replica) && !has_work(&cluster, joiner), "elapsed = {:?}", cluster.elapsed);
    }
    assert!(cluster.is_serving(replica) && cluster.is_serving(joiner));
}

#[test]
fn exclude_slow_followers_until_they_recover() {
    for fault in [Fault::Pauses, Fault::LinkOutages, Fault::SendDelay, Fault::ReceiveDelay] {
        check_exclusion_and_return(fault, false);
    }
}

#[test]
fn replace_slow_leads_and_a_slow_coordinator() {
    for fault in [Fault::Pauses, Fault::LinkOutages, Fault::SendDelay, Fault::ReceiveDelay] {
        check_exclusion_and_return(fault, true);
    }
}

#[test]
fn replace_a_pausing_lead_whose_machine_has_raised_its_timeout_margin() {
    let mut fixture = Fixture::new(4, |cluster, stage_index| {
        let is_target = |index: &usize| stage_index == 1 && cluster.get_status(*index).is_lead;
        Vec::from_iter(cluster.list_replicas(stage_index).into_iter().find(is_target))
    });
    let lead = *fixture.targets.first().unwrap();
    fixture.cluster.set_timeout_margin(lead, Duration::from_secs(2));
    let unavailable_sets = fixture.run_fault(Some(Fault::Pauses), 20);
    assert!(!fixture.cluster.get_status(lead).is_lead);
    assert_eq!(unavailable_sets.last(), Some(&fixture.targets));
}

#[test]
fn exclude_nobody_if_all_nodes_are_equally_slow() {
    let mut fixture = Fixture::new(4, TestCluster::list_replicas);
    let term = fixture.cluster.term;
    assert_eq!(fixture.run_fault(Some(Fault::Pauses), 40), [BTreeSet::new()]);
    assert_eq!(fixture.cluster.term, term);
}

#[test]
fn exclude_a_slow_replica_only_after_a_quarter_of_a_long_step() {
    let mut fixture = Fixture::new(4, |cluster, stage_index| vec![cluster.list_replicas(stage_index)[3]]);
    let node_count = fixture.cluster.nodes.len();
    // Job durations grow gradually, so that no step times out.
    for milliseconds in [250, 500, 1000, 2000, 4000, 8000, 12_000, 12_000] {
        (0..node_count).for_each(|index| fixture.cluster.set_job_duration(index, Duration::from_millis(milliseconds)));
        fixture.run_fault(None, milliseconds / 50);
    }
    assert_eq!(fixture.run_fault(Some(Fault::LinkOutages), 10), [BTreeSet::new()]);
    assert_eq!(fixture.run_fault(None, 20), [BTreeSet::new()]);
    assert_eq!(fixture.run_fault(Some(Fault::LinkOutages), 60).last(), Some(&fixture.targets));
}

#[test]
fn readmit_a_slow_replica_that_the_quorum_needs() {
    let mut fixture = Fixture::new(3, |cluster, stage_index| vec![cluster.list_replicas(stage_index)[2]]);
    assert_eq!(fixture.run_fault(Some(Fault::Pauses), 12).last(), Some(&fixture.targets));
    let replicas = fixture.cluster.list_replicas(1);
    fixture.cluster.stop_node(replicas[1]);
    fixture.run_fault(Some(Fault::Pauses), 12);
    assert!(fixture.cluster.is_serving(replicas[2]));
}

#[test]
fn move_the_coordinator_from_a_weak_uplink_to_the_best() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    assert_eq!(cluster.leader, Some(0));
    for (megabits, expected_leader) in [([8, 12, 10], 0), ([8, 100, 30], 1), ([1000, 100, 30], 1)] {
        for (index, megabits) in megabits.into_iter().enumerate() {
            let uplink_bytes_per_second = Some(megabits * 125_000);
            cluster.handle_input(index, Input::Links { peers: Default::default(), uplink_bytes_per_second });
        }
        cluster.run_for(Duration::from_secs(20));
        assert_eq!(cluster.leader, Some(expected_leader), "uplinks of {megabits:?} Mbit/s");
    }
}

/// Cuts the links between a follower and the other stages for the first `outage_milliseconds` of every 4 s. After 20 s, the
/// run must save at least a fifth of its earlier steps.
fn assert_pace_despite_outages(outage_milliseconds: u64) {
    let mut config = create_config(STAGE_COUNT, 3);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    let first_step = cluster.ledger.get_saved_step();
    cluster.run_for(Duration::from_secs(20));
    let healthy_count = cluster.ledger.get_saved_step() - first_step;
    let stage = cluster.list_replicas(1);
    let target = *stage.iter().find(|index| !cluster.get_status(**index).is_lead).unwrap();
    let links = Vec::from_iter((0..cluster.nodes.len()).filter(|it| !stage.contains(it)).map(|peer| (target, peer)));
    let mut count_steps_in_20_seconds = || {
        let first_step = cluster.ledger.get_saved_step();
        for _ in 0..5 {
            cut_links(&mut cluster, &links);
            cluster.run_for(Duration::from_millis(outage_milliseconds));
            if outage_milliseconds < 4000 {
                cut_links(&mut cluster, &[]);
                cluster.run_for(Duration::from_millis(4000 - outage_milliseconds));
            }
        }
        cluster.ledger.get_saved_step() - first_step
    };
    count_steps_in_20_seconds();
    let step_count = count_steps_in_20_seconds() + count_steps_in_20_seconds();
    assert!(
        5 * step_count >= 2 * healthy_count,
        "known issue: only an uninterrupted outage counts as a broken link: step_count={step_count} in 40 s, \
         healthy_count={healthy_count} in 20 s"
    );
}

#[test]
fn replica_that_is_cut_off_from_the_other_stages_does_not_set_the_pace() {
    assert_pace_despite_outages(4000);
}

#[test]
#[should_panic(expected = "known issue: only an uninterrupted outage counts as a broken link")]
fn known_issue_replica_with_flapping_links_does_not_set_the_pace() {
    assert_pace_despite_outages(3500);
}
