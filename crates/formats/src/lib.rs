//! Identities, versioned encodings, and the protocol version. `docs/reference/formats.md` has the rules for changing
//! them.

pub mod compression;
pub mod encoding;
pub mod identity;
pub mod merkle;
pub mod protocol_version;
pub mod released_genesis;
pub mod version;
