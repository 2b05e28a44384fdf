//! Records every ledger state that any node has had, and judges each replacement of a history and each halt.
//!
//! It follows the states as they appear, so it needs only their recent lineage and none of the nodes' verdicts.

use std::collections::BTreeMap;
use std::time::Duration;

use shapeshift_protocol::Ledger;
use shapeshift_protocol::ledger::Lineage;
use shapeshift_protocol::message::LedgerStateId;
use shapeshift_protocol::version::Position;

use crate::scripted::TestCluster;

/// A node has a state this long after its precommits at the latest.
const COMMIT_DELAY: Duration = Duration::from_millis(500);

pub type ProposalId = [u8; 16];

struct State {
    ledger_index: u64,
    lineage: Lineage,
    /// An index in `states`.
    parent: Option<usize>,
    time: Duration,
    saved_position: Option<Position>,
    /// The proposals that this state has executed and its parent has not.
    proposal_ids: Vec<ProposalId>,
    /// Present if a restart has produced this state: whether it accepts a loss.
    accepts_loss: Option<bool>,
}

#[derive(Default)]
pub(super) struct HistoryChecker {
    states: Vec<State>,
    state_indices: BTreeMap<LedgerStateId, usize>,
    /// Each node's last state, unless its disk was replaced since.
    pub node_states: BTreeMap<usize, usize>,
    /// The submitted proposals other than restarts.
    pub proposal_ids: Vec<ProposalId>,
    pub replacement_count: u64,
}

/// Returns the lost proposals in the status of the node at `index`, or those that it has logged at its exit.
pub fn list_reported_losses(cluster: &TestCluster, index: usize) -> Vec<ProposalId> {
    let warnings = match cluster.get_process(index) {
        Some(process) => process.get_status().warnings.concat(),
        None => cluster.nodes[index].exit_warnings.concat(),
    };
    let decode_id = |text: &str| u128::from_str_radix(text.get(..32)?, 16).ok().map(u128::to_be_bytes);
    warnings.split("propose --id ").skip(1).filter_map(decode_id).collect()
}

impl HistoryChecker {
    fn list_chain(&self, state_index: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(state_index), |index| self.states[*index].parent)
    }

    fn contains_state(&self, newer: usize, older: usize) -> bool {
        let State { ledger_index, lineage, .. } = &self.states[older];
        let verdict = self.list_chain(newer).find_map(|index| self.states[index].lineage.contains_history(lineage));
        *ledger_index == 0 || verdict == Some(true)
    }

    pub fn has_conflict(&self, first: usize, second: usize) -> bool {
        !self.contains_state(first, second) && !self.contains_state(second, first)
    }

    /// Returns the proposals of a state's history in commit order.
    pub fn list_proposals(&self, state_index: usize) -> Vec<ProposalId> {
        let chain = Vec::from_iter(self.list_chain(state_index));
        chain.into_iter().rev().flat_map(|index| self.states[index].proposal_ids.clone()).collect()
    }

    pub fn count_states(&self) -> usize {
        self.states.len()
    }

    fn record_state(&mut self, ledger: &Ledger, time: Duration) -> usize {
        let id = LedgerStateId::from_ledger(ledger);
        if let Some(index) = self.state_indices.get(&id) {
            return *index;
        }
        let lineage = ledger.get_lineage().clone();
        let ancestors =
            self.states.iter().enumerate().filter(|(_, it)| lineage.contains_history(&it.lineage) == Some(true));
        let parent = ancestors.max_by_key(|(_, state)| state.ledger_index).map(|(index, _)| index);
        let inherited_ids = parent.map(|parent| self.list_proposals(parent)).unwrap_or_default();
        let mut proposal_ids = self.proposal_ids.clone();
        proposal_ids.retain(|id| ledger.has_executed_id(*id) && !inherited_ids.contains(id));
        let restart =
            ledger.admission.find_last_recovery().filter(|_| ledger.index == ledger.get_generation().first_index);
        self.states.push(State {
            ledger_index: ledger.index,
            lineage,
            parent,
            time,
            saved_position: ledger.get_saved_position(),
            proposal_ids,
            accepts_loss: restart.map(|proposal| proposal.accepts_loss()),
        });
        self.state_indices.insert(id, self.states.len() - 1);
        self.states.len() - 1
    }

    /// Runs after every round.
    pub fn check_ledgers(&mut self, cluster: &TestCluster) {
        for index in 0..cluster.nodes.len() {
            let Some(ledger) = cluster.get_process(index).and_then(|node| node.get_ledger()) else { continue };
            let state_index = self.record_state(ledger, cluster.elapsed);
            // A restarted process may lack the entries that it had not written.
            if let Some(previous) = self.node_states.insert(index, state_index)
                && previous != state_index
                && self.has_conflict(state_index, previous)
            {
                self.check_replacement(cluster, index, previous, state_index);
            }
        }
    }

    /// The node at `index` has given up entries, which the founders must have signed and it must have recorded.
    fn check_replacement(&mut self, cluster: &TestCluster, index: usize, previous: usize, next: usize) {
        let lost =
            self.list_chain(previous).take_while(|it| !self.contains_state(next, *it)).map(|it| &self.states[it]);
        let lost = Vec::from_iter(lost.filter(|state| state.accepts_loss.is_none()));
        let Some(last_index) = lost.first().map(|state| state.ledger_index) else { return };
        let seal = self.list_chain(next).map(|it| &self.states[it]).find(|state| state.accepts_loss == Some(true));
        let seal = seal.filter(|seal| seal.ledger_index > last_index);
        let seal = seal.unwrap_or_else(|| panic!("node {index} has given up index {last_index} without a signed loss"));
        let kept_ids = self.list_proposals(next);
        for state in lost {
            let has_save = state.parent.is_some_and(|it| self.states[it].saved_position != state.saved_position);
            let has_result = has_save || state.proposal_ids.iter().any(|id| !kept_ids.contains(id));
            let (ledger_index, time, seal_time) = (state.ledger_index, state.time, seal.time);
            assert!(
                !has_result || time <= seal_time + COMMIT_DELAY,
                "node {index} has given up index {ledger_index} of {time:?}, after the seal at {seal_time:?}"
            );
        }
        assert!(cluster.read_disk(index).logs.contains_key("superseded-ledger.log"), "node {index} has no archive");
        let (mut expected_ids, mut listed_ids) = (self.list_proposals(previous), list_reported_losses(cluster, index));
        expected_ids.retain(|id| !kept_ids.contains(id));
        listed_ids.retain(|id| expected_ids.contains(id));
        assert_eq!(listed_ids, expected_ids, "node {index} does not list its lost proposals in commit order");
        self.replacement_count += 1;
    }

    /// The halted node at `index` must conflict with a history that no restart of its own has resolved, or precede two.
    pub fn check_halt(&self, index: usize) {
        let own = self.node_states[&index];
        let get_generation = |state_index: usize| Ledger::find_generation_number(self.states[state_index].ledger_index);
        let rivals = Vec::from_iter((0..self.states.len()).filter(|it| get_generation(*it) >= get_generation(own)));
        let newest = *rivals.iter().rfind(|it| self.contains_state(**it, own)).expect("a state contains itself");
        assert!(
            rivals.iter().any(|rival| self.has_conflict(*rival, own) || self.has_conflict(*rival, newest)),
            "node {index} has halted without a conflict"
        );
    }
}
