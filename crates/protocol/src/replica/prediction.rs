//! The weights on which a stale stage runs a step's passes before the step's parent exists.
//!
//! The *source* is the parent of the previous step. The prediction is the source after an update with a zero gradient,
//! and after the fold that precedes the step, if there is one. It therefore belongs to the step's epoch (P2), and has
//! the same bits on every replica.

use shapeshift_model::compute::{DeriveJob, StateId};

use super::chain::Chain;
use super::step::{StepJobOutput, StepScope, get_parent_position};
use crate::context::Context;
use crate::io::{JobLane, JobPriority};
use crate::ledger::Transition;
use crate::version::Version;

#[derive(Default)]
pub(super) struct Prediction {
    source: Option<Version>,
    /// Present until the job is submitted.
    source_state: Option<StateId>,
}

impl Prediction {
    /// Whether the chain has dropped the source because the ledger contradicts it.
    pub fn is_contradicted(&self, chain: &Chain) -> bool {
        self.source.is_some_and(|source| !chain.descends_from(source))
    }

    /// For the step after the saved one: whether the source or the seeds of a saved fold are missing, for good.
    pub fn lacks_saved_inputs(&self, context: &Context) -> bool {
        let ledger = context.ledger;
        let is_fold_next = matches!(ledger.get_transition(ledger.get_saved_position()), Some(Transition::Fold(_)));
        self.source.is_none() || (self.source_state.is_some() && !is_fold_next)
    }

    /// Submits the job once the anchored `chain` has supplied its inputs.
    pub fn start_job(&mut self, context: &mut Context, scope: &StepScope, chain: &Chain) {
        let (ledger, parent) = (context.ledger, get_parent_position(scope.tag.position));
        if self.source.is_none() {
            (self.source, self.source_state) = chain.find_update_parent(context, parent.step).unzip();
        }
        let Some(source) = self.source else { return };
        let is_folded = source.position.epoch != parent.epoch;
        let Some(seeds) = (if is_folded { chain.find_fold_seeds(parent) } else { Some(&[][..]) }) else { return };
        let Some(state) = self.source_state.take() else { return };
        let learning_rate_scale =
            ledger.get_config().optimizer.get_learning_rate_scale(parent.step, ledger.total_steps);
        let job = DeriveJob::Predict { source: state, learning_rate_scale, seeds: seeds.to_vec() };
        scope.submit_job(context, JobLane::State, JobPriority::CriticalPath, job, |result| {
            StepJobOutput::Predicted(result.map(|derived| derived.state))
        });
    }
}
