use proptest::prelude::*;
use serde_json::json;
use shapeshift_model::ModelConfig;

use super::*;
use crate::encoding::encode_versioned;
use crate::genesis::Contact;
use crate::metering::stage_costs::StageCosts;
use crate::{Command, Genesis, GenesisContents, RunConfig};

const MEMBER_COUNT: usize = 5;
const TRAINER: PublicKey = PublicKey([255; 32]);

fn get_identity(index: usize) -> PublicKey {
    PublicKey([index as u8; 32])
}

fn get_stage_index(index: usize) -> usize {
    usize::from(index >= 3)
}

/// Two stages of equal cost, with available members 0 to 2, and 3 and 4. `TRAINER` has done all work, and has left.
fn create_ledger() -> Ledger {
    let config = RunConfig { model: ModelConfig { stage_count: 2, ..ModelConfig::default() }, ..RunConfig::default() };
    let voters = (0..3).map(|index| Contact { public_key: get_identity(index), addresses: Vec::new() }).collect();
    let contents = GenesisContents { config, founders: Vec::new(), voters, dataset_digest: [0; 32], nonce: [0; 32] };
    let mut ledger = Ledger::new(Genesis::new(contents).into());
    ledger.metering.stage_costs = StageCosts::default();
    ledger.metering.add_training_tokens(TRAINER, 0, 1 << 40);
    for index in 3..MEMBER_COUNT {
        let member_id = ledger.add_member(get_identity(index), 1, Vec::new());
        ledger.replicas[1].insert(member_id);
    }
    (0..MEMBER_COUNT).for_each(|index| set_availability(&mut ledger, index, true));
    ledger
}

fn apply_empty_entry(ledger: &mut Ledger) {
    ledger.apply_entry(ledger.index + 1, &encode_versioned(&Vec::<Command>::new())).unwrap();
}

fn set_availability(ledger: &mut Ledger, index: usize, is_available: bool) {
    ledger.members.get_mut(&MemberId(index as u32)).unwrap().is_available = is_available;
    apply_empty_entry(ledger);
}

fn charge_amount(ledger: &mut Ledger, amount: u64, route: &[usize]) {
    let route = Vec::from_iter(route.iter().map(|index| (get_identity(*index), get_stage_index(*index))));
    ledger.metering.accounts.entry("payer".into()).or_default().charged_amount += amount;
    ledger.metering.pay_hosts(amount, &route);
    ledger.metering.allocate_revenue();
}

/// Returns the earnings of the members, followed by those of `TRAINER`.
fn list_earnings(ledger: &Ledger) -> Vec<u64> {
    ledger.metering.create_report().volunteers.iter().map(|volunteer| volunteer.revenue).collect()
}

#[test]
fn new_run_pays_half_of_a_charge_to_its_hosts() {
    let mut ledger = create_ledger();
    let report = ledger.metering.create_report();
    let rates = Vec::from_iter(report.volunteers.iter().map(|volunteer| volunteer.revenue_per_million_tokens));
    assert_eq!(rates, [333_333, 333_333, 333_333, 500_000, 500_000, 2_000_000]);
    // Each stage gets 300 for holding and 300 for serving.
    charge_amount(&mut ledger, 2400, &[0, 3]);
    assert_eq!(list_earnings(&ledger), [400, 100, 100, 450, 150, 1200]);
}

#[test]
fn open_member_earns_nothing_for_holding() {
    let mut ledger = create_ledger();
    let member_id = ledger.add_member(get_identity(MEMBER_COUNT), 1, Vec::new());
    ledger.replicas[1].insert(member_id);
    let terms = json!({ "key": get_identity(MEMBER_COUNT), "is_vetted": false, "expires_at": 0 });
    let record = json!({ "invitation": terms, "standing": "active", "exposure": [] });
    ledger.admission.records.insert(member_id, serde_json::from_value(record).unwrap());
    set_availability(&mut ledger, MEMBER_COUNT, true);
    charge_amount(&mut ledger, 2400, &[0, 3]);
    assert_eq!(list_earnings(&ledger), [400, 100, 100, 450, 150, 1200]);
}

#[test]
fn unavailable_or_contradicted_replica_earns_nothing_for_holding() {
    let mut ledger = create_ledger();
    ledger.members.get_mut(&MemberId(1)).unwrap().is_contradicted = true;
    set_availability(&mut ledger, 4, false);
    charge_amount(&mut ledger, 2400, &[0, 3]);
    assert_eq!(list_earnings(&ledger), [450, 0, 150, 600, 0, 1200]);
}

#[test]
fn costlier_stage_earns_more_for_serving_and_holding() {
    let mut ledger = create_ledger();
    ledger.metering.stage_costs = serde_json::from_str("[1, 3]").unwrap();
    set_availability(&mut ledger, 2, false);
    charge_amount(&mut ledger, 3200, &[0, 3]);
    assert_eq!(list_earnings(&ledger), [300, 100, 0, 900, 300, 1600]);
}

#[test]
fn refuse_a_split_whose_sum_is_not_100() {
    let mut metering = create_ledger().metering;
    for [training, serving, holding] in [[0, 0, 0], [50, 25, 26], [255, 101, 0]] {
        let split = RevenueSplit { training, serving, holding };
        assert_eq!(metering.set_revenue_split(split), Err(MeteringError::InvalidRevenueSplit(split)));
    }
    assert_eq!(metering.hosting.split, RevenueSplit::INITIAL);
}

proptest! {
    #[test]
    fn earnings_change_only_with_a_charge_and_by_the_split_at_that_time(
        operations in prop::collection::vec(
            (
                (0..=100u8, 0..=100u8),
                0..MEMBER_COUNT,
                0..1000u64,
                prop::sample::subsequence(Vec::from_iter(0..MEMBER_COUNT), 0..=4),
            ),
            1..60,
        ),
        amount_scale in prop::sample::select(vec![1, 1 << 20, 1 << 48]),
    ) {
        let (mut ledger, mut expected_earnings) = (create_ledger(), [0.0; MEMBER_COUNT + 1]);
        for ((first, second), toggled_index, amount, route) in operations {
            let (previous_earnings, amount) = (list_earnings(&ledger), amount * amount_scale);
            let (serving, holding) = (first.min(second), first.abs_diff(second));
            let split = RevenueSplit { training: 100 - serving - holding, serving, holding };
            ledger.metering.set_revenue_split(split).unwrap();
            let is_available = ledger.is_available(MemberId(toggled_index as u32));
            set_availability(&mut ledger, toggled_index, !is_available);
            ledger = Ledger::from_bytes(&ledger.to_bytes()).unwrap();
            prop_assert_eq!(list_earnings(&ledger), previous_earnings);

            charge_amount(&mut ledger, amount, &route);
            let mut shares = [0.0; MEMBER_COUNT + 1];
            route.iter().for_each(|index| shares[*index] += f64::from(serving) / route.len() as f64);
            let mut stages = Vec::from_iter((0..2).map(|index| Vec::from_iter(ledger.get_available_replicas(index))));
            stages.retain(|holders| !holders.is_empty());
            for holders in &stages {
                let share = f64::from(holding) / (stages.len() * holders.len()) as f64;
                holders.iter().for_each(|member_id| shares[member_id.0 as usize] += share);
            }
            shares[MEMBER_COUNT] = 100.0 - shares.iter().sum::<f64>();
            let (earnings, revenue) = (list_earnings(&ledger), ledger.metering.sum_revenue());
            for (index, share) in shares.into_iter().enumerate() {
                expected_earnings[index] += share / 100.0 * amount as f64;
                prop_assert!((earnings[index] as f64 - expected_earnings[index]).abs() < 1.01 + revenue as f64 * 1e-8);
            }
            let unallocated_revenue = revenue.checked_sub(earnings.iter().sum());
            prop_assert!(unallocated_revenue.is_some_and(|amount| amount <= MEMBER_COUNT as u64));
        }
    }
}
