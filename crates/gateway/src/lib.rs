//! The OpenAI-compatible HTTP API, Prometheus metrics and the dashboard.
//!
//! [`serve`] answers HTTP requests from a [`Backend`], which generates tokens and reports the run's status.

mod answer;
mod backend;
mod error;
mod parameters;
mod request;
mod response;
mod routes;
mod server;
mod stop;

pub use backend::{Backend, GeneratedToken, GenerationRequest, Outcome, Refusal, ServedModel};
pub use server::{GatewayConfig, serve};
