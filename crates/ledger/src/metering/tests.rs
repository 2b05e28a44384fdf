use proptest::prelude::*;

use super::charge::MAX_RECEIPT_COUNT;
use super::*;
use crate::identity::PublicKey;
use crate::version::Position;

/// Creates an account whose API key equals its name.
fn add_account(metering: &mut Metering, member: &str, deposit: u64, token_quota: Option<u64>) {
    let new_key = Some(KeyHash::from_api_key(member));
    let update =
        AccountUpdate { member: member.into(), new_key, deposit, token_quota: Some(token_quota), revoke_keys: false };
    metering.update_account(&update).unwrap();
}

fn create_metering(deposit: u64, token_quota: Option<u64>) -> Metering {
    let mut metering = Metering::default();
    add_account(&mut metering, "alice", deposit, token_quota);
    metering
}

fn create_request(member: &str, prompt: u64, completion: u64, idempotency_key: Option<&str>) -> ReservationRequest {
    ReservationRequest {
        checkpoint: None,
        cached_position: None,
        key_hash: KeyHash::from_api_key(member),
        limit: TokenCounts { prompt, completion },
        idempotency: idempotency_key.map(|key| Idempotency::new(&KeyHash::from_api_key(key).0, &prompt.to_le_bytes())),
        later_choice: None,
    }
}

impl Metering {
    /// Reserves while `step` is the newest version and step 0 is pinned.
    fn reserve_at_step(&mut self, step: u64, request: &ReservationRequest) -> Result<Reservation, MeteringError> {
        let [pinned, newest] = [0, step].map(|step| Position { step, epoch: 0 });
        self.reserve_tokens(
            request,
            Some(&AvailableVersions { newest, pinned: [pinned].into(), allows_step_change: true }),
        )
    }
}

fn charge_request(metering: &mut Metering, request: &ReservationRequest, completion_tokens: Option<u64>) -> u64 {
    let reservation = metering.reserve_at_step(0, request).unwrap();
    metering.settle_reservation(reservation, completion_tokens)
}

#[test]
fn charge_actual_tokens_at_reserved_prices() {
    let mut metering = create_metering(1000, None);
    let reservation = metering.reserve_at_step(0, &create_request("alice", 10, 50, None)).unwrap();
    metering.prices = Prices { prompt: 100, completion: 100 };
    metering.settle_reservation(reservation, Some(5));
    let usage = &metering.create_report().members[0];
    assert_eq!((usage.request_count, usage.prompt_tokens, usage.completion_tokens), (1, 10, 5));
    assert_eq!((usage.charged_amount, usage.balance, usage.reserved_tokens), (30, 970, 0));
}

#[test]
fn leave_state_unchanged_after_refusal_or_failure() {
    let mut metering = create_metering(100, Some(40));
    let before = metering.clone();
    let mut reserve = |member, completion| metering.reserve_at_step(0, &create_request(member, 10, completion, None));
    assert_eq!(reserve("bob", 1), Err(MeteringError::UnknownKey));
    assert_eq!(reserve("alice", 31), Err(MeteringError::QuotaExceeded { required_tokens: 41, available_tokens: 40 }));
    let expected = MeteringError::InsufficientBalance { required_amount: 130, available_amount: 100 };
    assert_eq!(reserve("alice", 30), Err(expected));
    charge_request(&mut metering, &create_request("alice", 10, 10, Some("a")), None);
    assert_eq!(metering, before);
}

#[test]
fn charge_retries_for_longest_completion_only() {
    let mut metering = create_metering(1000, Some(30));
    let request = create_request("alice", 10, 20, Some("a"));
    let charges = [3, 20, 20, 7].map(|completion| charge_request(&mut metering, &request, Some(completion)));
    assert_eq!(charges, [13, 17, 0, 0]);
    assert_eq!(metering.create_report().members[0].request_count, 1);
    let other_request = create_request("alice", 11, 20, Some("a"));
    assert_eq!(metering.reserve_at_step(0, &other_request), Err(MeteringError::IdempotencyKeyReused));
}

#[test]
fn replay_concurrent_requests_under_one_key_by_version_1_rules() {
    let mut metering = create_metering(1000, None);
    let reservations =
        [10, 10, 11].map(|prompt| metering.reserve_tokens(&create_request("alice", prompt, 5, Some("a")), None));
    let charges = reservations.map(|reservation| metering.settle_reservation(reservation.unwrap(), Some(5)));
    assert_eq!(charges, [15, 0, 16]);
}

#[test]
fn retry_that_another_step_answers_needs_funds_but_is_not_charged_again() {
    let mut metering = create_metering(60, None);
    let request = create_request("alice", 10, 5, Some("a"));
    let charges = [1, 1, 2, 2].map(|step| {
        let reservation = metering.reserve_at_step(step, &request).unwrap();
        metering.settle_reservation(reservation, Some(5))
    });
    assert_eq!(charges, [15, 0, 0, 0]);
    charge_request(&mut metering, &create_request("alice", 10, 5, None), Some(5));
    let expected = MeteringError::InsufficientBalance { required_amount: 30, available_amount: 0 };
    assert_eq!(metering.reserve_at_step(3, &request), Err(expected));
}

#[test]
fn share_step_and_hold_between_concurrent_attempts() {
    let mut metering = create_metering(30, None);
    let request = create_request("alice", 10, 5, Some("a"));
    let [first, second, third] = [0, 1, 2].map(|step| metering.reserve_at_step(step, &request).unwrap());
    assert_eq!(third.position, first.position);
    let mut reserve = |prompt, key| metering.reserve_at_step(2, &create_request("alice", prompt, 5, Some(key)));
    assert_eq!(reserve(9, "a"), Err(MeteringError::IdempotencyKeyReused));
    assert_eq!(reserve(9, "b"), Err(MeteringError::FundsReserved { reserved_amount: 30, reserved_tokens: 15 }));
    assert_eq!(metering.settle_reservation(second, Some(2)), 12);
    assert_eq!(metering.settle_reservation(first, None), 0);
    assert_eq!(metering.accounts["alice"].reserved_amount, 12);
    assert_eq!(metering.settle_reservation(third, Some(5)), 3);
    let account = &metering.accounts["alice"];
    assert_eq!((account.balance, account.reserved_amount, account.shared_holds.len()), (0, 0, 0));
}

#[test]
fn bound_attempts_that_keep_old_version_pinned() {
    let mut metering = create_metering(30, None);
    let request = create_request("alice", 10, 5, Some("a"));
    let error = (0..100).find_map(|step| metering.reserve_at_step(step, &request).err());
    assert_eq!(error, Some(MeteringError::AttemptInProgress { step: 0 }));
}

#[test]
fn evict_receipts_of_busiest_member() {
    let mut metering = create_metering(1000, None);
    add_account(&mut metering, "bob", u64::MAX, None);
    let request = create_request("alice", 1, 1, Some("a"));
    charge_request(&mut metering, &request, Some(1));
    for index in 0..MAX_RECEIPT_COUNT + 10 {
        charge_request(&mut metering, &create_request("bob", 1, 1, Some(&index.to_string())), Some(1));
    }
    assert_eq!(metering.accounts["bob"].receipts.get_count(), MAX_RECEIPT_COUNT - 1);
    assert_eq!(charge_request(&mut metering, &request, Some(1)), 0);
}

/// Returns a choice of the request with `key`, whose prompt has `prompt` tokens.
fn create_choice(key: &str, prompt: u64, index: u8) -> ReservationRequest {
    let first = create_request("alice", prompt, 500, Some(key));
    let later_choice = first.idempotency.map(|first_choice| LaterChoice { first_choice, index });
    let later =
        ReservationRequest { later_choice, ..create_request("alice", prompt, 500, Some(&format!("{key}/{index}"))) };
    if index == 0 { first } else { later }
}

#[test]
fn count_all_choices_of_a_request_as_one_key() {
    let mut metering = create_metering(u64::MAX, None);
    let charge_choices = |metering: &mut Metering, key: &str, completion_tokens| {
        let charge_choice = |index| charge_request(metering, &create_choice(key, 1, index), Some(completion_tokens));
        (0..3).rev().map(charge_choice).sum::<u64>()
    };
    (0..MAX_RECEIPT_COUNT).for_each(|index| assert_eq!(charge_choices(&mut metering, &index.to_string(), 1), 6));
    assert_eq!([1, 3, 2].map(|completion_tokens| charge_choices(&mut metering, "0", completion_tokens)), [0, 6, 0]);
    assert_eq!(["new", "0"].map(|key| charge_choices(&mut metering, key, 1)), [6, 6]);
    assert_eq!(metering.accounts["alice"].receipts.get_count(), MAX_RECEIPT_COUNT);
}

#[test]
fn charge_later_choices_once_when_an_earlier_step_answers() {
    let mut metering = create_metering(u64::MAX, None);
    let charges = [51, 40, 40].map(|step| {
        let reservation = metering.reserve_at_step(step, &create_choice("a", 10, 1)).unwrap();
        metering.settle_reservation(reservation, Some(5))
    });
    assert_eq!(charges, [15, 0, 0]);
}

#[test]
fn keep_the_receipt_of_a_choice_when_another_settles_at_an_earlier_step() {
    let mut metering = create_metering(u64::MAX, None);
    let charges = [(1, 1), (2, 1), (1, 2), (2, 1)].map(|(step, index)| {
        let reservation = metering.reserve_at_step(step, &create_choice("a", 10, index)).unwrap();
        metering.settle_reservation(reservation, Some(5))
    });
    assert_eq!(charges, [15, 0, 15, 0]);
}

#[test]
fn bind_later_choice_to_its_request_and_step() {
    let mut metering = create_metering(u64::MAX, None);
    let charges = [(1, 2), (1, 2), (1, 1), (1, 0), (2, 2), (2, 1), (2, 2)].map(|(step, index)| {
        let reservation = metering.reserve_at_step(step, &create_choice("a", 10, index)).unwrap();
        let other_choices = [0, 1].map(|index| create_choice("a", 11, index));
        let charge = metering.settle_reservation(reservation, Some(5));
        for choice in other_choices {
            assert_eq!(metering.reserve_at_step(step, &choice), Err(MeteringError::IdempotencyKeyReused));
        }
        charge
    });
    assert_eq!(charges, [15, 0, 15, 15, 0, 0, 0]);
}

#[test]
fn accept_receipt_that_later_choice_got_before_safety_rules() {
    let mut metering = create_metering(u64::MAX, None);
    let choice = create_choice("a", 10, 1);
    assert_eq!(
        charge_request(&mut metering, &ReservationRequest { later_choice: None, ..choice.clone() }, Some(5)),
        15
    );
    assert_eq!([7, 7].map(|count| charge_request(&mut metering, &choice, Some(count))), [2, 0]);
}

#[test]
fn keep_receipts_across_a_rollback() {
    let mut metering = create_metering(u64::MAX, None);
    let requests = [create_choice("a", 10, 0), create_choice("a", 10, 1), create_choice("b", 10, 0)];
    requests[..2].iter().for_each(|request| assert_eq!(charge_request(&mut metering, request, Some(5)), 15));
    let unsettled = metering.reserve_at_step(0, &requests[2]).unwrap();
    metering.record_rollback();
    assert_eq!(metering.settle_reservation(unsettled, Some(5)), 15);
    for request in &requests {
        assert_eq!([5, 6].map(|count| charge_request(&mut metering, request, Some(count))), [0, 1]);
    }
}

#[test]
fn charge_once_for_bounded_number_of_steps_and_rollbacks() {
    let mut metering = create_metering(u64::MAX, None);
    for request in [2, 0, 1].map(|index| create_choice("a", 10, index)) {
        let attempts = [(1, 3), (2, 5), (2, 5), (3, 4), (1, 5), (4, 5), (5, 5), (6, 5), (6, 6)];
        let charges = attempts.map(|(step, completion_tokens)| {
            if completion_tokens == 6 {
                metering.record_rollback();
            }
            let reservation = metering.reserve_at_step(step, &request).unwrap();
            let expected = reservation.count_chargeable_tokens(completion_tokens);
            assert_eq!(metering.settle_reservation(reservation, Some(completion_tokens)), expected);
            expected
        });
        assert_eq!(charges, [13, 2, 0, 0, 0, 0, 0, 0, 1]);
        assert_eq!(metering.reserve_at_step(7, &request), Err(MeteringError::RetryLimitExceeded));
        let reservation = metering.reserve_at_step(6, &request).unwrap();
        assert_eq!(metering.settle_reservation(reservation, Some(6)), 0);
    }
    let account = &metering.accounts["alice"];
    assert_eq!((account.request_count, account.reserved_tokens), (3, 0));
}

#[test]
fn revoke_keys_and_reject_invalid_updates() {
    let mut metering = create_metering(10, None);
    let key_hash = KeyHash::from_api_key("alice");
    let mut apply = |member: &str, new_key, revoke_keys| {
        let update = AccountUpdate { member: member.into(), new_key, revoke_keys, ..Default::default() };
        metering.update_account(&update)
    };
    assert_eq!(apply("bob", Some(key_hash), false), Err(MeteringError::DuplicateKey("alice".into())));
    assert_eq!(apply("a\nb", None, false), Err(MeteringError::InvalidMemberName("a\nb".into())));
    assert_eq!(apply("alice", None, true), Ok(()));
    assert_eq!(metering.get_member(&key_hash), Err(MeteringError::UnknownKey));
}

#[test]
fn divide_revenue_by_weighted_work() {
    let mut metering = create_metering(1000, None);
    charge_request(&mut metering, &create_request("alice", 20, 20, None), Some(20));
    metering.add_training_tokens(PublicKey([1; 32]), 0, 10);
    metering.add_served_tokens(PublicKey([2; 32]), 0, 10);
    metering.allocate_revenue();
    let shares: Vec<_> = metering.create_report().volunteers.iter().map(|row| (row.share, row.revenue)).collect();
    assert_eq!(shares, [(0.75, 75), (0.25, 25)]);
}

proptest! {
    #[test]
    fn never_exceed_quota_or_balance(
        operations in prop::collection::vec((1..4u64, 1..20u64, prop::option::of("[ab]"), prop::option::of(0..30u64), 0..8usize, 0..3u64), 0..60),
        deposit in 0..600u64,
    ) {
        let mut metering = create_metering(deposit, Some(120));
        let mut reservations = Vec::new();
        for (prompt, limit, key, completion, settled_index, step) in operations {
            reservations.extend(metering.reserve_at_step(step, &create_request("alice", prompt, limit, key.as_deref())));
            if let Some(reservation) = reservations.get_mut(step as usize) {
                match settled_index % 3 {
                    0 => metering.reduce_reservation(reservation, limit / 2),
                    1 => metering.extend_reservation(reservation, 2 * limit),
                    _ => {}
                }
            }
            metering.trim_shared_holds(reservations.iter());
            if settled_index < reservations.len() {
                metering.settle_reservation(reservations.swap_remove(settled_index), completion);
            }
            let account = &metering.accounts["alice"];
            prop_assert!(account.usage.get_total() + account.reserved_tokens <= 120);
            prop_assert!(account.reserved_amount <= account.balance);
            prop_assert_eq!(account.balance + Prices::default().compute_cost(account.usage), deposit);
        }
    }
}

#[test]
fn charge_free_funds_for_a_retry_that_exceeds_its_stopped_answer() {
    let first_choice = create_request("alice", 10, 50, Some("first")).idempotency.unwrap();
    for later_choice in [None, Some(LaterChoice { first_choice, index: 1 })] {
        let mut metering = create_metering(1000, Some(60));
        let request = ReservationRequest { later_choice, ..create_request("alice", 10, 50, Some("key")) };
        let reservation = metering.reserve_at_step(0, &request).unwrap();
        metering.settle_reservation(reservation.clone(), Some(5));
        metering.record_stop(&reservation, 5);
        charge_request(&mut metering, &create_request("alice", 10, 32, None), Some(32));
        for (completion_tokens, expected_count) in [(5, 0), (20, 3)] {
            let retry = metering.reserve_at_step(0, &request).unwrap();
            assert_eq!(metering.settle_reservation(retry, Some(completion_tokens)), expected_count);
        }
        let expected = MeteringError::QuotaExceeded { required_tokens: 42, available_tokens: 0 };
        assert_eq!(metering.reserve_at_step(0, &request), Err(expected));
    }
}

#[test]
fn published_model_accepts_a_receipt_without_its_timeline_id() {
    for index in [0, 1] {
        let mut metering = create_metering(2010, None);
        let released_request = create_choice("a", 10, index);
        assert_eq!(charge_request(&mut metering, &released_request, Some(500)), 510);
        let request =
            |epoch| ReservationRequest { checkpoint: Some(Position { step: 0, epoch }), ..released_request.clone() };
        assert_eq!(charge_request(&mut metering, &request(3), Some(500)), 0);
        let expected = MeteringError::InsufficientBalance { required_amount: 2010, available_amount: 0 };
        assert_eq!(metering.reserve_at_step(0, &request(4)), Err(expected));
    }
}

#[test]
fn bound_the_steps_of_overlapping_attempts() {
    let (mut metering, request) = (create_metering(30, None), create_request("alice", 10, 5, Some("a")));
    let reserve = |step| {
        let newest = Position { step, epoch: 0 };
        let versions = AvailableVersions { newest, pinned: Default::default(), allows_step_change: true };
        metering.reserve_tokens(&request, Some(&versions)).ok()
    };
    let reservations = Vec::from_iter((1..20).map_while(reserve));
    assert_eq!(Vec::from_iter(reservations.iter().map(|it| it.position.unwrap().step)), [1, 2, 3, 4, 5, 6, 7, 8]);
    let charges = reservations.into_iter().map(|reservation| metering.settle_reservation(reservation, Some(5)));
    assert_eq!(charges.sum::<u64>(), 15);
    assert_eq!(metering.reserve_at_step(9, &request), Err(MeteringError::RetryLimitExceeded));
}

proptest! {
    /// Each answer is cached in part, and charged after the release of its reservation.
    #[test]
    fn late_charges_exceed_no_funds_and_are_finally_exact(
        answers in prop::collection::vec((1..30u64, 0..30u64, 1..20u64, 1..4u64, 0..40u64), 1..12),
        (mut deposit, token_quota) in (200..400u64, 50..200u64),
    ) {
        let mut metering = create_metering(deposit, Some(token_quota));
        let (mut reservations, mut expected_tokens, mut expected_amount) = (Vec::new(), 0, 0);
        for (index, &(prompt, cached_tokens, completion, price, _)) in answers.iter().enumerate() {
            metering.prices = Prices { prompt: price, completion: 4 };
            let request = create_request("alice", prompt, completion, Some(&index.to_string()));
            let mut reservation = metering.reserve_at_step(0, &request).unwrap();
            metering.settle_reservation(reservation.clone(), None);
            reservation.cached_tokens = cached_tokens.min(prompt);
            expected_tokens += prompt + completion;
            expected_amount += metering.prices.compute_cost(request.limit) - metering.prices.compute_cache_discount(reservation.cached_tokens);
            reservations.push((reservation, request));
        }
        for ((reservation, request), (.., added_amount)) in reservations.iter().zip(&answers) {
            metering.charge_released_reservation(reservation.clone(), request.limit.completion, true);
            prop_assert_eq!(charge_request(&mut metering, request, Some(request.limit.completion)), 0);
            metering.add_deposit("alice", *added_amount).unwrap();
            deposit += added_amount;
            metering.collect_debts();
            let account = &metering.accounts["alice"];
            prop_assert!(account.usage.get_total() <= token_quota && account.balance + account.charged_amount == deposit);
        }
        metering.update_account(&AccountUpdate { member: "alice".into(), deposit: 1 << 20, token_quota: Some(None), ..Default::default() }).unwrap();
        metering.collect_debts();
        let account = &metering.accounts["alice"];
        prop_assert_eq!((account.usage.get_total(), account.charged_amount), (expected_tokens, expected_amount));
        prop_assert!(metering.debts.is_empty());
    }
}
