//! Founder proposals, tokens and the founders' recovery.

use std::time::Duration;

use proptest::prelude::*;
use shapeshift_protocol::ledger::Refusal;
use shapeshift_protocol::ledger::admission::{
    AdmissionRefusal, FounderAction, InvitationToken, Proposal, ProposalTerms,
};
use shapeshift_protocol::{Input, Ledger};
use shapeshift_simulator::scripted::{DEFAULT_EXPIRY, TestCluster, TestRun, create_config};

#[test]
fn proposal_needs_a_majority_of_this_run_and_executes_once() {
    let mut run = TestRun::new(create_config(3, 3), 0);
    let mut ledger = Ledger::new(run.genesis.clone());
    let get_refusal = |ledger: &Ledger, proposal: &Proposal, unix_time| match ledger.check_proposal(proposal, unix_time)
    {
        Err(Refusal::Admission(refusal)) => refusal,
        result => panic!("expected a refusal, got {result:?}"),
    };
    let mut proposal = run.create_proposal(FounderAction::Pause, 1);
    proposal.sign(&run.genesis, &run.founders[0]).unwrap();
    assert!(proposal.sign(&run.genesis, &run.voters[0]).is_err());
    assert!(matches!(get_refusal(&ledger, &proposal, 0), AdmissionRefusal::UnsignedProposal(_)));

    let mut proposal: Proposal = proposal.to_string().parse().unwrap();
    proposal.sign(&run.genesis, &run.founders[2]).unwrap();
    let mut altered = proposal.clone();
    altered.terms.action = FounderAction::EndTraining;
    assert!(matches!(get_refusal(&ledger, &altered, 0), AdmissionRefusal::UnsignedProposal(_)));
    let other_run = Ledger::new(
        shapeshift_protocol::Genesis::new(shapeshift_protocol::GenesisContents {
            nonce: [1; 32],
            ..(**run.genesis).clone()
        })
        .into(),
    );
    assert!(matches!(get_refusal(&other_run, &proposal, 0), AdmissionRefusal::UnsignedProposal(_)));
    assert!(matches!(get_refusal(&ledger, &proposal, DEFAULT_EXPIRY + 1), AdmissionRefusal::ExpiredProposal { .. }));

    ledger.execute_proposal(&proposal, 0).unwrap();
    ledger.execute_proposal(&run.create_proposal(FounderAction::Resume, 2), 0).unwrap();
    assert!(matches!(get_refusal(&ledger, &proposal, 0), AdmissionRefusal::ReplayedProposal(_)));
    assert!(!ledger.is_paused);
}

#[test]
fn coordinator_tells_submitter_that_proposal_has_expired() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    cluster.run_for(Duration::from_secs(2));
    let submitter = 5;
    let terms = ProposalTerms { id: [7; 16], expires_at: cluster.elapsed.as_secs() - 1, action: FounderAction::Pause };
    let mut proposal = Proposal::new(&cluster.run.genesis, terms);
    cluster.run.founders.iter().for_each(|founder| proposal.sign(&cluster.run.genesis, founder).unwrap());
    cluster.handle_input(submitter, Input::SubmitProposal(Box::new(proposal.clone())));
    cluster.wait_until(|cluster| cluster.get_status(submitter).expiry_notice.is_some());
    let notice = cluster.get_status(submitter).expiry_notice.unwrap();
    assert!(notice.proposal_id == proposal.terms.id && notice.unix_time > proposal.terms.expires_at);
    cluster.wait_until(|cluster| cluster.get_status(submitter).expiry_notice.is_none());
    assert!(!cluster.ledger.is_paused);
}

#[test]
fn founders_pause_resume_end_and_extend_training() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    for (stop, resume) in [
        (FounderAction::Pause, FounderAction::Resume),
        (FounderAction::EndTraining, FounderAction::Extend { total_steps: 500 }),
    ] {
        cluster.execute_action(5, stop);
        let (step, rotation_count) = (cluster.ledger.get_saved_step(), cluster.ledger.rotation_count);
        cluster.execute_action(5, FounderAction::SetRotationInterval(Duration::from_secs(1)));
        cluster.wait_until(|cluster| cluster.ledger.rotation_count >= rotation_count + 2);
        assert_eq!(cluster.ledger.get_saved_step(), step);
        cluster.execute_action(5, resume);
        cluster.wait_for_steps(2);
    }
    assert_eq!(cluster.ledger.total_steps, 500);
}

#[test]
fn recovery_keeps_the_newest_witnessed_save_and_admits_new_voters() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let survivor = 2;
    cluster.execute_action(0, FounderAction::Pause);
    // The survivor holds the saved version, but misses the last entry.
    cluster.partition.insert(survivor);
    cluster.execute_action(0, FounderAction::Extend { total_steps: 20_000 });
    cluster.run_for(Duration::from_secs(1));
    let saved = cluster.ledger.saved.clone().unwrap();
    [0, 1].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.partition.clear();

    let voters = vec![cluster.nodes[survivor].identity];
    cluster.execute_action(5, FounderAction::Recover { generation: 1, voters: voters.clone() });
    assert_eq!((cluster.ledger.get_generation().voters, cluster.ledger.total_steps), (voters, 20_000));
    assert_eq!(cluster.ledger.get_saved_version(0).unwrap().digest, saved.stages[0].digest);

    let successors = [(); 2].map(|()| cluster.invite_node(true));
    cluster.wait_until(|cluster| {
        successors.iter().all(|index| cluster.is_serving(*index)) && cluster.list_voters().len() == 3
    });
    cluster.execute_action(5, FounderAction::Resume);
    cluster.wait_for_steps(2);
}

proptest! {
    #[test]
    fn altered_token_is_refused(index in 0_usize..300, character in proptest::char::range('0', 'z')) {
        let token = TestRun::new(create_config(3, 3), 0).create_invitation(None, DEFAULT_EXPIRY, 1).to_string();
        prop_assert_eq!(token.parse::<InvitationToken>().unwrap().to_string(), token.clone());
        let mut altered = token.clone();
        altered.replace_range(index..=index, &character.to_string());
        prop_assert_eq!(altered.parse::<InvitationToken>().is_ok(), altered == token);
        prop_assert!(token[..index].parse::<InvitationToken>().is_err());
    }
}
