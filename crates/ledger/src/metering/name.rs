//! Account names that only founders can read, and that the ledger can still compare.
//!
//! Any two founders share a Diffie-Hellman key. The author of a sealed name tags it under the key that it shares with
//! each founder. Two authors therefore have one key in common, and their tags under it are equal exactly if the names
//! are. Nobody else can compute a tag, so a guessed name cannot be tested.
//!
//! The name itself is in a libsodium sealed box, whose secret key is in one sealed box for each founder.

use icu_normalizer::ComposingNormalizerBorrowed;
use serde::{Deserialize, Serialize};

use super::MeteringError;
use crate::genesis::Genesis;
use crate::identity::{PublicKey, SecretKey, compute_digest};
use crate::view::RunView;

pub(super) const MAX_MEMBER_NAME_LENGTH: usize = 64;
/// The ephemeral key and the authenticator of a sealed box.
pub(super) const SEAL_OVERHEAD_BYTES: usize = 48;
/// The lowest protocol version of a genesis whose sealed names all state their set of founders.
const FIRST_FOUNDER_SET_VERSION: u32 = 34;

/// An account's name, encrypted for the founders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedName {
    author: PublicKey,
    /// In the order of the genesis's founders.
    slots: Vec<FounderSlot>,
    /// A sealed box of the name, padded with zeros to the maximum length, and of the keys of all tags. After a
    /// replacement of a founder, [`encode_founder_set`] follows it, because the ledger cannot check the slots.
    #[serde(with = "serde_bytes")]
    ciphertext: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct FounderSlot {
    /// The founder's sealed box of the key that opens `ciphertext`. It is empty if the founder's key is invalid.
    #[serde(with = "serde_bytes")]
    sealed_key: Vec<u8>,
    #[serde(with = "serde_bytes")]
    exact_tag: [u8; 16],
    #[serde(with = "serde_bytes")]
    normalized_tag: [u8; 8],
}

/// Checks that `name` can be stored and displayed.
pub fn validate_name(name: &str) -> Result<(), MeteringError> {
    if !(1..=MAX_MEMBER_NAME_LENGTH).contains(&name.len()) || name.contains(char::is_control) {
        return Err(MeteringError::InvalidMemberName(name.to_owned()));
    }
    Ok(())
}

/// Removes differences of case, whitespace and Unicode representation.
pub fn normalize_name(name: &str) -> String {
    let composed = ComposingNormalizerBorrowed::new_nfkc().normalize(name);
    composed.to_lowercase().to_uppercase().split_whitespace().collect()
}

fn compute_tag<const LENGTH: usize>(domain: &str, key: &[u8; 32], name: &str) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    blake3::Hasher::new_keyed(&blake3::derive_key(domain, key)).update(name.as_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

fn derive_shared_key(genesis: &Genesis, secret_key: &SecretKey, peer: &PublicKey) -> Option<[u8; 32]> {
    let secret = secret_key.compute_shared_secret(peer)?;
    // Whoever has decrypted a name knows its author's keys, but not `secret`.
    Some(match genesis.get_name_key_generation() {
        0 => compute_digest("shapeshift name key v1", &(genesis.nonce, secret)),
        generation => compute_digest("shapeshift name key v2", &(genesis.nonce, generation, secret)),
    })
}

/// Returns the number of founders that have been replaced, or nothing for the first founders.
fn encode_founder_set(genesis: &Genesis) -> Vec<u8> {
    let replacement_count = genesis.list_founder_sets().count() as u32 - 1;
    if replacement_count == 0 { Vec::new() } else { replacement_count.to_le_bytes().into() }
}

/// The keys that one author shares with the founders.
pub struct NameSealer<'a> {
    author: PublicKey,
    founders: &'a [PublicKey],
    keys: Vec<[u8; 32]>,
    founder_set: Vec<u8>,
}

impl<'a> NameSealer<'a> {
    /// Derives the keys for the run of `genesis`.
    pub fn new(genesis: &'a Genesis, author: &SecretKey) -> Self {
        // A founder whose public key is invalid cannot sign either, and gets a key that only the author knows.
        let derive_key = |founder| {
            derive_shared_key(genesis, author, founder).unwrap_or_else(|| match genesis.get_name_key_generation() {
                0 => compute_digest("shapeshift unshared name key v1", &(genesis.nonce, author.to_bytes(), founder)),
                generation => {
                    author.derive_secret("shapeshift unshared name key v2", &(genesis.nonce, generation, founder))
                }
            })
        };
        Self {
            author: author.get_public_key(),
            founders: &genesis.founders,
            keys: genesis.founders.iter().map(derive_key).collect(),
            founder_set: encode_founder_set(genesis),
        }
    }

    /// Encrypts `name` deterministically, because all nodes must convert a ledger alike and a signer seals it again.
    pub fn seal_name(&self, name: &str) -> Result<SealedName, MeteringError> {
        validate_name(name)?;
        let padding = &[0; MAX_MEMBER_NAME_LENGTH][name.len()..];
        let plaintext = [name.as_bytes(), padding, self.keys.as_flattened()].concat();
        let content_key = SecretKey::from_bytes(compute_digest("shapeshift name content key v1", &plaintext));
        let seal_bytes = |recipient: &PublicKey, bytes: &[u8]| {
            let seed = content_key.derive_secret("shapeshift name ephemeral key v1", recipient);
            recipient.seal_bytes(bytes, seed).unwrap_or_default()
        };
        let create_slot = |(founder, key)| FounderSlot {
            sealed_key: seal_bytes(founder, &content_key.to_bytes()),
            exact_tag: compute_tag("shapeshift exact name v1", key, name),
            normalized_tag: compute_tag("shapeshift normalized name v1", key, &normalize_name(name)),
        };
        let slots = self.founders.iter().zip(&self.keys).map(create_slot).collect();
        let ciphertext = [seal_bytes(&content_key.get_public_key(), &plaintext), self.founder_set.clone()].concat();
        Ok(SealedName { author: self.author, slots, ciphertext })
    }
}

/// One founder's [`NameSealer`], encrypted for a treasurer. It can seal and compare names, but decrypts none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DelegatedSealer {
    author: PublicKey,
    #[serde(with = "serde_bytes")]
    sealed_keys: Vec<u8>,
    #[serde(with = "serde_bytes")]
    founder_set: Vec<u8>,
}

impl DelegatedSealer {
    /// Returns `None` if `recipient` is not a valid key.
    pub fn new(genesis: &Genesis, author: &SecretKey, recipient: &PublicKey) -> Option<Self> {
        let NameSealer { keys, founder_set, .. } = NameSealer::new(genesis, author);
        let seed = author.derive_secret("shapeshift delegated name keys v1", &(recipient, &keys));
        let sealed_keys = recipient.seal_bytes(keys.as_flattened(), seed)?;
        Some(Self { author: author.get_public_key(), sealed_keys, founder_set })
    }

    /// Whether a present founder has created it for the present founders.
    pub(super) fn is_current(&self, genesis: &Genesis) -> bool {
        genesis.founders.contains(&self.author)
            && self.founder_set == encode_founder_set(genesis)
            && self.sealed_keys.len() == SEAL_OVERHEAD_BYTES + 32 * genesis.founders.len()
    }

    pub(super) fn open_sealer<'a>(&self, genesis: &'a Genesis, recipient: &SecretKey) -> Option<NameSealer<'a>> {
        let keys = recipient.unseal_bytes(&self.sealed_keys)?.as_chunks().0.to_vec();
        Some(NameSealer {
            author: self.author,
            founders: &genesis.founders,
            keys,
            founder_set: self.founder_set.clone(),
        })
    }
}

impl SealedName {
    /// Whether no slot is longer than those of [`NameSealer::seal_name`].
    pub(super) fn has_bounded_slots(&self) -> bool {
        self.slots.iter().all(|slot| slot.sealed_key.len() <= SEAL_OVERHEAD_BYTES + 32)
    }

    /// Returns the name if `founder` is a founder's key and every tag belongs to that name. An author therefore cannot
    /// show a signer one name and address another account.
    pub fn decrypt_name(&self, genesis: &Genesis, founder: &SecretKey) -> Option<String> {
        let founder_index = genesis.founders.iter().position(|key| *key == founder.get_public_key())?;
        let content_key = founder.unseal_bytes(&self.slots.get(founder_index)?.sealed_key)?;
        // Release 0.3.0 did not name the set of founders.
        let (sealed_box, founder_set) =
            self.split_ciphertext().filter(|(_, set)| set.is_empty() || *set == encode_founder_set(genesis))?;
        let plaintext = SecretKey::from_bytes(content_key.try_into().ok()?).unseal_bytes(sealed_box)?;
        let (padded_name, keys) = plaintext.split_at_checked(MAX_MEMBER_NAME_LENGTH)?;
        let name = str::from_utf8(padded_name).ok()?.trim_end_matches('\0');
        let (keys, founder_set) = (keys.as_chunks().0.to_vec(), founder_set.to_vec());
        let sealer = NameSealer { author: self.author, founders: &genesis.founders, keys, founder_set };
        let is_authentic = *sealer.keys.get(founder_index)? == derive_shared_key(genesis, founder, &self.author)?;
        (is_authentic && sealer.seal_name(name).ok()? == *self).then(|| name.to_owned())
    }

    fn split_ciphertext(&self) -> Option<(&[u8], &[u8])> {
        self.ciphertext.split_at_checked(SEAL_OVERHEAD_BYTES + MAX_MEMBER_NAME_LENGTH + 32 * self.slots.len())
    }

    /// Checks that a name that is to be stored is not sealed for earlier founders.
    pub(super) fn check_founder_set(&self, run: RunView) -> Result<(), MeteringError> {
        let is_present = self.split_ciphertext().is_some_and(|(_, set)| set == encode_founder_set(run.genesis));
        if is_present { Ok(()) } else { Err(MeteringError::OutdatedFounderSet) }
    }

    /// Whether the tags are comparable with those of every founder.
    pub(super) fn is_sealed_by_founder(&self, genesis: &Genesis) -> bool {
        genesis.founders.contains(&self.author) && self.slots.len() == genesis.founders.len()
    }

    /// Whether equal names are certain to have a common tag. They have none if an author is not among the founders for
    /// whom the other has sealed, or if the keys were renewed between them.
    pub(crate) fn is_comparable_with(&self, other: &Self, genesis: &Genesis) -> bool {
        self.find_key_generation(genesis) == other.find_key_generation(genesis)
            && (self.author == other.author
                || (self.has_slot_for(&other.author, genesis) && other.has_slot_for(&self.author, genesis)))
    }

    pub(super) fn find_key_generation(&self, genesis: &Genesis) -> u32 {
        let set = self.split_ciphertext().map_or(&[][..], |(_, set)| set);
        genesis.list_founder_sets().find(|it| set == encode_founder_set(it)).map_or(0, Genesis::get_name_key_generation)
    }

    fn has_slot_for(&self, founder: &PublicKey, genesis: &Genesis) -> bool {
        self.split_ciphertext().is_some_and(|(_, set)| {
            // Release 0.3.0 did not name the set of founders, so in its runs an empty `set` may stand for any.
            let is_unknown = set.is_empty() && genesis.get_protocol_version() < FIRST_FOUNDER_SET_VERSION;
            let mut candidates = genesis.list_founder_sets().filter(|it| is_unknown || set == encode_founder_set(it));
            candidates.all(|candidate| candidate.founders.contains(founder))
        })
    }

    pub(crate) fn is_same_name(&self, other: &Self) -> bool {
        self.has_common_tag(other, |slot| slot.exact_tag)
    }

    /// Whether [`normalize_name`] gives both names the same result.
    pub(super) fn is_similar_name(&self, other: &Self) -> bool {
        self.has_common_tag(other, |slot| slot.normalized_tag)
    }

    fn has_common_tag<T: PartialEq>(&self, other: &Self, get_tag: impl Fn(&FounderSlot) -> T) -> bool {
        self.slots.iter().any(|slot| other.slots.iter().any(|other_slot| get_tag(slot) == get_tag(other_slot)))
    }

    /// Returns the ID of an account that is created with this name.
    pub(super) fn derive_account_id(&self) -> String {
        hex::encode(&compute_digest("shapeshift account id v1", self)[..16])
    }
}
