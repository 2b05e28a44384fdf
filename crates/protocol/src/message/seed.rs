//! The messages that distribute a rotation's seeds.

use serde::{Deserialize, Serialize};
use shapeshift_model::Seed;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SeedMessage {
    Seed { epoch: u64, boundary_index: usize, seed: Seed },
    Request { epoch: u64, boundary_index: usize },
}
