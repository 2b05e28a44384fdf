//! The weights on which a stale stage runs a step's passes before the step's parent exists.
//!
//! Their *source* is the parent of the previous step. If a fold precedes the step, the source is folded with the same
//! seeds, so the passes use only weights of the step's epoch (P2), with the same bits on every replica.

use shapeshift_model::compute::{DeriveJob, StateId};

use super::chain::Chain;
use super::step::{StepJobOutput, StepScope, get_parent_position};
use crate::context::Context;
use crate::io::{JobLane, JobPriority};
use crate::ledger::Transition;
use crate::version::Version;

#[derive(Default)]
pub(super) struct StaleWeights {
    source: Option<Version>,
    /// Present while the source waits for the seeds of its fold.
    source_state: Option<StateId>,
}

impl StaleWeights {
    /// Whether the chain has dropped the source because the ledger contradicts it.
    pub fn is_contradicted(&self, chain: &Chain) -> bool {
        self.source.is_some_and(|source| !chain.descends_from(source))
    }

    /// For the step after the saved one: whether the source or the seeds of a saved fold are permanently missing.
    pub fn lacks_saved_inputs(&self, context: &Context) -> bool {
        let ledger = context.ledger;
        let is_fold_next = matches!(ledger.get_transition(ledger.get_saved_position()), Some(Transition::Fold(_)));
        self.source.is_none() || (self.source_state.is_some() && !is_fold_next)
    }

    /// Takes the source from the anchored `chain`. One call returns its state, or else submits the job that folds it.
    pub fn acquire_state(&mut self, context: &mut Context, scope: &StepScope, chain: &Chain) -> Option<StateId> {
        let parent = get_parent_position(scope.tag.position);
        if self.source.is_none() {
            (self.source, self.source_state) = chain.find_update_parent(context, parent.step).unzip();
        }
        if self.source?.position.epoch == parent.epoch {
            return self.source_state.take();
        }
        let seeds = chain.find_fold_seeds(parent)?;
        let (incoming, outgoing) = (seeds.first()?.clone(), seeds.get(1).cloned());
        let job = DeriveJob::Fold { parent: self.source_state.take()?, incoming, outgoing, keep_master_copy: false };
        scope.submit_job(context, JobLane::State, JobPriority::CriticalPath, job, |result| {
            StepJobOutput::StaleWeightsFolded(result.map(|derived| derived.state))
        });
        None
    }
}
