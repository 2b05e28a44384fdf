//! The advisory contents of an `AdmissionMessage::Introduction`. Earlier releases omit and ignore them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::genesis::Contact;
use crate::identity::{PublicKey, Signature};

/// What the sender's ledger says, and the addresses that it lacks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct IntroductionDetails {
    pub ledger_index: u64,
    /// The size of the sender's last stored ledger.
    pub ledger_bytes: u64,
    /// The stages that each vetter's operators can draw.
    pub vetter_stages: BTreeMap<PublicKey, BTreeSet<usize>>,
    pub address_records: Vec<AddressRecord>,
}

/// A member's signed addresses. Unlike a `Registration`, it needs no commit and fences no process.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AddressRecord {
    pub contact: Contact,
    /// Of two records of one member, that with the greater number is newer.
    pub sequence_number: u64,
    pub(crate) signature: Signature,
}
