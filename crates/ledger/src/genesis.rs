//! The genesis: the immutable description of a run. The digest of its stored JSON text is the run ID.

use std::collections::BTreeSet;
use std::ops::Deref;

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::{RawValue, Value};

use crate::admission::MINIMUM_VOTER_COUNT;
use crate::config::RunConfig;
use crate::identity::{PublicKey, compute_digest};
use crate::protocol_version::{BASE_PROTOCOL_VERSION, PROTOCOL_VERSION, check_protocol_version};
use crate::released_genesis::{insert_later_settings, normalize_version1_genesis};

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
        crate::are_addresses_bounded(&self.addresses)
    }

    /// Appends those of `addresses` that the contact lacks.
    pub fn add_addresses<'a>(&mut self, addresses: impl IntoIterator<Item = &'a String>) {
        for address in addresses {
            if !self.addresses.contains(address) {
                self.addresses.push(address.clone());
            }
        }
    }
}

/// Everything that is fixed when a run is created. It contains no weights and no secrets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisContents {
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

/// [`GenesisContents`] with the JSON text in which the founders wrote them. Files, snapshots and messages carry that
/// text and never a new serialization, so a build with more settings computes the same run ID.
#[derive(Clone, Debug)]
pub struct Genesis {
    contents: GenesisContents,
    protocol_version: u32,
    /// See [`Self::with_start_deadline`].
    start_deadline: Option<u64>,
    json: Box<RawValue>,
    run_id: [u8; 32],
    /// This genesis before the last replacement of a founder.
    previous: Option<Box<Self>>,
    /// The number of replacements of a founder that have renewed the keys of the account names' tags.
    name_key_generation: u32,
    /// The configuration in `json`, once proposals have changed it.
    original_config: Option<Box<RunConfig>>,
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
    pub fn new(contents: GenesisContents) -> Self {
        Self::with_start_deadline(contents, None)
    }

    /// A first voter that starts without a ledger after the Unix time `start_deadline` only joins the existing run. Nothing
    /// else distinguishes its first start from one after the loss of all its files.
    pub fn with_start_deadline(contents: GenesisContents, start_deadline: Option<u64>) -> Self {
        #[derive(Serialize)]
        struct GenesisFile<'a> {
            protocol_version: u32,
            #[serde(skip_serializing_if = "Option::is_none")]
            start_deadline: Option<u64>,
            #[serde(flatten)]
            contents: &'a GenesisContents,
        }
        let protocol_version = PROTOCOL_VERSION;
        let json = serde_json::to_string_pretty(&GenesisFile { protocol_version, start_deadline, contents: &contents });

        let json = json.and_then(RawValue::from_string).expect("a genesis is serializable");
        Self {
            contents,
            protocol_version,
            start_deadline,
            run_id: compute_run_id(json.get()),
            json,
            previous: None,
            name_key_generation: 0,
            original_config: None,
        }
    }

    fn parse_json(json: String) -> serde_json::Result<Self> {
        let mut fields: serde_json::Map<String, Value> = serde_json::from_str(&json)?;
        let (protocol_version, (run_id, json)) = match fields.remove("protocol_version") {
            Some(version) => (u32::deserialize(version)?, (compute_run_id(&json), json)),
            None => (BASE_PROTOCOL_VERSION, normalize_version1_genesis(&json)?),
        };
        check_protocol_version(protocol_version).map_err(serde_json::Error::custom)?;
        let start_deadline = fields.remove("start_deadline").map(u64::deserialize).transpose()?;
        let mut fields = Value::Object(fields);
        insert_later_settings(&mut fields);
        Ok(Self {
            contents: serde_json::from_value(fields)?,
            protocol_version,
            start_deadline,
            json: RawValue::from_string(json)?,
            run_id,
            previous: None,
            name_key_generation: 0,
            original_config: None,
        })
    }

    pub(crate) fn replace_config(&self, config: RunConfig) -> Self {
        let mut amended = self.clone();
        let previous_config = std::mem::replace(&mut amended.contents.config, config);
        amended.original_config.get_or_insert_with(|| Box::new(previous_config));
        amended
    }

    /// Returns the configuration without the changes of proposals.
    pub fn get_original_config(&self) -> &RunConfig {
        self.original_config.as_deref().unwrap_or(&self.config)
    }

    pub(crate) fn replace_founder(&self, founder_index: usize, key: PublicKey, renews_name_keys: bool) -> Self {
        let mut amended = Self { previous: Some(Box::new(self.clone())), ..self.clone() };
        amended.contents.founders[founder_index] = key;
        amended.name_key_generation += u32::from(renews_name_keys);
        amended
    }

    pub(crate) fn get_name_key_generation(&self) -> u32 {
        self.name_key_generation
    }

    /// Returns this genesis with each set of founders that it has had, newest first.
    pub fn list_founder_sets(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |genesis| genesis.previous.as_deref())
    }

    /// Returns the digest that identifies the run.
    pub fn get_run_id(&self) -> [u8; 32] {
        self.run_id
    }

    /// Returns the protocol version of the release that created the run.
    pub fn get_protocol_version(&self) -> u32 {
        self.protocol_version
    }

    /// Returns the deadline of [`Self::with_start_deadline`] if it precedes `unix_time`.
    pub fn find_passed_start_deadline(&self, unix_time: u64) -> Option<u64> {
        self.start_deadline.filter(|deadline| *deadline < unix_time)
    }

    /// Returns this genesis before any proposal.
    pub fn create_original(&self) -> Self {
        serde_json::from_str(self.get_json()).expect("this genesis was parsed from that text")
    }

    pub fn get_json(&self) -> &str {
        self.json.get()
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

impl Deref for Genesis {
    type Target = GenesisContents;

    fn deref(&self) -> &GenesisContents {
        &self.contents
    }
}

impl PartialEq for Genesis {
    fn eq(&self, other: &Self) -> bool {
        self.run_id == other.run_id
    }
}

impl Serialize for Genesis {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            self.json.serialize(serializer)
        } else {
            minify_json(self.json.get()).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Genesis {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let json = if deserializer.is_human_readable() {
            Box::<RawValue>::deserialize(deserializer)?.get().to_owned()
        } else {
            String::deserialize(deserializer)?
        };
        Self::parse_json(json).map_err(D::Error::custom)
    }
}

fn compute_run_id(json: &str) -> [u8; 32] {
    compute_digest("shapeshift genesis v2", &minify_json(json))
}

/// Removes the whitespace between tokens and keeps every other byte, so that line endings do not change a run ID.
fn minify_json(json: &str) -> String {
    let (mut is_in_string, mut is_escaped) = (false, false);
    let is_significant = |character: &char| {
        is_in_string ^= *character == '"' && !is_escaped;
        is_escaped = *character == '\\' && !is_escaped;
        is_in_string || !character.is_ascii_whitespace()
    };
    json.chars().filter(is_significant).collect()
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
