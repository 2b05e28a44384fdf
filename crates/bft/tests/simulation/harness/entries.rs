//! The load of the ledger: only the first proposer has commands, so a block of a later round is empty.

use std::time::Duration;

use shapeshift_bft::ChainTip;

use super::application::TestCommand;
use super::cluster::{Cluster, create_committee};
use super::signers::Scheme;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A committee whose first proposer always has an entry of `entry_byte_count` bytes to propose.
pub struct EntryLoad {
    pub cluster: Cluster,
    pub entry_byte_count: usize,
    /// The last height at which each node has proposed an entry.
    proposal_heights: Vec<Option<u64>>,
}

/// What has happened in one call of [`EntryLoad::run_entries`].
#[derive(Debug)]
pub struct EntryStatistics {
    pub duration: Duration,
    pub entry_count: usize,
    pub proposer_change_count: usize,
    /// The upload of the busiest validator.
    pub max_sent_byte_count: usize,
    pub total_sent_byte_count: usize,
}

impl EntryLoad {
    pub fn start(validator_count: usize, entry_byte_count: usize) -> Self {
        let committee = create_committee(Scheme::Hash, 0..validator_count, validator_count / 4);
        let mut cluster = Cluster::new(0, Scheme::Hash, validator_count, committee);
        cluster.config.idle_interval = Duration::from_secs(1);
        cluster.start_nodes(0..validator_count);
        cluster.commit_command(0);
        Self { cluster, entry_byte_count, proposal_heights: vec![None; validator_count] }
    }

    fn propose_entries(&mut self) {
        for (index, proposal_height) in self.proposal_heights.iter_mut().enumerate() {
            let node = &self.cluster.nodes[index];
            let tip = node.engine.as_ref().map(|engine| engine.get_tip());
            let is_due = |tip: &&ChainTip| tip.proposers.first == node.id && *proposal_height != Some(tip.height);
            let Some(height) = tip.filter(is_due).map(|tip| tip.height) else { continue };
            *proposal_height = Some(height);
            let padding = &vec![0; self.entry_byte_count];
            let entry = TestCommand { id: 2 * height, padding, ..TestCommand::default() }.to_submission();
            self.cluster.call_engine(index, |engine, now| engine.propose_commands(vec![entry], now));
        }
    }

    /// Runs until `entry_count` further entries are committed, or for `timeout`.
    pub fn run_entries(&mut self, entry_count: usize, timeout: Duration) -> EntryStatistics {
        let (started_at, first_index) = (self.cluster.now, self.cluster.checker.blocks.len());
        let count_entries = |cluster: &Cluster| {
            cluster.checker.blocks[first_index..].iter().filter(|it| !it.commands.is_empty()).count()
        };
        self.cluster.nodes.iter_mut().for_each(|node| node.sent_byte_count = 0);
        while count_entries(&self.cluster) < entry_count && self.cluster.now < started_at + timeout {
            self.propose_entries();
            self.cluster.advance_time(POLL_INTERVAL);
        }
        self.cluster.check_safety().unwrap();
        let headers = self.cluster.checker.blocks[first_index..].iter().map(|block| &block.header);
        let byte_counts = self.cluster.nodes.iter().map(|node| node.sent_byte_count);
        EntryStatistics {
            duration: self.cluster.now - started_at,
            entry_count: count_entries(&self.cluster),
            proposer_change_count: headers.filter(|header| header.proposers.since_height == header.height).count(),
            max_sent_byte_count: byte_counts.clone().max().unwrap_or(0),
            total_sent_byte_count: byte_counts.sum(),
        }
    }

    /// Crashes the first proposer, and returns the time until its successor has committed an entry.
    pub fn measure_failover(&mut self) -> Duration {
        let first = self.cluster.checker.blocks.last().expect("the load has begun with a block").header.proposers.first;
        let index = self.cluster.find_node(first);
        self.cluster.crash_nodes([index]);
        let mut duration = Duration::ZERO;
        while self
            .cluster
            .checker
            .blocks
            .last()
            .is_some_and(|it| it.header.proposers.first == first || it.commands.is_empty())
        {
            duration += self.run_entries(1, POLL_INTERVAL).duration;
        }
        duration
    }
}
