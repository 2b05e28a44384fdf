//! Charges that arrive after the eviction of their gateway, or of their retry's receipt.

use super::*;
use crate::admission::AdmissionStatus;
use crate::metering::{AccountUpdate, Idempotency, KeyHash, LaterChoice, ReservationRequest, TokenCounts};
use crate::serving::{FinalCharges, Settlement};

const LATE_GATEWAY: MemberId = MemberId(0);
const RETRY_GATEWAY: MemberId = MemberId(1);

#[derive(Clone, Copy, Debug)]
enum LeaseState {
    Held,
    Expired,
    Replaced,
}

fn create_request(key_index: u32) -> ReservationRequest {
    ReservationRequest {
        checkpoint: None,
        cached_position: None,
        key_hash: KeyHash::from_api_key("alice"),
        limit: TokenCounts { prompt: 10, completion: 50 },
        idempotency: Some(Idempotency::new(&KeyHash::from_api_key(&key_index.to_string()).0, b"body")),
        later_choice: None,
    }
}

fn create_settlements(completion_tokens: u64) -> Vec<Settlement> {
    vec![Settlement {
        cached_tokens: 0,
        request_id: 0,
        completion_tokens: Some(completion_tokens),
        route: Vec::new(),
        has_stopped: false,
    }]
}

impl TestRun {
    fn count_charged_tokens(&self) -> u64 {
        self.ledger.metering.find_account(&KeyHash::from_api_key("alice")).unwrap().usage.get_total()
    }

    fn set_lease_state(&mut self, state: LeaseState) {
        match state {
            LeaseState::Held => {}
            LeaseState::Expired => {
                let number = self.ledger.serving.leases[&LATE_GATEWAY].next_number;
                self.apply_command(Command::Lease(LeaseCommand { gateway: LATE_GATEWAY, number, update: None }))
                    .unwrap();
            }
            LeaseState::Replaced => {
                self.ledger.members.get_mut(&LATE_GATEWAY).unwrap().incarnation = 1;
                self.update_lease(LATE_GATEWAY, LeaseUpdate { incarnation: 1, ..LeaseUpdate::default() });
            }
        }
    }

    /// Charges other requests until `request` has no receipt.
    fn evict_receipt(&mut self, request: &ReservationRequest) {
        let (metering, mut key_index) = (&mut self.ledger.metering, 2);
        while metering.get_charged_step(request).is_some() {
            let reservation = metering.reserve_tokens(&create_request(key_index), None).unwrap();
            metering.settle_reservation(reservation, Some(1));
            key_index += 1;
        }
    }
}

fn create_funded_run(request: &ReservationRequest) -> TestRun {
    let mut run = TestRun::new(3);
    let account = AccountUpdate {
        member: "alice".into(),
        new_key: Some(request.key_hash),
        deposit: 1 << 30,
        ..Default::default()
    };
    run.ledger.metering.update_account(&account).unwrap();
    run
}

/// Returns the tokens that an attempt with `completion_tokens` pays after its retry has paid for 20. `states` are those
/// of its lease before and after that retry.
fn compute_late_charge(request: &ReservationRequest, states: [LeaseState; 2], completion_tokens: u64) -> u64 {
    let mut run = create_funded_run(request);
    let update = LeaseUpdate { reservations: vec![(0, request.clone())], ..LeaseUpdate::default() };
    run.update_lease(LATE_GATEWAY, update.clone());
    run.set_lease_state(states[0]);
    run.update_lease(RETRY_GATEWAY, update);
    run.update_lease(RETRY_GATEWAY, LeaseUpdate { settlements: create_settlements(20), ..LeaseUpdate::default() });
    assert_eq!(run.count_charged_tokens(), 30);
    run.set_lease_state(states[1]);
    run.evict_receipt(request);
    let previous_tokens = run.count_charged_tokens();
    let charges =
        FinalCharges::new(&run.ledger, LATE_GATEWAY, 0, create_settlements(completion_tokens), &create_key(0));
    run.apply_command(Command::SettleFinalCharges(charges)).unwrap();
    run.count_charged_tokens() - previous_tokens
}

#[test]
fn late_charge_deducts_a_retry_whose_receipt_is_evicted() {
    use LeaseState::{Expired, Held, Replaced};
    let choice = LaterChoice { first_choice: create_request(1).idempotency.unwrap(), index: 1 };
    for states in [[Held, Replaced], [Replaced, Replaced], [Held, Expired], [Expired, Replaced], [Held, Held]] {
        for (later_choice, completion_tokens, expected_tokens) in [(None, 5, 0), (None, 23, 3), (Some(choice), 23, 3)] {
            let request = ReservationRequest { later_choice, ..create_request(0) };
            let charged_tokens = compute_late_charge(&request, states, completion_tokens);
            assert_eq!(charged_tokens, expected_tokens, "states={states:?} later_choice={later_choice:?}");
        }
    }
}

#[test]
fn request_that_is_reserved_again_after_an_eviction_is_charged_once() {
    let request = ReservationRequest { idempotency: None, ..create_request(0) };
    let update = LeaseUpdate { reservations: vec![(0, request.clone())], ..LeaseUpdate::default() };
    let set_status =
        |run: &mut TestRun, status| run.ledger.admission.records.get_mut(&LATE_GATEWAY).unwrap().status = status;
    for settles_by_update in [true, false] {
        let mut run = create_funded_run(&request);
        run.update_lease(LATE_GATEWAY, update.clone());
        set_status(&mut run, AdmissionStatus::Inactive);
        run.set_lease_state(LeaseState::Expired);
        assert!(run.ledger.serving.leases[&LATE_GATEWAY].has_replaced_reservation(0, 0));
        set_status(&mut run, AdmissionStatus::Active);
        run.update_lease(LATE_GATEWAY, update.clone());

        if settles_by_update {
            let settlements = create_settlements(20);
            run.update_lease(LATE_GATEWAY, LeaseUpdate { settlements, ..LeaseUpdate::default() });
        }
        // A peer proposes its copy of the charge.
        let charges = FinalCharges::new(&run.ledger, LATE_GATEWAY, 0, create_settlements(20), &create_key(0));
        run.apply_command(Command::SettleFinalCharges(charges)).unwrap();
        assert_eq!(run.count_charged_tokens(), 30, "settles_by_update={settles_by_update}");
    }
}
