//! Coalitions and honest churn against the ledger of a run with 32 stages and 640 members.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::IteratorRandom;
use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::ledger::MemberId;
use shapeshift_protocol::ledger::admission::{AdmissionCommand, AdmissionStatus, Candidate, InvitationTerms};
use shapeshift_protocol::{Ledger, PublicKey};
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::ledger_driver::LedgerDriver;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Strategy {
    /// All join at once and stay.
    Resident,
    /// Each leaves as soon as it has its stage, and all ask to return in every epoch.
    Rejoin,
    /// A few join in each epoch and leave.
    Cycle,
    /// A few join right after a guarded stage has lost members.
    TimeVacancies,
    /// Like `Cycle`, but no rotation commits.
    StallRotation,
}

const STRATEGIES: [Strategy; 5] =
    [Strategy::Resident, Strategy::Rejoin, Strategy::Cycle, Strategy::TimeVacancies, Strategy::StallRotation];
const ROUND_COUNT: usize = 10;

/// Returns every stage that the coalition held, and the most stages that it newly received in one epoch.
fn run_coalition(driver: &mut LedgerDriver, strategy: Strategy, identity_count: usize) -> (BTreeSet<usize>, usize) {
    let (mut coalition, mut held_stages, mut epoch_stages, mut max_stage_count) =
        (Vec::new(), BTreeSet::new(), BTreeSet::new(), 0);
    let mut holders = BTreeSet::new();
    for round in 0..ROUND_COUNT {
        if strategy == Strategy::TimeVacancies {
            let replicas = &driver.ledger.replicas[1 + round % 7];
            driver.update_replicas(&replicas.iter().copied().skip(2).collect());
        }
        let join_count = match strategy {
            Strategy::Resident | Strategy::Rejoin => identity_count - coalition.len(),
            _ => identity_count / ROUND_COUNT,
        };
        coalition.extend(driver.admit_identities(&vec![false; join_count]));
        if strategy == Strategy::Rejoin {
            driver.commit_commands(
                coalition.iter().map(|member_id| AdmissionCommand::RequestAccess(*member_id).into()).collect(),
            );
        }
        let active = driver.filter_members(&coalition, AdmissionStatus::Active);
        epoch_stages.extend(driver.get_stages(active.difference(&holders).copied()));
        max_stage_count = max_stage_count.max(epoch_stages.len());
        held_stages.extend(&epoch_stages);
        let leavers = if strategy == Strategy::Resident { BTreeSet::new() } else { active.clone() };
        holders = &active - &leavers;
        driver.update_replicas(&leavers);
        if strategy != Strategy::StallRotation {
            driver.commit_rotation();
            epoch_stages.clear();
        }
        driver.ledger = Ledger::from_bytes(&driver.ledger.to_bytes()).unwrap();
    }
    (held_stages, max_stage_count)
}

#[test]
fn open_coalition_never_holds_a_guarded_stage_and_receives_a_quarter_of_the_stages_an_epoch() {
    for (strategy, identity_count) in STRATEGIES.into_iter().flat_map(|strategy| [(strategy, 50), (strategy, 200)]) {
        for (unguarded_stages, expected_stages) in [(None, 1..2), (Some((8..31).collect()), 8..31)] {
            let mut config = create_config(32, 20);
            config.placement.unguarded_stages = unguarded_stages;
            let (held_stages, max_stage_count) =
                run_coalition(&mut LedgerDriver::form(config, 1), strategy, identity_count);
            assert!(
                held_stages.iter().all(|index| expected_stages.contains(index)),
                "{strategy:?} held {held_stages:?}"
            );
            assert!((1..=8).contains(&max_stage_count), "{strategy:?} received {max_stage_count} stages in one epoch");
        }
    }
}

#[test]
fn without_the_defenses_fifty_identities_hold_every_stage_of_one_epoch() {
    let mut config = create_config(32, 20);
    config.placement.disable_defenses = true;
    let (held_stages, max_stage_count) = run_coalition(&mut LedgerDriver::form(config, 1), Strategy::Resident, 50);
    assert_eq!((held_stages.len(), max_stage_count), (32, 32));
}

#[test]
fn open_nodes_receive_only_their_own_stage_across_restarts_and_partitions() {
    let mut cluster = TestCluster::form(create_config(8, 3));
    let coalition: Vec<_> = (0..16).map(|_| cluster.invite_node(false)).collect();
    for round in 0..12 {
        cluster.run_for(std::time::Duration::from_millis(150 + 100 * round));
        let node_count = cluster.nodes.len();
        cluster.partition = (0..node_count).choose_multiple(&mut cluster.run.rng, 6).into_iter().collect();
        cluster.restart_node(round as usize % 3);
        for index in coalition.iter().copied().choose_multiple(&mut cluster.run.rng, 4) {
            cluster.wipe_disk(index);
            cluster.restart_node(index);
        }
    }
    cluster.partition.clear();
    cluster.wait_until(|cluster| coalition.iter().all(|index| cluster.is_serving(*index)));
    assert_eq!(cluster.ledger.members.len(), 24 + 16);
    for node in coalition.iter().map(|index| &cluster.nodes[*index]) {
        let stage_index = node.stage_index.unwrap();
        assert!((2..7).contains(&stage_index));
        assert!(node.restricted_counts.keys().all(|sender_stage| sender_stage.abs_diff(stage_index) <= 1));
    }
}

#[test]
fn surge_of_one_hundred_is_active_after_two_rotations() {
    let mut driver = LedgerDriver::form(create_config(32, 20), 2);
    let joiners = driver.admit_identities(&[false; 100]);
    (0..2).for_each(|_| driver.commit_rotation());
    assert_eq!(driver.filter_members(&joiners, AdmissionStatus::Active).len(), 100);
}

/// At the mission's churn, about one member leaves and one joins in each epoch of 30 s. This runs 5 times as fast.
#[test]
fn churn_leaves_no_stage_depleted() {
    let mut driver = LedgerDriver::form(create_config(32, 20), 3);
    let mut smallest_size = usize::MAX;
    for _ in 0..300 {
        let ledger = &driver.ledger;
        let replicas = ledger.replicas.iter().flatten().copied().filter(|member_id| *member_id > MemberId(2));
        let leavers = replicas.choose_multiple(&mut driver.run.rng, 4);
        let vetted_flags: Vec<_> =
            leavers.iter().map(|id| ledger.admission.get_invitation(*id).unwrap().is_vetted).collect();
        driver.update_replicas(&leavers.into_iter().collect());
        let joiners = driver.admit_identities(&vetted_flags);
        assert_eq!(driver.filter_members(&joiners, AdmissionStatus::Active).len(), 4);
        driver.update_replicas(&BTreeSet::new());
        driver.commit_rotation();
        smallest_size = driver.ledger.replicas.iter().map(BTreeSet::len).fold(smallest_size, usize::min);
    }
    assert!(smallest_size >= 7, "a stage shrank to {smallest_size} of 20 replicas");
}

#[test]
fn one_voter_with_a_false_clock_cannot_admit_an_expired_invitation() {
    let mut driver = LedgerDriver::form(create_config(4, 3), 4);
    let key = PublicKey(driver.run.rng.random());
    let terms = InvitationTerms::new(key, false, 100);
    driver.draw_candidates(
        vec![Candidate {
            contact: Contact { public_key: key, addresses: Vec::new() },
            terms,
            claim: Default::default(),
        }],
        [0, 101],
    );
    assert_eq!(driver.ledger.find_member_id(&key), None);
}
