//! Identities, versioned encodings, protocol features and migrations. `docs/formats.md` has the rules for changing them.

pub mod compression;
pub mod encoding;
pub mod feature;
pub mod identity;
pub mod merkle;
pub mod migration;
pub mod version;
