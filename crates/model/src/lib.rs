//! One pipeline stage: forward and backward passes, optimizer, transforms and codecs.

mod codec;
mod config;
mod error;
mod initialization;
mod layout;
mod numeric;
mod optimizer;
mod passes;
mod seed;
mod snapshot;
mod state;
mod transform;
mod weights;

pub use codec::{CodecConfig, GradientCodec, decode_rows, encode_rows, get_encoded_byte_count};
pub use config::{ModelConfig, TrainingPrecision};
pub use error::ModelError;
pub use layout::{Basis, Layout, MatrixLayout, MatrixRole};
pub use optimizer::OptimizerConfig;
pub use passes::{InferenceRequest, KeyValueCache, StageInput, Tape, WeightTape};
pub use seed::Seed;
pub use state::StageState;
pub use weights::{GradientSum, StageWeights};
