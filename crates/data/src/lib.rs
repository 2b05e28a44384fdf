//! Corpus preparation, token shards, batch sampling and tokenizers.
//!
//! [`prepare_dataset`] turns corpus files into a directory of hashed token shards. [`Dataset`] verifies that directory
//! and reads training sequences from it in an order that depends only on a seed.

mod chat;
mod dataset;
mod error;
mod manifest;
mod permutation;
mod prepare;
mod reader;
mod sample;
mod shard;
mod source;
mod stream_decoder;
mod tokenizer;

pub use chat::{ChatMessage, FunctionCall, ToolCall};
pub use dataset::{Dataset, Sequences};
pub use error::DataError;
pub use manifest::{DatasetFile, DatasetManifest, HuggingFaceTokenizer, Shard};
pub use prepare::{PrepareOptions, Progress, prepare_dataset, prepare_dataset_with_progress};
pub use source::Format;
pub use stream_decoder::StreamDecoder;
pub use tokenizer::{Tokenizer, TokenizerConfig};
