//! One pipeline stage: forward and backward passes, optimizer, transforms and codecs.

pub mod answer_options;
mod boundary_bases;
mod codec;
pub mod compute;
mod config;
mod digest;
mod error;
mod evaluation;
mod fold;
mod initialization;
mod layout;
mod loss_sum;
mod numeric;
mod optimizer;
mod passes;
mod reference;
mod reference_reduction;
mod rope;
mod rounding;
pub mod sampler;
mod seed;
mod self_test;
mod sizes;
mod sketch;
mod snapshot;
mod stale_microbatches;
mod staleness;
mod state;
mod transform;
mod update;
mod weights;

pub use boundary_bases::{BasisBlock, BoundaryBases, Direction, EncodedBases, Side};
pub use codec::whitened::{Residual, WhitenedCodec};
pub use codec::{
    CodecConfig, GradientCodec, ReductionCodec, RowCodec, RowCoding, decode_rows, decode_rows_with, encode_rows,
    get_encoded_byte_count,
};
pub use config::{BlockLayout, BoundaryKind, ModelConfig, TrainingPrecision};
pub use error::ModelError;
pub use evaluation::{compute_log_probabilities, compute_mean_loss};
pub use fold::FoldKind;
pub use layout::{Basis, Layout, MatrixLayout, MatrixRole};
pub use loss_sum::LossSum;
pub use numeric::compute_squared_norm;
pub use optimizer::{MatrixRegion, MatrixUpdate, MuonKernels, OptimizerConfig};
pub use passes::{
    BlockCache, BlockIndices, BlockKernels, BlockTape, BoundaryRows, GradientAccumulator, InferenceRequest,
    KeyValueCache, NormalizedRows, ProductRecord, StageInput, Tape, WeightTape, group_documents, shift,
    shift_request_rows,
};
pub use reference::{ClusterEmulation, ReferenceTrainer, rotate_stages};
pub use rope::RopeScaling;
pub use seed::Seed;
pub use self_test::{SelfTestError, run_self_test};
pub use shapeshift_kernels::{Buffer, IGNORED_TARGET, limit_buffer_pools};
pub use sizes::StageSizes;
pub use sketch::{Sketch, compute_distance};
pub use snapshot::read_basis_digest;
pub use stale_microbatches::{StaleMicrobatches, get_microbatch_position};
pub use staleness::compute_stage_lag;
pub use state::StageState;
pub use transform::create_boundary_transform;
pub use update::{MAX_LEARNING_RATE_SCALE, PartialUpdate};
pub use weights::{GradientSum, StageWeights, WeightValues};
