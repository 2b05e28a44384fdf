//! Tests of stage states, codecs and training through the crate's public interface.

mod codec;
mod determinism;
mod fixtures;
mod pipelining;
mod residuals;
mod rotation;
mod rounding;
mod row_codec;
mod snapshot;
mod training;
mod whitening;
