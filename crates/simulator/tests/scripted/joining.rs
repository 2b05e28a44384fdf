//! Honest nodes join, wait, restart and return.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shapeshift_protocol::ledger::admission::{AdmissionStatus, FounderAction};
use shapeshift_protocol::message::{AdmissionMessage, Message, SeedMessage, VoterMessage};
use shapeshift_simulator::scripted::{TestCluster, create_config};

#[test]
fn formation_gives_each_stage_its_configured_size_without_rejections() {
    let mut config = create_config(5, 3);
    config.placement.formation_sizes = vec![5, 2, 6, 3, 4];
    let mut cluster = TestCluster::form(config);
    assert_eq!(cluster.ledger.replicas.iter().map(BTreeSet::len).collect::<Vec<_>>(), [5, 2, 6, 3, 4]);
    cluster.wait_until(|cluster| cluster.ledger.ratifications.get_committee().get_validators().len() == 16);
    assert!(cluster.nodes.iter().all(|node| node.rejections.is_empty()));
    let open_member = cluster.invite_node(false);
    cluster.wait_until(|cluster| cluster.is_serving(open_member));
    let exposures = cluster.ledger.get_exposure_record();
    let open_stages = exposures.iter().filter(|exposure| !exposure.is_vetted).map(|exposure| exposure.stage_index);
    assert!(matches!(open_stages.collect::<Vec<_>>()[..], [2 | 3]));
}

#[test]
fn surge_is_paced_by_the_rotations_that_it_triggers() {
    let mut cluster = TestCluster::form(create_config(8, 3));
    let joiners: Vec<_> = (0..30).map(|_| cluster.invite_node(false)).collect();
    cluster.wait_until(|cluster| joiners.iter().all(|joiner| cluster.is_serving(*joiner)));

    let mut stages_by_epoch = BTreeMap::<u64, BTreeSet<usize>>::new();
    for exposure in cluster.ledger.get_exposure_record().iter().skip(24) {
        stages_by_epoch.entry(exposure.intervals[0].first_epoch).or_default().insert(exposure.stage_index);
    }
    assert_eq!(stages_by_epoch.values().map(BTreeSet::len).collect::<Vec<_>>(), [2, 2, 1]);
    assert_eq!(cluster.ledger.rotation_count, 2);
}

#[test]
fn waiting_joiner_receives_nothing_and_keeps_its_position_across_a_restart() {
    let mut cluster = TestCluster::form(create_config(8, 3));
    cluster.interceptor = Box::new(|_, _, message| !matches!(message, Message::Seed(SeedMessage::Seed { .. })));
    let joiners: Vec<_> = (0..12).map(|_| cluster.invite_node(false)).collect();
    cluster.run_for(Duration::from_secs(4));
    let joiner = *joiners.iter().find(|joiner| cluster.get_status(**joiner).queue_position == Some(2)).unwrap();
    assert!(cluster.get_status(joiner).activity.contains("after the next rotation"));

    cluster.nodes[joiner].invitation = None;
    cluster.restart_node(joiner);
    cluster.run_for(Duration::from_secs(6));
    assert_eq!(cluster.get_status(joiner).queue_position, Some(2));
    assert!(cluster.nodes[joiner].restricted_counts.is_empty());

    cluster.interceptor = Box::new(|_, _, _| true);
    cluster.wait_until(|cluster| cluster.is_serving(joiner));
}

#[test]
fn wiped_and_evicted_nodes_return_to_their_stage() {
    let mut cluster = TestCluster::form(create_config(4, 4));
    let [wiped, evicted, reinvited] = [1, 2, 3].map(|stage_index| cluster.list_replicas(stage_index)[0]);
    [wiped, evicted, reinvited].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.wait_until(|cluster| (1..4).all(|stage_index| cluster.list_replicas(stage_index).len() == 3));
    assert_eq!(
        cluster.ledger.admission.get_status(cluster.get_member_id(evicted).unwrap()),
        Some(AdmissionStatus::Inactive)
    );

    cluster.wipe_disk(wiped);
    cluster.wipe_disk(reinvited);
    cluster.nodes[reinvited].invitation = Some(cluster.run.invite_identity(cluster.nodes[reinvited].identity, true));
    [wiped, evicted, reinvited].into_iter().for_each(|index| cluster.restart_node(index));
    cluster.wait_until(|cluster| [wiped, evicted, reinvited].iter().all(|index| cluster.is_serving(*index)));
    assert_eq!([wiped, evicted, reinvited].map(|index| cluster.nodes[index].stage_index), [1, 2, 3].map(Some));
}

#[test]
fn silent_learner_loses_access_and_guarded_stage_asks_for_vetted_volunteers() {
    let mut cluster = TestCluster::form(create_config(4, 3));
    let learner = cluster.invite_node(false);
    cluster.wait_until(|cluster| cluster.get_member_id(learner).is_some());
    cluster.stop_node(learner);
    cluster.stop_node(cluster.list_replicas(3)[0]);
    let member_id = cluster.get_member_id(learner).unwrap();
    cluster.wait_until(|cluster| cluster.ledger.admission.get_status(member_id) == Some(AdmissionStatus::Inactive));
    assert_eq!(cluster.get_status(0).warnings, ["guarded stage 3 needs vetted volunteers: it has 2 of 3 members"]);

    let volunteer = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.is_serving(volunteer));
    assert_eq!(cluster.nodes[volunteer].stage_index, Some(3));
    assert!(cluster.get_status(0).warnings.is_empty());
}

#[test]
fn joining_continues_after_every_first_voter_is_replaced() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    for first_voter in 0..3 {
        cluster.stop_node(first_voter);
        cluster.wait_until(|cluster| !cluster.ledger.is_available(cluster.get_member_id(first_voter).unwrap()));
        let successor = cluster.invite_node(true);
        cluster.wait_until(|cluster| {
            let voters = Vec::from_iter(cluster.list_voters().into_iter().map(|index| cluster.nodes[index].identity));
            voters.contains(&cluster.nodes[successor].identity)
                && !voters.contains(&cluster.nodes[first_voter].identity)
        });
    }
    let joiner = cluster.invite_node(false);
    cluster.wait_until(|cluster| cluster.is_serving(joiner));
    cluster.wait_for_steps(2);
}

#[test]
fn draw_excludes_a_voter_that_withholds_its_secret() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    cluster.execute_action(0, FounderAction::Pause);
    let (round, joiner) = (cluster.ledger.admission.draw.round, cluster.invite_node(false));
    cluster.interceptor = Box::new(|_, _, message| {
        !matches!(message, Message::Admission(AdmissionMessage::Voter(VoterMessage::Secret { .. })))
    });
    cluster.wait_until(|cluster| cluster.ledger.admission.draw.is_sealed());
    let is_contributor =
        |index: &usize| cluster.ledger.admission.draw.contributions.contains_key(&cluster.nodes[*index].identity);
    let withholder = (1..3).find(is_contributor).unwrap();
    cluster.partition.insert(withholder);
    cluster.wait_until(|cluster| cluster.ledger.admission.draw.round > round);
    assert_eq!(cluster.ledger.admission.draw.excluded, [cluster.nodes[withholder].identity].into());
    assert_eq!(cluster.get_member_id(joiner), None);

    // With one of the two other voters gone, the draw needs the excluded one again.
    cluster.stop_node(3 - withholder);
    cluster.partition.clear();
    cluster.wait_until(|cluster| cluster.is_serving(joiner));
}
