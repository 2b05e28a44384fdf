//! The history that the nodes' engines have committed. Each entry is checked when the first node reports it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::seq::IteratorRandom;
use shapeshift_protocol::encoding::decode_known_fields;
use shapeshift_protocol::feed::VOTE_LOG_NAME;
use shapeshift_protocol::ledger::evidence::Submission;
use shapeshift_protocol::ledger::{Command, Entry};
use shapeshift_protocol::message::{EntryBatch, RecoveryMessage};
use shapeshift_protocol::validator::decode_entry;
use shapeshift_protocol::{Ledger, Message, StoredContents};

use crate::checkers::{Promise, StepSchedule};
use crate::machine::MachineIndex;
use crate::vote_signer::KnownSignatures;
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
    /// Whether the next entry changes the number of steps in flight.
    pub is_depth_change_due: bool,
    /// The entries that validators have reported to a recovery as possibly committed.
    locked_entries: Vec<Entry>,
    pub known_signatures: KnownSignatures,
}

impl Consensus {
    pub fn new(ledger: Ledger) -> Self {
        let voters = (0..ledger.genesis.voters.len()).collect();
        let (log, leader, forged_commands, is_depth_change_due, locked_entries, known_signatures) = Default::default();
        Self { ledger, log, voters, leader, forged_commands, is_depth_change_due, locked_entries, known_signatures }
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
    /// Changes the number of steps in flight at times and by amounts that the planner would rarely choose, and lies.
    pub(crate) fn alter_proposal(&mut self, index: MachineIndex, submissions: &mut Vec<Submission>) {
        if std::mem::take(&mut self.consensus.is_depth_change_due) {
            let ledger = &self.consensus.ledger;
            let depth = ledger.get_depth_range().filter(|depth| ledger.accepts_depth(*depth)).choose(&mut self.rng);
            submissions.extend(depth.map(|depth| Command::SetDepth(depth).into()));
        }
        self.falsify_proposal(index, submissions);
    }

    pub(crate) fn record_locked_entry(&mut self, message: &Message) {
        if let Message::Recovery(RecoveryMessage::Report(report)) = message
            && let Some(entry) = report.locked_entry.as_ref().and_then(|locked| decode_entry(&locked.block.commands))
        {
            self.consensus.locked_entries.retain(|known| known.previous_index == self.consensus.ledger.index);
            self.consensus.locked_entries.push(entry);
        }
    }

    /// Continues with `first`, the first ledger of a later generation. It may contain an entry that was only locked.
    pub(crate) fn begin_generation(&mut self, index: MachineIndex, first: Ledger) {
        let is_contained = |entry: &Entry| {
            let mut next = self.consensus.ledger.clone();
            entry.follows_index(next.index)
                && next.apply_entry(entry.index, &entry.bytes).is_ok()
                && first.get_lineage().contains_history(next.get_lineage()) == Some(true)
        };
        if let Some(entry) = self.consensus.locked_entries.iter().rfind(|entry| is_contained(entry)).cloned() {
            self.record_commit(index, entry);
        }
        self.check_lost_entries(&first);
        (self.consensus.ledger, self.consensus.leader) = (first, None);
        self.update_voters();
    }

    /// A validator may have stored its decision, and crashed before it reported that.
    pub(crate) fn record_stored_commits(&mut self, index: MachineIndex, contents: &StoredContents) {
        #[derive(serde::Deserialize)]
        struct VoteRecord {
            batches: Vec<EntryBatch>,
        }
        let records = contents.logs.get(VOTE_LOG_NAME).into_iter().flatten().filter(|_| self.script.is_none());
        let records = Vec::from_iter(records.filter_map(|record| decode_known_fields::<VoteRecord>(record).ok()));
        for entry in records.into_iter().flat_map(|record| record.batches).flat_map(|batch| batch.entries) {
            if entry.previous_index == self.consensus.ledger.index {
                self.record_commit(index, entry);
            }
        }
    }

    fn update_voters(&mut self) {
        let ledger = &self.consensus.ledger;
        self.consensus.voters =
            ledger.get_voter_ids().map(|id| self.machine_indices[&ledger.members[&id].public_key]).collect();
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
        if entry.previous_index != self.consensus.ledger.index {
            return self.check_superseded_commit(index, &entry);
        }
        let schedules = list_save_schedules(&self.consensus.ledger, &entry);
        let results =
            self.consensus.ledger.apply_entry(entry.index, &entry.bytes).expect("this build encoded the entry");
        self.update_voters();
        self.consensus.log.insert(entry.previous_index, entry);
        self.check_entry(&results, schedules);
        self.check_forged_commands(&results);
    }
}
