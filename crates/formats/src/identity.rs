//! Ed25519 identities and domain-separated signatures over serializable values.

use std::fmt;
use std::ops::Deref;
use std::str::FromStr;

use ed25519_dalek::{Signer as _, SigningKey, VerifyingKey};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use serde::{Deserialize, Serialize};

/// An Ed25519 public key. It identifies a node or a founder and is also a node's network address.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicKey(#[serde(with = "hex_bytes")] pub [u8; 32]);

/// An Ed25519 secret key. It is zeroized on drop and redacted in `Debug` output.
#[derive(Clone)]
pub struct SecretKey(Signer);

/// The use of a [`SecretKey`] without access to its bytes.
#[derive(Clone)]
pub struct Signer(SigningKey);

/// An Ed25519 signature, stored as its `R` and `s` components.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

/// A string that is not the text of a key.
#[derive(Debug, thiserror::Error)]
pub enum ParseKeyError {
    #[error("invalid public key {0:?}: expected 64 hexadecimal digits")]
    Malformed(String),
    #[error("public key {0} is mistyped, because its checksum does not match; compare it with `keygen --show FILE`")]
    WrongChecksum(String),
}

/// Returns the BLAKE3 digest of `value`'s postcard encoding, separated by `domain`.
pub fn compute_digest<T: Serialize + ?Sized>(domain: &str, value: &T) -> [u8; 32] {
    let bytes = postcard::to_stdvec(&(domain, value)).expect("protocol types have a postcard encoding");
    blake3::hash(&bytes).into()
}

/// One item of [`verify_batch`]. `digest` is the result of [`compute_digest`].
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SignedDigest {
    pub signer: PublicKey,
    pub digest: [u8; 32],
    pub signature: Signature,
}

/// Returns whether all `items` are valid under ZIP 215, which accepts every signature that [`PublicKey::verify`] accepts.
/// An item's validity does not depend on the other items, so no signer can invalidate a batch with one that passes alone.
pub fn verify_batch(items: &[SignedDigest]) -> bool {
    let convert_signature = |Signature([r, s])| ed25519_zebra::Signature::from_components(r, s);
    match items {
        [] => true,
        [item] => ed25519_zebra::VerificationKey::try_from(item.signer.0)
            .and_then(|key| key.verify(&convert_signature(item.signature), &item.digest))
            .is_ok(),
        _ => {
            let mut verifier = ed25519_zebra::batch::Verifier::new();
            for item in items {
                verifier.queue((item.signer.0.into(), convert_signature(item.signature), &item.digest));
            }
            // The coefficients depend on every item (Fiat-Shamir), so verification needs no entropy.
            verifier.verify(ChaCha20Rng::from_seed(compute_digest("shapeshift signature batch", items))).is_ok()
        }
    }
}

impl PublicKey {
    /// Returns whether `signature` is this key's signature over `value` in `domain`.
    pub fn verify<T: Serialize + ?Sized>(&self, domain: &str, value: &T, signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_components(signature.0[0], signature.0[1]);
        VerifyingKey::from_bytes(&self.0)
            .is_ok_and(|key| key.verify_strict(&compute_digest(domain, value), &signature).is_ok())
    }

    /// Returns a libsodium sealed box for this key, or `None` if the key is invalid. `seed` determines the ephemeral
    /// key, so it must be secret and unique to this key and `plaintext`.
    pub fn seal_bytes(&self, plaintext: &[u8], seed: [u8; 32]) -> Option<Vec<u8>> {
        let recipient = crypto_box::PublicKey::from(self.decode_point()?.to_montgomery());
        recipient.seal(&mut ChaCha20Rng::from_seed(seed), plaintext).ok()
    }

    /// Whether some [`SecretKey`] can have this public key. About 15 of 16 mistyped keys fail this check.
    pub fn is_in_prime_order_subgroup(&self) -> bool {
        self.decode_point().is_some_and(|key| key.to_edwards().is_torsion_free())
    }

    fn decode_point(&self) -> Option<VerifyingKey> {
        VerifyingKey::from_bytes(&self.0).ok().filter(|key| !key.is_weak())
    }

    /// Returns the text for people to pass on: the 64 digits, a hyphen and a checksum. Parsing verifies the checksum.
    pub fn to_checksummed_string(&self) -> String {
        format!("{self}-{}", self.compute_checksum())
    }

    fn compute_checksum(&self) -> String {
        hex::encode(&compute_digest("shapeshift public key checksum v1", &self.0)[..4])
    }

    /// Returns the first eight hexadecimal digits, for logs and tables.
    pub fn to_short_string(&self) -> String {
        hex::encode(&self.0[..4])
    }
}

impl SecretKey {
    /// Builds the key from its 32-byte seed.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(Signer(SigningKey::from_bytes(&bytes)))
    }

    /// Returns the key's 32-byte seed.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.0.to_bytes()
    }

    /// Returns the matching public key.
    pub fn get_public_key(&self) -> PublicKey {
        self.0.get_public_key()
    }

    /// Returns the X25519 secret that this key shares with `peer`, or `None` if `peer` is not a valid key.
    pub fn compute_shared_secret(&self, peer: &PublicKey) -> Option<[u8; 32]> {
        self.0.exchange_keys(peer)
    }

    /// Opens a box from [`PublicKey::seal_bytes`]. Returns `None` if it is altered or for another key.
    pub fn unseal_bytes(&self, ciphertext: &[u8]) -> Option<Vec<u8>> {
        crypto_box::SecretKey::from_bytes(self.0.0.to_scalar_bytes()).unseal(ciphertext).ok()
    }
}

impl Deref for SecretKey {
    type Target = Signer;

    fn deref(&self) -> &Signer {
        &self.0
    }
}

impl Signer {
    /// Returns the matching public key.
    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    /// Signs `value`. A signature made in one `domain` does not verify in another.
    pub fn sign<T: Serialize + ?Sized>(&self, domain: &str, value: &T) -> Signature {
        let signature = self.0.sign(&compute_digest(domain, value));
        Signature([*signature.r_bytes(), *signature.s_bytes()])
    }

    /// Returns a secret that depends only on the key, `domain` and `value`, and that does not reveal the key.
    pub fn derive_secret<T: Serialize>(&self, domain: &str, value: &T) -> [u8; 32] {
        compute_digest(domain, &(self.0.to_bytes(), value))
    }

    /// Returns a key for `domain` and `value` that only this key and `peer` can derive, or `None` if `peer` is invalid.
    pub fn derive_shared_key<T: Serialize>(&self, peer: &PublicKey, domain: &str, value: &T) -> Option<[u8; 32]> {
        Some(compute_digest(domain, &(self.exchange_keys(peer)?, value)))
    }

    fn exchange_keys(&self, peer: &PublicKey) -> Option<[u8; 32]> {
        Some(peer.decode_point()?.to_montgomery().mul_clamped(self.0.to_scalar_bytes()).to_bytes())
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.to_short_string())
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SecretKey(public_key = {:?})", self.get_public_key())
    }
}

impl fmt::Debug for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Signature({})", hex::encode(&self.0[0][..4]))
    }
}

impl FromStr for PublicKey {
    type Err = ParseKeyError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (digits, checksum) = text.split_once('-').map_or((text, None), |(digits, it)| (digits, Some(it)));
        let key = Self(hex::FromHex::from_hex(digits).map_err(|_| ParseKeyError::Malformed(text.to_owned()))?);
        match checksum {
            Some(checksum) if !checksum.eq_ignore_ascii_case(&key.compute_checksum()) => {
                Err(ParseKeyError::WrongChecksum(text.escape_debug().to_string()))
            }
            _ => Ok(key),
        }
    }
}

/// Serde adapter for 32 bytes: hexadecimal in text formats, raw in binary formats.
pub mod hex_bytes {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    /// Serializes `bytes`.
    pub fn serialize<S: Serializer>(bytes: &[u8; 32], serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            hex::encode(bytes).serialize(serializer)
        } else {
            bytes.serialize(serializer)
        }
    }

    /// Deserializes the output of [`serialize`].
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<[u8; 32], D::Error> {
        if deserializer.is_human_readable() {
            hex::FromHex::from_hex(String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
        } else {
            Deserialize::deserialize(deserializer)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signature_is_bound_to_key_domain_and_value() {
        let key = SecretKey::from_bytes([1; 32]);
        let signature = key.sign("domain", &7_u64);
        assert!(key.get_public_key().verify("domain", &7_u64, &signature));
        assert!(!key.get_public_key().verify("other domain", &7_u64, &signature));
        assert!(!key.get_public_key().verify("domain", &8_u64, &signature));
        assert!(!SecretKey::from_bytes([2; 32]).get_public_key().verify("domain", &7_u64, &signature));
    }

    #[test]
    fn public_key_round_trips_through_text() {
        let public_key = SecretKey::from_bytes([3; 32]).get_public_key();
        assert_eq!(public_key.to_string().parse::<PublicKey>().unwrap(), public_key);
        assert!("abcd".parse::<PublicKey>().is_err());
    }

    #[test]
    fn checksummed_key_with_one_wrong_or_missing_character_is_refused() {
        for byte in 1..=8 {
            let public_key = SecretKey::from_bytes([byte; 32]).get_public_key();
            let text = public_key.to_checksummed_string();
            assert_eq!(text.parse::<PublicKey>().unwrap(), public_key);
            assert_eq!(text.to_uppercase().parse::<PublicKey>().unwrap(), public_key);
            for index in 0..text.len() {
                for replacement in "0123456789abcdef-".split("") {
                    let variant = format!("{}{replacement}{}", &text[..index], &text[index + 1..]);
                    assert_eq!(variant.parse::<PublicKey>().is_ok(), variant == text, "{variant}");
                }
            }
        }
    }
}
