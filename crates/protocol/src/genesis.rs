//! The genesis: the immutable description of a run. Its digest is the run ID.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::admission::MINIMUM_VOTER_COUNT;
use crate::config::RunConfig;
use crate::identity::{PublicKey, compute_digest};

/// The smallest number of founders that a genesis may name.
pub const MINIMUM_FOUNDER_COUNT: usize = 3;

/// An identity and the addresses at which it can be reached.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// The node's identity.
    pub public_key: PublicKey,
    /// Socket addresses or relay URLs, in the network layer's syntax.
    pub addresses: Vec<String>,
}

impl Contact {
    /// Whether the addresses are few and short enough for the ledger.
    pub fn has_bounded_addresses(&self) -> bool {
        crate::ledger::are_addresses_bounded(&self.addresses)
    }
}

/// Everything that is fixed when a run is created. It contains no weights and no secrets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Genesis {
    /// Model, training and placement parameters.
    pub config: RunConfig,
    /// The keys that sign invitations and proposals.
    pub founders: Vec<PublicKey>,
    /// The first replicas of stage 0, which are the first voters.
    pub voters: Vec<Contact>,
    /// Digest of the dataset manifest.
    #[serde(with = "crate::identity::hex_bytes")]
    pub dataset_digest: [u8; 32],
    /// Random bytes that distinguish runs with equal parameters.
    #[serde(with = "crate::identity::hex_bytes")]
    pub nonce: [u8; 32],
}

/// A genesis whose key lists are invalid.
#[derive(Debug, thiserror::Error)]
pub enum GenesisError {
    /// A key list is too short.
    #[error("the genesis names {count} {role}s, but at least {minimum_count} are required")]
    TooFewKeys {
        /// `founder` or `voter`.
        role: &'static str,
        /// Length of the list.
        count: usize,
        /// Required length.
        minimum_count: usize,
    },
    /// A key list names one key twice, which would count it twice toward a majority.
    #[error("the genesis names {role} {public_key} more than once")]
    DuplicateKey {
        /// `founder` or `voter`.
        role: &'static str,
        /// The repeated key.
        public_key: PublicKey,
    },
}

impl Genesis {
    /// Returns the digest that identifies the run.
    pub fn get_run_id(&self) -> [u8; 32] {
        compute_digest("shapeshift genesis v1", self)
    }

    /// Returns the first voters' identities in ascending order.
    pub fn get_voter_keys(&self) -> Vec<PublicKey> {
        let mut keys: Vec<_> = self.voters.iter().map(|voter| voter.public_key).collect();
        keys.sort_unstable();
        keys
    }

    /// Checks the founders and voters. [`RunConfig::validate`] checks the configuration.
    pub fn validate(&self) -> Result<(), GenesisError> {
        validate_keys("founder", &self.founders, MINIMUM_FOUNDER_COUNT)?;
        validate_keys("voter", &self.get_voter_keys(), MINIMUM_VOTER_COUNT)
    }
}

fn validate_keys(role: &'static str, keys: &[PublicKey], minimum_count: usize) -> Result<(), GenesisError> {
    let mut distinct_keys = BTreeSet::new();
    if let Some(&public_key) = keys.iter().find(|key| !distinct_keys.insert(**key)) {
        return Err(GenesisError::DuplicateKey { role, public_key });
    }
    if keys.len() < minimum_count {
        return Err(GenesisError::TooFewKeys { role, count: keys.len(), minimum_count });
    }
    Ok(())
}
