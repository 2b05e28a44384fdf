//! What consensus orders: an entry, and the evidence that every voter checks before the entry takes effect.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Evidence, EvidenceError, Submission};
use crate::compression::{compress_record, decompress_record};
use crate::encoding::{DecodeError, PROPOSED_ENTRY_FORMAT, decode_versioned, encode_versioned};
use crate::size_limits::MAX_ENTRY_BYTES;
use crate::{Command, Ledger};

#[derive(Debug, Serialize, Deserialize)]
pub struct ProposedEntry {
    /// The output of [`Ledger::encode_entry`].
    pub entry: Bytes,
    /// By the index of the command.
    pub evidence: BTreeMap<usize, Evidence>,
}

/// The part of a [`ProposedEntry`] that takes effect.
#[derive(Debug)]
pub struct VerifiedEntry {
    pub bytes: Bytes,
    /// Why the first command with false evidence was removed. Outdated commands are removed without an error.
    pub error: Option<EvidenceError>,
}

impl ProposedEntry {
    pub fn new(ledger: &Ledger, submissions: Vec<Submission>) -> Self {
        let (commands, evidence): (Vec<_>, Vec<_>) =
            submissions.into_iter().map(|it| (it.command, it.evidence)).unzip();
        let evidence = evidence.into_iter().enumerate().filter(|(_, evidence)| !matches!(evidence, Evidence::None));
        Self { entry: ledger.encode_entry(&commands).into(), evidence: evidence.collect() }
    }

    /// Without evidence, the encoding is that of the entry.
    pub fn encode(&self) -> Bytes {
        if self.evidence.is_empty() {
            return self.entry.clone();
        }
        [&[PROPOSED_ENTRY_FORMAT], &compress_record(encode_versioned(self))[..]].concat().into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes {
            [PROPOSED_ENTRY_FORMAT, record @ ..] => decode_versioned(&decompress_record(record, usize::MAX)?),
            _ => Ok(Self { entry: Bytes::copy_from_slice(bytes), evidence: BTreeMap::new() }),
        }
    }

    /// Reverses [`Self::new`].
    pub fn into_submissions(mut self, ledger: &Ledger) -> Result<Vec<Submission>, DecodeError> {
        let commands = ledger.decode_entry(&self.entry)?.into_iter().enumerate();
        let add_evidence =
            |(index, command)| Submission { command, evidence: self.evidence.remove(&index).unwrap_or_default() };
        Ok(commands.map(add_evidence).collect())
    }
}

impl Ledger {
    /// Removes the commands without valid evidence from the entry that follows this ledger.
    pub fn verify_entry(&self, proposed: ProposedEntry) -> Result<VerifiedEntry, DecodeError> {
        let (bytes, submissions) = (proposed.entry.clone(), proposed.into_submissions(self)?);
        let (mut commands, mut errors) = (Vec::new(), Vec::new());
        for Submission { command, evidence } in submissions {
            match self.check_evidence(&command, &evidence) {
                Ok(()) => commands.push(command),
                Err(error) => errors.push(error),
            }
        }
        let bytes = if errors.is_empty() { bytes } else { encode_deterministically(&commands).into() };
        Ok(VerifiedEntry { bytes, error: errors.into_iter().find(|error| *error != EvidenceError::Outdated) })
    }
}

/// Omits compression, whose output may differ between builds. Proposers repeat the commands of an oversized entry.
fn encode_deterministically(commands: &[Command]) -> Vec<u8> {
    let bytes = encode_versioned(commands);
    if bytes.len() <= MAX_ENTRY_BYTES { bytes } else { encode_versioned(&commands[..0]) }
}
