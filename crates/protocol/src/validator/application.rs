//! The ledger as the state machine of the Tendermint engine. A block holds at most one entry, that of its proposer.
//!
//! A header names the state after its block, so a validator applies a proposed entry before it votes. It does that on a
//! copy of the ledger, and copies the feed's ledger again only if another block is decided.

use std::cell::{Ref, RefCell};
use std::sync::Arc;

use bytes::Bytes;
use shapeshift_bft::{self as bft, Application, Block, BlockResult, Committee, NodeId};

use super::objections::Observations;
use crate::encoding::{decode_versioned, encode_versioned};
use crate::feed::{are_signers_trusted, hash_endorsed_state};
use crate::ledger::evidence::{ProposedEntry, Submission};
use crate::ledger::{Entry, Ledger};
use crate::message::LedgerStateId;
use crate::version::Digest;

pub fn decode_entry(commands: &[bft::Command]) -> Option<Entry> {
    decode_versioned(commands.first()?.get_bytes()?).ok()
}

/// What a header states about a ledger.
#[derive(Clone)]
pub(super) struct LedgerState {
    pub id: LedgerStateId,
    pub digest: Digest,
    pub committee: Committee,
}

impl LedgerState {
    fn from_ledger(ledger: &Ledger) -> Self {
        Self {
            id: LedgerStateId::from_ledger(ledger),
            digest: ledger.compute_state_digest(),
            committee: ledger.get_committee(),
        }
    }
}

/// A decided block's effect.
pub(super) struct Decision {
    pub entry: Option<Entry>,
    /// The committee that has decided the block.
    pub committee: Committee,
    pub state: LedgerState,
}

struct WorkingCopy {
    ledger: Ledger,
    /// The undecided command that `ledger` contains, and the resulting state.
    preview: Option<(bft::Command, LedgerState)>,
}

pub(super) struct LedgerApplication {
    working: RefCell<WorkingCopy>,
    /// The state after the last decided block.
    state: LedgerState,
    /// The feed's ledger, during each call of the engine. A lasting reference would make the feed copy it for each entry.
    base: Option<Arc<Ledger>>,
    /// The decided entries that the feed may lack.
    later_entries: Vec<Entry>,
    /// One for each block of the engine's next outputs.
    pub decisions: Vec<Decision>,
    pub observations: Observations,
    pub has_lost_votes: bool,
    /// Why this validator has last refused a proposal, and the ledger index before that.
    pub refusal: RefCell<Option<(u64, String)>>,
}

impl LedgerApplication {
    pub fn new(ledger: &Ledger) -> Self {
        Self {
            working: RefCell::new(WorkingCopy { ledger: ledger.clone(), preview: None }),
            state: LedgerState::from_ledger(ledger),
            base: None,
            later_entries: Vec::new(),
            decisions: Vec::new(),
            observations: Observations::default(),
            has_lost_votes: false,
            refusal: RefCell::default(),
        }
    }

    pub fn get_index(&self) -> u64 {
        self.state.id.index
    }

    /// Returns the index of the valid entry that is proposed, or else of the last decided one.
    pub fn get_proposed_index(&self) -> u64 {
        self.working.borrow().ledger.index
    }

    /// `base` must not be ahead of the decided blocks.
    pub fn set_base(&mut self, base: Option<Arc<Ledger>>) {
        self.later_entries.retain(|entry| base.as_ref().is_none_or(|base| entry.index > base.index));
        self.base = base;
    }

    /// Returns the ledger after the last decided block.
    pub fn get_ledger(&self) -> Ref<'_, Ledger> {
        if self.working.borrow().preview.is_some() {
            let mut ledger = Ledger::clone(self.base.as_ref().expect("the engine runs only with a base"));
            self.later_entries.iter().for_each(|entry| drop(ledger.apply_entry(entry.index, &entry.bytes)));
            self.working.replace(WorkingCopy { ledger, preview: None });
        }
        Ref::map(self.working.borrow(), |working| &working.ledger)
    }

    /// Returns the state after `command`, which the working copy then contains.
    fn preview_command(&self, command: &bft::Command) -> LedgerState {
        if let Some((_, state)) = self.working.borrow().preview.as_ref().filter(|(known, _)| known == command) {
            return state.clone();
        }
        drop(self.get_ledger());
        let WorkingCopy { ledger, preview } = &mut *self.working.borrow_mut();
        // Only faulty validators decide an invalid entry. It changes nothing, which contradicts their header.
        if let Some(entry) = decode_entry(std::slice::from_ref(command)).filter(|it| it.follows_index(ledger.index)) {
            let _ = ledger.apply_entry(entry.index, &entry.bytes);
        }
        preview.insert((command.clone(), LedgerState::from_ledger(ledger))).1.clone()
    }
}

/// Returns the entry that follows `ledger`. With `starts_range`, it skips an index (see `Lineage`).
pub fn encode_submission(ledger: &Ledger, submissions: Vec<Submission>, starts_range: bool) -> bft::Submission {
    let ProposedEntry { entry: bytes, evidence } = ProposedEntry::new(ledger, submissions);
    let entry = Entry { previous_index: ledger.index, index: ledger.index + 1 + u64::from(starts_range), bytes };
    let evidence = ProposedEntry { entry: Bytes::new(), evidence }.encode();
    bft::Submission { command: bft::Command::Public(encode_versioned(&entry).into()), evidence }
}

/// Reverses [`encode_submission`].
pub fn list_submissions(ledger: &Ledger, command: &bft::Command, evidence: &[u8]) -> Option<Vec<Submission>> {
    let entry = decode_entry(std::slice::from_ref(command))
        .filter(|entry| entry.follows_index(ledger.index) && entry.index <= ledger.index + 2)?;
    ProposedEntry { entry: entry.bytes, ..ProposedEntry::decode(evidence).ok()? }.into_submissions(ledger).ok()
}

impl Application for LedgerApplication {
    fn check_command(&self, preceding: &[bft::Command], command: &bft::Command, evidence: &Bytes) -> bool {
        let ledger = self.get_ledger();
        let is_valid = |it: &Submission| {
            let result = ledger.check_evidence(&it.command, &it.evidence);
            result.map_err(|error| self.refusal.replace(Some((ledger.index, error.to_string())))).is_ok()
        };
        preceding.is_empty()
            && matches!(command, bft::Command::Public(_))
            && list_submissions(&ledger, command, evidence).is_some_and(|submissions| submissions.iter().all(is_valid))
    }

    fn accepts_submission(&self, _: &bft::Command) -> bool {
        false
    }

    fn has_objection(&self, block: &Block) -> bool {
        let ledger = self.get_ledger();
        let commands = decode_entry(&block.commands).and_then(|entry| ledger.decode_entry(&entry.bytes).ok());
        let objection = self.observations.find_objection(&ledger, &block.header, &commands.unwrap_or_default());
        objection.map(|objection| self.refusal.replace(Some((ledger.index, objection.to_string())))).is_some()
    }

    fn has_private_state(&self) -> bool {
        true
    }

    fn has_lost_votes(&self) -> bool {
        // The first entry needs all first voters instead.
        self.has_lost_votes && self.get_index() > 0
    }

    /// After evictions, a quorum may have too few members of the last ratified committee to authenticate a snapshot.
    fn requires_more_signers(&self, signers: &[NodeId]) -> bool {
        let ledger = &self.working.borrow().ledger;
        let ratified = ledger.ratifications.get_committee();
        let live_validators = ledger.list_validators().filter(|member_id| ledger.is_live(*member_id));
        let live_validators = live_validators.map(|member_id| NodeId(ledger.members[&member_id].public_key.0));
        let awaited = live_validators.filter(|validator| !signers.contains(validator));
        !are_signers_trusted(signers.iter().copied(), ratified)
            && are_signers_trusted(signers.iter().copied().chain(awaited), ratified)
    }

    fn preview_block(&self, commands: &[bft::Command]) -> BlockResult {
        let state = commands.first().map_or_else(|| self.state.clone(), |command| self.preview_command(command));
        let state_digest = hash_endorsed_state(state.id, state.digest, &self.state.committee);
        BlockResult { state_digest, committee: state.committee }
    }

    fn apply_block(&mut self, block: &Block) {
        let committee = self.state.committee.clone();
        if let Some(command) = block.commands.first() {
            self.state = self.preview_command(command);
            self.working.get_mut().preview = None;
        }
        let entry = decode_entry(&block.commands);
        self.later_entries.extend(entry.clone());
        self.decisions.push(Decision { entry, committee, state: self.state.clone() });
    }
}
