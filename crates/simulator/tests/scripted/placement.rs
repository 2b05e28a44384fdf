//! The draw's use of machine claims: how well it balances stages, and what false claims gain.

use std::collections::BTreeSet;

use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use shapeshift_protocol::RunConfig;
use shapeshift_protocol::ledger::MemberId;
use shapeshift_protocol::ledger::admission::MachineClaim;
use shapeshift_simulator::scripted::create_config;

use super::ledger_driver::LedgerDriver;

/// The first voters state nothing about their machines.
const FIRST_VOLUNTEER_ID: MemberId = MemberId(3);

fn create_claim(tokens_per_second: u32, region_id: u32) -> MachineClaim {
    MachineClaim { tokens_per_second: Some(tokens_per_second), region_id: Some(region_id), ..MachineClaim::default() }
}

/// Machines with the uplinks and regions of the `commons` benchmark, in the order in which they join.
struct Volunteers(Vec<MachineClaim>);

impl Volunteers {
    fn new(seed: u64) -> Self {
        let rng = &mut ChaCha20Rng::seed_from_u64(seed);
        let (rates, regions) = ([20, 50, 100, 200], [0, 0, 0, 0, 1, 1, 1, 2, 2, 3]);
        Self((0..2000).map(|_| create_claim(rates[rng.random_range(0..4)], regions[rng.random_range(0..10)])).collect())
    }

    /// Returns the lowest capacity of a stage after stage 0, and how many of those stages lack the largest region.
    fn measure_balance(&self, driver: &LedgerDriver) -> [u32; 2] {
        let get_claim = |member_id: &MemberId| self.0[(member_id.0 - FIRST_VOLUNTEER_ID.0) as usize];
        let stages = driver.ledger.replicas[1..].iter().map(|replicas| replicas.iter().map(get_claim));
        let capacities = stages.clone().map(|claims| claims.filter_map(|claim| claim.tokens_per_second).sum());
        let gap_count = stages.filter(|claims| claims.clone().all(|claim| claim.region_id != Some(0))).count();
        [capacities.min().unwrap(), gap_count as u32]
    }
}

/// Forms a run of `volunteers` in draws of `draw_size`, and replaces `replacement_count` random replicas.
fn form_and_replace(
    config: RunConfig,
    seed: u64,
    (draw_size, replacement_count): (usize, usize),
    get_claim: impl Fn(usize) -> MachineClaim + Copy,
) -> LedgerDriver {
    let mut driver = LedgerDriver::form_with_claims(config, seed, draw_size, get_claim);
    let mut indices = driver.run.count_formation_volunteers()..;
    for _ in 0..replacement_count / 8 {
        let replicas = driver.ledger.replicas.iter().flatten().copied().filter(|id| *id >= FIRST_VOLUNTEER_ID);
        let leavers = replicas.choose_multiple(&mut driver.run.rng, 8);
        driver.update_replicas(&leavers.into_iter().collect());
        driver.admit_machines(&indices.by_ref().take(8).map(|index| (true, get_claim(index))).collect::<Vec<_>>());
        driver.update_replicas(&BTreeSet::new());
        driver.commit_rotation();
    }
    driver
}

/// Returns the means of `measure_balance` over some seeds, without and with claims.
fn compare_balance(replica_count: usize, draw_size: usize, replacement_count: usize) -> [[f64; 2]; 2] {
    const SEED_COUNT: u32 = 8;
    let run_seed = |seed: u32, has_claims: bool| {
        let volunteers = Volunteers::new(seed.into());
        let get_claim = |index: usize| if has_claims { volunteers.0[index] } else { MachineClaim::default() };
        let config = create_config(32, replica_count);
        volunteers.measure_balance(&form_and_replace(config, seed.into(), (draw_size, replacement_count), get_claim))
    };
    let means = [false, true].map(|has_claims| {
        let results: Vec<_> = (0..SEED_COUNT).map(|seed| run_seed(seed, has_claims)).collect();
        [0, 1].map(|index| results.iter().map(|result| f64::from(result[index])).sum::<f64>() / f64::from(SEED_COUNT))
    });
    println!("{replica_count} replicas, draws of {draw_size}, {replacement_count} replacements: {means:?}");
    means
}

#[test]
fn one_formation_draw_balances_capacity_and_regions() {
    let [[head_count_capacity, head_count_gaps], [capacity, gaps]] = compare_balance(4, usize::MAX, 0);
    assert!(capacity > 2.0 * head_count_capacity && gaps < head_count_gaps / 4.0);
}

#[test]
fn claims_strengthen_the_weakest_stage_of_single_arrivals_and_of_churn() {
    for (replica_count, draw_size, replacement_count) in [(4, 1, 0), (20, 8, 0), (20, usize::MAX, 640)] {
        let [[head_count_capacity, _], [capacity, _]] = compare_balance(replica_count, draw_size, replacement_count);
        assert!(capacity > 1.1 * head_count_capacity);
    }
}

/// Returns how often the validators would lose their quorum, and how often a stage its majority, with a region that has 40% of
/// 32 x 20 machines and all first voters.
fn count_dependent_stages(balance_regions: bool, arrivals: (usize, usize), seed_count: u64) -> [usize; 2] {
    let mut counts = [0; 2];
    for seed in 0..seed_count {
        let mut volunteers = Volunteers::new(seed);
        for claims in volunteers.0.chunks_mut(160) {
            let regions = [0, 0, 0, 0, 1, 1, 1, 2, 2, 3].into_iter().cycle();
            claims.iter_mut().zip(regions).for_each(|(claim, region_id)| claim.region_id = Some(region_id));
            claims.shuffle(&mut ChaCha20Rng::seed_from_u64(seed));
        }
        let mut config = create_config(32, 20);
        config.placement.balance_regions = balance_regions;
        let driver = form_and_replace(config, seed, arrivals, |index| volunteers.0[index]);
        let survives = |id: &&MemberId| {
            id.0.checked_sub(FIRST_VOLUNTEER_ID.0)
                .is_some_and(|index| volunteers.0[index as usize].region_id != Some(0))
        };
        let (vote_count, quorum_size) = driver.ledger.count_validator_votes(|id| survives(&&id));
        counts[0] += usize::from(vote_count < quorum_size);
        let stages = driver.ledger.replicas.iter();
        counts[1] += stages.filter(|replicas| 2 * replicas.iter().filter(survives).count() <= replicas.len()).count();
    }
    println!("balance_regions = {balance_regions}, {arrivals:?}, {seed_count} seeds: {counts:?}");
    counts
}

#[test]
#[should_panic(expected = "known issue: the draw does not keep a region below half of a stage after random departures")]
fn known_issue_largest_region_holds_no_majority_after_heavy_churn() {
    let [_, stage_count] = count_dependent_stages(true, (usize::MAX, 640), 1);
    assert_eq!(
        stage_count, 0,
        "known issue: the draw does not keep a region below half of a stage after random departures"
    );
}

#[test]
fn largest_region_holds_no_majority_of_a_formed_stage() {
    for arrivals in [(usize::MAX, 0), (8, 0)] {
        assert_eq!(count_dependent_stages(true, arrivals, 4), [0, 0], "{arrivals:?}");
    }
    assert_ne!(count_dependent_stages(false, (8, 0), 4), [0, 0]);
}

/// Repeats the draw of one vetted joiner on copies of the ledger, and returns the frequency of each stage.
fn measure_frequencies(driver: &mut LedgerDriver, claim: MachineClaim) -> Vec<f64> {
    const DRAW_COUNT: u32 = 500;
    let (ledger, mut frequencies) = (driver.ledger.clone(), vec![0.0; driver.ledger.get_stage_count()]);
    for _ in 0..DRAW_COUNT {
        let member_id = driver.admit_machines(&[(true, claim)])[0];
        frequencies[driver.ledger.members[&member_id].stage_index] += 1.0 / f64::from(DRAW_COUNT);
        driver.ledger = ledger.clone();
    }
    frequencies
}

#[test]
fn false_claim_at_most_doubles_the_probability_of_a_stage() {
    let mut driver = LedgerDriver::form_with_claims(create_config(16, 5), 1, usize::MAX, |_| create_claim(100, 0));
    // Stage 9 now lacks members, capacity and region 0 more than any other.
    driver.update_replicas(&driver.ledger.replicas[9].iter().copied().take(2).collect());
    let request = MachineClaim { requested_stage: Some(9), ..create_claim(100, 0) };
    for claim in [create_claim(u32::MAX, 0), create_claim(0, 0), create_claim(100, 77), request] {
        let frequencies = measure_frequencies(&mut driver, claim);
        // The bound is 2 / 16, and three standard deviations of the sample are 0.045.
        assert!(frequencies.iter().all(|frequency| *frequency < 0.17), "{claim:?}: {frequencies:?}");
        assert!(frequencies[9] > 0.08, "{claim:?}: {frequencies:?}");
    }
}

#[test]
fn false_claim_selects_no_stage_in_the_formation_draw() {
    for false_claim in [create_claim(u32::MAX, 77), create_claim(0, 0)] {
        let mut counts = [0; 8];
        for seed in 0..210 {
            let volunteers = Volunteers::new(0);
            let get_claim = |index| if index == 0 { false_claim } else { volunteers.0[index] };
            let mut config = create_config(8, 3);
            config.placement.unguarded_stages = Some(Vec::new());
            let driver = LedgerDriver::form_with_claims(config, seed, usize::MAX, get_claim);
            counts[driver.ledger.members[&FIRST_VOLUNTEER_ID].stage_index] += 1;
        }
        // A uniform draw gives 30, with a standard deviation of 5.
        assert!(counts[1..].iter().all(|count| (14..=46).contains(count)), "{false_claim:?}: {counts:?}");
    }
}

#[test]
fn memory_claim_excludes_only_the_largest_stages() {
    let mut config = create_config(8, 3);
    config.model.vocabulary_size = 4096;
    let mut driver = LedgerDriver::form(config, 1);
    let frequencies =
        measure_frequencies(&mut driver, MachineClaim { max_parameter_count: Some(0), ..Default::default() });
    assert_eq!([frequencies[0], frequencies[7]], [0.0; 2]);
    assert!(frequencies.iter().filter(|frequency| **frequency > 0.1).count() >= 4, "{frequencies:?}");
}

#[test]
fn claims_of_open_identities_do_not_move_vetted_joiners() {
    let frequencies = [MachineClaim::default(), create_claim(u32::MAX, 0)].map(|open_claim| {
        let mut driver = LedgerDriver::form_with_claims(create_config(8, 3), 1, usize::MAX, |_| create_claim(100, 0));
        driver.admit_machines(&[(false, open_claim); 40]);
        measure_frequencies(&mut driver, create_claim(100, 0))
    });
    assert_eq!(frequencies[0], frequencies[1]);
}
