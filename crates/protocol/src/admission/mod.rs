//! Admission: which identities may join a run, which stage each receives, and when.

mod config;

pub use config::{MINIMUM_VOTER_COUNT, PlacementConfig, PlacementConfigError};
