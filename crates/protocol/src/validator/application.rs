//! The ledger as the state machine of the Tendermint engine. A block holds at most one entry, that of its proposer.

use std::cell::OnceCell;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shapeshift_bft::{self as bft, Application, Block, ChainTip, Committee, NodeId, Stage};

use crate::encoding::{decode_versioned, encode_versioned};
use crate::ledger::evidence::{ProposedEntry, Submission};
use crate::ledger::{Entry, Ledger};

/// The operators of the first stages are the validators. Four stages tolerate three faulty ones at any width.
pub(super) const VALIDATOR_STAGE_COUNT: usize = 4;

#[derive(Serialize, Deserialize)]
struct EntryCommand {
    /// Keeps the entry from applying twice, or to another state than the one for which it was decided.
    previous_index: u64,
    bytes: Bytes,
}

fn decode_command(command: &bft::Command) -> Option<EntryCommand> {
    decode_versioned(command.get_bytes()?).ok()
}

pub(super) struct LedgerApplication {
    pub ledger: Ledger,
    state_digest: OnceCell<bft::Digest>,
    /// The applied entries that the caller has not taken.
    pub entries: Vec<Entry>,
}

impl LedgerApplication {
    pub fn new(ledger: Ledger) -> Self {
        Self { ledger, state_digest: OnceCell::new(), entries: Vec::new() }
    }

    /// Returns the tip of a chain that begins with the present ledger.
    pub fn create_first_tip(&self) -> ChainTip {
        let ledger = &self.ledger;
        let chain_id = bft::Digest::compute("chain", &(ledger.get_run_id(), ledger.get_generation_number()));
        let committee = self.get_committee();
        let first_proposer = committee.get_validators()[0];
        ChainTip::from_genesis(chain_id, committee, first_proposer, 0)
    }

    /// Returns the next entry, without those of `submissions` whose evidence is no longer valid.
    pub fn create_submission(&self, mut submissions: Vec<Submission>) -> bft::Submission {
        submissions.retain(|it| self.ledger.check_evidence(&it.command, &it.evidence).is_ok());
        let ProposedEntry { entry: bytes, evidence } = ProposedEntry::new(&self.ledger, submissions);
        let command = encode_versioned(&EntryCommand { previous_index: self.ledger.index, bytes });
        let evidence = ProposedEntry { entry: Bytes::new(), evidence }.encode();
        bft::Submission { command: bft::Command::Public(command.into()), evidence }
    }

    fn list_submissions(&self, command: &bft::Command, evidence: &[u8]) -> Option<Vec<Submission>> {
        let command = decode_command(command).filter(|command| command.previous_index == self.ledger.index)?;
        let proposed = ProposedEntry { entry: command.bytes, ..ProposedEntry::decode(evidence).ok()? };
        proposed.into_submissions(&self.ledger).ok()
    }
}

impl Application for LedgerApplication {
    fn check_command(&self, preceding: &[bft::Command], command: &bft::Command, evidence: &Bytes) -> bool {
        let is_valid = |it: &Submission| self.ledger.check_evidence(&it.command, &it.evidence).is_ok();
        preceding.is_empty()
            && matches!(command, bft::Command::Public(_))
            && self.list_submissions(command, evidence).is_some_and(|submissions| submissions.iter().all(is_valid))
    }

    fn accepts_submission(&self, _: &bft::Command) -> bool {
        false
    }

    fn has_objection(&self, _: &Block) -> bool {
        false
    }

    fn has_private_state(&self) -> bool {
        true
    }

    fn compute_state_digest(&self) -> bft::Digest {
        *self.state_digest.get_or_init(|| bft::Digest(self.ledger.compute_state_digest().0))
    }

    fn apply_block(&mut self, block: &Block) {
        for EntryCommand { previous_index, bytes } in block.commands.iter().filter_map(decode_command) {
            let index = self.ledger.index + 1;
            if previous_index == self.ledger.index && self.ledger.apply_entry(index, &bytes).is_ok() {
                self.state_digest.take();
                self.entries.push(Entry { previous_index, index, bytes });
            }
        }
    }

    fn get_committee(&self) -> Committee {
        let ledger = &self.ledger;
        let create_stage = |stage_index| {
            let members = ledger.get_quorum_replicas(stage_index).map(|member_id| &ledger.members[&member_id]);
            let validators = Vec::from_iter(members.map(|member| NodeId(member.public_key.0)));
            Stage { save_quorum: ledger.get_quorum_size(stage_index).min(validators.len()), validators }
        };
        let stages = Vec::from_iter((0..ledger.get_stage_count().min(VALIDATOR_STAGE_COUNT)).map(create_stage));
        Committee::from_stages(&stages).expect("stage 0 has a replica, and each stage's quorum is a majority")
    }
}
