//! The members' commands that wait for the coordinator's next entry.
//!
//! Validators repeat their votes until the ledger has them, and every node verifies each copy in an entry. Under load
//! those copies delayed the commit and so caused further copies (`journal/vote-aggregation.md`), so only one is proposed.

use std::collections::HashSet;

use crate::encoding::encode_versioned;
use crate::ledger::evidence::Submission;
use crate::ledger::{Command, Ledger};

const MAX_COMMAND_COUNT: usize = 8192;

#[derive(Default)]
pub(super) struct CommandQueue {
    submissions: Vec<Submission>,
    /// The encodings of the validators' votes in `submissions`.
    votes: HashSet<Vec<u8>>,
}

impl CommandQueue {
    pub fn push_submission(&mut self, submission: Submission) {
        let is_vote = matches!(&submission.command, Command::Admission(command) if command.is_validator_vote());
        if self.submissions.len() < MAX_COMMAND_COUNT
            && (!is_vote || self.votes.insert(encode_versioned(&submission.command)))
        {
            self.submissions.push(submission);
        }
    }

    /// Empties the queue, and omits the votes that `ledger` has or no longer needs.
    pub fn take_submissions(&mut self, ledger: &Ledger) -> Vec<Submission> {
        let mut submissions = std::mem::take(self).submissions;
        submissions
            .retain(|it| !matches!(&it.command, Command::Admission(command) if command.is_obsolete_vote(ledger)));
        submissions
    }
}
