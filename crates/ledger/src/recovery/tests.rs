//! What a restart records and preserves, and how ledgers of any age compare.

use std::sync::Arc;
use std::time::Duration;

use super::{Ancestry, ExecutedRevocation, LedgerSummary, LostRevocation, format_generation_id, parse_generation_id};
use crate::admission::{FounderAction, Proposal, ProposalTerms};
use crate::identity::compute_digest;
use crate::metering::{
    AccountUpdate, DelegatedSealer, KeyHash, MeteringCommand, NameSealer, Treasurer, TreasurerAppointment,
    TreasuryCommand,
};
use crate::tests::create_key;
use crate::{Genesis, GenesisContents, Ledger, LedgerConverter, MemberId};

const FOUNDER: MemberId = MemberId(100);

pub(crate) fn create_ledger() -> Ledger {
    let mut ledger = crate::tests::create_ledger();
    ledger.genesis = Arc::new(Genesis::new(GenesisContents {
        config: ledger.get_config().clone(),
        founders: vec![create_key(FOUNDER).get_public_key()],
        voters: ledger.genesis.voters.clone(),
        dataset_digest: [0; 32],
        nonce: [0; 32],
    }));
    ledger
}

fn sign_action(ledger: &Ledger, id: u128, action: FounderAction) -> Proposal {
    let mut proposal = Proposal::new(&ledger.genesis, ProposalTerms { id: id.to_be_bytes(), expires_at: 1, action });
    proposal.sign(&ledger.genesis, &create_key(FOUNDER)).unwrap();
    proposal
}

/// Returns the first ledger of the next generation. `id` distinguishes rival restarts.
pub(crate) fn restart_ledger(ledger: &Ledger, id: u128, accepts_loss: bool) -> Ledger {
    let voters = ledger.genesis.get_voter_keys();
    let action = FounderAction::create_recovery(ledger.get_generation_number() + 1, voters, accepts_loss);
    let (proposal, key) = (sign_action(ledger, id, action), create_key(MemberId(0)));
    ledger
        .create_first_ledger(&proposal, Duration::from_millis(id as u64), |_| true, Vec::new(), Vec::new(), &key)
        .unwrap()
}

/// Appends `entry_count` entries. With an `index_increment` of 2, each is of another coordinator.
fn extend_ledger(ledger: &Ledger, entry_count: usize, index_increment: u64, content: u64) -> Ledger {
    let mut ledger = ledger.clone();
    for _ in 0..entry_count {
        ledger.apply_commands(ledger.index + index_increment, &content.to_le_bytes(), Vec::new());
    }
    ledger
}

#[test]
fn comparison_is_exact_for_random_trees_of_forks_and_restarts() {
    for seed in 0..10 {
        let (mut ledgers, mut parents) = (vec![create_ledger()], vec![None]);
        for id in 1..20 {
            let [parent, kind, flag, ..] = compute_digest("test", &(seed, id));
            let parent = usize::from(parent) % ledgers.len();
            ledgers.push(match kind % 3 {
                0 => restart_ledger(&ledgers[parent], id.into(), flag % 2 == 0),
                kind => extend_ledger(&ledgers[parent], if kind == 1 { 2 } else { 140 }, 2, id),
            });
            parents.push(Some(parent));
        }
        for (newer, older) in (0..20).flat_map(|newer| (0..20).map(move |older| (newer, older))) {
            let is_ancestor = std::iter::successors(Some(newer), |index| parents[*index]).any(|index| index == older);
            let (ledger, id) = (&ledgers[newer], ledgers[older].compute_id());
            let expected = if is_ancestor { Ancestry::Ancestor } else { Ancestry::Conflict };
            assert_eq!(ledger.compare_history(&id), expected, "seed={seed}");
            assert_eq!(LedgerSummary::from_comparison(ledger, &id).contains_ledger(&id), is_ancestor, "seed={seed}");
            assert!(is_ancestor || !LedgerSummary::from_ledger(ledger).contains_ledger(&id), "seed={seed}");
        }
    }
}

#[test]
fn restart_from_a_locked_entry_lacks_another_entry_of_that_coordinator() {
    let [locked, committed] = [1, 2].map(|content| extend_ledger(&create_ledger(), 1, 1, content));
    let first = restart_ledger(&locked, 1, true);
    assert!(first.continues_history(&locked) && !first.continues_history(&committed));
}

#[test]
fn only_an_unused_first_ledger_can_be_skipped() {
    let base = create_ledger();
    let (skipped, next) = (restart_ledger(&base, 1, false), restart_ledger(&restart_ledger(&base, 2, false), 3, false));
    assert!(next.continues_history(&skipped) && !next.continues_history(&extend_ledger(&skipped, 1, 2, 0)));
}

/// Returns `ledger` as a release up to 0.4.0 has stored it.
fn convert_ledger(mut ledger: Ledger) -> Ledger {
    (ledger.history, ledger.is_migrated) = (Default::default(), true);
    LedgerConverter(&mut ledger).require_upgrade();
    ledger
}

#[test]
fn upgrade_continues_stragglers_of_earlier_releases_unless_their_contents_differ() {
    let mut straggler = create_ledger();
    let base = extend_ledger(&straggler, 140, 2, 0);
    let first = restart_ledger(&convert_ledger(base.clone()), 1, false);
    assert_eq!(first.compare_history(&straggler.compute_id()), Ancestry::Unknown);
    assert!(first.continues_history(&convert_ledger(straggler.clone())) && !first.continues_history(&straggler));
    straggler.execute_proposal(&sign_action(&straggler, 2, FounderAction::Pause), 0).unwrap();
    assert!(!first.continues_history(&convert_ledger(straggler)));

    let lossy = restart_ledger(&convert_ledger(base.clone()), 1, true);
    assert!(!lossy.continues_history(&convert_ledger(extend_ledger(&base, 2, 1, 0))));
    for (entry_count, index_increment, is_expected) in [(2, 1, true), (1, 2, false), (40, 1, false)] {
        let later = convert_ledger(extend_ledger(&base, entry_count, index_increment, 0));
        assert_eq!(
            first.continues_history(&later),
            is_expected,
            "{entry_count} entries of increment {index_increment}"
        );
    }
}

#[test]
fn generation_id_is_valid_only_in_its_history_and_until_an_accepted_loss() {
    let base = create_ledger();
    let [first, rival] = [1, 2].map(|id| restart_ledger(&base, id, false));
    let generation_id = parse_generation_id(&format_generation_id(first.get_generation_id())).unwrap();
    let ledgers = [&base, &first, &restart_ledger(&first, 3, false), &rival, &restart_ledger(&first, 3, true)];
    assert_eq!(ledgers.map(|it| it.is_void_generation(generation_id)), [false, false, false, true, true]);
    assert!(!first.is_void_generation(0) && first.is_void_generation(1));
    // Release 0.5.0 has issued invitations for a bare number.
    assert!(!restart_ledger(&convert_ledger(first), 3, false).is_void_generation(1));
    assert!(["", "1-", "65536", "1-1000000000000"].iter().all(|text| parse_generation_id(text).is_err()));
}

#[test]
fn lost_proposals_name_their_accounts_and_amounts() {
    let (base, mut ledger) = (create_ledger(), create_ledger());
    let member = NameSealer::new(&ledger.genesis, &create_key(FOUNDER)).seal_name("alice").unwrap();
    let key_hash = KeyHash::from_api_key("alice");
    for (id, new_key, deposit) in [(9, Some(key_hash), 500), (3, None, 0)] {
        let update = AccountUpdate::<()> { new_key, deposit, revoke_keys: new_key.is_none(), ..Default::default() };
        let update = Box::new(update.replace_member(member.clone()));
        let action = FounderAction::Metering(MeteringCommand::UpdateSealedAccount { update, has_checked_names: true });
        ledger.execute_proposal(&sign_action(&ledger, id, action), 0).unwrap();
    }
    let account_id = ledger.metering.find_account_id(&member).unwrap();
    let lost = ledger.list_lost_proposals(&base);
    assert_eq!(
        Vec::from_iter(lost.iter().filter_map(|it| it.2.as_ref()?.describe_effect())),
        [format!("deposited 500 to account {account_id}"), format!("revoked the API keys of account {account_id}")]
    );
}

#[test]
fn treasurers_lost_revocation_counts_as_repeated_under_another_id() {
    let [mut lost, mut present] = [create_ledger(), create_ledger()];
    let revoke_key = |ledger: &mut Ledger, nonce| {
        let command = TreasuryCommand::RevokeKey(KeyHash::from_api_key("alice"));
        let proposal = Proposal::create_treasury_command(&ledger.genesis, &create_key(FOUNDER), command, nonce, 1);
        ledger.record_execution(&proposal);
    };
    revoke_key(&mut lost, [1; 16]);
    let [proposal] = lost.list_lost_proposals(&present).try_into().unwrap();
    assert!(!present.has_repeated_proposal(&proposal));
    revoke_key(&mut present, [2; 16]);
    assert!(present.has_repeated_proposal(&proposal));
}

#[test]
fn suspension_keeps_its_length_across_a_restart() {
    let (mut ledger, suspended) = (create_ledger(), MemberId(7));
    assert!(ledger.admission.containment.suspend_member(suspended, MemberId(0), 0));
    let first = restart_ledger(&ledger, 1, false);
    let remaining_count = ledger.get_suspension_end(suspended).unwrap() - ledger.next_epoch;
    assert_eq!(first.get_suspension_end(suspended), Some(first.generation_epoch + remaining_count));
}

#[test]
fn unconfirmed_proposals_include_every_lost_one_for_random_trees_of_histories() {
    for seed in 0..10 {
        let (mut ledgers, mut next_id) = (vec![create_ledger()], 100);
        for id in 1..16 {
            let [parent, kind, count, ..] = compute_digest("test", &(seed, id));
            let mut ledger = ledgers[usize::from(parent) % ledgers.len()].clone();
            if kind % 3 == 0 {
                ledger = restart_ledger(&ledger, id, true);
            }
            for _ in 0..count % 48 {
                next_id += 1;
                ledger.record_execution(&sign_action(&ledger, next_id, FounderAction::Pause));
            }
            ledgers.push(ledger);
        }
        for base in &ledgers {
            let first = restart_ledger(base, 99, true);
            let loss = first.restart_seal.as_ref().unwrap().accepted_loss.as_ref().unwrap();
            assert!(loss.list_unconfirmed_proposals(&first).is_empty());
            for own in &ledgers {
                let (listed, lost) = (loss.list_unconfirmed_proposals(own), own.list_lost_proposals(&first));
                assert!(listed.ends_with(&lost), "seed={seed}");
                assert!(base.list_proposals_missing_from(own).len() >= 32 || listed == lost, "seed={seed}");
            }
        }
    }
}

/// Adds `new_key` to the account `name`, or with `None` revokes its keys.
fn update_account(ledger: &mut Ledger, id: u128, name: &str, new_key: Option<&str>) {
    change_keys(ledger, id, name, new_key, new_key.is_none());
}

fn change_keys(ledger: &mut Ledger, id: u128, name: &str, new_key: Option<&str>, revoke_keys: bool) {
    let member = NameSealer::new(&ledger.genesis, &create_key(FOUNDER)).seal_name(name).unwrap();
    let new_key = new_key.map(KeyHash::from_api_key);
    let update = AccountUpdate::<()> { new_key, revoke_keys, deposit: 1, ..Default::default() };
    let update = Box::new(update.replace_member(member));
    let action = FounderAction::Metering(MeteringCommand::UpdateSealedAccount { update, has_checked_names: true });
    ledger.execute_proposal(&sign_action(ledger, id, action), 0).unwrap();
}

fn claim_revocation(ledger: &mut Ledger, revocation: &ExecutedRevocation, witness_id: u32) {
    let revocation = LostRevocation::Proposal(revocation.clone().into());
    ledger.apply_revocation_claim(&revocation.sign_claim(ledger, &create_key(MemberId(witness_id))));
}

#[test]
fn repeated_revocation_takes_only_the_accounts_earlier_keys_and_applies_once() {
    let mut base = create_ledger();
    update_account(&mut base, 1, "alice", Some("earlier"));
    update_account(&mut base, 2, "bob", Some("other"));
    let mut lost = base.clone();
    update_account(&mut lost, 3, "alice", None);
    let mut ledger = restart_ledger(&base, 4, true);
    update_account(&mut ledger, 5, "alice", Some("later"));
    let revocation = lost.list_lost_proposals(&ledger).remove(0).3.unwrap();
    let proposal = Proposal::new(&base.genesis, revocation.proposal.terms.clone());
    let witness = create_key(MemberId(0)).get_public_key();
    let [unsigned, signed] = [Box::new(ExecutedRevocation { proposal, generation_number: 0 }), revocation.clone()]
        .map(LostRevocation::Proposal);
    assert!(!ledger.awaits_revocation_claim(&unsigned, &witness));
    assert!(!restart_ledger(&base, 4, false).awaits_revocation_claim(&signed, &witness));

    let mut repeated = ledger.clone();
    claim_revocation(&mut repeated, &revocation, 0);
    let second = restart_ledger(&ledger, 8, true);
    let expected = lost.list_lost_proposals(&ledger);
    assert_eq!(repeated.list_lost_proposals(&second), expected);
    assert_eq!(repeated.list_unconfirmed_proposals(&ledger.compute_execution_digests()), expected);
    assert_eq!(repeated.list_lost_proposals(&restart_ledger(&repeated, 9, true)), []);

    // In `second`, a further loss precedes the first repetition.
    for mut ledger in [ledger, second] {
        for restart_id in [6, 7] {
            claim_revocation(&mut ledger, &revocation, 0);
            let find_balance = |key| ledger.metering.find_account(&KeyHash::from_api_key(key)).map(|it| it.balance);
            assert_eq!(["earlier", "other", "later"].map(find_balance), [None, Some(1), Some(2)]);
            ledger = restart_ledger(&ledger, restart_id, true);
        }
    }
}

#[test]
fn repeated_revocation_keeps_the_key_that_its_proposal_has_added() {
    let mut chosen = create_ledger();
    update_account(&mut chosen, 1, "alice", Some("leaked"));
    let mut lost = restart_ledger(&chosen, 2, true);
    change_keys(&mut lost, 3, "alice", Some("new"), true);
    update_account(&mut chosen, 4, "alice", Some("new"));
    let mut ledger = restart_ledger(&restart_ledger(&chosen, 5, false), 6, true);
    let revocation = lost.list_lost_proposals(&ledger).remove(0).3.unwrap();
    claim_revocation(&mut ledger, &revocation, 0);
    let is_valid = |key| ledger.metering.find_account(&KeyHash::from_api_key(key)).is_some();
    assert_eq!(["leaked", "new"].map(is_valid), [false, true]);
}

#[test]
fn revocation_of_an_earlier_release_is_repeated_from_the_missing_keys() {
    let mut base = extend_ledger(&create_ledger(), 1, 1, 0);
    update_account(&mut base, 1, "alice", Some("earlier"));
    update_account(&mut base, 2, "bob", Some("other"));
    LedgerConverter(&mut base).require_upgrade();
    let mut lost = extend_ledger(&base, 1, 1, 0);
    update_account(&mut lost, 3, "alice", None);
    let mut ledger = extend_ledger(&restart_ledger(&base, 4, true), 1, 1, 0);
    update_account(&mut ledger, 5, "alice", Some("later"));
    let mut ledger = restart_ledger(&ledger, 6, true);
    let key_hash = KeyHash::from_api_key("earlier");
    assert_eq!(lost.list_lost_key_revocations(&ledger), [key_hash]);
    // A rival history may lack a key without having revoked it.
    let mut rival = extend_ledger(&create_ledger(), 2, 2, 1);
    LedgerConverter(&mut rival).require_upgrade();
    assert_eq!(rival.list_lost_key_revocations(&ledger), []);

    let tolerated_count = ledger.get_committee().get_fault_tolerance().max(1) as u32;
    for witness_id in 0..=tolerated_count {
        assert!(ledger.metering.find_account(&key_hash).is_some());
        ledger.apply_revocation_claim(
            &LostRevocation::Key(key_hash).sign_claim(&ledger, &create_key(MemberId(witness_id))),
        );
    }
    assert!(ledger.metering.find_account(&key_hash).is_none() && ledger.history.pending_claims.is_empty());
}

/// The recovered ledger knows neither the signer of the revocation nor the keys that seal its account's name.
#[test]
fn revocation_after_a_lost_replacement_of_a_founder_is_repeated_from_the_missing_keys() {
    let mut base = extend_ledger(&create_ledger(), 1, 1, 0);
    update_account(&mut base, 1, "alice", Some("earlier"));
    update_account(&mut base, 2, "bob", Some("other"));
    let (mut lost, founder) = (extend_ledger(&base, 1, 1, 0), create_key(MemberId(101)));
    let (old_key, new_key) = (create_key(FOUNDER).get_public_key(), founder.get_public_key());
    let replacement = sign_action(&lost, 3, FounderAction::ReplaceFounderAndNameKeys { old_key, new_key });
    lost.execute_proposal(&replacement, 0).unwrap();
    let old_name = NameSealer::new(&base.genesis, &create_key(FOUNDER)).seal_name("alice").unwrap();
    let name = NameSealer::new(&lost.genesis, &founder).seal_name("alice").unwrap();
    let update = Box::new(AccountUpdate::<()> { revoke_keys: true, ..Default::default() }.replace_member(name.clone()));
    let revocation = FounderAction::Metering(MeteringCommand::UpdateSealedAccount { update, has_checked_names: true });
    for (id, action) in [([4; 16], FounderAction::ResealNames(vec![(old_name, name)])), ([5; 16], revocation)] {
        let mut proposal = Proposal::new(&lost.genesis, ProposalTerms { id, expires_at: 1, action });
        proposal.sign(&lost.genesis, &founder).unwrap();
        lost.execute_proposal(&proposal, 0).unwrap();
    }
    let mut ledger = extend_ledger(&restart_ledger(&base, 6, true), 1, 1, 0);
    update_account(&mut ledger, 7, "alice", Some("later"));
    let key_hash = KeyHash::from_api_key("earlier");
    assert_eq!(lost.list_lost_key_revocations(&ledger), [key_hash]);

    // The signer is now known, but the name matches no account, so the proposal cannot count as repeated.
    let (mut replaced, revocation) = (ledger.clone(), lost.list_lost_proposals(&ledger).pop().unwrap().3.unwrap());
    replaced.execute_proposal(&replacement, 0).unwrap();
    assert!(!replaced.awaits_revocation_claim(&LostRevocation::Proposal(revocation), &old_key));

    for witness_id in 0..ledger.members.len() as u32 {
        let claim = LostRevocation::Key(key_hash).sign_claim(&ledger, &create_key(MemberId(witness_id)));
        ledger.apply_revocation_claim(&claim);
    }
    let is_valid = |key| ledger.metering.find_account(&KeyHash::from_api_key(key)).is_some();
    assert_eq!(["earlier", "other", "later"].map(is_valid), [false, true, true]);
}

/// With `ends_appointment`, the founders remove the treasurer between the accepted loss and the repetition. One
/// member then claims the revocation several times, and with `have_all_returned`, all others do too.
fn assert_treasurers_revocation_is_repeated(ends_appointment: bool, have_all_returned: bool) {
    let (mut base, key, key_hash) = (create_ledger(), create_key(MemberId(101)), KeyHash::from_api_key("alice"));
    let (genesis, treasurer) = (base.genesis.clone(), key.get_public_key());
    let sealer = DelegatedSealer::new(&genesis, &create_key(FOUNDER), &treasurer).unwrap();
    let action = FounderAction::AppointTreasurer(Some(TreasurerAppointment { treasurer, key_quota: 1, sealer }.into()));
    base.execute_proposal(&sign_action(&base, 1, action), 0).unwrap();
    let command = Treasurer::open(&genesis, &base.metering, &key).unwrap().create_key_command("alice", key_hash);
    base.execute_proposal(&Proposal::create_treasury_command(&genesis, &key, command.unwrap(), [1; 16], 1), 0).unwrap();
    let [revocation, foreign] = [&key, &create_key(FOUNDER)]
        .map(|key| Proposal::create_treasury_command(&genesis, key, TreasuryCommand::RevokeKey(key_hash), [2; 16], 1));
    let (mut ledger, mut lost) = (restart_ledger(&base, 2, true), base);
    lost.execute_proposal(&revocation, 0).unwrap();
    if ends_appointment {
        ledger.execute_proposal(&sign_action(&ledger, 3, FounderAction::AppointTreasurer(None)), 0).unwrap();
    }
    let [listed] = lost.list_lost_proposals(&ledger).try_into().unwrap();

    let (foreign, member_count) =
        (ExecutedRevocation { proposal: foreign, generation_number: 0 }, ledger.members.len() as u32);
    for witness_id in (member_count..2 * member_count).chain([0; 20]) {
        claim_revocation(&mut ledger, &foreign, witness_id);
    }
    assert!(ledger.metering.find_account(&key_hash).is_some());
    for witness_id in 0..member_count {
        claim_revocation(&mut ledger, listed.3.as_ref().unwrap(), if have_all_returned { witness_id } else { 0 });
    }
    assert!(ledger.metering.find_account(&key_hash).is_none(), "the revoked key is valid");
    assert!(ledger.has_repeated_proposal(&listed));
}

#[test]
fn only_the_treasurers_lost_revocation_is_repeated() {
    assert_treasurers_revocation_is_repeated(false, false);
}

#[test]
fn lost_revocation_of_a_replaced_signer_is_repeated() {
    assert_treasurers_revocation_is_repeated(true, true);
}

#[test]
#[should_panic(expected = "the revoked key is valid")]
fn known_issue_one_member_repeats_the_lost_revocation_of_a_replaced_signer() {
    assert_treasurers_revocation_is_repeated(true, false);
}
