//! Operators with several machines, and vetters.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::io::{ExitReason, TICK_INTERVAL};
use shapeshift_protocol::ledger::MemberId;
use shapeshift_protocol::ledger::admission::{
    AdmissionCommand, Appointment, Candidate, FounderAction, InvitationError, InvitationToken, Proposal, Vetting,
};
use shapeshift_protocol::message::{FeedMessage, Message};
use shapeshift_protocol::{Input, PublicKey, SecretKey};
use shapeshift_simulator::scripted::{DEFAULT_EXPIRY, TestCluster, TestRun, create_config};

use super::ledger_driver::LedgerDriver;

fn invite_machine(run: &mut TestRun, operator: &SecretKey, vetting: Vetting) -> InvitationToken {
    InvitationToken::for_machine(&run.genesis, (operator, vetting), run.rng.random(), DEFAULT_EXPIRY)
}

/// Returns an invitation for a machine of the operator whose own key runs node `operator_index`.
pub fn invite_sibling(cluster: &mut TestCluster, operator_index: usize) -> InvitationToken {
    let node = &cluster.nodes[operator_index];
    let vetting = Vetting::from_genesis(&cluster.run.genesis, node.identity);
    let vetting = vetting.or_else(|| node.invitation.as_ref()?.get_vetting()).unwrap();
    invite_machine(&mut cluster.run, &node.key, vetting)
}

fn start_machine(cluster: &mut TestCluster, mut invitation: InvitationToken) -> usize {
    invitation.contacts = cluster.ledger.get_voter_contacts();
    let key = cluster.run.create_key();
    cluster.add_node(key, Some(invitation))
}

pub fn add_siblings<const COUNT: usize>(cluster: &mut TestCluster, operator_index: usize) -> [usize; COUNT] {
    let invitations = [(); COUNT].map(|()| invite_sibling(cluster, operator_index));
    let indices = invitations.map(|invitation| start_machine(cluster, invitation));
    cluster.wait_until(|cluster| indices.iter().all(|index| cluster.is_serving(*index)));
    indices
}

pub(crate) fn get_refusal(cluster: &mut TestCluster, invitation: InvitationToken) -> InvitationError {
    let index = start_machine(cluster, invitation);
    let ExitReason::Refused(error) = cluster.wait_for_exit(index) else { panic!("node {index} was not refused") };
    error
}

pub(crate) fn revoke_machine(cluster: &mut TestCluster, operator_index: usize, machine: PublicKey) {
    let proposal =
        Proposal::create_machine_revocation(&cluster.run.genesis, &cluster.nodes[operator_index].key, machine);
    cluster.handle_input(cluster.leader.unwrap(), Input::SubmitProposal(Box::new(proposal.clone())));
    cluster.wait_until(|cluster| cluster.ledger.has_executed_proposal(&proposal));
}

fn create_appointment(vetter: &SecretKey, quota: usize, stage_indices: BTreeSet<usize>) -> FounderAction {
    FounderAction::AppointVetter(Appointment { vetter: vetter.get_public_key(), quota, stage_indices })
}

/// Returns an invitation for a machine of a new operator that `vetter` has vetted.
fn invite_vetted_machine(run: &mut TestRun, vetter: &SecretKey) -> InvitationToken {
    let operator = run.create_key();
    let token = InvitationToken::from_vetter(&run.genesis, vetter, operator.get_public_key(), DEFAULT_EXPIRY, 0);
    invite_machine(run, &operator, token.get_vetting().unwrap())
}

#[test]
fn give_200_machines_of_one_operator_one_stage_and_one_vote() {
    let mut driver = LedgerDriver::form(create_config(32, 3), 0);
    let operator = driver.run.create_key();
    let vetting = driver.run.invite_identity(operator.get_public_key(), true).get_vetting().unwrap();
    let mut machines = Vec::new();
    for _ in 0..4 {
        let tokens = Vec::from_iter((0..50).map(|_| invite_machine(&mut driver.run, &operator, vetting.clone())));
        machines.extend(driver.admit_bearers(&tokens));
        driver.update_replicas(&BTreeSet::new());
    }
    assert_eq!(machines.iter().filter(|member_id| driver.ledger.is_available(**member_id)).count(), 200);
    let [stage_index] = Vec::from_iter(driver.get_stages(machines))[..] else { panic!("several stages were drawn") };
    assert_eq!(driver.ledger.get_quorum_replicas(stage_index).count(), 4);
    assert_eq!(driver.ledger.get_quorum_size(stage_index), 3);
}

#[test]
fn bound_the_further_machines_of_a_stage() {
    let mut driver = LedgerDriver::form(create_config(2, 3), 0);
    let [operator, other_operator] = [0, 1].map(|index| driver.run.voters[index].clone());
    let create_tokens = |driver: &mut LedgerDriver, operator: &SecretKey, count| {
        let vetting = Vetting::from_genesis(&driver.run.genesis, operator.get_public_key()).unwrap();
        Vec::from_iter((0..count).map(|_| invite_machine(&mut driver.run, operator, vetting.clone())))
    };
    let draw_machines = |driver: &mut LedgerDriver, tokens: &[InvitationToken]| {
        let identities = Vec::from_iter(tokens.iter().map(|_| PublicKey(driver.run.rng.random())));
        let candidates = identities.iter().zip(tokens).map(|(identity, token)| create_candidate(*identity, token));
        driver.draw_candidates(candidates.collect(), [0, 0]);
        Vec::from_iter(identities.iter().filter_map(|identity| driver.ledger.find_member_id(identity)))
    };
    let tokens = create_tokens(&mut driver, &operator, 300);
    let machines = draw_machines(&mut driver, &tokens);
    assert_eq!(machines.len(), 256);
    let result = driver.ledger.check_operator(PublicKey([1; 32]), &tokens[299].get_terms(), 0);
    assert_eq!(result, Err(InvitationError::StageLimitReached { limit: 256 }));

    // A refused invitation takes the vacancy of an absent machine, which then waits.
    driver.commit_commands(vec![AdmissionCommand::ExpireLearner(machines[0]).into()]);
    assert_eq!(draw_machines(&mut driver, &tokens[299..]).len(), 1);
    driver.commit_commands(vec![AdmissionCommand::RequestAccess(machines[0]).into()]);
    assert!(!driver.ledger.admission.is_active(machines[0]));
    assert!(driver.ledger.describe_missing_vacancy(machines[0]).unwrap().contains("limit of 256"));

    let tokens = create_tokens(&mut driver, &other_operator, 2);
    assert_eq!(draw_machines(&mut driver, &tokens).len(), 1, "another operator can replace its machine");
}

/// Whether no step is saved for 2 s, about 10 step durations, while 16 machines join. Together they handle
/// `messages_per_tick`, which models a shared CPU.
fn has_stall_during_surge(messages_per_tick: usize) -> bool {
    let mut config = create_config(2, 3);
    config.membership = Default::default();
    let (mut cluster, (queue_sender, queue)) = (TestCluster::form(config), std::sync::mpsc::channel());
    let (first_joiner, operator_index) = (cluster.nodes.len(), cluster.list_replicas(1)[0]);
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        recipient < first_joiner || queue_sender.send((sender, recipient, message.clone())).is_err()
    });
    for _ in 0..16 {
        let invitation = invite_sibling(&mut cluster, operator_index);
        start_machine(&mut cluster, invitation);
    }
    let saved_steps = Vec::from_iter((0..300).map(|_| {
        cluster.run_for(TICK_INTERVAL);
        for (sender, recipient, message) in queue.try_iter().take(messages_per_tick) {
            cluster.handle_input(recipient, Input::Message { peer: cluster.nodes[sender].identity, message });
        }
        cluster.ledger.get_saved_step()
    }));
    saved_steps.chunk_by(u64::eq).any(|ticks| TICK_INTERVAL * ticks.len() as u32 > Duration::from_secs(2))
}

#[test]
fn many_machines_in_stage_0_receive_each_entry_without_a_request() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let operator_index = cluster.list_replicas(0)[0];
    for _ in 0..36 {
        let invitation = invite_sibling(&mut cluster, operator_index);
        start_machine(&mut cluster, invitation);
    }
    cluster.wait_until(|cluster| cluster.ledger.get_available_replicas(0).count() == 39);
    cluster.interceptor = Box::new(|_, _, message| {
        assert!(!matches!(message, Message::Feed(FeedMessage::Relay { .. })), "no member of stage 0 forwards entries");
        !matches!(message, Message::Feed(FeedMessage::Request { .. } | FeedMessage::SnapshotRequest))
    });
    let index = cluster.ledger.index + 5;
    cluster.wait_until(|it| {
        (0..it.nodes.len()).all(|node| it.get_process(node).unwrap().get_ledger().unwrap().index >= index)
    });
}

#[test]
fn surge_of_machines_with_spare_capacity_does_not_stall_training() {
    assert!(!has_stall_during_surge(50));
}

#[test]
#[should_panic(expected = "known issue: a surge of overloaded joiners stalls its stage")]
fn known_issue_surge_of_overloaded_machines_does_not_stall_training() {
    assert!(!(15..20).any(has_stall_during_surge), "known issue: a surge of overloaded joiners stalls its stage");
}

fn create_candidate(identity: PublicKey, token: &InvitationToken) -> Candidate {
    let contact = Contact { public_key: identity, addresses: Vec::new() };
    Candidate { contact, terms: token.get_terms(), claim: Default::default() }
}

fn create_operator(run: &mut TestRun) -> (PublicKey, InvitationToken) {
    let operator = run.create_key();
    let vetting = run.invite_identity(operator.get_public_key(), true).get_vetting().unwrap();
    (operator.get_public_key(), invite_machine(run, &operator, vetting))
}

#[test]
fn revoke_an_invitation_before_the_first_machine_has_joined() {
    let mut driver = LedgerDriver::form(create_config(2, 3), 0);
    let (genesis, operator, stranger) = (driver.run.genesis.clone(), driver.run.create_key(), driver.run.create_key());
    let vetting = driver.run.invite_identity(operator.get_public_key(), true).get_vetting().unwrap();
    let [revoked, used] = [(); 2].map(|()| invite_machine(&mut driver.run, &operator, vetting.clone()));
    let create_revocation = |key, vetting: &Vetting, token: &InvitationToken| {
        Proposal::create_first_machine_revocation(&genesis, key, vetting.clone(), token.get_terms().key)
    };
    let mut forged_vetting = vetting.clone();
    forged_vetting.operator = stranger.get_public_key();
    for vetting in [&vetting, &forged_vetting] {
        assert!(driver.ledger.check_proposal(&create_revocation(&stranger, vetting, &revoked), 0).is_err());
    }
    driver.ledger.execute_proposal(&create_revocation(&operator, &vetting, &revoked), 0).unwrap();
    let result = driver.ledger.check_operator(PublicKey([1; 32]), &revoked.get_terms(), 0);
    assert_eq!(result, Err(InvitationError::Revoked(revoked.get_terms().key)));

    let mut ledger = driver.ledger.clone();
    let results = (0..1024).map(|_| {
        let machine = PublicKey(driver.run.rng.random());
        ledger.execute_proposal(
            &Proposal::create_first_machine_revocation(&genesis, &operator, vetting.clone(), machine),
            0,
        )
    });
    assert_eq!(results.filter(Result::is_ok).count(), 1023);

    driver.draw_candidates(vec![create_candidate(PublicKey([1; 32]), &used)], [0, 0]);
    let refusal = driver.ledger.check_proposal(&create_revocation(&operator, &vetting, &used), 0).unwrap_err();
    assert!(refusal.to_string().contains("repeat the command"), "{refusal}");
}

#[test]
fn refuse_an_open_invitation_for_the_key_of_an_operator() {
    let mut driver = LedgerDriver::form(create_config(4, 3), 0);
    let (operator, machine_token) = create_operator(&mut driver.run);
    let open_token = driver.run.invite_identity(operator, false);
    let candidates = [create_candidate(PublicKey([1; 32]), &machine_token), create_candidate(operator, &open_token)];
    driver.draw_candidates(candidates.into(), [0, 0]);
    assert!(driver.ledger.has_vetted_machine(operator));
    assert_eq!(driver.ledger.find_member_id(&operator), None);
    let result = driver.ledger.check_operator(operator, &open_token.get_terms(), 0);
    assert_eq!(result, Err(InvitationError::VettingRequired));
}

#[test]
fn admit_a_key_as_a_machine_or_as_an_operator_but_not_as_both_in_one_draw() {
    for is_reversed in [false, true] {
        let mut driver = LedgerDriver::form(create_config(4, 3), 0);
        let [(_, first_token), (key, second_token)] = [(); 2].map(|()| create_operator(&mut driver.run));
        let mut candidates =
            vec![create_candidate(key, &first_token), create_candidate(PublicKey([1; 32]), &second_token)];
        candidates.rotate_left(usize::from(is_reversed));
        let member_count = driver.ledger.members.len();
        driver.draw_candidates(candidates, [0, 0]);
        assert_eq!(driver.ledger.members.len(), member_count + 1);
    }
}

#[test]
fn confine_operators_of_corrupt_vetter_to_its_stages_and_quota() {
    let mut driver = LedgerDriver::form(create_config(32, 3), 0);
    let vetter = driver.run.create_key();
    let stages = driver.ledger.choose_vetter_stages(vetter.get_public_key());
    assert_eq!(stages, BTreeSet::from([1, 2, 3, 4]));
    let proposal = driver.run.create_proposal(create_appointment(&vetter, 50, stages.clone()), 2);
    driver.ledger.execute_proposal(&proposal, 0).unwrap();
    assert_eq!(driver.ledger.choose_vetter_stages(PublicKey([0; 32])), BTreeSet::from([5, 6, 7, 8]));
    let proposal = driver.run.create_proposal(create_appointment(&vetter, 50, [5].into()), 2);
    assert!(driver.ledger.execute_proposal(&proposal, 0).unwrap_err().to_string().contains("first appointment"));

    // A depleted stage receives the next operator that the founders vet, but none of this vetter's.
    driver.update_replicas(&driver.ledger.replicas[20].iter().copied().take(1).collect());
    let mut members: Vec<MemberId> = Vec::new();
    for _ in 0..3 {
        let tokens = Vec::from_iter((0..20).map(|_| invite_vetted_machine(&mut driver.run, &vetter)));
        members.extend(driver.admit_bearers(&tokens));
    }
    assert_eq!((members.len(), driver.get_stages(members)), (50, stages));
    let record = driver.ledger.get_exposure_record();
    assert_eq!(record.iter().filter(|row| row.vetter == Some(vetter.get_public_key())).count(), 50);
}

#[test]
fn save_nothing_on_machines_of_one_operator() {
    for stage_index in [0, 2] {
        let mut cluster = TestCluster::form(create_config(3, 3));
        let replicas = cluster.list_replicas(stage_index);
        let siblings = add_siblings::<3>(&mut cluster, replicas[0]);
        cluster.wait_for_steps(20);
        let volunteers = cluster.ledger.metering.create_report().volunteers;
        let is_credited =
            |index: &usize| volunteers.iter().any(|row| row.identity == cluster.nodes[*index].identity.to_string());
        assert!(is_credited(&replicas[0]) && !siblings.iter().any(is_credited));

        replicas[1..].iter().for_each(|index| cluster.stop_node(*index));
        cluster.run_for(Duration::from_secs(2));
        let saved_step = cluster.ledger.get_saved_step();
        cluster.run_for(Duration::from_secs(15));
        assert_eq!(cluster.ledger.get_saved_step(), saved_step);

        // Two of the stage's six machines are a majority of its operators.
        siblings.iter().for_each(|index| cluster.stop_node(*index));
        cluster.restart_node(replicas[1]);
        cluster.wait_for_steps(3);
    }
}

#[test]
fn revocation_of_the_last_running_voter_waits_for_another() {
    let mut config = create_config(4, 3);
    config.membership.eviction_timeout = Duration::from_secs(600);
    let mut cluster = TestCluster::form(config);
    let leader = cluster.leader.unwrap();
    let other_voters = Vec::from_iter(cluster.list_voters().into_iter().filter(|index| *index != leader));
    let [sibling] = add_siblings(&mut cluster, leader);
    cluster.wait_for_steps(3);
    other_voters.iter().for_each(|index| cluster.stop_node(*index));
    cluster.run_for(Duration::from_secs(5));

    let machine = &cluster.nodes[leader];
    let proposal = Proposal::create_machine_revocation(&cluster.run.genesis, &machine.key, machine.identity);
    cluster.handle_input(leader, Input::SubmitProposal(Box::new(proposal.clone())));
    cluster.run_for(Duration::from_secs(10));
    assert!(!cluster.ledger.has_executed_proposal(&proposal), "the last running voter was removed");
    let wait_reasons = cluster.get_status(leader).wait_reasons;
    assert!(wait_reasons.iter().any(|reason| reason.contains("no reachable voter")), "{wait_reasons:?}");

    cluster.restart_node(other_voters[0]);
    assert_eq!(cluster.wait_for_exit(leader), ExitReason::Removed);
    cluster.wait_until(|cluster| cluster.ledger.is_voter(cluster.get_member_id(sibling).unwrap()));
    cluster.wait_for_steps(3);
}

#[test]
fn replace_and_revoke_machines_without_founders() {
    for stage_index in [0, 2] {
        let mut cluster = TestCluster::form(create_config(3, 3));
        let [other_index, operator_index, _] = cluster.list_replicas(stage_index)[..] else { unreachable!() };
        let [first, second] = add_siblings(&mut cluster, operator_index);
        let operator = cluster.nodes[operator_index].identity;
        let foreign =
            Proposal::create_machine_revocation(&cluster.run.genesis, &cluster.nodes[other_index].key, operator);
        assert!(cluster.ledger.check_proposal(&foreign, 0).unwrap_err().to_string().contains("does not belong"));
        assert!(!foreign.proves_removal(&cluster.run.genesis, operator, None));

        revoke_machine(&mut cluster, operator_index, operator);
        assert_eq!(cluster.wait_for_exit(operator_index), ExitReason::Removed);
        let has_vote =
            |cluster: &TestCluster, index| cluster.ledger.is_quorum_replica(cluster.get_member_id(index).unwrap());
        cluster.wait_until(|cluster| has_vote(cluster, first) != has_vote(cluster, second));
        let (voting, secondary) = if has_vote(&cluster, first) { (first, second) } else { (second, first) };
        cluster.stop_node(voting);
        cluster.wait_until(|cluster| has_vote(cluster, secondary));
        cluster.stop_node(other_index);
        cluster.wait_for_steps(5);

        let unused = invite_sibling(&mut cluster, operator_index);
        revoke_machine(&mut cluster, operator_index, unused.get_terms().key);
        assert!(matches!(get_refusal(&mut cluster, unused), InvitationError::Revoked(_)));
        add_siblings::<1>(&mut cluster, operator_index);
    }
}

#[test]
fn remove_all_machines_of_removed_operator() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let operator_index = cluster.list_replicas(2)[0];
    let ([sibling], operator) = (add_siblings(&mut cluster, operator_index), cluster.nodes[operator_index].identity);
    cluster.execute_action(0, FounderAction::RemoveIdentity(operator));
    for index in [operator_index, sibling] {
        assert_eq!(cluster.wait_for_exit(index), ExitReason::Removed);
        let identity = cluster.nodes[index].identity;
        revoke_machine(&mut cluster, operator_index, identity);
    }
    let invitation = invite_sibling(&mut cluster, operator_index);
    assert_eq!(get_refusal(&mut cluster, invitation), InvitationError::OperatorRemoved(operator));
}

#[test]
fn keep_operator_removed_after_removal_of_its_only_machine() {
    let mut driver = LedgerDriver::form(create_config(3, 3), 0);
    let key = driver.run.create_key();
    let operator = key.get_public_key();
    let vetting = driver.run.invite_identity(operator, true).get_vetting().unwrap();
    let [first, second] = [(); 2].map(|()| invite_machine(&mut driver.run, &key, vetting.clone()));
    let member_id = driver.admit_bearers(&[first])[0];
    for identity in [operator, driver.ledger.members[&member_id].public_key] {
        let proposal = driver.run.create_proposal(FounderAction::RemoveIdentity(identity), 2);
        driver.ledger.execute_proposal(&proposal, 0).unwrap();
        let result = driver.ledger.check_operator(PublicKey([0; 32]), &second.get_terms(), 0);
        assert_eq!(result, Err(InvitationError::OperatorRemoved(operator)));
    }
}

#[test]
fn refuse_outdated_vetting_of_open_member() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let index = cluster.invite_node(false);
    cluster.wait_until(|cluster| cluster.is_serving(index));
    let [expired, signed_by_replaced_founder] = [0, DEFAULT_EXPIRY].map(|expires_at| {
        let token = cluster.run.create_invitation(Some(cluster.nodes[index].identity), expires_at, 2);
        invite_machine(&mut cluster.run, &cluster.nodes[index].key, token.get_vetting().unwrap())
    });
    assert!(matches!(get_refusal(&mut cluster, expired), InvitationError::Expired { .. }));
    let (old_key, new_key) = (cluster.run.founders[0].get_public_key(), cluster.run.create_key().get_public_key());
    cluster.execute_action(0, FounderAction::ReplaceFounder { old_key, new_key });
    assert!(matches!(get_refusal(&mut cluster, signed_by_replaced_founder), InvitationError::MissingSignatures(_)));
}

#[test]
fn refuse_machines_without_valid_vetting() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let (key, victim_index) = (cluster.run.create_key(), cluster.list_replicas(2)[0]);
    let half_signed = cluster.run.create_invitation(Some(key.get_public_key()), DEFAULT_EXPIRY, 1);
    for token in [half_signed, cluster.nodes[victim_index].invitation.clone().unwrap()] {
        let invitation = invite_machine(&mut cluster.run, &key, token.get_vetting().unwrap());
        assert!(matches!(get_refusal(&mut cluster, invitation), InvitationError::MissingSignatures(_)));
    }
    let expired = cluster.run.create_invitation(Some(key.get_public_key()), 0, 2);
    let invitation = invite_machine(&mut cluster.run, &key, expired.get_vetting().unwrap());
    assert!(matches!(get_refusal(&mut cluster, invitation), InvitationError::Expired { .. }));
    let invitation = invite_vetted_machine(&mut cluster.run, &key);
    assert_eq!(get_refusal(&mut cluster, invitation), InvitationError::UnknownVetter(key.get_public_key()));

    let (identity, terms) = (cluster.nodes[victim_index].identity, invite_sibling(&mut cluster, 0).get_terms());
    let expected_error = InvitationError::OperatorMismatch { identity, operator: identity };
    assert_eq!(cluster.ledger.check_operator(identity, &terms, 0), Err(expected_error));
}

/// A Byzantine coordinator moves a machine out of its operator's stage, and another out of its vetter's stages.
#[test]
fn send_no_second_stage_under_forged_ledger() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let vetter = cluster.run.create_key();
    cluster.execute_action(0, create_appointment(&vetter, 1, [1].into()));
    let forged_appointment = cluster.run.create_proposal(create_appointment(&vetter, 1, [2].into()), 1);
    let operator_index = cluster.list_replicas(1)[0];
    for invitation in [invite_sibling(&mut cluster, operator_index), invite_vetted_machine(&mut cluster.run, &vetter)] {
        let key = cluster.run.create_key();
        cluster.forge_ledger(|ledger| {
            let member_id = ledger.add_member(key.get_public_key(), 2, Vec::new());
            let mut record = ledger.admission.records[&MemberId(0)].clone();
            record.invitation = Some(invitation.get_terms());
            ledger.admission.records.insert(member_id, record);
            ledger.admission.vetters.insert(vetter.get_public_key(), forged_appointment.clone());
        });
        let index = cluster.add_node(key, Some(invitation));
        cluster.run_for(Duration::from_secs(20));
        assert_eq!(cluster.nodes[index].stage_index, Some(2));
        assert!(cluster.nodes[index].restricted_counts.is_empty() && !cluster.is_serving(index));
    }
}

#[test]
fn refuse_new_invitation_of_machine_revoked_by_its_first_one() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let operator_index = cluster.list_replicas(2)[0];
    let [machine] = add_siblings(&mut cluster, operator_index);
    let invitation_id = cluster.nodes[machine].invitation.as_ref().unwrap().get_terms().key;
    revoke_machine(&mut cluster, operator_index, invitation_id);
    cluster.wait_for_exit(machine);
    cluster.wipe_disk(machine);
    cluster.nodes[machine].invitation = Some(invite_sibling(&mut cluster, operator_index));
    cluster.restart_node(machine);
    assert!(matches!(cluster.wait_for_exit(machine), ExitReason::Refused(InvitationError::Revoked(_))));
}
