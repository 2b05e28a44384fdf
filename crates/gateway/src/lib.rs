//! OpenAI-compatible HTTP API, metrics and dashboard.
