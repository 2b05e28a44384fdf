//! The hand-written forward, backward and inference passes. All of them run the block code in `forward`.

mod backward;
mod forward;
mod inference;
mod projection;

pub use backward::WeightTape;
pub use forward::{StageInput, Tape};
pub use inference::{InferenceRequest, KeyValueCache};
pub(crate) use projection::PassCache;
