//! The hand-written forward, backward and inference passes. All of them run the block code in `forward`, except
//! that small stages train in bf16 through `fused`.

mod backward;
mod forward;
mod fused;
mod inference;
mod projection;
mod weight_gradient;

pub use backward::WeightTape;
pub use forward::{StageInput, Tape};
pub use inference::{InferenceRequest, KeyValueCache};
pub(crate) use projection::PassCache;
pub use weight_gradient::GradientAccumulator;
