//! Import of Hugging Face Llama, Mistral and Qwen models as pipeline stages.
//!
//! The importing process sees every stage, so it is outside the secrecy guarantee, as is any public base model.

mod checkpoint;
mod error;
mod hub;
mod hub_cache;
mod hub_client;
mod llama_config;
mod model;

pub use error::ImportError;
pub use hub::resolve_model_directory;
pub use llama_config::read_max_context_length;
pub use model::ImportedModel;
