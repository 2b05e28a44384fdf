//! One pipeline stage: forward and backward passes, optimizer, transforms and codecs.

mod config;
mod error;
mod layout;
mod weights;

pub use config::{ModelConfig, TrainingPrecision};
pub use error::ModelError;
pub use layout::{Basis, Layout, MatrixLayout, MatrixRole};
pub use weights::{GradientSum, StageWeights};
