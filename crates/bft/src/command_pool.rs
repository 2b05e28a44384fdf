//! Valid commands that are not committed yet, in order of arrival.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;

use crate::chain::hash_command;
use crate::error::check_limit;
use crate::{Application, Digest, Error, MAX_BLOCK_BYTE_COUNT, MAX_BLOCK_COMMAND_COUNT};

const CAPACITY_IN_BLOCKS: usize = 4;

pub struct PendingCommand {
    digest: Digest,
    pub command: Bytes,
    /// Whether the command was submitted on this node.
    pub is_local: bool,
    pub received_at: Duration,
}

#[derive(Default)]
pub struct CommandPool(Vec<PendingCommand>);

impl CommandPool {
    /// Does nothing but update `is_local` if `command` is pending already.
    pub fn insert_command(
        &mut self,
        command: Bytes,
        is_local: bool,
        now: Duration,
        application: &impl Application,
    ) -> Result<(), Error> {
        check_limit("command_byte_count", command.len(), MAX_BLOCK_BYTE_COUNT)?;
        let digest = hash_command(&command);
        if let Some(pending) = self.0.iter_mut().find(|pending| pending.digest == digest) {
            pending.is_local |= is_local;
            return Ok(());
        }
        let byte_count = command.len() + self.0.iter().map(|pending| pending.command.len()).sum::<usize>();
        check_limit("pending_byte_count", byte_count, CAPACITY_IN_BLOCKS * MAX_BLOCK_BYTE_COUNT)?;
        check_limit("pending_command_count", self.0.len() + 1, CAPACITY_IN_BLOCKS * MAX_BLOCK_COMMAND_COUNT)?;
        if !application.check_command(&[], &command) {
            return Err(Error::InvalidCommand(digest));
        }
        self.0.push(PendingCommand { digest, command, is_local, received_at: now });
        Ok(())
    }

    pub fn list_commands(&self) -> &[PendingCommand] {
        &self.0
    }

    /// Returns the oldest commands that are valid together and fit in one block.
    pub fn select_batch(&self, application: &impl Application) -> Vec<Bytes> {
        let mut batch = Vec::new();
        let mut byte_count = 0;
        for PendingCommand { command, .. } in &self.0 {
            if batch.len() == MAX_BLOCK_COMMAND_COUNT || byte_count + command.len() > MAX_BLOCK_BYTE_COUNT {
                break;
            }
            if application.check_command(&batch, command) {
                byte_count += command.len();
                batch.push(command.clone());
            }
        }
        batch
    }

    pub fn remove_committed(&mut self, commands: &[Bytes]) {
        if !self.0.is_empty() {
            let digests: BTreeSet<_> = commands.iter().map(hash_command).collect();
            self.0.retain(|pending| !digests.contains(&pending.digest));
        }
    }

    /// Removes the commands that `application` now rejects, and returns the local ones.
    pub fn remove_invalid(&mut self, application: &impl Application) -> Vec<Bytes> {
        let invalid = self.0.extract_if(.., |pending| !application.check_command(&[], &pending.command));
        invalid.filter(|pending| pending.is_local).map(|pending| pending.command).collect()
    }
}
