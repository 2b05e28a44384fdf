//! A state machine whose commands need evidence and can change the committee.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shapeshift_bft::{Application, Block, Command, Committee, Digest, Submission};

const VALID_EVIDENCE: Bytes = Bytes::from_static(b"valid");

#[derive(Default, Serialize, Deserialize)]
pub struct TestCommand<'a> {
    pub id: u64,
    /// Takes effect unless a command with a higher `id` is already applied.
    pub committee: Option<Committee>,
    /// Only the proposer may add it to a block.
    pub is_reserved: bool,
    /// Its evidence is invalid.
    pub is_forged: bool,
    pub padding: &'a [u8],
}

impl<'a> TestCommand<'a> {
    /// A command is private if its `id` is odd and it changes no committee.
    pub fn to_submission(&self) -> Submission {
        let bytes = postcard::to_stdvec(self).unwrap().into();
        let is_private = self.id % 2 == 1 && self.committee.is_none();
        let command = if is_private { Command::Private(bytes) } else { Command::Public(bytes) };
        Submission { command, evidence: if self.is_forged { Bytes::new() } else { VALID_EVIDENCE } }
    }

    pub fn from_command(command: &'a Command) -> Option<Self> {
        command.get_bytes().map(|bytes| postcard::from_bytes(bytes).unwrap())
    }
}

#[derive(Clone)]
pub struct TestApplication {
    pub committee: Committee,
    pub applied_ids: BTreeSet<u64>,
    pub checks_evidence: bool,
    pub has_private_state: bool,
    /// This node objects to the blocks whose digest has a first byte in this range.
    pub objected_bytes: std::ops::Range<u16>,
}

impl TestApplication {
    pub fn new(committee: Committee) -> Self {
        Self {
            committee,
            applied_ids: BTreeSet::new(),
            checks_evidence: true,
            has_private_state: true,
            objected_bytes: 0..0,
        }
    }

    pub fn is_new_command(&self, preceding: &[Command], command: &Command) -> bool {
        TestCommand::from_command(command).is_some_and(|it| !self.applied_ids.contains(&it.id))
            && !preceding.contains(command)
    }
}

impl Application for TestApplication {
    fn check_command(&self, preceding: &[Command], command: &Command, evidence: &Bytes) -> bool {
        let is_forged = TestCommand::from_command(command).is_some_and(|it| it.is_forged);
        ((!is_forged && *evidence == VALID_EVIDENCE) || !self.checks_evidence)
            && self.is_new_command(preceding, command)
    }

    fn accepts_submission(&self, command: &Command) -> bool {
        TestCommand::from_command(command).is_some_and(|it| !it.is_reserved)
    }

    fn has_objection(&self, block: &Block) -> bool {
        self.objected_bytes.contains(&block.header.compute_digest().0[0].into())
    }

    fn has_private_state(&self) -> bool {
        self.has_private_state
    }

    fn compute_state_digest(&self) -> Digest {
        Digest::compute("test state", &(self.applied_ids.len(), self.applied_ids.last()))
    }

    fn apply_block(&mut self, block: &Block) {
        for TestCommand { id, committee, .. } in block.commands.iter().filter_map(TestCommand::from_command) {
            if let Some(committee) = committee.filter(|_| self.applied_ids.last() < Some(&id)) {
                self.committee = committee;
            }
            self.applied_ids.insert(id);
        }
    }

    fn get_committee(&self) -> Committee {
        self.committee.clone()
    }
}
