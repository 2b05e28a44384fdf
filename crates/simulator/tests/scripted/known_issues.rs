//! Expected failures that belong to no other module. Each asserts the correct behavior, so it fails once that is built.

mod lost_entries;
mod mistyped_keys;

use std::time::Duration;

use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::message::VerificationMessage;
use shapeshift_protocol::metering::{AccountUpdate, KeyHash, MeteringCommand, NameSealer};
use shapeshift_protocol::{Input, Ledger, Message, read_stored_ledger};
use shapeshift_simulator::scripted::{TestCluster, TestRun, create_config};

/// Returns the action with which a founder who has only the genesis adds a key and a deposit to the account `name`.
pub(crate) fn create_account_action(run: &TestRun, name: &str, deposit: u64) -> FounderAction {
    let new_key = Some(KeyHash::from_api_key(name));
    seal_update(run, AccountUpdate { member: name.to_owned(), new_key, deposit, ..AccountUpdate::default() })
}

pub(crate) fn create_revocation(run: &TestRun, name: &str) -> FounderAction {
    seal_update(run, AccountUpdate { member: name.to_owned(), revoke_keys: true, ..AccountUpdate::default() })
}

pub(crate) fn has_valid_key(ledger: &Ledger, name: &str) -> bool {
    ledger.metering.find_account(&KeyHash::from_api_key(name)).is_some()
}

pub(crate) fn seal_update(run: &TestRun, update: AccountUpdate) -> FounderAction {
    let sealed_name = NameSealer::new(&run.genesis, &run.founders[0]).seal_name(&update.member).unwrap();
    let update = Box::new(update.replace_member(sealed_name));
    FounderAction::Metering(MeteringCommand::UpdateSealedAccount { update, has_checked_names: false })
}

#[test]
fn misspelled_name_in_an_offline_proposal_creates_no_account() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    cluster.execute_action(0, create_account_action(&cluster.run, "alice", 100));
    let action = create_account_action(&cluster.run, "alicce", 100);
    let proposal = cluster.run.create_proposal(action, 2);
    cluster.handle_input(0, Input::SubmitProposal(Box::new(proposal)));
    cluster.run_for(Duration::from_secs(5));
    let account_count = cluster.ledger.metering.get_sealed_names().len();
    assert_eq!(account_count, 1);
}

#[test]
#[should_panic(expected = "known issue: every member stores the balances in plaintext")]
fn known_issue_open_member_cannot_read_balances() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let open_member = cluster.invite_node(false);
    cluster.wait_until(|cluster| cluster.is_serving(open_member));
    cluster.execute_action(0, create_account_action(&cluster.run, "alice", 123_456));
    cluster.run_for(Duration::from_secs(2));
    let report = read_stored_ledger(&cluster.read_disk(open_member)).unwrap().unwrap().metering.create_report();
    assert!(
        report.members.iter().all(|account| account.balance != 123_456),
        "known issue: every member stores the balances in plaintext"
    );
}

#[test]
#[should_panic(expected = "known issue: an account keeps the ID that a replaced founder's key derives from its name")]
fn known_issue_replaced_founder_cannot_test_account_names() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let get_account = |ledger: &Ledger| ledger.metering.get_sealed_names().clone().pop_first().unwrap();
    // The ID depends only on the genesis, the name and the key of founder 0.
    let guessed_ids = ["alice", "bob"].map(|name| {
        let (mut ledger, action) = (cluster.ledger.clone(), create_account_action(&cluster.run, name, 1));
        ledger.execute_proposal(&cluster.run.create_proposal(action, 2), 0).unwrap();
        get_account(&ledger).0
    });
    cluster.execute_action(0, create_account_action(&cluster.run, "alice", 100));

    let successor = cluster.run.create_key();
    let (old_key, new_key) = (cluster.run.founders[0].get_public_key(), successor.get_public_key());
    cluster.execute_action(0, FounderAction::ReplaceFounder { old_key, new_key });
    (cluster.run.founders[0], cluster.run.genesis) = (successor, cluster.ledger.genesis.clone());
    let new_name = NameSealer::new(&cluster.run.genesis, &cluster.run.founders[1]).seal_name("alice").unwrap();
    cluster.execute_action(0, FounderAction::ResealNames(vec![(get_account(&cluster.ledger).1, new_name)]));
    assert_ne!(
        guessed_ids.map(|account_id| account_id == get_account(&cluster.ledger).0),
        [true, false],
        "known issue: an account keeps the ID that a replaced founder's key derives from its name"
    );
}

#[test]
#[should_panic(expected = "known issue: a producer may decline to prove a small share of its results")]
fn known_issue_replica_that_declines_some_proofs_is_quarantined() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let faulty = cluster.list_replicas(1)[1];
    let mut commitment_count = 0;
    cluster.interceptor = Box::new(move |sender, _, message| {
        let is_own =
            sender == faulty && matches!(message, Message::Verification(VerificationMessage::Commitment { .. }));
        commitment_count += usize::from(is_own);
        !is_own || commitment_count % 10 != 0
    });
    let is_quarantined = (0..300).any(|_| {
        cluster.wait_for_steps(1);
        !cluster.is_serving(faulty)
    });
    assert!(is_quarantined, "known issue: a producer may decline to prove a small share of its results");
}
