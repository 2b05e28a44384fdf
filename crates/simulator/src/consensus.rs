//! The history that the nodes' engines have committed. Each entry is checked when the first node reports it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use shapeshift_protocol::Ledger;
use shapeshift_protocol::ledger::{Command, Entry};

use crate::checkers::{Promise, StepSchedule};
use crate::machine::MachineIndex;
use crate::world::World;

pub(crate) struct Consensus {
    /// The state after every committed entry.
    pub ledger: Ledger,
    /// By the index of the preceding entry.
    log: BTreeMap<u64, Entry>,
    /// The machines of the voters in `ledger`.
    pub voters: BTreeSet<MachineIndex>,
    /// The last machine that has become the coordinator.
    pub leader: Option<MachineIndex>,
    /// The encoding of each command that a lying coordinator has proposed.
    pub forged_commands: BTreeSet<Vec<u8>>,
}

impl Consensus {
    pub fn new(ledger: Ledger) -> Self {
        let voters = (0..ledger.genesis.voters.len()).collect();
        Self { ledger, log: BTreeMap::new(), voters, leader: None, forged_commands: BTreeSet::new() }
    }
}

/// Returns the schedule under which each save of `entry` was computed: that of `ledger` after the earlier saves.
fn list_save_schedules(ledger: &Ledger, entry: &Entry) -> VecDeque<StepSchedule> {
    let mut saves = ledger.decode_entry(&entry.bytes).expect("this build encoded the entry");
    saves.retain(|command| matches!(command, Command::Save(_)));
    let later_schedules = (1..saves.len()).map(|save_count| {
        let mut later = ledger.clone();
        later
            .apply_entry(entry.index, &ledger.encode_entry(&saves[..save_count]))
            .expect("this build encoded the saves");
        StepSchedule::new(&later)
    });
    std::iter::once(StepSchedule::new(ledger)).chain(later_schedules).collect()
}

impl World {
    /// Returns whether machine `index` runs, and the ledger has registered its process.
    pub(crate) fn is_current_voter(&self, index: MachineIndex) -> bool {
        let machine = &self.machines[index];
        machine.is_running() && machine.process.as_ref().is_some_and(|process| process.node.get_status().is_registered)
    }

    pub(crate) fn record_commit(&mut self, index: MachineIndex, entry: Entry) {
        if let Some(first) = self.consensus.log.get(&entry.previous_index) {
            if (first.index, &first.bytes) != (entry.index, &entry.bytes) {
                self.report_violation(
                    Promise::Durability,
                    format!("machine {index} has another entry {}", entry.index),
                );
            }
            return;
        }
        let schedules = list_save_schedules(&self.consensus.ledger, &entry);
        let ledger = &mut self.consensus.ledger;
        let results = ledger.apply_entry(entry.index, &entry.bytes).expect("this build encoded the entry");
        self.consensus.voters =
            ledger.get_voter_ids().map(|id| self.machine_indices[&ledger.members[&id].public_key]).collect();
        self.consensus.log.insert(entry.previous_index, entry);
        self.check_entry(&results, schedules);
        self.check_forged_commands(&results);
    }
}
