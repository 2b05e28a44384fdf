//! Commands, their evidence, and the form in which a node without access receives a private one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Application, Digest};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    Public(Bytes),
    /// Other nodes receive its digest, so the bytes must contain a value that they cannot guess.
    Private(Bytes),
    /// The digest of a private command.
    Redacted(Digest),
}

impl Command {
    /// A redacted command has the digest of its original. No public command has it, so a relay cannot hide one.
    pub fn compute_digest(&self) -> Digest {
        match self {
            Self::Public(bytes) => Digest::compute("public command", bytes),
            Self::Private(_) => self.to_redacted().compute_digest(),
            Self::Redacted(digest) => Digest::compute("private command", digest),
        }
    }

    pub(crate) fn to_redacted(&self) -> Self {
        match self {
            Self::Private(bytes) => Self::Redacted(Digest::compute("private bytes", bytes)),
            _ => self.clone(),
        }
    }

    pub fn get_bytes(&self) -> Option<&Bytes> {
        match self {
            Self::Public(bytes) | Self::Private(bytes) => Some(bytes),
            Self::Redacted(_) => None,
        }
    }

    pub(crate) fn count_bytes(&self) -> usize {
        self.get_bytes().map_or(0, Bytes::len)
    }
}

/// A command with the evidence that validators check before they vote. Blocks contain only the evidence's digest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    pub command: Command,
    pub evidence: Bytes,
}

impl Submission {
    pub(crate) fn count_bytes(&self) -> usize {
        self.command.count_bytes() + self.evidence.len()
    }

    pub(crate) fn is_valid(&self, preceding: &[Command], application: &impl Application) -> bool {
        self.command.get_bytes().is_some() && application.check_command(preceding, &self.command, &self.evidence)
    }
}

pub fn hash_commands(commands: &[Command]) -> Digest {
    Digest::compute("commands", &Vec::from_iter(commands.iter().map(Command::compute_digest)))
}

pub fn hash_evidence(evidence: &[Bytes]) -> Digest {
    Digest::compute("evidence", &evidence)
}
