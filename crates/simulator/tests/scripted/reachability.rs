//! Broken links, overload and deaths during formation cost time, but stop nothing.

use std::time::Duration;

use shapeshift_protocol::inference::{ServingRequest, ServingResponse};
use shapeshift_protocol::io::{ConsensusEvent, LinkState, TICK_INTERVAL};
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::ledger::{Command, QuarantineCause};
use shapeshift_protocol::message::{ControlMessage, FeedMessage};
use shapeshift_protocol::{Input, Message, RunConfig};
use shapeshift_simulator::scripted::{TestCluster, create_config};

fn create_rotating_config(stage_count: usize, replica_count: usize) -> RunConfig {
    let mut config = create_config(stage_count, replica_count);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    config.rotation.interval = Duration::from_secs(3);
    config.training.microbatch_sequences = 1;
    config
}

/// Drops the messages between each pair in `links`, and shows both ends that link as broken.
pub fn cut_links(cluster: &mut TestCluster, links: &[(usize, usize)]) {
    let links: Vec<_> = links.iter().flat_map(|&(first, second)| [(first, second), (second, first)]).collect();
    let state = LinkState { unreachable_duration: Duration::from_secs(1), ..LinkState::default() };
    for index in 0..cluster.nodes.len() {
        let peers = links.iter().filter(|link| link.0 == index).map(|link| (cluster.nodes[link.1].identity, state));
        cluster.handle_input(index, Input::Links { peers: peers.collect(), uplink_bytes_per_second: None });
    }
    cluster.interceptor = Box::new(move |sender, recipient, _| !links.contains(&(sender, recipient)));
}

#[track_caller]
fn wait_for_progress(cluster: &mut TestCluster) {
    let rotation_count = cluster.ledger.rotation_count;
    cluster.wait_for_steps(15);
    cluster.wait_until(|cluster| cluster.ledger.rotation_count >= rotation_count + 2);
}

fn list_unavailable_nodes(cluster: &TestCluster) -> Vec<usize> {
    (0..cluster.nodes.len()).filter(|index| !cluster.is_serving(*index)).collect()
}

#[test]
fn relay_a_stage_although_no_voter_reaches_all_stages() {
    let mut cluster = TestCluster::form(create_rotating_config(6, 3));
    let cut_stage = |voter: usize| cluster.list_replicas(2 + voter).into_iter().map(move |peer| (voter, peer));
    let links: Vec<_> = (0..3).flat_map(cut_stage).collect();
    cut_links(&mut cluster, &links);
    wait_for_progress(&mut cluster);
    cluster.run_for(Duration::from_secs(15));
    assert_eq!(list_unavailable_nodes(&cluster), [0; 0], "no step needs a cut link");
    cluster.execute_action(cluster.list_replicas(2 + cluster.leader.unwrap())[1], FounderAction::Pause);
}

#[test]
fn relay_each_lease_update_through_the_only_reachable_voter() {
    let mut cluster = TestCluster::form(create_rotating_config(2, 7));
    cluster.execute_action(0, FounderAction::Pause);
    let coordinator = cluster.leader.unwrap();
    let followers = Vec::from_iter(cluster.list_voters().into_iter().filter(|index| *index != coordinator));
    let gateway = followers[0];
    let links = Vec::from_iter(followers[2..].iter().chain([&coordinator]).map(|peer| (gateway, *peer)));
    cut_links(&mut cluster, &links);
    let relay_id = cluster.get_member_id(followers[1]).unwrap();
    cluster.entry_filter = Box::new(|ledger, bytes| {
        let mut commands = ledger.decode_entry(&bytes).unwrap();
        commands.retain(|command| !matches!(command, Command::SetAvailability { .. }));
        ledger.encode_entry(&commands).into()
    });
    for request_id in 0..20 {
        if request_id == 10 {
            cluster.forge_ledger(|ledger| ledger.set_availability(relay_id, false));
            assert!(!cluster.ledger.is_live(relay_id));
        }
        cluster.responses.insert(request_id, Vec::new());
        cluster.handle_input(gateway, Input::Serving { request_id, request: ServingRequest::Synchronize });
        // A lost update is repeated after one second.
        cluster.run_for(Duration::from_millis(900));
        assert_eq!(cluster.responses[&request_id], [ServingResponse::Settled], "request_id={request_id}");
    }
}

#[test]
fn find_a_relay_although_a_deposed_coordinator_is_reachable() {
    let mut cluster = TestCluster::form(create_rotating_config(4, 3));
    let outdated_event = ConsensusEvent::Leader { peer: Some(cluster.nodes[0].identity), term: cluster.term };
    (cluster.leader, cluster.term) = (Some(2), cluster.term + 1);
    cluster.run_for(Duration::from_secs(2));
    // Voter 0 follows the ledger, but consensus has not told it about its successor, which it does not reach.
    cluster.handle_input(0, Input::Consensus(outdated_event));
    let [relay_links, mut links] =
        [1, 2].map(|voter| Vec::from_iter(cluster.list_replicas(2).into_iter().map(|peer| (voter, peer))));
    links.push((0, 2));
    cut_links(&mut cluster, &[&links[..], &relay_links].concat());
    cluster.run_for(Duration::from_secs(2));
    cut_links(&mut cluster, &links);
    for _ in 0..1000 {
        cluster.run_round(TICK_INTERVAL);
        assert!(cluster.ledger.has_available_quorum(2), "the reports of stage 2 do not reach the coordinator");
    }
    wait_for_progress(&mut cluster);
}

#[test]
fn leave_a_deposed_coordinator_that_receives_entries_but_no_announcement() {
    let mut cluster = TestCluster::form(create_rotating_config(4, 3));
    let mut reachable_nodes = cluster.list_replicas(2);
    reachable_nodes.push(0);
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        let is_reachable = [sender, recipient].iter().all(|index| reachable_nodes.contains(index));
        ![sender, recipient].contains(&0)
            || match message {
                Message::Control(ControlMessage::Announcement(_)) => sender == 0 && is_reachable,
                Message::Control(_) => is_reachable,
                message => !matches!(message, Message::Consensus(_)),
            }
    });
    let saved_step = cluster.ledger.get_saved_step();
    for seconds in 3600..3630 {
        let proposal = cluster.run.create_proposal(FounderAction::SetRotationInterval(Duration::from_secs(seconds)), 2);
        cluster.handle_input(2, Input::SubmitProposal(Box::new(proposal)));
        let index = cluster.get_status(0).ledger_index;
        cluster.inject_message(0, 2, Message::Feed(FeedMessage::Request { index }));
        cluster.run_for(Duration::from_secs(1));
    }
    assert!(cluster.ledger.get_saved_step() > saved_step + 5, "stage 2 still reports to the deposed coordinator");
}

#[test]
fn move_the_lead_to_the_only_replica_that_reaches_a_quorum() {
    let mut cluster = TestCluster::form(create_rotating_config(2, 5));
    let replicas = cluster.list_replicas(1);
    replicas[3..].iter().for_each(|index| cluster.stop_node(*index));
    cut_links(&mut cluster, &[(replicas[0], replicas[1])]);
    wait_for_progress(&mut cluster);
}

#[test]
fn gateway_reports_a_stage_only_while_it_reaches_too_few_of_its_replicas() {
    let mut cluster = TestCluster::form(create_rotating_config(2, 3));
    let gateway = cluster.list_replicas(0).into_iter().find(|it| !cluster.get_status(*it).is_coordinator).unwrap();
    let links = Vec::from_iter(cluster.list_replicas(1).into_iter().map(|peer| (gateway, peer)));
    cluster.execute_action(0, FounderAction::Pause);
    cut_links(&mut cluster, &links);
    cluster.wait_until(|cluster| cluster.get_status(gateway).serving.unreachable_stage_index == Some(1));
    cut_links(&mut cluster, &links[2..]);
    cluster.wait_until(|cluster| cluster.get_status(gateway).serving.unreachable_stage_index.is_none());
    // A verified answer needs results from two operators of the last stage.
    cut_links(&mut cluster, &links[1..]);
    cluster.wait_until(|cluster| cluster.get_status(gateway).serving.unreachable_stage_index == Some(1));
}

#[test]
fn quarantined_replica_votes_until_its_link_is_repaired() {
    let mut cluster = TestCluster::form(create_rotating_config(3, 2));
    let target = cluster.list_replicas(1)[1];
    let links: Vec<_> = cluster.list_replicas(2).into_iter().map(|peer| (target, peer)).collect();
    cut_links(&mut cluster, &links);
    wait_for_progress(&mut cluster);
    for _ in 0..80 {
        cluster.run_for(Duration::from_secs(1));
        assert_eq!(list_unavailable_nodes(&cluster), [target]);
    }
    assert!(cluster.get_status(0).wait_reasons.is_empty());
    assert!(cluster.get_status(target).activity.contains("quarantined"));
    cut_links(&mut cluster, &[]);
    cluster.wait_until(|cluster| cluster.is_serving(target));
}

#[test]
fn quarantined_replica_gets_updates_from_another_if_it_reaches_no_worker() {
    let mut cluster = TestCluster::form(create_rotating_config(2, 4));
    let [lead, worker, voter, stopped] = cluster.list_replicas(1).try_into().unwrap();
    cluster.stop_node(stopped);
    cluster.wait_for_steps(5);
    cluster.entry_filter = Box::new(|ledger, bytes| {
        let mut commands = ledger.decode_entry(&bytes).unwrap();
        commands.retain(|command| !matches!(command, Command::SetAvailability { .. }));
        ledger.encode_entry(&commands).into()
    });
    let quarantined_ids = [lead, voter].map(|index| cluster.get_member_id(index).unwrap());
    cluster.forge_ledger(|ledger| {
        for member_id in quarantined_ids {
            ledger.set_availability(member_id, false);
            ledger.members.get_mut(&member_id).unwrap().quarantine = Some(QuarantineCause::UnreachablePeers);
        }
        ledger.abort_attempt();
    });
    cut_links(&mut cluster, &[(worker, voter)]);
    wait_for_progress(&mut cluster);
}

#[test]
fn give_the_work_to_the_only_connected_pair_of_two_stages() {
    for intact_index in 0..9 {
        let mut config = create_rotating_config(4, 3);
        config.rotation.interval = Duration::from_secs(3600);
        let mut cluster = TestCluster::form(config);
        let list_links = |index| cluster.list_replicas(2).into_iter().map(move |peer| (index, peer));
        let mut links: Vec<_> = cluster.list_replicas(1).into_iter().flat_map(list_links).collect();
        links.remove(intact_index);
        cut_links(&mut cluster, &links);
        cluster.wait_for_steps(15);
    }
}

#[test]
fn successive_stragglers_leave_a_working_quorum() {
    let mut cluster = TestCluster::form(create_rotating_config(2, 5));
    cluster.wait_for_steps(5);
    let mut min_available_count = usize::MAX;
    for index in cluster.list_replicas(1) {
        cluster.set_job_duration(index, Duration::from_secs(5));
        cluster.run_for(Duration::from_millis(500));
        cluster.set_job_duration(index, Duration::ZERO);
        for _ in 0..120 {
            cluster.run_round(TICK_INTERVAL);
            let quarantined_count = cluster.ledger.members.values().filter(|it| it.quarantine.is_some()).count();
            assert!(quarantined_count <= 2, "{quarantined_count} of 5 replicas are quarantined");
        }
        min_available_count = min_available_count.min(cluster.ledger.get_available_replicas(1).count());
    }
    assert_eq!(min_available_count, 3);
    wait_for_progress(&mut cluster);
}

#[test]
fn spare_volunteer_replaces_a_member_that_dies_during_formation() {
    for dies_as_replica in [false, true] {
        let mut cluster = TestCluster::start(create_rotating_config(8, 2));
        let victim = cluster.invite_node(true);
        cluster
            .wait_until(|it| if dies_as_replica { it.is_serving(victim) } else { it.get_member_id(victim).is_some() });
        cluster.stop_node(victim);
        let volunteer_count = cluster.run.count_formation_volunteers() + 1;
        (0..volunteer_count).for_each(|_| _ = cluster.invite_node(true));
        cluster.wait_for_steps(1);
        cluster.wait_until(|cluster| list_unavailable_nodes(cluster) == [victim]);
    }
}
