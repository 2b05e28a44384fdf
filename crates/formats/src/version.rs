//! Names for stage states, and the signed statement that a replica holds one durably.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::identity::{Signature, Signer, compute_digest};

/// A BLAKE3 hash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "crate::identity::hex_bytes")] pub [u8; 32]);

impl Digest {
    pub fn from_content(content: &[u8]) -> Self {
        Self(blake3::hash(content).into())
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0[..8]))
    }
}

/// A point in the history of a run. An update raises `step`, and a fold raises `epoch`. So does a rollback, which may
/// lower `step`, so positions are ordered by epoch first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Position {
    pub step: u64,
    pub epoch: u64,
}

impl Position {
    /// Whether updates and folds can lead from this position to the different position `other`.
    pub fn precedes_position(self, other: Self) -> bool {
        self < other && self.step <= other.step
    }
}

impl Ord for Position {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.epoch, self.step).cmp(&(other.epoch, other.step))
    }
}

impl PartialOrd for Position {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// One state of one stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    pub position: Position,
    pub digest: Digest,
}

/// A version and how it was derived.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VersionRecord {
    pub version: Version,
    /// `None` for the initial weights.
    pub parent: Option<Version>,
    /// The ledger's attempt number under which the version was computed.
    pub attempt: u64,
    /// The commitments to the folded seeds, incoming boundary first. Empty after an update.
    pub seed_commitments: Vec<Digest>,
    /// The step's mean loss in nats per token. Only an update of the last stage has one.
    pub training_loss: Option<f32>,
    /// The checksum of the versions, of all stages, on which the passes of an update ran.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checksum: Option<u32>,
    /// The targets of the batch that `training_loss` does not cover, if there are any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ignored_target_count: Option<u64>,
    /// The revision of the stage's plan whose reduction gave an update. The encoded
    /// name is shorter because most heartbeats contain it.
    #[serde(default, rename = "revision", skip_serializing_if = "Option::is_none")]
    pub plan_revision: Option<u64>,
}

/// A prepare vote: the signer keeps `record.version` on disk until the ledger aborts it or saves a later one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Acknowledgement {
    pub record: VersionRecord,
    pub signature: Signature,
}

const ACKNOWLEDGEMENT_DOMAIN: &str = "shapeshift acknowledgement";
const REVISION_ACKNOWLEDGEMENT_DOMAIN: &str = "shapeshift acknowledgement with plan revision";

impl VersionRecord {
    /// Returns the record that a holder of the saved `version` signs. It has no derivation, so it supports no save.
    pub fn from_saved_version(version: Version, attempt: u64) -> Self {
        Self {
            version,
            parent: None,
            attempt,
            seed_commitments: Vec::new(),
            training_loss: None,
            checksum: None,
            ignored_target_count: None,
            plan_revision: None,
        }
    }

    /// Signs for one process incarnation, so that a restart withdraws every vote that the ledger has not counted.
    pub fn acknowledge(&self, signer: &Signer, incarnation: u64) -> Acknowledgement {
        let signature = signer.sign(self.get_signature_domain(), &(self, incarnation));
        Acknowledgement { record: self.clone(), signature }
    }

    /// Returns the digest that [`Self::acknowledge`] signs, or `None` if no replica signs such a record.
    pub fn compute_acknowledgement_digest(&self, incarnation: u64) -> Option<[u8; 32]> {
        // An absent field has no signed bytes, so a checksum must not pass for the field after it.
        (self.checksum.is_some() || self.ignored_target_count.is_none())
            .then(|| compute_digest(self.get_signature_domain(), &(self, incarnation)))
    }

    /// Keeps `plan_revision` from passing for an absent field before it.
    fn get_signature_domain(&self) -> &'static str {
        if self.plan_revision.is_some() { REVISION_ACKNOWLEDGEMENT_DOMAIN } else { ACKNOWLEDGEMENT_DOMAIN }
    }
}
