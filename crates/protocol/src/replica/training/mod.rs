//! One replica's work on the open steps: passes, reductions and updates.

mod accumulation;
mod awaited_result;
mod checked_message;
mod corpus;
mod delegation;
pub(super) mod partners;
mod pass_weights;
mod pipeline;
mod record;
mod reduction;
mod routes;
mod stale_weights;
pub(super) mod step;
mod step_progress;
pub(super) mod token_reader;
pub(super) mod trainer;
mod turnaround;
pub(super) mod verification;
pub(super) mod warm_up;
