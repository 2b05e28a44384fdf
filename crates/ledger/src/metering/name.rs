//! Account names that only founders can read, and that the ledger can still compare.
//!
//! Any two founders share a Diffie-Hellman key. The author of a sealed name tags it under the key that it shares with
//! each founder. Two authors therefore have one key in common, and their tags under it are equal exactly if the names
//! are. Nobody else can compute a tag, so a guessed name cannot be tested.

use icu_normalizer::ComposingNormalizerBorrowed;
use serde::{Deserialize, Serialize};

use super::MeteringError;
use crate::genesis::Genesis;
use crate::identity::{PublicKey, SecretKey, compute_digest};

pub(super) const MAX_MEMBER_NAME_LENGTH: usize = 64;

/// An account's name, encrypted for the founders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedName {
    author: PublicKey,
    /// In the order of the genesis's founders.
    slots: Vec<FounderSlot>,
    /// The name, padded with zeros to the maximum length.
    #[serde(with = "serde_bytes")]
    ciphertext: [u8; MAX_MEMBER_NAME_LENGTH],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct FounderSlot {
    /// This slot's key XOR the first slot's. It gives every founder all keys, so that each can verify all tags.
    #[serde(with = "serde_bytes")]
    key_difference: [u8; 32],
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

fn derive_bytes<const LENGTH: usize>(domain: &str, key: &[u8; 32], input: &[u8]) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    blake3::Hasher::new_keyed(&blake3::derive_key(domain, key)).update(input).finalize_xof().fill(&mut bytes);
    bytes
}

fn xor_bytes<const LENGTH: usize>(left: [u8; LENGTH], right: [u8; LENGTH]) -> [u8; LENGTH] {
    std::array::from_fn(|index| left[index] ^ right[index])
}

/// Encrypts or decrypts `bytes`. The first slot's tag is the synthetic initialization vector.
fn apply_keystream<const LENGTH: usize>(key: &[u8; 32], slot: &FounderSlot, bytes: [u8; LENGTH]) -> [u8; LENGTH] {
    xor_bytes(bytes, derive_bytes("shapeshift name keystream v1", key, &slot.exact_tag))
}

fn derive_shared_key(genesis: &Genesis, secret_key: &SecretKey, peer: &PublicKey) -> Option<[u8; 32]> {
    Some(compute_digest("shapeshift name key v1", &(genesis.nonce, secret_key.compute_shared_secret(peer)?)))
}

/// The keys that one author shares with the founders.
pub struct NameSealer {
    author: PublicKey,
    keys: Vec<[u8; 32]>,
}

impl NameSealer {
    /// Derives the keys for the run of `genesis`.
    pub fn new(genesis: &Genesis, author: &SecretKey) -> Self {
        // A founder whose public key is invalid cannot sign either, and gets a key that only the author knows.
        let derive_key = |founder| {
            derive_shared_key(genesis, author, founder).unwrap_or_else(|| {
                compute_digest("shapeshift unshared name key v1", &(genesis.nonce, author.to_bytes(), founder))
            })
        };
        Self { author: author.get_public_key(), keys: genesis.founders.iter().map(derive_key).collect() }
    }

    /// Encrypts `name` deterministically.
    pub fn seal_name(&self, name: &str) -> Result<SealedName, MeteringError> {
        validate_name(name)?;
        let first_key = self.keys[0];
        let create_slot = |key: &[u8; 32]| FounderSlot {
            key_difference: xor_bytes(*key, first_key),
            exact_tag: derive_bytes("shapeshift exact name v1", key, name.as_bytes()),
            normalized_tag: derive_bytes("shapeshift normalized name v1", key, normalize_name(name).as_bytes()),
        };
        let slots: Vec<_> = self.keys.iter().map(create_slot).collect();
        let padded_name = std::array::from_fn(|index| name.as_bytes().get(index).copied().unwrap_or(0));
        Ok(SealedName { author: self.author, ciphertext: apply_keystream(&first_key, &slots[0], padded_name), slots })
    }
}

impl SealedName {
    /// Returns the name if `founder` is a founder's key and every tag belongs to that name. An author therefore cannot
    /// show a signer one name and address another account.
    pub fn decrypt_name(&self, genesis: &Genesis, founder: &SecretKey) -> Option<String> {
        let founder_index = genesis.founders.iter().position(|key| *key == founder.get_public_key())?;
        let shared_key = derive_shared_key(genesis, founder, &self.author)?;
        let first_key = xor_bytes(shared_key, self.slots.get(founder_index)?.key_difference);
        let padded_name = apply_keystream(&first_key, &self.slots[0], self.ciphertext);
        let name = str::from_utf8(&padded_name).ok()?.trim_end_matches('\0');
        let keys = self.slots.iter().map(|slot| xor_bytes(first_key, slot.key_difference)).collect();
        (NameSealer { author: self.author, keys }.seal_name(name).ok()? == *self).then(|| name.to_owned())
    }

    /// Whether the tags are comparable with those of every founder.
    pub(super) fn is_sealed_by_founder(&self, genesis: &Genesis) -> bool {
        genesis.founders.contains(&self.author) && self.slots.len() == genesis.founders.len()
    }

    pub(super) fn is_same_name(&self, other: &Self) -> bool {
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
