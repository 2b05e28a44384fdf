//! What consensus orders: an entry, and the evidence that every validator checks before it votes.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Evidence, Submission};
use crate::Ledger;
use crate::compression::{compress_record, decompress_record};
use crate::encoding::{DecodeError, PROPOSED_ENTRY_FORMAT, decode_versioned, encode_versioned};

#[derive(Debug, Serialize, Deserialize)]
pub struct ProposedEntry {
    /// The output of [`Ledger::encode_entry`].
    pub entry: Bytes,
    /// By the index of the command.
    pub evidence: BTreeMap<usize, Evidence>,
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
