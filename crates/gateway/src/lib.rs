//! The OpenAI-compatible HTTP API, Prometheus metrics and the dashboard.
//!
//! [`serve`] answers HTTP requests from a [`Backend`], which generates tokens, and from the run's
//! [`overview::Overview`].

mod answer;
mod backend;
mod body;
mod cors;
mod curves;
mod dashboard;
mod deadline;
mod delivery;
mod digests;
mod echo;
mod error;
mod history;
mod log_probabilities;
mod messages;
mod metrics;
mod output_format;
pub mod overview;
mod parameters;
mod pseudonyms;
mod request;
mod response;
mod routes;
mod schema_checks;
mod server;
mod stop;
mod tool_calls;
mod tools;

pub use backend::{
    AccountLookup, AccountStatus, Authentication, Backend, GeneratedToken, GenerationEvent, GenerationOptions,
    GenerationRequest, ModelLookup, Outcome, ReadConsistency, Refusal, ScoredToken, ServedModel, TokenSource,
};
pub use server::{GatewayConfig, serve};
pub use stop::StopMatcher;
