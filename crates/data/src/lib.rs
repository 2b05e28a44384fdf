//! Corpus preparation, token shards, batch sampling and tokenizers.
//!
//! [`prepare_dataset`] turns corpus files into a directory of hashed token shards. [`Dataset`] reads training sequences
//! from it in an order that depends only on a seed, and verifies each one as it reads it.

mod argument_order;
mod block_hashes;
mod chat;
mod conversation;
mod dataset;
mod document_separator;
mod encoder;
mod error;
mod file_store;
mod grammar;
mod holdout;
mod json_record;
mod manifest;
mod messages;
mod mistral_pattern;
mod parquet_reader;
mod permutation;
mod prefetch;
mod prepare;
mod prompt;
mod python_text;
mod reader;
mod reply_end;
mod sample;
mod selection;
mod shard;
mod source;
mod split;
mod stream_decoder;
mod summary;
mod template_concatenation;
mod template_environment;
mod template_time;
mod tokenizer;
mod tokenizer_class;
mod tokenizer_files;
mod tokenizer_input;
mod tool_call;
mod tools;
mod unigram_scores;
mod verified_reader;
mod version_1;
mod version_3;

pub use block_hashes::{get_hash_file_name, is_hash_file_name};
pub use chat::ChatMessage;
pub use dataset::{Dataset, Sequences};
pub use error::DataError;
pub use file_store::{DirectoryStore, FileStore};
pub use grammar::{
    CancellationCheck, GRAMMAR_WORKER_COMMAND, Grammar, GrammarError, GrammarLimits, GrammarWorkers, TokenMask,
    find_inexact_number, parse_exact_json, run_grammar_worker,
};
pub use manifest::{DatasetFile, DatasetManifest, HuggingFaceTokenizer, Shard};
pub use messages::{MessageError, MessageFields};
pub use prefetch::Prefetcher;
pub use prepare::{PrepareOptions, Progress, is_prepared_from, prepare_dataset, prepare_dataset_with_progress};
pub use prompt::ChatPrompt;
pub use shard::encode_shard;
pub use source::{Format, read_text, read_text_file};
pub use stream_decoder::StreamDecoder;
pub use summary::{CorpusSummary, SkipReason};
pub use tokenizer::{Tokenizer, TokenizerConfig};
pub use tokenizer_files::TOKENIZER_SETTINGS_FILE_NAMES;
pub use tool_call::{ARGUMENTS_PREFIX, CALL_END, CALL_START, NAME_PREFIX, ToolCall, format_call};
pub use tools::{Function, ToolDefinitions, format_schema};
pub use verified_reader::{ReadFailures, RemoteStores, VerifiedReader};
