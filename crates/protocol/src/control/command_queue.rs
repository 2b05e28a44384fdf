//! The members' commands that wait for the coordinator's next entry.
//!
//! Validators repeat their votes until the ledger has them, and every node verifies each copy in an entry. Under load
//! those copies delayed the commit and so caused further copies (`journal/vote-aggregation.md`), so only one is proposed.
//! The same holds for any command that waits here because an entry is full.

use std::collections::{HashSet, VecDeque};

use crate::encoding::encode_versioned;
use crate::identity::compute_digest;
use crate::ledger::evidence::Submission;
use crate::ledger::{Command, Ledger};
use crate::size_limits::MAX_QUEUED_BYTES_PER_ENTRY;

const MAX_COMMAND_COUNT: usize = 8192;

/// Limits each part of an entry to what the proposer can send, and their sum to what consensus accepts.
pub(super) struct ByteBudget {
    part_budget: usize,
    part_byte_count: usize,
    total_byte_count: usize,
}

impl ByteBudget {
    pub fn new(part_budget: usize) -> Self {
        Self { part_budget, part_byte_count: 0, total_byte_count: 0 }
    }

    /// Counts a submission that the entry has in any case, and for which the ledger's size limits leave room.
    pub fn count_required_bytes(&mut self, submission: &Submission) {
        self.part_byte_count += encode_versioned(submission).len();
    }

    /// The first submission of a part may exceed `part_budget`, so that each one fits some entry.
    pub fn begin_part(&mut self) {
        self.part_byte_count = 0;
    }

    pub fn reserve_bytes(&mut self, submission: &Submission) -> bool {
        let byte_count = encode_versioned(submission).len();
        let fits_part = self.part_byte_count == 0 || self.part_byte_count + byte_count <= self.part_budget;
        let is_reserved = fits_part && self.total_byte_count + byte_count <= MAX_QUEUED_BYTES_PER_ENTRY;
        if is_reserved {
            self.part_byte_count += byte_count;
            self.total_byte_count += byte_count;
        }
        is_reserved
    }
}

#[derive(Default)]
pub(super) struct CommandQueue {
    /// Oldest first, each with the digest of its command.
    submissions: VecDeque<([u8; 32], Submission)>,
    digests: HashSet<[u8; 32]>,
}

impl CommandQueue {
    pub fn push_submission(&mut self, submission: Submission) {
        let digest = compute_digest("shapeshift queued command", &encode_versioned(&submission.command));
        if self.submissions.len() < MAX_COMMAND_COUNT
            && encode_versioned(&submission).len() <= MAX_QUEUED_BYTES_PER_ENTRY
            && self.digests.insert(digest)
        {
            self.submissions.push_back((digest, submission));
        }
    }

    /// Takes the oldest submissions that fit `budget`, and omits the votes that `ledger` has or no longer needs.
    pub fn take_submissions(&mut self, ledger: &Ledger, budget: &mut ByteBudget) -> Vec<Submission> {
        let is_obsolete =
            |it: &Submission| matches!(&it.command, Command::Admission(vote) if vote.is_obsolete_vote(ledger));
        let mut submissions = Vec::new();
        while let Some((digest, submission)) =
            self.submissions.pop_front_if(|(_, it)| is_obsolete(it) || budget.reserve_bytes(it))
        {
            self.digests.remove(&digest);
            submissions.extend(Some(submission).filter(|it| !is_obsolete(it)));
        }
        submissions
    }
}
