//! A state machine whose commands carry evidence and can change the committee.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shapeshift_bft::{Application, Block, Committee};

#[derive(Default, Serialize, Deserialize)]
pub struct Command<'a> {
    pub id: u64,
    pub has_evidence: bool,
    /// Takes effect unless a command with a higher `id` is already applied.
    pub committee: Option<Committee>,
    pub padding: &'a [u8],
}

impl<'a> Command<'a> {
    pub fn to_bytes(&self) -> Bytes {
        postcard::to_stdvec(self).unwrap().into()
    }

    pub fn from_bytes(bytes: &'a Bytes) -> Self {
        postcard::from_bytes(bytes).unwrap()
    }
}

#[derive(Clone)]
pub struct TestApplication {
    pub committee: Committee,
    pub applied_ids: BTreeSet<u64>,
    pub checks_evidence: bool,
}

impl Application for TestApplication {
    fn check_command(&self, preceding: &[Bytes], command: &Bytes) -> bool {
        let Command { id, has_evidence, .. } = Command::from_bytes(command);
        (has_evidence || !self.checks_evidence) && !self.applied_ids.contains(&id) && !preceding.contains(command)
    }

    fn apply_block(&mut self, block: &Block) {
        for Command { id, committee, .. } in block.commands.iter().map(Command::from_bytes) {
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
