//! The founders choose the history of a restart, and every node follows their signed document.

use std::time::Duration;

use shapeshift_protocol::io::ExitReason;
use shapeshift_protocol::ledger::admission::{FounderAction, InvitationError, InvitationToken, Proposal};
use shapeshift_protocol::ledger::recovery::{LedgerId, LedgerSummary, RestartDocument, RestartSeal, RestartTerms};
use shapeshift_protocol::message::{Handshake, RecoveryMessage};
use shapeshift_protocol::status::LedgerQueryResult;
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{DEFAULT_EXPIRY, TestCluster, TestRun, create_config};

use super::forks::split_history;
use super::recovery::{create_paused_cluster, get_generation_number, has_superseded_ledger, wait_for_refusal};

pub const RECOVERY_VOTER: usize = 2;
const EXTENDED_STEP_COUNT: u64 = 20_000;

pub fn query_ledgers(cluster: &mut TestCluster, index: usize) -> LedgerQueryResult {
    cluster.handle_input(index, Input::QueryLedgers);
    let get_result = |cluster: &TestCluster| cluster.get_process(index).unwrap().get_ledger_query_result().cloned();
    cluster.wait_until(|cluster| get_result(cluster).is_some());
    get_result(cluster).unwrap()
}

pub fn create_restart(
    cluster: &TestCluster,
    (generation, voters): (u64, &[usize]),
    ledger: Option<LedgerId>,
    accepts_loss: bool,
) -> FounderAction {
    let voters = voters.iter().map(|index| cluster.nodes[*index].identity).collect();
    FounderAction::Restart(Box::new(RestartTerms { generation, voters, ledger, accepts_loss }))
}

fn submit_action(cluster: &mut TestCluster, index: usize, action: FounderAction) {
    let proposal = cluster.run.create_proposal(action, 2);
    cluster.handle_input(index, Input::SubmitProposal(Box::new(proposal)));
}

/// Returns two proposals of `action` with one expiry, of which the second outranks the first.
fn create_ranked_proposals(cluster: &mut TestCluster, action: FounderAction) -> [Box<Proposal>; 2] {
    let mut proposals = [action.clone(), action].map(|action| Box::new(cluster.run.create_proposal(action, 2)));
    proposals.sort_by_key(|proposal| proposal.terms.id);
    proposals
}

fn get_ledger_id(cluster: &TestCluster, index: usize) -> LedgerId {
    LedgerSummary::from_ledger(cluster.get_process(index).unwrap().get_ledger().unwrap()).id
}

pub fn is_halted(cluster: &TestCluster, index: usize) -> bool {
    cluster.get_status(index).activity.contains("forked")
}

#[test]
fn query_names_the_newest_ledger_and_the_silent_replicas_and_changes_nothing() {
    let mut cluster = create_paused_cluster(2, 3);
    let silent_replica = cluster.list_replicas(1)[2];
    cluster.partition = [0].into();
    cluster.execute_action(1, FounderAction::Extend { total_steps: EXTENDED_STEP_COUNT });
    cluster.run_for(Duration::from_secs(2));
    [1, 2, silent_replica].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.run_for(Duration::from_secs(2));
    cluster.partition.clear();
    cluster.interceptor = Box::new(|_, _, message| matches!(message, Message::Recovery(_)));
    let disks = Vec::from_iter((0..6).map(|index| cluster.read_disk(index).logs));

    let result = query_ledgers(&mut cluster, 0);
    let [history] = &result.histories[..] else { panic!("{result:?}") };
    assert_eq!(history.newest_ledger, LedgerSummary::from_ledger(&cluster.ledger).id);
    assert!(get_ledger_id(&cluster, 0).index < history.newest_ledger.index);
    let silent = [(1, 0), (2, 0), (silent_replica, 1)].map(|(index, stage)| (cluster.nodes[index].identity, stage));
    assert_eq!((history.holders.len(), &result.silent_replicas[..], result.next_generation), (3, &silent[..], 1));
    assert_eq!(history.newest_ledger.to_string().parse(), Ok(history.newest_ledger.clone()));
    assert!((0..6).all(|index| cluster.read_disk(index).logs == disks[index]));
    assert!((0..6).all(|index| cluster.read_disk(index).archives.keys().all(|name| !name.starts_with("recovery"))));
}

#[test]
fn query_lists_one_voter_of_each_operator() {
    let mut cluster = create_paused_cluster(2, 3);
    let (key, invitation) = (cluster.run.create_key(), super::operators::invite_sibling(&mut cluster, 1));
    let machine = cluster.add_node(key, Some(invitation));
    cluster.wait_until(|cluster| cluster.is_serving(machine));
    let voters = query_ledgers(&mut cluster, 0).histories.remove(0).voters;
    assert_eq!(voters.len(), 3);
    cluster.execute_action(0, FounderAction::create_recovery(1, voters, false));
}

/// The founders may need hours to sign, and the lost voters may return meanwhile.
#[test]
fn restart_keeps_the_entries_that_follow_the_signed_ledger() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let ledger = query_ledgers(&mut cluster, 0).histories[0].newest_ledger.clone();
    cluster.wait_for_steps(20);
    cluster.execute_action(0, FounderAction::Extend { total_steps: EXTENDED_STEP_COUNT });
    let saved_step = cluster.ledger.get_saved_step();
    cluster.execute_action(0, create_restart(&cluster, (1, &[0, 1, 2]), Some(ledger), false));
    assert!(cluster.ledger.total_steps == EXTENDED_STEP_COUNT && cluster.ledger.get_saved_step() >= saved_step);
    cluster.wait_for_steps(2);
}

#[test]
fn restart_is_refused_if_no_reachable_node_has_the_signed_ledger() {
    let mut cluster = create_paused_cluster(2, 3);
    cluster.partition = [0, cluster.list_replicas(1)[0]].into();
    cluster.execute_action(1, FounderAction::Extend { total_steps: EXTENDED_STEP_COUNT });
    let action = create_restart(&cluster, (1, &[0]), Some(get_ledger_id(&cluster, 1)), true);
    submit_action(&mut cluster, 0, action);
    let reason = wait_for_refusal(&mut cluster, 0);
    assert!(reason.contains("no reachable node has supplied"), "{reason}");
    cluster.partition.clear();
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(2);
    assert_eq!((cluster.ledger.get_generation_number(), cluster.ledger.total_steps), (0, EXTENDED_STEP_COUNT));
}

/// Returns a stopped run in which voter 2 has another history than the rest, and the last ledger that both contain.
fn create_split_history() -> (TestCluster, LedgerId) {
    let mut cluster = create_paused_cluster(2, 3);
    let shared_ledger = get_ledger_id(&cluster, 0);
    split_history(&mut cluster);
    cluster.execute_action(0, FounderAction::Extend { total_steps: EXTENDED_STEP_COUNT });
    cluster.run_for(Duration::from_secs(1));
    cluster.is_consensus_stopped = true;
    cluster.partition.clear();
    cluster.interceptor = Box::new(|_, _, message| matches!(message, Message::Recovery(_)));
    (cluster, shared_ledger)
}

#[test]
fn restart_does_not_choose_between_two_descendants_of_the_signed_ledger() {
    let (mut cluster, shared_ledger) = create_split_history();
    let action = create_restart(&cluster, (1, &[0]), Some(shared_ledger), true);
    submit_action(&mut cluster, 0, action);
    let reason = wait_for_refusal(&mut cluster, 0);
    assert!(reason.contains("conflict") && reason.contains("--ledger"), "{reason}");
}

#[test]
fn restart_continues_the_signed_history_whichever_its_first_voter_holds() {
    for (first_voter, holder) in [(RECOVERY_VOTER, 0), (0, RECOVERY_VOTER)] {
        let (mut cluster, _) = create_split_history();
        let result = query_ledgers(&mut cluster, first_voter);
        assert!(result.histories.len() == 2 && result.possible_loss.is_some(), "{result:?}");
        let ledger = result.find_history(&cluster.nodes[holder].identity).unwrap().newest_ledger.clone();
        cluster.execute_action(first_voter, create_restart(&cluster, (1, &[first_voter]), Some(ledger), true));
        assert_eq!(cluster.ledger.total_steps == EXTENDED_STEP_COUNT, holder == 0);
        assert!(has_superseded_ledger(&cluster, first_voter));
        cluster.is_consensus_stopped = false;
        cluster.interceptor = Box::new(|_, _, _| true);
        cluster.wait_until(|cluster| (0..6).all(|index| cluster.is_serving(index)));
    }
}

/// Pauses the run, and puts `RECOVERY_VOTER` behind a partition with one replica of stage 1. Returns that replica.
pub fn isolate_minority(cluster: &mut TestCluster) -> usize {
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    let replica = cluster.list_replicas(1)[2];
    (cluster.partition, cluster.is_generation_pinned) = ([RECOVERY_VOTER, replica].into(), true);
    replica
}

/// Stops `RECOVERY_VOTER` with the only ledger of generation 1, which accepts a loss, and heals the partition.
pub fn crash_after_seal(cluster: &mut TestCluster) {
    let action = create_restart(cluster, (1, &[RECOVERY_VOTER]), None, true);
    submit_action(cluster, RECOVERY_VOTER, action);
    cluster.wait_until(|cluster| get_generation_number(cluster, RECOVERY_VOTER) == 1);
    cluster.stop_node(RECOVERY_VOTER);
    cluster.partition.clear();
}

/// Returns the only replica that has promised a restart whose first voter has crashed. Generation 0 continues.
fn interrupt_restart(cluster: &mut TestCluster) -> usize {
    let replica = isolate_minority(cluster);
    crash_after_seal(cluster);
    cluster.execute_action(0, FounderAction::Extend { total_steps: EXTENDED_STEP_COUNT });
    assert!(cluster.pass_read_barrier(0));
    replica
}

#[test]
fn later_generation_supersedes_a_restart_whose_first_voter_has_crashed() {
    for restarts_replica in [false, true] {
        let mut cluster = create_paused_cluster(2, 3);
        let replica = interrupt_restart(&mut cluster);
        if restarts_replica {
            cluster.restart_node(replica);
        }
        assert_eq!(query_ledgers(&mut cluster, 0).next_generation, 2);
        for (generation, remedy) in [(1, "--generation 2"), (2, "--accept-loss")] {
            let action = create_restart(&cluster, (generation, &[0, 1]), None, false);
            submit_action(&mut cluster, 0, action);
            let reason = wait_for_refusal(&mut cluster, 0);
            assert!(reason.contains(remedy), "{reason}");
        }

        cluster.is_generation_pinned = false;
        cluster.execute_action(0, create_restart(&cluster, (2, &[0, 1]), None, true));
        cluster.restart_node(RECOVERY_VOTER);
        cluster.execute_action(0, FounderAction::Resume);
        cluster.wait_until(|cluster| (0..6).all(|index| cluster.is_serving(index)));
        cluster.wait_for_steps(2);
        assert_eq!(cluster.ledger.total_steps, EXTENDED_STEP_COUNT);
        assert!(has_superseded_ledger(&cluster, RECOVERY_VOTER) && cluster.pass_read_barrier(RECOVERY_VOTER));
    }
}

#[test]
fn two_documents_of_one_generation_halt_every_node_until_the_founders_choose() {
    for chosen_voter in [0, RECOVERY_VOTER] {
        let mut cluster = create_paused_cluster(2, 3);
        let replica = isolate_minority(&mut cluster);
        crash_after_seal(&mut cluster);
        cluster.partition = [RECOVERY_VOTER, replica].into();
        cluster.execute_action(0, FounderAction::Extend { total_steps: EXTENDED_STEP_COUNT });
        cluster.restart_node(RECOVERY_VOTER);
        cluster.wait_until(|cluster| get_generation_number(cluster, replica) == 1);
        let action = create_restart(&cluster, (1, &[0, 1]), None, false);
        submit_action(&mut cluster, 0, action);
        cluster.wait_until(|cluster| get_generation_number(cluster, 0) == 1);
        cluster.ledger = cluster.get_process(0).unwrap().get_ledger().unwrap().clone();
        (cluster.term, cluster.leader, cluster.is_generation_pinned) = (cluster.ledger.index, None, false);
        assert!(cluster.pass_read_barrier(0));

        cluster.partition.clear();
        cluster.wait_until(|cluster| (0..6).all(|index| is_halted(cluster, index)));
        cluster.run_for(Duration::from_secs(1));
        let ledger_ids = Vec::from_iter((0..6).map(|index| get_ledger_id(&cluster, index)));
        (0..6).for_each(|index| cluster.restart_node(index));
        assert!((0..6).all(|index| is_halted(&cluster, index)));
        cluster.run_for(Duration::from_secs(40));
        assert_eq!(Vec::from_iter((0..6).map(|index| get_ledger_id(&cluster, index))), ledger_ids);

        cluster.execute_action(chosen_voter, create_restart(&cluster, (2, &[chosen_voter]), None, true));
        cluster.wait_until(|cluster| (0..6).all(|index| cluster.is_serving(index) && !is_halted(cluster, index)));
        assert_eq!(cluster.ledger.total_steps == EXTENDED_STEP_COUNT, chosen_voter == 0);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum HolderFault {
    None,
    Crash,
    EmptyDisk,
    CorruptFiles,
}

/// Lets generation 0 train on before a restart that accepts the loss, whose only holder of stage 1 then goes down.
/// Returns the run once every node has followed the restart, and the last step that generation 0 has committed.
fn follow_interrupted_restart(fault: HolderFault) -> (TestCluster, u64) {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let holder = isolate_minority(&mut cluster);
    cluster.execute_action(0, FounderAction::Extend { total_steps: EXTENDED_STEP_COUNT });
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(20);
    let committed_step = cluster.ledger.get_saved_step();
    assert!(cluster.pass_read_barrier(0));
    cluster.is_consensus_stopped = true;
    crash_after_seal(&mut cluster);
    cluster.stop_node(holder);
    match fault {
        HolderFault::None | HolderFault::Crash => {}
        HolderFault::EmptyDisk => cluster.wipe_disk(holder),
        HolderFault::CorruptFiles => cluster.edit_disk(holder, |disk| {
            for bytes in disk.files.values_mut() {
                let mut corrupt_bytes = bytes.to_vec();
                corrupt_bytes[bytes.len() * 3 / 4] ^= 1;
                *bytes = corrupt_bytes.into();
            }
        }),
    }
    let followers = Vec::from_iter((0..6).filter(|index| ![holder, RECOVERY_VOTER].contains(index)));
    cluster.restart_node(RECOVERY_VOTER);
    cluster.wait_until(|cluster| followers.iter().any(|index| get_generation_number(cluster, *index) == 1));
    cluster.is_generation_pinned = false;
    cluster.wait_until(|cluster| followers.iter().all(|index| get_generation_number(cluster, *index) == 1));
    cluster.is_consensus_stopped = false;
    if fault != HolderFault::Crash {
        cluster.restart_node(holder);
    }
    cluster.run_for(Duration::from_secs(30));
    assert!(cluster.ledger.get_saved_step() < committed_step);
    assert!(followers.iter().all(|index| has_superseded_ledger(&cluster, *index)), "fault={fault:?}");
    (cluster, committed_step)
}

#[test]
fn restart_that_accepts_a_loss_replaces_the_saves_before_its_seal_and_archives_their_ledger() {
    let (mut cluster, _) = follow_interrupted_restart(HolderFault::None);
    assert_ne!(cluster.ledger.total_steps, EXTENDED_STEP_COUNT);
    assert!(cluster.get_status(0).warnings.concat().contains("has lost 2 deposits or other proposals"));
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(2);
}

/// The same crash of the first voter, with the fewest answers that rule out a loss.
#[test]
fn restart_that_accepts_no_loss_leaves_no_later_save_to_replace() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    (cluster.partition, cluster.is_generation_pinned) = ([0, 1].into(), true);
    let action = create_restart(&cluster, (1, &[RECOVERY_VOTER]), None, false);
    submit_action(&mut cluster, RECOVERY_VOTER, action);
    cluster.wait_until(|cluster| get_generation_number(cluster, RECOVERY_VOTER) == 1);
    let saved_step = cluster.get_status(RECOVERY_VOTER).saved_step;
    cluster.stop_node(RECOVERY_VOTER);
    cluster.partition.clear();
    cluster.run_for(Duration::from_secs(60));
    assert!(!cluster.pass_read_barrier(0));
    assert_eq!((cluster.ledger.get_generation_number(), cluster.ledger.get_saved_step()), (0, saved_step));

    cluster.is_generation_pinned = false;
    cluster.restart_node(RECOVERY_VOTER);
    cluster
        .wait_until(|cluster| cluster.ledger.has_saved_in_generation() && cluster.ledger.get_generation_number() == 1);
    assert!(cluster.ledger.get_saved_step() >= saved_step);
}

#[test]
fn founders_return_to_the_history_that_a_restart_without_holders_has_replaced() {
    for (fault, restarts_nodes, first_voter) in [
        (HolderFault::Crash, false, 0),
        (HolderFault::Crash, true, 0),
        (HolderFault::Crash, false, RECOVERY_VOTER),
        (HolderFault::EmptyDisk, false, 0),
        (HolderFault::CorruptFiles, false, 0),
    ] {
        let (mut cluster, committed_step) = follow_interrupted_restart(fault);
        assert!(!cluster.ledger.has_saved_in_generation(), "fault={fault:?}");
        let running = Vec::from_iter((0..6).filter(|index| cluster.get_process(*index).is_some()));
        running.iter().filter(|_| restarts_nodes).for_each(|index| cluster.restart_node(*index));
        let result = query_ledgers(&mut cluster, 0);
        let archived = result.histories.iter().find(|history| history.is_archived).unwrap().newest_ledger.clone();
        let voters = [first_voter, 1];
        cluster.execute_action(0, create_restart(&cluster, (result.next_generation, &voters), Some(archived), true));
        assert!(cluster.ledger.get_saved_step() >= committed_step, "restarts_nodes={restarts_nodes}");
        assert_eq!(cluster.ledger.total_steps, EXTENDED_STEP_COUNT);
        cluster.wait_for_steps(3);
        assert!(cluster.pass_read_barrier(1));
        // The proposals that generation 1 had lost are in effect again.
        assert!(!cluster.get_status(0).warnings.concat().contains("--id"), "{:?}", cluster.get_status(0).warnings);
    }
}

/// The members that have promised the first proposal would refuse the second, and the run would stay stopped.
#[test]
fn restart_that_has_requested_promises_is_not_replaced_by_another_of_its_generation() {
    let mut cluster = create_paused_cluster(2, 3);
    let [survivor, lost @ ..]: [usize; 3] = cluster.list_replicas(1).try_into().unwrap();
    lost.iter().chain(&[0, 1]).for_each(|index| cluster.stop_node(*index));
    let action = create_restart(&cluster, (1, &[RECOVERY_VOTER]), None, true);
    let [first, second] = create_ranked_proposals(&mut cluster, action);
    cluster.handle_input(RECOVERY_VOTER, Input::SubmitProposal(first));
    cluster.wait_until(|cluster| cluster.read_disk(survivor).logs.contains_key("promise.log"));
    assert_eq!(get_generation_number(&cluster, RECOVERY_VOTER), 0);

    cluster.handle_input(RECOVERY_VOTER, Input::SubmitProposal(second));
    cluster.wait_until(|cluster| get_generation_number(cluster, survivor) == 1);
}

#[test]
fn concurrent_restarts_of_one_first_voter_and_one_expiry_do_not_replace_each_other() {
    let mut cluster = create_paused_cluster(2, 3);
    let action = create_restart(&cluster, (1, &[0, 1, 2]), None, false);
    let proposals = create_ranked_proposals(&mut cluster, action);
    for proposal in proposals.iter().cycle().take(30) {
        cluster.handle_input(0, Input::SubmitProposal(proposal.clone()));
        cluster.run_for(Duration::from_secs(1));
    }
    assert!(cluster.ledger.has_executed_proposal(&proposals[1]));
}

/// `propose recover` reports the restart only after that entry.
#[test]
fn restart_of_an_idle_forming_run_commits_an_entry() {
    let mut cluster = TestCluster::start(create_config(2, 6));
    (0..3).for_each(|_| _ = cluster.invite_node(true));
    cluster.wait_until(|cluster| (0..6).all(|index| cluster.get_status(index).is_registered));
    cluster.run_for(Duration::from_secs(10));
    cluster.execute_action(0, create_restart(&cluster, (1, &[0, 1, 2]), None, false));
    cluster.wait_until(|cluster| cluster.ledger.index > cluster.ledger.get_generation().first_index);
}

/// The first voter has no archive, because generation 1 contains its previous ledger, and no other voter in its own.
#[test]
fn sole_voter_of_a_restart_verifies_the_signed_ledger_of_the_previous_generation() {
    let mut cluster = create_paused_cluster(2, 3);
    let replica = interrupt_restart(&mut cluster);
    let ledger = get_ledger_id(&cluster, 0);
    cluster.interceptor = Box::new(
        |_, _, message| matches!(message, Message::Recovery(message) if !matches!(message, RecoveryMessage::Handshake(_))),
    );
    cluster.restart_node(RECOVERY_VOTER);
    let action = create_restart(&cluster, (2, &[RECOVERY_VOTER]), Some(ledger), true);
    submit_action(&mut cluster, replica, action);
    cluster.wait_until(|cluster| get_generation_number(cluster, RECOVERY_VOTER) == 2);
    assert_eq!(cluster.get_status(RECOVERY_VOTER).total_steps, EXTENDED_STEP_COUNT);
}

#[test]
fn document_ends_a_generation_only_with_the_founders_signatures_and_its_first_voters_seal() {
    let mut cluster = TestCluster::form(create_config(2, 4));
    let action = create_restart(&cluster, (1, &[RECOVERY_VOTER, 1]), None, true);
    let [unsigned, signed] = [1, 2].map(|signer_count| cluster.run.create_proposal(action.clone(), signer_count));
    let outsider = cluster.run.create_key().get_public_key();
    let is_followed = |cluster: &mut TestCluster, proposal: &_, sealing_index: Option<usize>| {
        let digest = cluster.ledger.history_digest;
        let seal = sealing_index.map(|index| {
            RestartSeal::new(
                proposal,
                digest,
                None,
                cluster.ledger.get_committee(),
                Vec::new(),
                &cluster.nodes[index].key,
            )
        });
        let documents = vec![RestartDocument { founder_changes: Vec::new(), proposal: proposal.clone(), seal }];
        let mut ledger = cluster.ledger.compute_id();
        ledger.index = 1 << 40;
        let handshake = Handshake {
            documents,
            ledger,
            is_member: false,
            has_saved: true,
            exceeds_accepted_loss: false,
            has_conflict: false,
            revoking_changes: Vec::new(),
            is_reply: true,
        };
        let message = RecoveryMessage::Handshake(Box::new(handshake)).into();
        cluster.handle_input(0, Input::Message { peer: outsider, message });
        cluster.read_disk(0).logs.contains_key("promise.log")
    };
    for (proposal, sealing_index) in [(&unsigned, Some(RECOVERY_VOTER)), (&signed, None), (&signed, Some(1))] {
        assert!(!is_followed(&mut cluster, proposal, sealing_index), "sealing_index={sealing_index:?}");
    }
    cluster.execute_action(0, FounderAction::RemoveIdentity(cluster.nodes[RECOVERY_VOTER].identity));
    assert!(!is_followed(&mut cluster, &signed, Some(RECOVERY_VOTER)));
    cluster.wait_for_steps(5);

    let authentic = cluster.run.create_proposal(create_restart(&cluster, (1, &[1]), None, true), 2);
    assert!(is_followed(&mut cluster, &authentic, Some(1)));
    // An outsider can relay the document, but its claim that the generation lacks this node is not believed.
    assert!(is_followed(&mut cluster, &authentic, Some(1)));
    assert_eq!(cluster.nodes[0].exit_reason, None);
}

#[test]
fn identity_gets_no_second_stage_after_a_restart_has_lost_its_admission() {
    let mut cluster = create_paused_cluster(3, 3);
    let survivors = [0, 1, 2].map(|stage_index| cluster.list_replicas(stage_index)[0]);
    cluster.partition = survivors.into();
    let joiners = [true, true, false].map(|is_vetted| cluster.invite_node(is_vetted));
    cluster.wait_until(|it| joiners.iter().all(|index| it.read_disk(*index).logs.contains_key("certificate.log")));

    (0..cluster.nodes.len()).filter(|index| !survivors.contains(index)).for_each(|index| cluster.stop_node(index));
    cluster.execute_action(survivors[0], create_restart(&cluster, (1, &survivors[..1]), None, true));
    cluster.partition.clear();
    for index in joiners {
        cluster.wipe_disk(index);
        cluster.restart_node(index);
        let generation = cluster.ledger.get_generation_id();
        assert_eq!(cluster.wait_for_exit(index), ExitReason::Refused(InvitationError::Void { generation }));
        assert_eq!(cluster.get_member_id(index), None);
    }
    let newcomer = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.nodes[newcomer].stage_index.is_some());
}

#[test]
fn restart_that_rules_out_a_loss_keeps_the_invitations() {
    let mut cluster = create_paused_cluster(2, 3);
    let key = cluster.run.create_key();
    let invitation = cluster.run.invite_identity(key.get_public_key(), true);
    cluster.execute_action(0, create_restart(&cluster, (1, &[0, 1, 2]), None, false));
    let joiner = cluster.add_node(key, Some(invitation));
    cluster.wait_until(|cluster| cluster.is_serving(joiner));
}

#[test]
fn every_kind_of_invitation_signs_its_generation() {
    let mut run = TestRun::new(create_config(2, 3), 0);
    run.generation_number = 3;
    let (operator, vetter) = (run.create_key(), run.create_key());
    let (identity, genesis) = (operator.get_public_key(), run.genesis.clone());
    let vetted = [
        run.invite_identity(identity, true),
        InvitationToken::from_vetter(&genesis, &vetter, identity, DEFAULT_EXPIRY, 3),
    ];
    let invite_machine = |token: &InvitationToken| {
        InvitationToken::for_machine(&genesis, (&operator, token.get_vetting().unwrap()), [1; 32], DEFAULT_EXPIRY)
    };
    let machines = vetted.each_ref().map(invite_machine);
    for token in vetted.into_iter().chain(machines).chain([run.invite_identity(identity, false)]) {
        let token: InvitationToken = token.to_string().parse().unwrap();
        assert_eq!((token.get_terms().generation, token.verify_signatures(&genesis)), (3, Ok(())));
        assert!(token.with_generation(4).verify_signatures(&genesis).is_err());
    }
}

/// Returns generation 2, in which only replicas that generation 1 has found lost hold a checkpoint of stage 1.
fn recover_from_checkpoint_of_lost_replicas() -> TestCluster {
    let mut config = create_config(2, 3);
    config.checkpoints.interval_steps = Some(50);
    let mut cluster = TestCluster::form(config);
    cluster.wait_for_steps(60);
    let replica = isolate_minority(&mut cluster);
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(20);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(15));
    crash_after_seal(&mut cluster);
    [0, 1, replica].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.restart_node(RECOVERY_VOTER);
    cluster.is_generation_pinned = false;
    cluster.run_for(Duration::from_secs(40));
    cluster.execute_action(RECOVERY_VOTER, create_restart(&cluster, (2, &[RECOVERY_VOTER]), None, true));
    cluster
}

#[test]
fn recovery_from_a_checkpoint_of_lost_replicas_commits() {
    let mut cluster = recover_from_checkpoint_of_lost_replicas();
    assert!(cluster.pass_read_barrier(RECOVERY_VOTER));
    cluster.execute_action(RECOVERY_VOTER, FounderAction::RollBack { step: 50, skipped_step_count: 0 });
    (0..4).for_each(|_| _ = cluster.invite_node(true));
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() == 50);
    assert!(cluster.pass_read_barrier(RECOVERY_VOTER));
}

#[test]
fn returned_voters_complete_the_rollback_after_a_recovery_from_a_checkpoint() {
    let mut cluster = recover_from_checkpoint_of_lost_replicas();
    cluster.wait_until(|cluster| cluster.is_serving(RECOVERY_VOTER));
    cluster.execute_action(RECOVERY_VOTER, FounderAction::RollBack { step: 50, skipped_step_count: 0 });
    (0..2).for_each(|index| cluster.restart_node(index));
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() == 50);
}

#[test]
fn rollback_with_a_sole_holder_reports_that_it_needs_volunteers() {
    let mut cluster = recover_from_checkpoint_of_lost_replicas();
    cluster.wait_until(|cluster| cluster.is_serving(RECOVERY_VOTER));
    cluster.execute_action(RECOVERY_VOTER, FounderAction::RollBack { step: 50, skipped_step_count: 0 });
    cluster.run_for(Duration::from_secs(20));
    let reason = &cluster.get_status(RECOVERY_VOTER).wait_reasons[0];
    for expected in ["the rollback waits for stage 0", "only 1 of the 2 vetted replicas", "invite vetted volunteers"] {
        assert!(reason.contains(expected), "{reason}");
    }
}

/// Lets generation 1, which has accepted no loss, commit an extension while `uninformed` receive only its requests for
/// a promise and `absent` receive nothing.
pub fn commit_in_unannounced_generation(cluster: &mut TestCluster, uninformed: Vec<usize>, absent: &[usize]) {
    cluster.partition = absent.iter().copied().collect();
    cluster.interceptor = Box::new(move |_, recipient, message| {
        !uninformed.contains(&recipient) || matches!(message, Message::Recovery(RecoveryMessage::Prepare { .. }))
    });
    cluster.execute_action(0, create_restart(cluster, (1, &[0]), None, false));
    cluster.execute_action(0, FounderAction::Extend { total_steps: EXTENDED_STEP_COUNT });
}

fn assert_second_restart_keeps_extension(cluster: &mut TestCluster) {
    cluster.run_for(Duration::from_secs(1));
    cluster.partition.clear();
    cluster.interceptor = Box::new(|_, _, _| true);
    let action = create_restart(cluster, (2, &[1, 2]), None, false);
    submit_action(cluster, 1, action);
    cluster.wait_until(|it| it.get_status(1).recovery_refusal.is_some() || get_generation_number(it, 1) == 2);
    let is_lost = get_generation_number(cluster, 1) == 2 && cluster.get_status(1).total_steps != EXTENDED_STEP_COUNT;
    assert!(!is_lost, "a restart without --accept-loss has given up a committed entry");
}

#[test]
fn restart_without_a_loss_does_not_skip_a_generation_with_a_smaller_committee() {
    let mut cluster = create_paused_cluster(2, 3);
    let replicas = cluster.list_replicas(1);
    commit_in_unannounced_generation(&mut cluster, vec![1, 2], &replicas[1..]);
    [0, replicas[0]].into_iter().for_each(|index| cluster.stop_node(index));
    assert_second_restart_keeps_extension(&mut cluster);
}

#[test]
fn restart_without_a_loss_does_not_skip_a_generation_because_of_one_old_disk() {
    let mut cluster = create_paused_cluster(2, 3);
    let [restored, lost, uninformed] = cluster.list_replicas(1).try_into().unwrap();
    let old_disk = cluster.read_disk(restored);
    commit_in_unannounced_generation(&mut cluster, vec![uninformed], &[1, 2]);
    [0, lost, restored].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.edit_disk(restored, |disk| *disk = old_disk);
    cluster.run_for(Duration::from_secs(1));
    cluster.restart_node(restored);
    assert_second_restart_keeps_extension(&mut cluster);
}

#[test]
fn restart_without_a_loss_skips_an_unsealed_one_if_all_of_its_possible_validators_answer() {
    let mut cluster = create_paused_cluster(2, 3);
    let action = create_restart(&cluster, (1, &[0]), None, false);
    submit_action(&mut cluster, 0, action);
    cluster.wait_until(|cluster| cluster.read_disk(1).logs.contains_key("promise.log"));
    cluster.stop_node(RECOVERY_VOTER);
    cluster.restart_node(0);
    assert_eq!(get_generation_number(&cluster, 0), 0);
    cluster.execute_action(1, create_restart(&cluster, (2, &[1, 0]), None, false));
    assert!(cluster.pass_read_barrier(1));
}

#[test]
fn interrupted_restart_can_be_repeated_after_an_interrupted_predecessor() {
    let mut cluster = create_paused_cluster(2, 3);
    let actions = [1, 2].map(|generation| create_restart(&cluster, (generation, &[0, 1]), None, false));
    let proposals = actions.map(|action| Box::new(cluster.run.create_proposal(action, 2)));
    for proposal in &proposals {
        let proposal_id = Some(proposal.compute_restart_digest());
        cluster.interceptor = Box::new(
            move |_, _, message| !matches!(message, Message::Recovery(RecoveryMessage::Report(report)) if report.promised_id == proposal_id),
        );
        cluster.handle_input(0, Input::SubmitProposal(proposal.clone()));
        cluster.run_for(Duration::from_secs(10));
        assert!(cluster.read_disk(1).logs.contains_key("promise.log"));
        cluster.restart_node(0);
        cluster.run_for(Duration::from_secs(5));
    }
    cluster.interceptor = Box::new(|_, _, _| true);
    cluster.handle_input(0, Input::SubmitProposal(proposals[1].clone()));
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(get_generation_number(&cluster, 1), 2, "{:?}", cluster.get_status(0).warnings);
    assert!(cluster.pass_read_barrier(1));
}
