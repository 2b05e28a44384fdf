//! Runs in which several histories commit: the founders recover on each side of an outage, and disks are restored.
//!
//! The other simulations have one history at a time. Here a [`checker`] judges what nodes do when histories meet, and
//! panics on a violation. A test scripts the faults, or [`seeds`] draws them.

mod checker;
mod seeds;

use std::collections::BTreeSet;
use std::time::Duration;

use shapeshift_protocol::io::{ExitReason, TICK_INTERVAL};
use shapeshift_protocol::ledger::admission::{FounderAction, Proposal};
use shapeshift_protocol::ledger::recovery::{LedgerId, RestartTerms};
use shapeshift_protocol::status::LedgerQueryResult;
use shapeshift_protocol::{Input, Ledger, RunConfig, StoredContents};

use self::checker::HistoryChecker;
pub use self::checker::{ProposalId, list_reported_losses};
pub use self::seeds::{HistoryStatistics, simulate_rival_histories};
use crate::scripted::{DEFAULT_EXPIRY, TestCluster};

const COMMIT_TIMEOUT: Duration = Duration::from_secs(12);
/// Exceeds the time after which a first voter refuses.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
const SUBMISSION_INTERVAL: Duration = Duration::from_millis(500);
/// More than a lineage holds.
const COORDINATOR_CHANGE_COUNT: usize = 130;

pub struct HistoryRun {
    pub cluster: TestCluster,
    checker: HistoryChecker,
    halted_nodes: BTreeSet<usize>,
    /// The number of times that a node has halted.
    halt_count: u64,
}

impl HistoryRun {
    /// Forms a run and pauses it.
    pub fn form(config: RunConfig) -> Self {
        let mut cluster = TestCluster::form(config);
        cluster.execute_action(0, FounderAction::Pause);
        cluster.wait_until(|cluster| (0..cluster.nodes.len()).all(|index| cluster.is_serving(index)));
        cluster.run_for(Duration::from_secs(2));
        let mut run = Self { cluster, checker: Default::default(), halted_nodes: BTreeSet::new(), halt_count: 0 };
        run.run_for(SUBMISSION_INTERVAL);
        run
    }

    /// Returns the first `replica_count` members of each stage, and the others. Stage 0 comes first in both.
    pub fn split_stages(&self, replica_count: usize) -> (Vec<usize>, Vec<usize>) {
        let (mut first, mut others) = (Vec::new(), Vec::new());
        for stage_index in 0..self.cluster.ledger.get_stage_count() {
            let mut members =
                self.list_nodes().into_iter().filter(|it| self.cluster.nodes[*it].stage_index == Some(stage_index));
            first.extend(members.by_ref().take(replica_count));
            others.extend(members);
        }
        (first, others)
    }

    pub fn list_nodes(&self) -> Vec<usize> {
        (0..self.cluster.nodes.len()).collect()
    }

    /// Returns `None` unless the node runs and is a member.
    pub fn find_ledger(&self, index: usize) -> Option<&Ledger> {
        self.cluster.get_process(index)?.get_ledger()
    }

    pub fn is_halted(&self, index: usize) -> bool {
        self.find_ledger(index).is_some() && self.cluster.get_status(index).activity.contains("forked")
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Returns whether `condition` has held within `timeout`.
    pub fn run_until(&mut self, timeout: Duration, mut condition: impl FnMut(&Self) -> bool) -> bool {
        let deadline = self.cluster.elapsed + timeout;
        while !condition(self) {
            if self.cluster.elapsed >= deadline {
                return false;
            }
            self.cluster.run_round(TICK_INTERVAL);
            self.checker.check_ledgers(&self.cluster);
            if self.cluster.elapsed.subsec_millis() == 0 {
                self.check_halts();
            }
        }
        true
    }

    fn check_halts(&mut self) {
        let halted_nodes = BTreeSet::from_iter(self.list_nodes().into_iter().filter(|index| self.is_halted(*index)));
        for index in halted_nodes.difference(&self.halted_nodes) {
            self.checker.check_halt(*index);
            self.halt_count += 1;
        }
        self.halted_nodes = halted_nodes;
    }

    /// Stops every other node, and starts those of `indices` that the founders have not removed.
    pub fn run_only(&mut self, indices: &[usize]) {
        self.list_nodes().into_iter().filter(|it| !indices.contains(it)).for_each(|it| self.cluster.stop_node(it));
        // The messages of the stopped nodes must not reach the started ones.
        self.run_for(TICK_INTERVAL);
        for &index in indices {
            if self.cluster.get_process(index).is_none()
                && self.cluster.nodes[index].exit_reason != Some(ExitReason::Removed)
            {
                self.cluster.restart_node(index);
            }
        }
        self.run_for(Duration::from_secs(2));
        // A bare quorum first waits for the other validators.
        let is_waiting = |run: &Self, index: usize| {
            run.find_ledger(index).is_some()
                && run.cluster.get_status(index).wait_reasons.iter().any(|reason| reason.contains("only a bare quorum"))
        };
        let has_wait = |run: &Self| indices.iter().any(|index| is_waiting(run, *index));
        let is_registered = |run: &Self, index: usize| {
            run.cluster.get_process(index).is_none_or(|node| node.get_status().is_registered)
        };
        let is_settled = |run: &Self| has_wait(run) || indices.iter().all(|index| is_registered(run, *index));
        // The wait begins again if the validators complete a block from their stored precommits.
        while self.run_until(Duration::from_secs(3), is_settled) && has_wait(self) {
            assert!(self.run_until(RECOVERY_TIMEOUT, |run| !has_wait(run)), "a bare quorum has not resumed");
        }
    }

    pub fn create_backup(&self, indices: &[usize]) -> Vec<(usize, StoredContents)> {
        indices.iter().map(|index| (*index, self.cluster.read_disk(*index))).collect()
    }

    /// Stops the nodes of `backup`, and replaces their disks.
    pub fn restore_backup(&mut self, backup: Vec<(usize, StoredContents)>) {
        for (index, contents) in backup {
            self.cluster.stop_node(index);
            self.cluster.edit_disk(index, |disk| *disk = contents);
            self.checker.node_states.remove(&index);
        }
    }

    /// As in the command-line tool, a later proposal expires later.
    fn sign_action(&mut self, action: FounderAction) -> Proposal {
        self.cluster.run.create_expiring_proposal(action, DEFAULT_EXPIRY + self.cluster.elapsed.as_secs(), 2)
    }

    /// Submits `proposal` through the node at `index` until that has executed or refused it, or `timeout` has passed.
    fn submit_proposal(&mut self, index: usize, proposal: &Proposal, timeout: Duration) -> Result<(), String> {
        let deadline = self.cluster.elapsed + timeout;
        while self.cluster.elapsed < deadline && self.find_ledger(index).is_some() {
            self.cluster.handle_input(index, Input::SubmitProposal(Box::new(proposal.clone())));
            let is_executed = |run: &Self| run.find_ledger(index).is_some_and(|it| it.has_executed_proposal(proposal));
            if self.run_until(SUBMISSION_INTERVAL, is_executed) {
                return Ok(());
            }
            let refusal = self.cluster.get_process(index).and_then(|node| node.get_status().recovery_refusal);
            if let Some(refusal) = refusal.filter(|refusal| refusal.proposal_id == proposal.terms.id) {
                return Err(refusal.reason);
            }
        }
        Err(format!("node {index} has not executed the proposal within {timeout:?}"))
    }

    pub fn execute_action(&mut self, index: usize, action: FounderAction) -> Result<ProposalId, String> {
        let proposal = self.sign_action(action);
        self.checker.proposal_ids.push(proposal.terms.id);
        self.submit_proposal(index, &proposal, COMMIT_TIMEOUT).map(|()| proposal.terms.id)
    }

    /// Commits a proposal that every history accepts. The nodes treat it like a deposit.
    pub fn commit_proposal(&mut self, index: usize) -> Result<ProposalId, String> {
        self.execute_action(index, FounderAction::SetRotationInterval(Duration::from_secs(3600)))
    }

    pub fn train_steps(&mut self, index: usize, step_count: u64) -> Result<(), String> {
        let get_step = |run: &Self| run.find_ledger(index).map_or(0, Ledger::get_saved_step);
        let last_step = get_step(self) + step_count;
        self.execute_action(index, FounderAction::Resume)?;
        let has_trained = self.run_until(COMMIT_TIMEOUT, |run| get_step(run) >= last_step);
        self.execute_action(index, FounderAction::Pause)?;
        has_trained.then_some(()).ok_or(format!("node {index} has not saved step {last_step}"))
    }

    /// Restarts the running members of stage 0 among `indices` until the ledger has a full lineage of new ranges.
    pub fn change_coordinators(&mut self, indices: &[usize]) -> bool {
        let voters = self.list_running_voters(indices);
        (0..COORDINATOR_CHANGE_COUNT).all(|_| {
            voters.iter().for_each(|index| self.cluster.restart_node(*index));
            let is_registered =
                |run: &Self, index| run.cluster.get_process(index).is_some_and(|it| it.get_status().is_registered);
            self.run_until(COMMIT_TIMEOUT, |run| voters.iter().any(|index| is_registered(run, *index)))
        })
    }

    pub fn list_running_voters(&self, indices: &[usize]) -> Vec<usize> {
        let is_voter =
            |index: &usize| self.cluster.nodes[*index].stage_index == Some(0) && self.find_ledger(*index).is_some();
        indices.iter().copied().filter(is_voter).collect()
    }

    pub fn query_ledgers(&mut self, index: usize) -> Option<LedgerQueryResult> {
        self.cluster.handle_input(index, Input::QueryLedgers);
        let get_result = |run: &Self| run.cluster.get_process(index)?.get_ledger_query_result().cloned();
        self.run_until(COMMIT_TIMEOUT, |run| get_result(run).is_some());
        get_result(self)
    }

    /// Recovers as `generation` with the running members of stage 0 among `indices`. Returns the reason of a refusal.
    pub fn recover_run(
        &mut self,
        indices: &[usize],
        (generation, ledger): (u64, Option<LedgerId>),
        accepts_loss: bool,
    ) -> Result<(), String> {
        let indices = self.list_running_voters(indices);
        let first_voter = *indices.first().ok_or("no member of stage 0 runs")?;
        let voters = indices.iter().map(|index| self.cluster.nodes[*index].identity).collect();
        let committee = self.find_ledger(first_voter).map(Ledger::get_committee);
        let action =
            FounderAction::create_restart(RestartTerms { generation, voters, ledger, accepts_loss }, committee);
        let proposal = self.sign_action(action);
        self.submit_proposal(first_voter, &proposal, RECOVERY_TIMEOUT)?;
        self.run_for(Duration::from_secs(4));
        Ok(())
    }

    /// Starts every node. Once all have had the time to meet, at most one history may still commit.
    pub fn check_meeting(&mut self) {
        self.run_only(&self.list_nodes());
        self.run_for(Duration::from_secs(25));
        let first_state = self.checker.count_states();
        for index in self.list_nodes() {
            let proposal = self.sign_action(FounderAction::Pause);
            self.checker.proposal_ids.push(proposal.terms.id);
            let _ = self.submit_proposal(index, &proposal, SUBMISSION_INTERVAL);
        }
        self.run_for(Duration::from_secs(2));
        let last_state = self.checker.count_states() - 1;
        assert!(
            !(first_state..last_state).any(|state| self.checker.has_conflict(state, last_state)),
            "two histories commit although all nodes reach each other"
        );
    }
}
