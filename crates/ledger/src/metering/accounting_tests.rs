//! Sealed names, revenue shares, payouts and statements.

use proptest::prelude::*;
use shapeshift_model::{BlockLayout, ModelConfig};

use super::*;
use crate::admission::{AdmissionCommand, FounderAction, Proposal, ProposalTerms};
use crate::genesis::Contact;
use crate::view::borrow_run_view;
use crate::{Genesis, GenesisContents, Ledger, RunConfig};

const VOLUNTEERS: [PublicKey; 3] = [PublicKey([1; 32]), PublicKey([2; 32]), PublicKey([3; 32])];

/// Keys 0 to 2 are the founders'.
fn create_key(index: u8) -> SecretKey {
    SecretKey::from_bytes([index; 32])
}

fn create_ledger() -> Ledger {
    let founders = (0..3).map(|index| create_key(index).get_public_key()).collect();
    let (config, voters) =
        (RunConfig::default(), vec![Contact { public_key: PublicKey([9; 32]), addresses: Vec::new() }]);
    Ledger::new(
        Genesis::new(GenesisContents { config, founders, voters, dataset_digest: [0; 32], nonce: [0; 32] }).into(),
    )
}

/// An update that adds `api_key`, if given, and deposits 100.
fn create_update(name: &str, api_key: Option<&str>) -> AccountUpdate {
    AccountUpdate {
        member: name.into(),
        new_key: api_key.map(KeyHash::from_api_key),
        deposit: 100,
        ..Default::default()
    }
}

/// Applies `update` as proposed by a founder who has only the genesis, and confirms a new name.
fn apply_update(ledger: &mut Ledger, founder_index: u8, update: &AccountUpdate) -> Result<(), MeteringError> {
    let name = NameSealer::new(&ledger.genesis, &create_key(founder_index)).seal_name(&update.member)?;
    let update = Box::new(update.replace_member(name));
    ledger.metering.apply_command(borrow_run_view!(ledger), &MeteringCommand::CreateSealedAccount(update))
}

fn list_balances(ledger: &Ledger, founder_index: u8) -> BTreeMap<String, u64> {
    let decrypt_name = |name: &SealedName| name.decrypt_name(&ledger.genesis, &create_key(founder_index)).unwrap();
    let Metering { accounts, names, .. } = &ledger.metering;
    accounts.iter().map(|(account_id, account)| (decrypt_name(&names[account_id]), account.balance)).collect()
}

#[test]
fn coordinator_drops_a_future_closing_that_the_submitters_clock_would_admit() {
    let (ledger, now, future) = (create_ledger(), 1_800_000_000, 1_900_000_000);
    let is_accepted = |(label, unix_time)| {
        let action = FounderAction::Metering(MeteringCommand::ClosePeriod { unix_time: label });
        let mut proposal =
            Proposal::new(&ledger.genesis, ProposalTerms { id: Default::default(), expires_at: u64::MAX, action });
        (0..2).for_each(|index| proposal.sign(&ledger.genesis, &create_key(index)).unwrap());
        AdmissionCommand::Execute { proposal: Box::new(proposal), unix_time }.accepts_proposer(
            &ledger,
            crate::MemberId(0),
            now,
        )
    };
    assert_eq!([(now, now), (now, future), (future, future)].map(is_accepted), [true, true, false]);
}

#[test]
fn refuse_a_closing_from_the_future_and_continue_after_a_stored_one() {
    let (mut metering, now, year) = (Metering::default(), 1_800_000_000, 365 * 86_400);
    let expected = MeteringError::FutureClosing { unix_time: now + year, present_time: now };
    assert_eq!(metering.close_period(now + year, Some(now)), Err(expected));
    metering.close_period(now + year, None).unwrap();
    assert_eq!(metering.close_period(now + 5, Some(now)), Ok(()));
    assert!(matches!(metering.close_period(now - 5, Some(now)), Err(MeteringError::OutdatedClosing { .. })));
}

#[test]
fn replace_the_key_of_an_account_in_a_full_ledger() {
    let mut ledger = create_ledger();
    apply_update(&mut ledger, 0, &create_update("alice", Some("old"))).unwrap();
    let other_keys = (1..registry::MAX_KEY_COUNT).map(|index| (KeyHash::from_api_key(&index.to_string()), "id".into()));
    Arc::make_mut(&mut ledger.metering.members_by_key).extend(other_keys);
    let update = create_update("alice", Some("new"));
    assert_eq!(apply_update(&mut ledger, 0, &update), Err(MeteringError::CapacityExceeded));
    assert_eq!(apply_update(&mut ledger, 0, &AccountUpdate { revoke_keys: true, ..update }), Ok(()));
    let has_key = |key| ledger.metering.members_by_key.contains_key(&KeyHash::from_api_key(key));
    assert_eq!(["old", "new"].map(has_key), [false, true]);
}

fn contains_text(ledger: &Ledger, text: &str) -> bool {
    postcard::to_stdvec(&ledger.metering).unwrap().windows(text.len()).any(|bytes| bytes == text.as_bytes())
}

fn accrue_revenue(metering: &mut Metering, amount: u64) {
    metering.accounts.entry("payer".into()).or_default().charged_amount += amount;
    metering.allocate_revenue();
}

fn list_earnings(metering: &Metering) -> Vec<u64> {
    metering.create_report().volunteers.iter().map(|volunteer| volunteer.revenue).collect()
}

#[test]
fn any_founder_addresses_and_reads_account_of_any_other() {
    for creator_index in 0..3 {
        let mut ledger = create_ledger();
        apply_update(&mut ledger, creator_index, &create_update("alice", Some("key"))).unwrap();
        for founder_index in 0..3 {
            apply_update(&mut ledger, founder_index, &create_update("alice", None)).unwrap();
            ledger = Ledger::from_bytes(&ledger.to_bytes()).unwrap();
            let expected_balance = 200 + 100 * u64::from(founder_index);
            assert_eq!(list_balances(&ledger, founder_index), [("alice".into(), expected_balance)].into());
        }
        assert!(!contains_text(&ledger, "alice"));
        let sealed_name = ledger.metering.names.values().next().unwrap();
        let guess = NameSealer::new(&ledger.genesis, &create_key(3)).seal_name("alice").unwrap();
        assert!(!sealed_name.is_same_name(&guess) && !sealed_name.is_similar_name(&guess));
        assert_eq!(sealed_name.decrypt_name(&ledger.genesis, &create_key(3)), None);
    }
}

#[test]
fn signer_detects_any_altered_byte_of_sealed_name() {
    let genesis = create_ledger().genesis;
    let bytes = postcard::to_stdvec(&NameSealer::new(&genesis, &create_key(0)).seal_name("alice").unwrap()).unwrap();
    for index in 0..bytes.len() {
        let mut altered_bytes = bytes.clone();
        altered_bytes[index] ^= 1;
        let altered_name = postcard::from_bytes::<SealedName>(&altered_bytes).ok();
        assert_eq!(altered_name.and_then(|name| name.decrypt_name(&genesis, &create_key(1))), None, "byte {index}");
    }
}

#[test]
fn refuse_unknown_and_similar_names_and_overflow_without_change() {
    let mut ledger = create_ledger();
    apply_update(&mut ledger, 0, &create_update("zo\u{eb}", Some("key"))).unwrap();
    let expected = ledger.metering.clone();
    let mut get_error = |update| apply_update(&mut ledger, 1, &update).unwrap_err();
    for name in ["Zo\u{eb}", "ZO\u{cb}", " zo\u{eb} ", "zoe\u{308}", "\u{ff5a}o\u{eb}"] {
        assert_eq!(get_error(create_update(name, Some("other"))), MeteringError::SimilarName);
    }
    assert_eq!(get_error(create_update("bob", None)), MeteringError::UnknownAccount);
    let rotation = AccountUpdate { revoke_keys: true, ..create_update("bob", Some("other")) };
    assert_eq!(get_error(rotation), MeteringError::UnknownAccount);
    let error = get_error(AccountUpdate { deposit: u64::MAX, ..create_update("bob", Some("other")) });
    assert_eq!(error, MeteringError::ExcessiveDeposit { deposit: u64::MAX, max_deposit: u64::MAX - 100 });
    assert_eq!(ledger.metering, expected);
}

#[test]
fn conversion_keeps_accounts_and_earnings_and_removes_names() {
    let mut ledger = create_ledger();
    for name in ["alice", "Alice"] {
        ledger.metering.update_account(&create_update(name, Some(name))).unwrap();
    }
    ledger.metering.accounts.get_mut("alice").unwrap().charged_amount = 100;
    ledger.metering.add_training_tokens(VOLUNTEERS[0], 0, 7);
    ledger.metering.add_served_tokens(VOLUNTEERS[1], 0, 7);
    ledger.metering.convert_accounts(&ledger.genesis, Digest([9; 32]), ledger.serving.get_reservations_mut());
    assert!(!contains_text(&ledger, "lice"));
    assert_eq!(list_earnings(&ledger.metering), [75, 25]);
    assert_eq!(apply_update(&mut ledger, 0, &create_update("alice", Some("key"))), Err(MeteringError::UncheckedName));
    let command = MeteringCommand::UpdateAccount(create_update("alice", None));
    assert_eq!(ledger.metering.apply_command(borrow_run_view!(ledger), &command), Err(MeteringError::PlaintextName));

    let account_id = ledger.metering.get_member(&KeyHash::from_api_key("alice")).unwrap();
    let update = Box::new(create_update("alice", None).replace_member(ledger.metering.names[account_id].clone()));
    ledger
        .metering
        .apply_command(
            borrow_run_view!(ledger),
            &MeteringCommand::UpdateSealedAccount { update, has_checked_names: true },
        )
        .unwrap();
    assert_eq!(list_balances(&ledger, 2), [("Alice".into(), 100), ("alice".into(), 200)].into());
}

#[test]
fn statements_cover_one_period_and_are_never_deleted() {
    let mut metering = Metering::default();
    VOLUNTEERS.into_iter().for_each(|identity| metering.add_served_tokens(identity, 0, 7));
    for period in 1..=30 {
        accrue_revenue(&mut metering, 30);
        let excessive_payouts = [(VOLUNTEERS[0], 4), (VOLUNTEERS[1], 10 * period + 1)].into();
        assert!(matches!(metering.record_payouts(&excessive_payouts), Err(MeteringError::ExcessivePayout { .. })));
        metering.record_payouts(&[(VOLUNTEERS[0], 4)].into()).unwrap();
        metering.close_period(period, None).unwrap();
    }
    for period in 1..=30 {
        let statement = metering.create_statement(period).unwrap();
        let row = &statement.volunteers[0];
        assert_eq!((statement.revenue, row.revenue, row.paid_amount), (30, 10, 4));
        assert_eq!((row.opening_unpaid_amount, row.closing_unpaid_amount), (6 * period - 6, 6 * period));
    }
    for period in [0, 32] {
        let expected = MeteringError::UnknownPeriod { period, first_period: 1, open_period: 31 };
        assert_eq!(metering.create_statement(period), Err(expected));
    }
    assert_eq!(
        metering.close_period(29, None),
        Err(MeteringError::OutdatedClosing { unix_time: 29, previous_time: 30 })
    );

    (0..5000).for_each(|index| metering.add_served_tokens(PublicKey(compute_digest("test", &index)), 0, 1));
    (31..34).for_each(|unix_time| metering.close_period(unix_time, None).unwrap());
    let volunteer_counts = [1, 31, 33].map(|period| metering.create_statement(period).unwrap().volunteers.len());
    assert_eq!(volunteer_counts, [3, 5003, 5003]);
}

#[test]
fn closings_omit_unchanged_rows_and_are_encoded_once() {
    let mut ledger = create_ledger();
    (0..2000).for_each(|index| ledger.metering.add_served_tokens(PublicKey(compute_digest("test", &index)), 0, 1));
    ledger.metering.close_period(0, None).unwrap();
    let (byte_count, segment_count) = (ledger.count_bytes(), ledger.to_segments().len());
    let count_uncached_bytes = |ledger: &Ledger| -> usize {
        let pairs = ledger.to_segments().into_iter().zip(ledger.clone().to_segments());
        pairs.filter(|(first, second)| first.as_ptr() != second.as_ptr()).map(|(first, _)| first.len()).sum()
    };
    let uncached_byte_count = count_uncached_bytes(&ledger);
    (1..10).for_each(|unix_time| ledger.metering.close_period(unix_time, None).unwrap());
    assert!(ledger.count_bytes() < byte_count + 1000);
    assert_eq!((count_uncached_bytes(&ledger), ledger.to_segments().len()), (uncached_byte_count, segment_count));
    assert_eq!(ledger.to_bytes(), crate::encoding::encode_versioned(&ledger));
    let decoded: Ledger = crate::encoding::decode_versioned(&ledger.to_bytes()).unwrap();
    assert_eq!(decoded.metering, ledger.metering);
}

proptest! {
    #[test]
    fn earnings_never_shrink_and_match_shares_at_accrual(
        operations in prop::collection::vec((0..3usize, 0..1000u64, 0..1000u64), 1..100),
        work_scale in prop::sample::select(vec![1, 1 << 40]),
        amount_scale in prop::sample::select(vec![1, 1 << 20, 1 << 47]),
    ) {
        let mut metering = Metering::default();
        VOLUNTEERS.into_iter().for_each(|identity| metering.add_served_tokens(identity, 0, 1));
        let (mut previous_earnings, mut expected_earnings) = (vec![0; 3], [0.0; 3]);
        for (index, token_count, amount) in operations {
            metering.add_training_tokens(VOLUNTEERS[index], 0, token_count * work_scale);
            prop_assert_eq!(&list_earnings(&metering), &previous_earnings);
            accrue_revenue(&mut metering, amount * amount_scale);
            let report = metering.create_report();
            for (index, volunteer) in report.volunteers.iter().enumerate() {
                expected_earnings[index] += volunteer.share * (amount * amount_scale) as f64;
                prop_assert!(volunteer.revenue >= previous_earnings[index]);
                let tolerance = 1.05 + expected_earnings[index] * 1e-13;
                prop_assert!((volunteer.revenue as f64 - expected_earnings[index]).abs() < tolerance);
            }
            previous_earnings = list_earnings(&metering);
            prop_assert_eq!(previous_earnings.iter().sum::<u64>() + report.unallocated_revenue, report.revenue);
            prop_assert!(report.unallocated_revenue < 3);
        }
    }
}

#[test]
fn weight_later_credit_by_stage_operations() {
    let mut model =
        ModelConfig { stage_count: 3, vocabulary_size: 16_384, block_layout: BlockLayout::Even, ..Default::default() };
    let mut metering = Metering::default();
    let add_tokens = |metering: &mut Metering| {
        VOLUNTEERS
            .into_iter()
            .zip(0..)
            .for_each(|(identity, index)| metering.add_training_tokens(identity, index, 1000));
        VOLUNTEERS.map(|identity| metering.credits.0[&identity].get_work())
    };
    assert_eq!(add_tokens(&mut metering), [3000; 3]);
    metering.weight_credit_by_operations(&model);
    let [first, middle, last] = add_tokens(&mut metering).map(|work| work - 3000);
    // The head has 2,097,152 weights, a block 200,704, and the embedding is not multiplied.
    assert!(
        (9 * middle..10 * middle).contains(&last) && first.abs_diff(middle) < middle / 10,
        "{first} {middle} {last}"
    );
    assert!((first + middle + last).abs_diff(9000) <= 1);

    model.block_layout = BlockLayout::default();
    assert!(model.get_stage_blocks(0).is_empty());
    assert!((200..250).contains(&stage_costs::StageCosts::new(&model).convert_tokens(0, 1000)));
}

mod treasury {
    use super::*;

    const TREASURER_INDEX: u8 = 9;

    fn execute_founder_action(ledger: &mut Ledger, id: u8, action: FounderAction) -> Result<(), crate::Refusal> {
        let mut proposal = Proposal::new(&ledger.genesis, ProposalTerms { id: [id; 16], expires_at: 0, action });
        (0..2).for_each(|index| proposal.sign(&ledger.genesis, &create_key(index)).unwrap());
        ledger.execute_proposal(&proposal, 0)
    }

    fn create_appointment(ledger: &Ledger, key_quota: u64) -> FounderAction {
        let treasurer = create_key(TREASURER_INDEX).get_public_key();
        let sealer = DelegatedSealer::new(&ledger.genesis, &create_key(0), &treasurer).unwrap();
        FounderAction::AppointTreasurer(Some(TreasurerAppointment { treasurer, key_quota, sealer }.into()))
    }

    fn execute_command(ledger: &mut Ledger, key_index: u8, command: TreasuryCommand) -> Result<(), String> {
        let nonce = std::array::from_fn(|index| compute_digest("test nonce", &command)[index]);
        let proposal = Proposal::create_treasury_command(&ledger.genesis, &create_key(key_index), command, nonce, 0);
        let previous_metering = ledger.metering.clone();
        let result = ledger.execute_proposal(&proposal, 0).map_err(|refusal| refusal.to_string());
        result.inspect_err(|_| assert_eq!(ledger.metering, previous_metering))
    }

    fn create_key_command(ledger: &Ledger, name: &str, api_key: &str) -> TreasuryCommand {
        let key = create_key(TREASURER_INDEX);
        let treasurer = Treasurer::open(&ledger.genesis, &ledger.metering, &key).unwrap();
        treasurer.create_key_command(name, KeyHash::from_api_key(api_key)).unwrap()
    }

    fn add_key(ledger: &mut Ledger, name: &str, api_key: &str) -> Result<(), String> {
        execute_command(ledger, TREASURER_INDEX, create_key_command(ledger, name, api_key))
    }

    #[test]
    fn names_stay_unique_between_the_treasurer_and_every_founder() {
        let mut ledger = create_ledger();
        apply_update(&mut ledger, 1, &create_update("alice", Some("a"))).unwrap();
        let appointment = create_appointment(&ledger, 2);
        execute_founder_action(&mut ledger, 1, appointment).unwrap();
        assert!(add_key(&mut ledger, "alice", "b").unwrap_err().contains("the founders have created"));
        assert_eq!(add_key(&mut ledger, "ALICE", "b"), Err(MeteringError::SimilarName.to_string()));
        add_key(&mut ledger, "bob", "b").unwrap();
        add_key(&mut ledger, "bob", "c").unwrap();
        assert!(add_key(&mut ledger, "carol", "d").unwrap_err().contains("quota"));
        let update = create_update("bob", Some("e"));
        assert_eq!(apply_update(&mut ledger, 2, &update), Err(TreasuryError::TreasurersAccount.into()));
        let name = NameSealer::new(&ledger.genesis, &create_key(2)).seal_name("bob").unwrap();
        let update = Box::new(update.replace_member(name));
        let command = MeteringCommand::UpdateSealedAccount { update, has_checked_names: true };
        ledger.metering.apply_command(borrow_run_view!(ledger), &command).unwrap();
        assert_eq!(list_balances(&ledger, 1), [("alice".into(), 100), ("bob".into(), 100)].into());
    }

    #[test]
    fn only_the_appointed_key_acts_and_only_until_a_founder_is_replaced() {
        let mut ledger = create_ledger();
        let appointment = create_appointment(&ledger, 5);
        execute_founder_action(&mut ledger, 1, appointment.clone()).unwrap();
        let command = create_key_command(&ledger, "bob", "b");
        assert!(execute_command(&mut ledger, 0, command.clone()).unwrap_err().contains("is not the treasurer"));
        let TreasuryCommand::AddKey { name, key_hash, .. } = command.clone() else { unreachable!() };
        let oversized_command = TreasuryCommand::AddKey { name, key_hash, label: vec![0; 1000].into() };
        assert!(execute_command(&mut ledger, TREASURER_INDEX, oversized_command).unwrap_err().contains("malformed"));

        let [old_key, new_key] = [2, 3].map(|index| create_key(index).get_public_key());
        execute_founder_action(&mut ledger, 2, FounderAction::ReplaceFounder { old_key, new_key }).unwrap();
        assert!(execute_command(&mut ledger, TREASURER_INDEX, command).unwrap_err().contains("is not the treasurer"));
        assert!(
            execute_founder_action(&mut ledger, 3, appointment).unwrap_err().to_string().contains("earlier founders")
        );
        let appointment = create_appointment(&ledger, 5);
        execute_founder_action(&mut ledger, 4, appointment).unwrap();
        add_key(&mut ledger, "bob", "b").unwrap();
        assert_eq!(list_balances(&ledger, 3), [("bob".into(), 0)].into());
    }

    /// Replaces founder 2 as `propose replace-founder` does, and reseals every name.
    fn replace_founder_and_reseal(ledger: &mut Ledger, id: u8, old_index: u8, new_index: u8) {
        let names =
            ledger.metering.names.values().map(|it| (it.clone(), it.decrypt_name(&ledger.genesis, &create_key(0))));
        let names = Vec::from_iter(names);
        let [old_key, new_key] = [old_index, new_index].map(|index| create_key(index).get_public_key());
        execute_founder_action(ledger, id, FounderAction::ReplaceFounderAndNameKeys { old_key, new_key }).unwrap();
        let sealer = NameSealer::new(&ledger.genesis, &create_key(1));
        let pairs = names.into_iter().map(|(old_name, text)| (old_name, sealer.seal_name(&text.unwrap()).unwrap()));
        let action = FounderAction::ResealNames(pairs.collect());
        execute_founder_action(ledger, id + 1, action).unwrap();
    }

    /// A founder learns the keys of every author whose name it decrypts, and a treasurer those of founder 0.
    fn can_test_name(earlier: &Ledger, ledger: &Ledger, name: &str) -> bool {
        let mut sealers = (0..2).map(|index| NameSealer::new(&earlier.genesis, &create_key(index)));
        sealers.any(|sealer| ledger.metering.find_account_id(&sealer.seal_name(name).unwrap()).is_some())
    }

    #[test]
    fn keys_from_before_a_founders_replacement_test_no_later_name() {
        let mut ledger = create_ledger();
        for (id, old_index, name) in [(10, 2, "bob"), (20, 3, "carol"), (30, 4, "dave")] {
            let earlier = ledger.clone();
            replace_founder_and_reseal(&mut ledger, id, old_index, old_index + 1);
            apply_update(&mut ledger, 0, &create_update(name, Some(name))).unwrap();
            assert!(can_test_name(&ledger, &ledger, name) && !can_test_name(&earlier, &ledger, name), "{name}");
        }
        assert_eq!(list_balances(&ledger, 5).len(), 3);
        let decoded = Ledger::from_bytes(&ledger.to_bytes()).unwrap();
        assert!(can_test_name(&decoded, &decoded, "dave"));
    }

    #[test]
    fn stored_replacement_of_an_earlier_release_keeps_the_keys() {
        let (earlier, mut ledger) = (create_ledger(), create_ledger());
        let [old_key, new_key] = [2, 3].map(|index| create_key(index).get_public_key());
        execute_founder_action(&mut ledger, 1, FounderAction::ReplaceFounder { old_key, new_key }).unwrap();
        apply_update(&mut ledger, 0, &create_update("bob", Some("b"))).unwrap();
        assert!(can_test_name(&earlier, &ledger, "bob"));
    }

    #[test]
    fn deposit_from_before_a_renewal_of_the_keys_reaches_its_account_once() {
        let mut ledger = create_ledger();
        apply_update(&mut ledger, 0, &create_update("alice", Some("a"))).unwrap();
        let create_deposit = |ledger: &Ledger| {
            let name = NameSealer::new(&ledger.genesis, &create_key(0)).seal_name("alice").unwrap();
            let update = Box::new(create_update("alice", None).replace_member(name));
            FounderAction::Metering(MeteringCommand::UpdateSealedAccount { update, has_checked_names: false })
        };
        let old_deposit = create_deposit(&ledger);
        for (id, old_index) in [(10, 2), (20, 3)] {
            replace_founder_and_reseal(&mut ledger, id, old_index, old_index + 1);
            if id == 10 {
                execute_founder_action(&mut ledger, 1, old_deposit.clone()).unwrap();
            }
            for action in [old_deposit.clone(), create_deposit(&ledger)] {
                let terms = ProposalTerms { id: [1; 16], expires_at: 0, action: action.clone() };
                assert!(!ledger.has_executed_other_action(&Proposal::new(&ledger.genesis, terms)), "id={id}");
                let _ = execute_founder_action(&mut ledger, 1, action);
            }
            assert_eq!(list_balances(&ledger, 1), [("alice".into(), 200)].into());
        }
    }

    #[test]
    #[should_panic(expected = "known issue: only the replacement of a founder renews the keys of the tags")]
    fn known_issue_removed_treasurer_cannot_test_later_names() {
        let mut ledger = create_ledger();
        let (appointment, key) = (create_appointment(&ledger, 1), create_key(TREASURER_INDEX));
        execute_founder_action(&mut ledger, 1, appointment).unwrap();
        let FounderAction::AppointTreasurer(Some(appointment)) = create_appointment(&ledger, 1) else { unreachable!() };
        execute_founder_action(&mut ledger, 2, FounderAction::AppointTreasurer(None)).unwrap();
        apply_update(&mut ledger, 1, &create_update("alice", Some("a"))).unwrap();
        let guess = appointment.sealer.open_sealer(&ledger.genesis, &key).unwrap().seal_name("alice").unwrap();
        assert_eq!(
            ledger.metering.find_account_id(&guess),
            None,
            "known issue: only the replacement of a founder renews the keys of the tags"
        );
    }

    /// Executes a deposit, replaces `replacement_count` founders, and returns the ledger with that deposit.
    fn replace_founders_after_deposit(replacement_count: u8) -> (Ledger, Proposal) {
        let mut ledger = create_ledger();
        apply_update(&mut ledger, 0, &create_update("alice", Some("a"))).unwrap();
        let proposal = create_deposit_proposal(&ledger);
        execute_founder_action(&mut ledger, 1, proposal.terms.action.clone()).unwrap();
        (0..replacement_count).for_each(|it| replace_founder_and_reseal(&mut ledger, 10 + 2 * it, 2 + it, 3 + it));
        (ledger, proposal)
    }

    fn create_deposit_proposal(ledger: &Ledger) -> Proposal {
        let name = NameSealer::new(&ledger.genesis, &create_key(0)).seal_name("alice").unwrap();
        let update = Box::new(create_update("alice", None).replace_member(name));
        let action = FounderAction::Metering(MeteringCommand::UpdateSealedAccount { update, has_checked_names: false });
        Proposal::new(&ledger.genesis, ProposalTerms { id: [1; 16], expires_at: 0, action })
    }

    /// The conditions under which `submit` reports that `proposal` was already executed.
    fn is_recognized(ledger: &Ledger, proposal: &Proposal) -> bool {
        assert!(ledger.has_executed_proposal(proposal) && !ledger.has_executed_other_action(proposal));
        !ledger.has_unresolved_account(proposal)
    }

    #[test]
    #[should_panic(expected = "known issue: an account keeps only one previous name")]
    fn known_issue_deposit_is_recognized_after_two_replacements() {
        let [after_one, after_two] = [1, 2].map(replace_founders_after_deposit).map(|it| is_recognized(&it.0, &it.1));
        assert!(after_one);
        assert!(after_two, "known issue: an account keeps only one previous name");
    }

    #[test]
    #[should_panic(expected = "known issue: a name with renewed keys matches no stored name")]
    fn known_issue_deposit_is_recognized_before_the_names_are_resealed() {
        let (mut ledger, _) = replace_founders_after_deposit(0);
        let [old_key, new_key] = [2, 3].map(|index| create_key(index).get_public_key());
        execute_founder_action(&mut ledger, 2, FounderAction::ReplaceFounderAndNameKeys { old_key, new_key }).unwrap();
        let repetition = create_deposit_proposal(&ledger);
        assert!(is_recognized(&ledger, &repetition), "known issue: a name with renewed keys matches no stored name");
    }

    #[test]
    #[should_panic(expected = "known issue: an account with a history is never reclaimed")]
    fn known_issue_spent_accounts_without_keys_leave_room_for_a_new_one() {
        let mut ledger = create_ledger();
        let appointment = create_appointment(&ledger, 9);
        execute_founder_action(&mut ledger, 1, appointment).unwrap();
        add_key(&mut ledger, "spent", "spent").unwrap();
        execute_command(&mut ledger, TREASURER_INDEX, TreasuryCommand::RevokeKey(KeyHash::from_api_key("spent")))
            .unwrap();
        let accounts = &mut ledger.metering.accounts;
        accounts.extend((1..registry::MAX_ACCOUNT_COUNT).map(|index| (index.to_string(), Account::default())));
        accounts.values_mut().for_each(|account| (account.request_count, account.charged_amount) = (1, 5));
        ledger.metering.close_period(1, None).unwrap();
        let result = apply_update(&mut ledger, 0, &create_update("alice", Some("a")));
        assert_ne!(
            result,
            Err(MeteringError::CapacityExceeded),
            "known issue: an account with a history is never reclaimed"
        );
        result.unwrap();
    }

    #[test]
    fn full_ledger_reclaims_only_a_treasurers_accounts_without_keys_and_history() {
        let mut ledger = create_ledger();
        let appointment = create_appointment(&ledger, 9);
        execute_founder_action(&mut ledger, 1, appointment).unwrap();
        let [_, funded_id, closed_id, _] = ["keyed", "funded", "closed", "unused"].map(|name| {
            add_key(&mut ledger, name, name).unwrap();
            ledger.metering.get_member(&KeyHash::from_api_key(name)).unwrap().to_owned()
        });
        ledger.metering.add_deposit(&closed_id, 5).unwrap();
        ledger.metering.close_period(1, None).unwrap();
        ledger.metering.accounts.get_mut(&closed_id).unwrap().balance = 0;
        ledger.metering.add_deposit(&funded_id, 5).unwrap();
        for name in ["funded", "closed", "unused"] {
            execute_command(&mut ledger, TREASURER_INDEX, TreasuryCommand::RevokeKey(KeyHash::from_api_key(name)))
                .unwrap();
        }
        let filler_ids = (4..registry::MAX_ACCOUNT_COUNT).map(|index| (index.to_string(), Account::default()));
        ledger.metering.accounts.extend(filler_ids);

        assert!(add_key(&mut ledger, "duplicate", "keyed").is_err());
        apply_update(&mut ledger, 0, &create_update("alice", Some("a"))).unwrap();
        assert_eq!(
            apply_update(&mut ledger, 0, &create_update("bob", Some("b"))),
            Err(MeteringError::CapacityExceeded)
        );
        let names =
            ledger.metering.names.values().map(|name| name.decrypt_name(&ledger.genesis, &create_key(0)).unwrap());
        assert_eq!(
            std::collections::BTreeSet::from_iter(names),
            ["alice", "closed", "funded", "keyed"].map(String::from).into()
        );
        assert_eq!(ledger.metering.accounts.len(), registry::MAX_ACCOUNT_COUNT);
    }
}
