//! A state machine whose commands need evidence and can change the committee.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shapeshift_bft::{Application, Block, BlockResult, Command, Committee, Digest, Submission};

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

    fn preview_block(&self, commands: &[Command]) -> BlockResult {
        let (mut id_count, mut last_id) = (self.applied_ids.len(), self.applied_ids.last().copied());
        let mut committee = self.committee.clone();
        for command in commands.iter().filter_map(TestCommand::from_command) {
            committee = command.committee.filter(|_| last_id < Some(command.id)).unwrap_or(committee);
            (id_count, last_id) = (id_count + 1, last_id.max(Some(command.id)));
        }
        BlockResult { state_digest: Digest::compute("test state", &(id_count, last_id)), committee }
    }

    fn apply_block(&mut self, block: &Block) {
        self.committee = self.preview_block(&block.commands).committee;
        self.applied_ids.extend(block.commands.iter().filter_map(TestCommand::from_command).map(|command| command.id));
    }
}
