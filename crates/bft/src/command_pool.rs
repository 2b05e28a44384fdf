//! Valid commands that are not committed yet, in order of arrival.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;

use crate::error::check_limit;
use crate::{
    Application, Command, Digest, Error, MAX_BLOCK_BYTE_COUNT, MAX_BLOCK_COMMAND_COUNT, MAX_EVIDENCE_BYTE_COUNT,
    Submission,
};

const CAPACITY_IN_BLOCKS: usize = 4;

pub struct PendingCommand {
    digest: Digest,
    pub submission: Submission,
    /// Whether the command was submitted on this node.
    pub is_local: bool,
    pub received_at: Duration,
}

#[derive(Default)]
pub struct CommandPool(Vec<PendingCommand>);

impl CommandPool {
    /// Does nothing but update `is_local` if the command is pending already.
    pub fn insert_command(
        &mut self,
        submission: Submission,
        is_local: bool,
        now: Duration,
        application: &impl Application,
    ) -> Result<(), Error> {
        check_limit("command_byte_count", submission.count_bytes(), MAX_BLOCK_BYTE_COUNT)?;
        let digest = submission.command.compute_digest();
        if let Some(pending) = self.0.iter_mut().find(|pending| pending.digest == digest) {
            pending.is_local |= is_local;
            return Ok(());
        }
        let byte_count =
            submission.count_bytes() + self.0.iter().map(|pending| pending.submission.count_bytes()).sum::<usize>();
        check_limit("pending_byte_count", byte_count, CAPACITY_IN_BLOCKS * MAX_BLOCK_BYTE_COUNT)?;
        check_limit("pending_command_count", self.0.len() + 1, CAPACITY_IN_BLOCKS * MAX_BLOCK_COMMAND_COUNT)?;
        if !application.accepts_submission(&submission.command) || !submission.is_valid(&[], application) {
            return Err(Error::InvalidCommand(digest));
        }
        self.0.push(PendingCommand { digest, submission, is_local, received_at: now });
        Ok(())
    }

    pub fn list_commands(&self) -> &[PendingCommand] {
        &self.0
    }

    /// Returns the commands that are valid together and fit in one block, with their evidence: the oldest, which
    /// validators may await, then `own_submissions`, and then the others by age. The caller has checked
    /// `own_submissions`, so they are checked again only beside other commands.
    pub fn select_batch(
        &self,
        own_submissions: &[Submission],
        application: &impl Application,
    ) -> (Vec<Command>, Vec<Bytes>) {
        let (mut commands, mut evidence) = (Vec::new(), Vec::new());
        let (mut command_byte_count, mut evidence_byte_count) = (0, 0);
        let pending = self.0.iter().map(|pending| &pending.submission);
        for submission in pending.clone().take(1).chain(own_submissions).chain(pending.skip(1)) {
            let byte_counts = (
                command_byte_count + submission.command.count_bytes(),
                evidence_byte_count + submission.evidence.len(),
            );
            if commands.len() < MAX_BLOCK_COMMAND_COUNT
                && byte_counts.0 <= MAX_BLOCK_BYTE_COUNT
                && byte_counts.1 <= MAX_EVIDENCE_BYTE_COUNT
                && (self.0.is_empty() || submission.is_valid(&commands, application))
            {
                (command_byte_count, evidence_byte_count) = byte_counts;
                commands.push(submission.command.clone());
                evidence.push(submission.evidence.clone());
            }
        }
        (commands, evidence)
    }

    pub fn remove_committed(&mut self, commands: &[Command]) {
        if !self.0.is_empty() {
            let digests: BTreeSet<_> = commands.iter().map(Command::compute_digest).collect();
            self.0.retain(|pending| !digests.contains(&pending.digest));
        }
    }

    /// Removes the commands that `application` now rejects, and returns the local ones.
    pub fn remove_invalid(&mut self, application: &impl Application) -> Vec<Command> {
        let invalid = self.0.extract_if(.., |pending| !pending.submission.is_valid(&[], application));
        invalid.filter(|pending| pending.is_local).map(|pending| pending.submission.command).collect()
    }
}
