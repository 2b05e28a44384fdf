//! Measures what a long history of committee changes costs a joiner, and every validator for each entry.

use std::time::Instant;

use clap::Parser;
use rand::seq::{IteratorRandom, SliceRandom};
use shapeshift_protocol::encoding::encode_versioned;
use shapeshift_protocol::ledger::MemberId;
use shapeshift_protocol::{Ledger, SecretKey};
use shapeshift_simulator::scripted::{TestRun, create_config};

#[derive(Parser)]
struct Arguments {
    /// The replicas of each of the four validating stages.
    #[arg(long, default_value_t = 20)]
    replicas: usize,
    /// The numbers of changes after which to measure. 80 validators with 15% churn an hour have 576 a day.
    #[arg(default_values = ["576", "4032", "12096"])]
    change_counts: Vec<usize>,
}

struct History {
    run: TestRun,
    ledger: Ledger,
    /// By member ID.
    keys: Vec<SecretKey>,
}

impl History {
    fn add_replica(&mut self, stage_index: usize) {
        let (key, ledger) = (self.run.create_key(), &mut self.ledger);
        let member_id = ledger.add_member(key.get_public_key(), stage_index, Vec::new());
        ledger.admission.records.insert(member_id, ledger.admission.records[&MemberId(0)].clone());
        ledger.replicas[stage_index].insert(member_id);
        self.keys.push(key);
    }

    /// Lets a random two thirds of the validators sign the next statement.
    fn ratify_committee(&mut self) {
        let ledger = &mut self.ledger;
        ledger.apply_commands(ledger.index + 1, &[], Vec::new());
        let mut signers = Vec::from_iter(ledger.ratifications.list_missing_signers());
        signers.shuffle(&mut self.run.rng);
        signers.truncate(ledger.ratifications.get_committee().get_supermajority());
        let sign = |signer| ledger.sign_ratification(&self.keys[ledger.find_member_id(signer)?.0 as usize]);
        let commands = signers.iter().filter_map(sign).map(Into::into).collect();
        ledger.apply_commands(ledger.index + 1, &[], commands);
    }
}

fn measure_milliseconds<T>(function: impl FnOnce() -> T) -> (T, f64) {
    let start_time = Instant::now();
    (function(), start_time.elapsed().as_secs_f64() * 1e3)
}

fn main() {
    let Arguments { replicas, change_counts } = Arguments::parse();
    let run = TestRun::new(create_config(4, replicas), 0);
    let mut history = History { ledger: Ledger::new(run.genesis.clone()), keys: run.voters.clone(), run };
    (3..4 * replicas).for_each(|index| history.add_replica(index / replicas));
    history.ledger.next_epoch = 1;
    for change_count in 1..=change_counts.iter().copied().max().unwrap_or(0) {
        let stage_index = change_count / 2 % 4;
        if change_count % 2 == 0 {
            let replicas = &mut history.ledger.replicas[stage_index];
            replicas.remove(&replicas.iter().copied().choose(&mut history.run.rng).expect("a stage has replicas"));
        } else {
            history.add_replica(stage_index);
        }
        history.ratify_committee();
        if change_counts.contains(&change_count) {
            let ledger = &history.ledger;
            let (is_valid, verification_time) = measure_milliseconds(|| ledger.verify_ratifications(None).is_some());
            assert!(is_valid, "the ratifications are invalid after change_count={change_count}");
            ledger.compute_state_digest();
            println!(
                "{change_count} changes: {} KB, verified in {verification_time:.0} ms; a state digest takes {:.2} ms",
                encode_versioned(&ledger.ratifications).len() >> 10,
                measure_milliseconds(|| ledger.compute_state_digest()).1,
            );
        }
    }
}
