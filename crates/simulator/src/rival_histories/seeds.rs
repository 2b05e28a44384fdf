//! Draws the outages, restores and recoveries of a [`HistoryRun`].

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use shapeshift_protocol::StoredContents;
use shapeshift_protocol::ledger::admission::FounderAction;

use super::{HistoryRun, list_reported_losses};
use crate::scripted::create_config;

/// What has happened in one or more runs, to show that the checker had something to judge.
#[derive(Clone, Copy, Debug, Default)]
pub struct HistoryStatistics {
    pub recovery_count: u64,
    pub refusal_count: u64,
    pub halt_count: u64,
    /// The times that a node has given up entries.
    pub replacement_count: u64,
    /// The histories that have had more changes of the coordinator than a lineage holds.
    pub long_lineage_count: u64,
    /// The runs in which every node has followed the founders' last recovery.
    pub resolution_count: u64,
}

struct SeededRun {
    run: HistoryRun,
    rng: ChaCha8Rng,
    backup: Vec<(usize, StoredContents)>,
    statistics: HistoryStatistics,
}

impl SeededRun {
    /// Lets only `indices` run, and acts through one of them.
    fn run_episode(&mut self, indices: &[usize]) {
        let Self { run, rng, .. } = self;
        if rng.random_bool(0.25) {
            // Mostly all of these disks, which exceeds any bound.
            let mut backup = std::mem::take(&mut self.backup);
            backup.retain(|(index, _)| indices.contains(index) && rng.random_bool(0.9));
            run.restore_backup(backup);
        }
        if rng.random_bool(0.1) {
            run.restore_backup(vec![(*indices.choose(rng).expect("a side has nodes"), StoredContents::default())]);
        }
        run.run_only(indices);
        let mut voters = run.list_running_voters(indices);
        voters.shuffle(rng);
        let Some(&voter) = voters.first() else { return };
        if run.commit_proposal(voter).is_err() || rng.random_bool(0.4) {
            self.recover_run(&voters);
        }
        let Self { run, rng, statistics, .. } = self;
        if rng.random_bool(0.3) {
            self.backup = run.create_backup(&run.list_nodes());
        }
        if (0..rng.random_range(1..4)).any(|_| run.commit_proposal(voter).is_err()) {
            return;
        }
        let absent = run.list_nodes().into_iter().find(|index| !indices.contains(index));
        match (rng.random_range(0..20), absent) {
            (0..8, _) => drop(run.train_steps(voter, 3)),
            (8..10, Some(absent)) => {
                drop(run.execute_action(voter, FounderAction::RemoveIdentity(run.cluster.nodes[absent].identity)))
            }
            (10, _) => statistics.long_lineage_count += u64::from(run.change_coordinators(indices)),
            (11..14, _) => run.run_for(Duration::from_secs(12)),
            _ => {}
        }
    }

    /// The founders take the next generation that this side knows, which another may have used, or skip one.
    fn recover_run(&mut self, voters: &[usize]) {
        let Some(result) = self.run.query_ledgers(voters[0]) else { return };
        let generation = result.next_generation + u64::from(self.rng.random_bool(0.25));
        let history = result.histories.choose(&mut self.rng).filter(|_| self.rng.random());
        let ledger = history.map(|history| history.newest_ledger.clone());
        for accepts_loss in [self.rng.random_bool(0.3), true] {
            if self.run.recover_run(voters, (generation, ledger.clone()), accepts_loss).is_ok() {
                self.statistics.recovery_count += 1;
                return;
            }
            self.statistics.refusal_count += 1;
            if accepts_loss {
                return;
            }
        }
    }

    /// The founders choose a history while all nodes run. It must have each proposal of any node, or that node lists it.
    fn resolve_conflicts(&mut self) {
        let Self { run, rng, .. } = self;
        let nodes = Vec::from_iter(run.list_nodes().into_iter().filter(|index| run.find_ledger(*index).is_some()));
        let held_ids = Vec::from_iter(nodes.iter().map(|it| run.checker.list_proposals(run.checker.node_states[it])));
        let Some(&voter) = run.list_running_voters(&nodes).choose(rng) else { return };
        let generation = nodes.iter().filter_map(|it| Some(run.find_ledger(*it)?.get_generation_number())).max();
        let next_generation = run.query_ledgers(voter).map_or(0, |result| result.next_generation);
        let generation = next_generation.max(generation.unwrap_or(0) + 1);
        if run.recover_run(&[voter], (generation, None), true).is_err() {
            return;
        }
        let has_followed =
            |run: &HistoryRun, index| run.find_ledger(index).is_none_or(|it| it.get_generation_number() == generation);
        let is_settled = |run: &HistoryRun| nodes.iter().all(|index| has_followed(run, *index));
        self.statistics.resolution_count += u64::from(run.run_until(Duration::from_secs(30), is_settled));
        for (&index, ids) in nodes.iter().zip(held_ids) {
            // A node that the chosen history has removed has exited.
            let Some(ledger) = run.find_ledger(index).or(run.find_ledger(voter)) else { continue };
            let listed_ids = BTreeSet::from_iter(list_reported_losses(&run.cluster, index));
            let missing_id = ids.iter().find(|id| !ledger.has_executed_id(**id) && !listed_ids.contains(*id));
            assert_eq!(missing_id, None, "node {index} neither has nor lists a committed proposal");
        }
    }
}

fn simulate_seed(seed: u64) -> HistoryStatistics {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let replica_count = if rng.random_bool(0.7) { 3 } else { 5 };
    let mut config = create_config(2, replica_count);
    config.membership.eviction_timeout = Duration::from_secs(if rng.random() { 4 } else { 3600 });
    let run = HistoryRun::form(config);
    let ((minority, majority), nodes) = (run.split_stages(replica_count / 2), run.list_nodes());
    let mut seeded = SeededRun { backup: run.create_backup(&nodes), run, rng, statistics: Default::default() };
    for _ in 0..seeded.rng.random_range(2..6) {
        let mut drawn = nodes.clone();
        drawn.retain(|index| *index == 0 || seeded.rng.random_bool(0.7));
        let sides = [&minority, &minority, &majority, &majority, &majority, &nodes, &drawn];
        let side = *sides.choose(&mut seeded.rng).expect("the array is not empty");
        seeded.run_episode(side);
    }
    seeded.run.check_meeting();
    seeded.resolve_conflicts();
    let (halt_count, replacement_count) = (seeded.run.halt_count, seeded.run.checker.replacement_count);
    HistoryStatistics { halt_count, replacement_count, ..seeded.statistics }
}

/// Runs `seeds` on all cores. Returns the totals of the runs that have passed, and the seeds that have panicked.
pub fn simulate_rival_histories(seeds: Range<u64>) -> (HistoryStatistics, Vec<u64>) {
    let simulate = |seed| (seed, std::panic::catch_unwind(|| simulate_seed(seed)));
    let (mut totals, mut failed_seeds) = (HistoryStatistics::default(), Vec::new());
    for (seed, result) in seeds.into_par_iter().map(simulate).collect::<Vec<_>>() {
        let Ok(statistics) = result else {
            failed_seeds.push(seed);
            continue;
        };
        totals.recovery_count += statistics.recovery_count;
        totals.refusal_count += statistics.refusal_count;
        totals.halt_count += statistics.halt_count;
        totals.replacement_count += statistics.replacement_count;
        totals.long_lineage_count += statistics.long_lineage_count;
        totals.resolution_count += statistics.resolution_count;
    }
    (totals, failed_seeds)
}
