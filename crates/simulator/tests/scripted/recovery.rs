//! The survivors of a lost majority continue even if their ledgers or their loaded versions are outdated.

use std::collections::BTreeSet;
use std::iter::repeat_with;
use std::time::Duration;

use shapeshift_protocol::inference::{ServingRequest, ServingResponse};
use shapeshift_protocol::io::ExitReason;
use shapeshift_protocol::ledger::admission::{FounderAction, ProposalTerms};
use shapeshift_protocol::ledger::recovery::RestartDocument;
use shapeshift_protocol::message::{AdmissionMessage, ControlMessage, FeedMessage, RecoveryMessage};
use shapeshift_protocol::{Input, Message, PublicKey};
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::ledger_driver::LedgerDriver;

pub fn holds_saved_version(cluster: &TestCluster, index: usize) -> bool {
    let version = cluster.get_process(index).unwrap().get_saved_state().map(|(version, _)| version);
    version == cluster.ledger.get_saved_version(cluster.nodes[index].stage_index.unwrap())
}

pub fn get_generation_number(cluster: &TestCluster, index: usize) -> u64 {
    cluster.get_process(index).unwrap().get_ledger().unwrap().get_generation_number()
}

fn has_retained_file(cluster: &TestCluster, index: usize) -> bool {
    cluster.read_disk(index).archives.keys().any(|name| name.starts_with("recovery"))
}

fn add_learner_of_stage_0(cluster: &mut TestCluster) -> usize {
    let first_joiner = cluster.nodes.len();
    // A joiner that never reports that it is current is not promoted.
    cluster.interceptor = Box::new(move |sender, _, message| {
        if let Message::Control(ControlMessage::Heartbeat(heartbeat)) = message {
            heartbeat.report.health.is_current &= sender < first_joiner;
        }
        true
    });
    loop {
        let index = cluster.invite_node(true);
        cluster.wait_until(|cluster| cluster.nodes[index].stage_index.is_some());
        if cluster.nodes[index].stage_index == Some(0) {
            break index;
        }
    }
}

/// Returns a paused run whose voters are all lost, and the index of a learner that holds stage 0.
fn create_cluster_without_voters() -> (TestCluster, usize) {
    let mut config = create_config(3, 3);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    cluster.execute_action(0, FounderAction::Pause);
    let learner = add_learner_of_stage_0(&mut cluster);
    cluster.run_for(Duration::from_secs(10));
    cluster.wait_until(|cluster| holds_saved_version(cluster, learner));
    assert_eq!(cluster.list_replicas(0), [0, 1, 2]);
    (0..3).for_each(|index| cluster.stop_node(index));
    cluster.interceptor = Box::new(|_, _, _| true);
    (cluster, learner)
}

fn recover_run(cluster: &mut TestCluster, voter: usize) {
    let voters = vec![cluster.nodes[voter].identity];
    cluster.execute_action(voter, FounderAction::Recover { generation: 1, voters });
}

pub fn recover_accepting_loss(cluster: &mut TestCluster, voter: usize) {
    let voters = vec![cluster.nodes[voter].identity];
    cluster.execute_action(voter, FounderAction::create_recovery(1, voters, true));
}

#[test]
fn restarted_replica_reads_a_version_from_its_disk_that_is_saved_after_the_restart() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let [first_peer, second_peer, survivor] = cluster.list_replicas(1).try_into().unwrap();
    let step = cluster.ledger.get_saved_step() + 2;
    let limit_saved_step = |cluster: &mut TestCluster, max_step: u64, isolated_index: Option<usize>| {
        cluster.interceptor = Box::new(move |_, recipient, message| {
            if let Message::Control(ControlMessage::Report(report)) = message {
                report.certificates.retain(|certificate| certificate.record.version.position.step <= max_step);
            }
            Some(recipient) != isolated_index || !matches!(message, Message::Step(_) | Message::Transfer(_))
        });
    };
    limit_saved_step(&mut cluster, step - 1, None);
    cluster.run_for(Duration::from_secs(2));
    cluster.restart_node(survivor);
    limit_saved_step(&mut cluster, step - 1, Some(survivor));
    cluster.wait_until(|cluster| holds_saved_version(cluster, survivor));
    assert_eq!(cluster.ledger.get_saved_step(), step - 1);

    limit_saved_step(&mut cluster, step, Some(survivor));
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() == step);
    let holders = &cluster.ledger.saved.as_ref().unwrap().stages[1].holders;
    assert!(!holders.contains(&cluster.get_member_id(survivor).unwrap()));
    [first_peer, second_peer].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.wait_until(|cluster| holds_saved_version(cluster, survivor));

    // The version is still on the disk after the unused segments are deleted.
    cluster.run_for(Duration::from_secs(10));
    cluster.restart_node(survivor);
    cluster.interceptor = Box::new(|_, _, _| true);
    cluster.invite_node(true);
    cluster.wait_for_steps(3);
}

#[test]
fn recovery_makes_a_learner_of_stage_0_a_voter() {
    let (mut cluster, learner) = create_cluster_without_voters();
    recover_accepting_loss(&mut cluster, learner);
    assert_eq!(cluster.list_replicas(0), [learner]);
    let successor = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.is_serving(successor));
    cluster.execute_action(learner, FounderAction::Resume);
    cluster.wait_for_steps(2);
}

#[test]
fn newcomer_is_ratified_after_a_recovery_that_a_third_of_the_remaining_validators_has_not_answered() {
    let mut cluster = create_paused_cluster(2, 5);
    let [voters, replicas] = [0, 1].map(|stage_index| cluster.list_replicas(stage_index));
    // Stage 1 keeps its majority, but 4 of the 6 remaining validators are no supermajority.
    voters[1..].iter().chain(&replicas[3..]).for_each(|index| cluster.stop_node(*index));
    recover_accepting_loss(&mut cluster, voters[0]);
    let newcomer = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.is_serving(newcomer));
    cluster.execute_action(voters[0], FounderAction::Resume);
    cluster.wait_for_steps(2);

    cluster.restart_node(replicas[4]);
    let returned_id = cluster.get_member_id(replicas[4]).unwrap();
    cluster.wait_until(|cluster| cluster.ledger.is_validator(returned_id) && cluster.is_serving(replicas[4]));
}

#[test]
fn stage_whose_ledger_names_only_lost_voters_finds_the_recovered_run() {
    let (mut cluster, learner) = create_cluster_without_voters();
    let replicas: [usize; 3] = cluster.list_replicas(2).try_into().unwrap();
    cluster.interceptor = Box::new(move |_, recipient, message| {
        !replicas.contains(&recipient) || matches!(message, Message::Recovery(RecoveryMessage::Prepare { .. }))
    });
    recover_accepting_loss(&mut cluster, learner);
    replicas.into_iter().for_each(|index| cluster.stop_node(index));
    cluster.run_for(Duration::from_secs(30));

    // The restarted nodes have new addresses, so only a peer that they have contacted can reach them.
    let mut connections = BTreeSet::new();
    cluster.interceptor = Box::new(move |sender, recipient, _| {
        connections.insert((sender, recipient));
        !replicas.contains(&recipient) || connections.contains(&(recipient, sender))
    });
    for index in replicas {
        cluster.restart_node(index);
        assert_eq!(cluster.get_process(index).unwrap().get_ledger().unwrap().get_generation_number(), 0);
    }
    cluster.wait_until(|cluster| replicas.iter().all(|index| cluster.is_serving(*index)));
}

#[test]
fn recovery_activates_an_evicted_voter() {
    let mut driver = LedgerDriver::form(create_config(3, 4), 1);
    let evicted = *driver.ledger.replicas[0].last().unwrap();
    driver.update_replicas(&[evicted].into());
    assert!(!driver.ledger.admission.is_active(evicted));
    let voters = vec![driver.ledger.members[&evicted].public_key];
    let proposal = driver.run.create_proposal(FounderAction::Recover { generation: 1, voters }, 2);
    driver.ledger.execute_proposal(&proposal, 0).unwrap();
    assert!(driver.ledger.is_voter(evicted) && driver.ledger.admission.is_active(evicted));
}

#[test]
fn recovery_refuses_open_and_removed_members_and_those_of_other_stages() {
    let mut driver = LedgerDriver::form(create_config(3, 4), 1);
    let open_member = driver.admit_identities(&[false])[0];
    let LedgerDriver { mut run, mut ledger, .. } = driver;
    let [removed_member, last_stage_member] = [0, 2].map(|stage_index| *ledger.replicas[stage_index].last().unwrap());
    let removal = FounderAction::RemoveIdentity(ledger.members[&removed_member].public_key);
    ledger.execute_proposal(&run.create_proposal(removal, 2), 0).unwrap();
    for member_id in [open_member, removed_member, last_stage_member] {
        let voters = vec![ledger.members[&member_id].public_key];
        let proposal = run.create_proposal(FounderAction::Recover { generation: 1, voters }, 2);
        let refusal = ledger.execute_proposal(&proposal, 0).unwrap_err().to_string();
        assert!(refusal.contains("members of stage 0"), "{refusal}");
    }
}

pub fn submit_recovery(cluster: &mut TestCluster, voters: &[usize]) {
    submit_recovery_action(cluster, voters, false);
}

/// Returns the reason for which the first voter refuses the recovery that node `index` has submitted.
pub fn wait_for_refusal(cluster: &mut TestCluster, index: usize) -> String {
    cluster.wait_until(|cluster| cluster.get_status(index).recovery_refusal.is_some());
    cluster.get_status(index).recovery_refusal.unwrap().reason
}

fn submit_recovery_action(cluster: &mut TestCluster, voters: &[usize], accepts_loss: bool) {
    let identities = voters.iter().map(|index| cluster.nodes[*index].identity).collect();
    let proposal = cluster.run.create_proposal(FounderAction::create_recovery(1, identities, accepts_loss), 2);
    cluster.handle_input(voters[0], Input::SubmitProposal(Box::new(proposal)));
}

#[test]
fn recovery_waits_until_every_stage_holds_its_version() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let [damaged, holder, lost] = cluster.list_replicas(2).try_into().unwrap();
    cluster.is_consensus_stopped = true;
    cluster.run_for(Duration::from_secs(2));
    let saved = cluster.ledger.get_saved_position();
    [1, 2, damaged, holder, lost].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.edit_disk(damaged, |contents| {
        contents.files.values_mut().for_each(|bytes| bytes.truncate(bytes.len() - 1));
    });
    cluster.restart_node(damaged);
    cluster.is_consensus_stopped = false;
    submit_recovery_action(&mut cluster, &[0], true);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.ledger.get_generation_number(), 0);
    let reason = cluster.get_status(0).wait_reasons.join("; ");
    assert!(reason.contains("no running replica of stage 2 has retained"), "{reason}");

    cluster.restart_node(holder);
    recover_run(&mut cluster, 0);
    assert_eq!(cluster.ledger.get_saved_position(), saved);
    cluster.wait_until(|cluster| holds_saved_version(cluster, damaged));
}

#[test]
fn recovery_waits_while_a_stage_does_not_retain_its_version() {
    let mut cluster = create_paused_cluster(2, 3);
    let omit_versions = |cluster: &mut TestCluster, recipients: Vec<usize>| {
        cluster.interceptor = Box::new(move |_, recipient, message| {
            if let Message::Recovery(RecoveryMessage::Prepare { version, .. }) = message {
                version.take_if(|_| recipients.contains(&recipient));
            }
            true
        });
    };
    let replicas = cluster.list_replicas(1);
    omit_versions(&mut cluster, replicas.clone());
    (1..3).for_each(|index| cluster.stop_node(index));
    submit_recovery(&mut cluster, &[0]);
    cluster.run_for(Duration::from_secs(10));
    let reason = cluster.get_status(0).wait_reasons.join("; ");
    assert!(reason.contains("no running replica of stage 1 has retained"), "{reason}");

    omit_versions(&mut cluster, replicas[1..].to_vec());
    cluster.restart_node(replicas[0]);
    cluster.wait_until(|cluster| cluster.ledger.get_generation_number() == 1);
}

#[test]
fn only_one_of_two_concurrent_recoveries_starts_a_generation() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    cluster.is_consensus_stopped = true;
    cluster.run_for(Duration::from_secs(2));
    submit_recovery(&mut cluster, &[0]);
    submit_recovery(&mut cluster, &[1]);
    cluster.wait_until(|cluster| cluster.ledger.get_generation_number() == 1);
    cluster.run_for(Duration::from_secs(10));
    let [first, second] =
        [0, 1].map(|index| cluster.get_process(index).unwrap().get_ledger().unwrap().get_generation());
    assert_eq!(first, second);
}

#[test]
fn request_of_an_outranked_recovery_does_not_cancel_another_before_its_first_tick() {
    let mut cluster = create_paused_cluster(2, 3);
    cluster.stop_node(2);
    let identities = [0, 1, 2].map(|index| cluster.nodes[index].identity);
    let mut create_recovery = |voters: &[PublicKey]| {
        Box::new(cluster.run.create_proposal(FounderAction::Recover { generation: 1, voters: voters.into() }, 2))
    };
    // The outranked recovery cannot finish, because it names a stopped voter.
    let outranked = create_recovery(&[identities[0], identities[2]]);
    let outranks =
        |terms: &ProposalTerms| (terms.expires_at, terms.id) > (outranked.terms.expires_at, outranked.terms.id);
    let proposal =
        repeat_with(|| create_recovery(&[identities[1]])).find(|proposal| outranks(&proposal.terms)).unwrap();
    cluster.handle_input(0, Input::SubmitProposal(outranked.clone()));
    cluster.run_for(Duration::from_secs(2));

    let request = RecoveryMessage::Prepare {
        named_ledger: Box::new(cluster.ledger.compute_id()),
        document: Box::new(RestartDocument::from_proposal(&cluster.ledger, *outranked)),
        version: cluster.ledger.get_saved_version(0),
        requires_promise: false,
    };
    for message in [RecoveryMessage::Submit(proposal), request] {
        cluster.handle_input(1, Input::Message { peer: identities[0], message: message.into() });
    }
    cluster.wait_until(|cluster| cluster.ledger.get_generation_number() == 1);
    assert_eq!(cluster.ledger.get_generation().voters, [identities[1]]);
}

#[test]
fn recovery_that_another_has_overtaken_releases_the_members() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    cluster.is_consensus_stopped = true;
    cluster.run_for(Duration::from_secs(2));
    cluster.interceptor = Box::new(|_, _, message| !matches!(message, Message::Feed(_)));
    submit_recovery(&mut cluster, &[0]);
    cluster.wait_until(|cluster| get_generation_number(cluster, 0) == 1);
    submit_recovery(&mut cluster, &[1]);
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(get_generation_number(&cluster, 1), 0);

    cluster.interceptor = Box::new(|_, _, _| true);
    let request = Message::Feed(FeedMessage::SnapshotRequest);
    cluster.handle_input(0, Input::Message { peer: cluster.nodes[1].identity, message: request });
    cluster.run_for(Duration::from_secs(15));
    let generation_numbers = Vec::from_iter((0..9).map(|index| get_generation_number(&cluster, index)));
    assert_eq!(generation_numbers, [1; 9]);
}

/// Returns a paused run without evictions, in which every replica holds the saved version.
pub fn create_paused_cluster(stage_count: usize, replica_count: usize) -> TestCluster {
    let mut config = create_config(stage_count, replica_count);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    cluster
}

/// Stops the first of `voters` with the new generation's ledger on its disk, before any peer has received that.
fn crash_after_recovery(cluster: &mut TestCluster, voters: &[usize]) {
    submit_recovery(cluster, voters);
    cluster.wait_until(|cluster| get_generation_number(cluster, voters[0]) == 1);
    cluster.stop_node(voters[0]);
}

pub fn has_superseded_ledger(cluster: &TestCluster, index: usize) -> bool {
    cluster.read_disk(index).logs.contains_key("superseded-ledger.log")
        && cluster.get_status(index).warnings.iter().any(|warning| warning.contains("superseded-ledger.log"))
}

#[test]
fn previous_generation_commits_nothing_once_a_recovery_has_finished() {
    for replica_count in [3, 4] {
        let mut cluster = create_paused_cluster(2, replica_count);
        [1, 2].into_iter().for_each(|index| cluster.stop_node(index));
        crash_after_recovery(&mut cluster, &[0]);
        let saved_position = cluster.ledger.get_saved_position();

        (1..cluster.nodes.len()).for_each(|index| cluster.restart_node(index));
        let proposal = cluster.run.create_proposal(FounderAction::Resume, 2);
        cluster.handle_input(1, Input::SubmitProposal(Box::new(proposal)));
        assert!(!cluster.pass_read_barrier(1), "{replica_count} voters");
        assert_eq!(cluster.ledger.get_saved_position(), saved_position);

        cluster.restart_node(0);
        cluster.wait_until(|cluster| (0..cluster.nodes.len()).all(|index| cluster.is_serving(index)));
        assert!(!has_superseded_ledger(&cluster, 1) && !has_superseded_ledger(&cluster, 0));
        assert!(cluster.pass_read_barrier(1));
    }
}

/// The next generation would have no record of such a joiner's stage, and could assign it another.
#[test]
fn previous_generation_gives_no_stage_to_a_joiner_once_a_recovery_has_finished() {
    let mut cluster = create_paused_cluster(2, 3);
    [1, 2].into_iter().for_each(|index| cluster.stop_node(index));
    crash_after_recovery(&mut cluster, &[0]);
    [1, 2].into_iter().for_each(|index| cluster.restart_node(index));
    let joiner = cluster.invite_node(true);
    cluster.run_for(Duration::from_secs(60));
    assert_eq!(cluster.nodes[joiner].stage_index, None);
    assert!(!cluster.read_disk(joiner).logs.contains_key("certificate.log"));
}

/// Stops voter 0 with the only ledger of generation 1, which accepts a loss. Generation 0 continues without the
/// returned replica, which has promised that recovery.
fn crash_after_recovery_of_minority(cluster: &mut TestCluster) -> usize {
    let replica = cluster.list_replicas(1)[0];
    (cluster.partition, cluster.is_generation_pinned) = ([0, replica].into(), true);
    submit_recovery_action(cluster, &[0], true);
    cluster.wait_until(|cluster| get_generation_number(cluster, 0) == 1);
    cluster.stop_node(0);
    replica
}

#[test]
fn joiner_of_an_ended_generation_exits_once_the_next_has_saved() {
    let mut cluster = create_paused_cluster(2, 3);
    crash_after_recovery_of_minority(&mut cluster);
    let joiner = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.nodes[joiner].stage_index.is_some());
    cluster.run_for(Duration::from_secs(60));
    assert!(!holds_saved_version(&cluster, joiner));

    (cluster.partition, cluster.is_generation_pinned) = (BTreeSet::new(), false);
    cluster.restart_node(0);
    cluster.wait_until(|cluster| (0..joiner).all(|index| cluster.is_serving(index)));
    cluster.wait_until(|cluster| cluster.get_status(joiner).wait_reasons.concat().contains("lacks this admission"));
    cluster.execute_action(0, FounderAction::Resume);
    assert_eq!(cluster.wait_for_exit(joiner), ExitReason::AdmissionLost);
}

#[test]
fn members_that_have_promised_answer_a_recovery_that_names_a_later_joiner() {
    for is_joiner_first in [false, true] {
        let mut cluster = create_paused_cluster(2, 3);
        let replica = crash_after_recovery_of_minority(&mut cluster);
        let joiner = add_learner_of_stage_0(&mut cluster);
        let promised_ledger = cluster.get_process(replica).unwrap().get_ledger().unwrap();
        assert_eq!(promised_ledger.find_member_id(&cluster.nodes[joiner].identity), None);

        let voters = if is_joiner_first { [joiner, 1] } else { [1, joiner] };
        let voters = voters.map(|index| cluster.nodes[index].identity).into();
        (cluster.partition, cluster.is_generation_pinned) = (BTreeSet::new(), false);
        cluster.execute_action(1, FounderAction::create_recovery(2, voters, true));
        cluster.wait_until(|cluster| get_generation_number(cluster, replica) == 2);
    }
}

#[test]
fn ended_generation_commits_nothing_with_a_disk_that_has_lost_its_promise() {
    for stage_index in [0, 1] {
        let mut cluster = create_paused_cluster(2, 3);
        let (index, silent_nodes) = (cluster.list_replicas(stage_index)[0], [1, 2]);
        cluster.partition = silent_nodes.into();
        let (old_ledger, old_disk) = (cluster.ledger.clone(), cluster.read_disk(index));
        recover_run(&mut cluster, 0);
        assert!(cluster.pass_read_barrier(0));

        (0..6).filter(|it| !silent_nodes.contains(it)).for_each(|it| cluster.stop_node(it));
        cluster.edit_disk(index, |contents| *contents = old_disk);
        cluster.partition.clear();
        (cluster.ledger, cluster.leader) = (old_ledger, None);
        cluster.restart_node(index);
        assert!(!cluster.pass_read_barrier(1), "the old disk is in stage {stage_index}");
    }
}

/// With one old disk, the three silent validators would be a quorum of the ended generation.
#[test]
fn recovery_that_half_of_the_validators_answer_is_refused() {
    let mut cluster = create_paused_cluster(2, 3);
    cluster.partition = [1, 2, cluster.list_replicas(1)[2]].into();
    submit_recovery(&mut cluster, &[0]);
    assert!(wait_for_refusal(&mut cluster, 0).contains("--accept-loss"));
    assert_eq!(get_generation_number(&cluster, 0), 0);
}

#[test]
fn all_voters_and_bare_majorities_commit_after_a_restart_of_every_node() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let absent = [1, 2].map(|stage_index| cluster.list_replicas(stage_index)[2]);
    (0..9).for_each(|index| cluster.stop_node(index));
    (0..9).filter(|index| !absent.contains(index)).for_each(|index| cluster.restart_node(index));
    cluster.wait_for_steps(3);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.wait_until(|cluster| (1..3).all(|stage_index| cluster.list_replicas(stage_index).len() == 2));
    assert!(cluster.pass_read_barrier(0));
}

#[test]
fn run_commits_after_two_restarts_and_a_crash() {
    let mut cluster = create_paused_cluster(2, 3);
    let [restarted, _, absent] = cluster.list_replicas(1).try_into().unwrap();
    [0, restarted].into_iter().for_each(|index| cluster.restart_node(index));
    cluster.stop_node(absent);
    cluster.execute_action(1, FounderAction::Resume);
    cluster.wait_for_steps(3);
    assert!(cluster.pass_read_barrier(1));
}

#[test]
fn sole_survivors_commit_after_the_lost_nodes_have_returned_together() {
    let mut cluster = create_paused_cluster(2, 3);
    let lost = [&[1, 2], &cluster.list_replicas(1)[1..]].concat();
    lost.iter().for_each(|index| cluster.stop_node(*index));
    recover_accepting_loss(&mut cluster, 0);
    assert!(cluster.pass_read_barrier(0));

    cluster.execute_action(0, FounderAction::Resume);
    lost.iter().for_each(|index| cluster.restart_node(*index));
    cluster.wait_until(|cluster| lost.iter().all(|index| cluster.is_serving(*index)));
    assert!(cluster.pass_read_barrier(0));
}

#[test]
fn replicas_that_restart_one_at_a_time_still_commit_as_bare_majorities() {
    let mut cluster = create_paused_cluster(2, 3);
    for index in 0..cluster.nodes.len() {
        cluster.restart_node(index);
        cluster.wait_until(|cluster| cluster.is_serving(index));
        cluster.run_for(Duration::from_secs(5));
    }
    (0..2).for_each(|stage_index| cluster.stop_node(cluster.list_replicas(stage_index)[2]));
    cluster.execute_action(0, FounderAction::Resume);
    assert!(cluster.pass_read_barrier(0));
}

#[test]
fn bare_majorities_commit_after_a_restart_of_a_validator() {
    let mut cluster = create_paused_cluster(2, 3);
    let [restarted, _, absent] = cluster.list_replicas(1).try_into().unwrap();
    [2, absent].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.restart_node(restarted);
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(3);
    assert!(cluster.pass_read_barrier(0));
}

#[test]
fn recovery_without_a_majority_of_one_stage_is_refused() {
    let mut cluster = create_paused_cluster(3, 3);
    cluster.list_replicas(2)[1..].iter().chain(&[1, 2]).for_each(|index| cluster.stop_node(*index));
    submit_recovery(&mut cluster, &[0]);
    cluster.wait_until(|cluster| is_loss_refused(cluster, 0));
}

#[test]
fn recovery_commits_only_once_other_stages_have_its_ledger() {
    for voters in [&[0][..], &[0, 1]] {
        let mut cluster = create_paused_cluster(2, 3);
        (voters.len()..3).for_each(|index| cluster.stop_node(index));
        cluster.interceptor = Box::new(|_, recipient, message| recipient < 3 || !matches!(message, Message::Feed(_)));
        submit_recovery(&mut cluster, voters);
        cluster.wait_until(|cluster| cluster.ledger.get_generation_number() == 1);
        assert!(!cluster.pass_read_barrier(0), "{voters:?}");
        cluster.interceptor = Box::new(|_, _, _| true);
        assert!(cluster.pass_read_barrier(0), "{voters:?}");
    }
}

#[test]
fn first_save_of_a_generation_is_a_fold_even_after_an_abort() {
    let mut cluster = create_paused_cluster(2, 3);
    let base = cluster.ledger.get_saved_position().unwrap();
    cluster.stop_node(2);
    cluster.interceptor = Box::new(|_, _, message| !matches!(message, Message::Seed(_)));
    submit_recovery(&mut cluster, &[0, 1]);
    cluster.wait_until(|cluster| cluster.ledger.get_generation_number() == 1);
    cluster.execute_action(0, FounderAction::Resume);
    cluster.execute_action(0, FounderAction::Extend { total_steps: 20_000 });
    cluster.interceptor = Box::new(|_, _, _| true);
    cluster.wait_until(|cluster| cluster.ledger.get_saved_position() != Some(base));
    assert!(cluster.ledger.get_saved_position().unwrap().epoch > base.epoch + 100);
    cluster.wait_for_steps(2);
}

pub fn carries_ledger(message: &Message) -> bool {
    matches!(
        message,
        Message::Feed(_)
            | Message::Admission(AdmissionMessage::Ledger(_))
            | Message::Recovery(RecoveryMessage::Ledger(_))
    )
}

/// Commits an extension without voter 0 and one replica of stage 1. Returns stage 1's replicas, that one first.
fn commit_entry_without_minority(cluster: &mut TestCluster) -> Vec<usize> {
    let replicas = cluster.list_replicas(1);
    cluster.partition = [0, replicas[0]].into();
    cluster.execute_action(1, FounderAction::Extend { total_steps: 20_000 });
    assert!(cluster.pass_read_barrier(1));
    replicas
}

#[test]
fn recovery_waits_for_the_only_holder_of_a_committed_entry() {
    let mut cluster = create_paused_cluster(2, 3);
    let replicas = commit_entry_without_minority(&mut cluster);
    [1, 2, replicas[2]].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.partition.clear();
    cluster.interceptor = Box::new(|_, _, message| !carries_ledger(message));
    let action = FounderAction::create_recovery(1, vec![cluster.nodes[0].identity], true);
    let proposal = cluster.run.create_proposal(action, 2);
    for _ in 0..30 {
        cluster.handle_input(0, Input::SubmitProposal(Box::new(proposal.clone())));
        cluster.run_for(Duration::from_secs(1));
    }
    cluster.interceptor = Box::new(|_, _, _| true);
    cluster.wait_until(|cluster| cluster.ledger.get_generation_number() == 1);
    assert_eq!(cluster.ledger.total_steps, 20_000);
}

pub fn is_loss_refused(cluster: &TestCluster, index: usize) -> bool {
    cluster.get_status(index).warnings.iter().any(|warning| warning.contains("cannot rule out"))
}

#[test]
fn refused_recovery_does_not_continue_when_the_silent_nodes_return() {
    let mut cluster = create_paused_cluster(2, 3);
    commit_entry_without_minority(&mut cluster);
    submit_recovery(&mut cluster, &[0]);
    wait_for_refusal(&mut cluster, 0);
    cluster.partition.clear();
    cluster.run_for(Duration::from_secs(70));
    assert_eq!(cluster.ledger.get_generation_number(), 0);
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(2);
}

#[test]
fn recovery_from_minorities_is_refused_and_keeps_committed_entries() {
    let mut cluster = create_paused_cluster(2, 3);
    let replicas = commit_entry_without_minority(&mut cluster);
    let action = FounderAction::Recover { generation: 1, voters: vec![cluster.nodes[0].identity] };
    let proposal = cluster.run.create_proposal(action, 2);
    for _ in 0..90 {
        cluster.handle_input(0, Input::SubmitProposal(Box::new(proposal.clone())));
        cluster.run_for(Duration::from_secs(1));
    }
    assert_eq!(get_generation_number(&cluster, 0), 0);
    assert!(wait_for_refusal(&mut cluster, 0).contains("--accept-loss"));
    cluster.partition.clear();
    cluster.wait_until(|cluster| cluster.is_serving(0) && cluster.is_serving(replicas[0]));
    assert_eq!((cluster.ledger.get_generation_number(), cluster.ledger.total_steps), (0, 20_000));
}

#[test]
fn recovery_that_accepts_a_loss_supersedes_committed_entries() {
    let mut cluster = create_paused_cluster(2, 3);
    let expected_total_steps = cluster.ledger.total_steps;
    let replicas = commit_entry_without_minority(&mut cluster);
    let minority_ledger = cluster.get_process(0).unwrap().get_ledger().unwrap();
    let [(lost_id, _)] = cluster.ledger.list_proposals_missing_from(minority_ledger).try_into().unwrap();
    recover_accepting_loss(&mut cluster, 0);
    cluster.partition.clear();
    cluster.wait_until(|cluster| [1, 2, replicas[1]].iter().all(|index| has_superseded_ledger(cluster, *index)));
    assert_eq!(cluster.ledger.total_steps, expected_total_steps);

    let find_warning = |cluster: &TestCluster| {
        cluster
            .get_status(1)
            .warnings
            .into_iter()
            .find(|warning| warning.contains("has lost 1 deposits or other proposals"))
    };
    let expected_id = String::from_iter(lost_id.map(|byte| format!("{byte:02x}")));
    assert!(find_warning(&cluster).unwrap().ends_with(&expected_id));
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_until(|cluster| cluster.ledger.has_saved_in_generation());
    cluster.restart_node(1);
    assert!(find_warning(&cluster).unwrap().ends_with(&expected_id));
}

#[test]
fn signatures_of_a_recovery_do_not_cover_the_acceptance_of_a_loss() {
    let mut driver = LedgerDriver::form(create_config(2, 3), 1);
    let voters = Vec::from_iter(driver.ledger.get_voter_ids().map(|id| driver.ledger.members[&id].public_key));
    let mut proposal = driver.run.create_proposal(FounderAction::create_recovery(1, voters.clone(), false), 2);
    assert!(proposal.verify_signatures(&driver.ledger.genesis).is_ok());
    proposal.terms.action = FounderAction::create_recovery(1, voters, true);
    assert!(proposal.verify_signatures(&driver.ledger.genesis).is_err());
}

#[test]
fn gateway_answers_after_a_recovery_has_given_up_its_lease_updates() {
    let mut cluster = create_paused_cluster(2, 3);
    cluster.partition = [0, cluster.list_replicas(1)[0]].into();
    cluster.handle_input(1, Input::Serving { request_id: 1, request: ServingRequest::Synchronize });
    cluster.wait_until(|cluster| cluster.responses.contains_key(&1));
    cluster.stop_node(2);
    cluster.handle_input(1, Input::Serving { request_id: 2, request: ServingRequest::Synchronize });
    let history_id = cluster.get_status(1).history_id;
    recover_accepting_loss(&mut cluster, 0);
    cluster.partition.clear();
    cluster.wait_until(|cluster| cluster.is_serving(1) && cluster.responses.contains_key(&2));
    assert_ne!(cluster.get_status(1).history_id, history_id);
    assert_eq!(cluster.responses[&2], [ServingResponse::Settled]);

    cluster.handle_input(1, Input::Serving { request_id: 3, request: ServingRequest::Probe });
    cluster.wait_until(|cluster| cluster.responses.contains_key(&3));
    assert!(matches!(cluster.responses[&3][..], [ServingResponse::Scores(_)]), "{:?}", cluster.responses[&3]);
}

#[test]
fn retained_version_is_deleted_after_an_abandoned_and_after_a_finished_recovery() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    submit_recovery(&mut cluster, &[0]);
    cluster.wait_until(|cluster| (0..6).all(|index| has_retained_file(cluster, index)));
    cluster.restart_node(0);
    cluster.wait_until(|cluster| !(0..6).any(|index| has_retained_file(cluster, index)));
    assert_eq!(cluster.ledger.get_generation_number(), 0);

    crash_after_recovery(&mut cluster, &[0, 1, 2]);
    (1..6).for_each(|index| cluster.restart_node(index));
    cluster.run_for(Duration::from_secs(20));
    assert!((0..6).all(|index| has_retained_file(&cluster, index)));
    cluster.restart_node(0);
    cluster.wait_for_steps(2);
    cluster.wait_until(|cluster| !(0..6).any(|index| has_retained_file(cluster, index)));
}
