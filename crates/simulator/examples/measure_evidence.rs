//! Prints the size of a save with and without its evidence, and the time that one voter needs to check it.
//!
//! Usage: `measure_evidence STAGE_COUNT REPLICA_COUNT`.

use std::time::Instant;

use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::ledger::evidence::{ProposedEntry, Submission};
use shapeshift_simulator::scripted::{TestCluster, create_config};

fn main() {
    let [stage_count, replica_count] =
        [1, 2].map(|index| std::env::args().nth(index).and_then(|text| text.parse().ok()).expect("two counts"));
    let mut config = create_config(stage_count, replica_count);
    config.training.batch_tokens = replica_count * config.model.sequence_length;
    let mut cluster = TestCluster::form(config);
    cluster.proposal_filter = Some(Box::new(|ledger, submissions| {
        let Some(save @ Submission { command: Command::Save(_), .. }) = submissions.first() else { return };
        let (bytes, start_time) = (ProposedEntry::new(ledger, vec![save.clone()]).encode(), Instant::now());
        let proposed = ProposedEntry::decode(&bytes).expect("a valid encoding");
        let entry_byte_count = proposed.entry.len();
        for Submission { command, evidence } in proposed.into_submissions(ledger).expect("a valid encoding") {
            ledger.check_evidence(&command, &evidence).expect("the coordinator is honest");
        }
        println!(
            "{} bytes, {} without evidence, checked in {:.2?}",
            bytes.len(),
            entry_byte_count,
            start_time.elapsed()
        );
    }));
    cluster.wait_for_steps(5);
}
