//! A single-line text encoding for values that people copy between machines.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::Serialize;
use serde::de::DeserializeOwned;

const CHECKSUM_LENGTH: usize = 4;

/// Text that is not a valid token.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TextError {
    /// The text is another kind of token, or has another format version.
    #[error("expected a token that starts with {expected_prefix:?}")]
    UnknownPrefix {
        /// The kind and format version that this build reads.
        expected_prefix: &'static str,
    },
    /// The text was truncated or altered.
    #[error("the token of {character_count} characters is truncated or altered: its checksum does not match")]
    Corrupt {
        /// Length of the text.
        character_count: usize,
    },
}

/// Encodes `value` as `prefix`, which names the kind and format version, followed by base64 with a checksum.
pub fn encode_text<T: Serialize>(prefix: &str, value: &T) -> String {
    let mut bytes = postcard::to_stdvec(value).expect("tokens have a postcard encoding");
    let checksum = blake3::hash(&bytes);
    bytes.extend(&checksum.as_bytes()[..CHECKSUM_LENGTH]);
    format!("{prefix}{}", URL_SAFE_NO_PAD.encode(bytes))
}

/// Decodes the output of [`encode_text`], ignoring surrounding whitespace.
pub(crate) fn decode_text<T: DeserializeOwned>(prefix: &'static str, text: &str) -> Result<T, TextError> {
    let encoded = text.trim().strip_prefix(prefix).ok_or(TextError::UnknownPrefix { expected_prefix: prefix })?;
    let decode = || {
        let bytes = URL_SAFE_NO_PAD.decode(encoded).ok()?;
        let (body, checksum) = bytes.split_last_chunk::<CHECKSUM_LENGTH>()?;
        blake3::hash(body).as_bytes().starts_with(checksum).then_some(())?;
        // The encoding omits up to two last fields that are 0 or `None`. The decoder ignores unused bytes.
        postcard::from_bytes(&[body, &[0; 2]].concat()).ok()
    };
    decode().ok_or(TextError::Corrupt { character_count: text.trim().len() })
}
