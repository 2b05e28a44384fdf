//! The weights on which a stale stage runs a step's passes before the step's parent exists.
//!
//! The ledger names their source. Every fold between it and the step is applied to it with the same seeds, so the
//! passes use only weights of the step's epoch (P2), with the same bits on every replica.

use shapeshift_model::compute::{DeriveJob, StaleVersion, StateId};

use super::step::{StepJobOutput, StepScope};
use crate::context::Context;
use crate::identity::compute_digest;
use crate::io::{JobLane, JobPriority};
use crate::ledger::StaleSource;
use crate::replica::chain::Chain;
use crate::version::{Digest, Version};

pub(in crate::replica) struct StaleWeights {
    source: StaleSource,
    /// The version of `source`, once the weights or the job that computes them have been taken from it.
    pub acquired_version: Option<Version>,
    /// Determines the weights, once they are acquired.
    pub digest: Option<Digest>,
}

impl StaleWeights {
    pub fn new(source: StaleSource) -> Self {
        Self { source, acquired_version: None, digest: None }
    }

    /// Whether the chain has dropped the source because the ledger contradicts it.
    pub fn is_contradicted(&self, chain: &Chain) -> bool {
        self.acquired_version.is_some_and(|version| !chain.descends_from(version))
    }

    /// Whether the weights need a version that precedes everything in the anchored `chain`, and so will never arrive.
    pub fn lacks_saved_inputs(&self, context: &Context, chain: &Chain) -> bool {
        let oldest_step = self.source.get_oldest_step();
        self.acquired_version.is_none()
            && oldest_step < context.ledger.get_saved_step()
            && chain.ancestors.find_version(oldest_step).is_none()
    }

    /// Takes the source from the anchored `chain`. One call returns its state, or else submits the job that derives the
    /// weights from it.
    pub fn acquire_state(&mut self, context: &mut Context, scope: &StepScope, chain: &Chain) -> Option<StateId> {
        if self.acquired_version.is_some() {
            return None;
        }
        let find_input = |step: u64| {
            let (version, state) = chain.find_update_parent(context, step + 1)?;
            let folds = chain.ancestors.list_folds(version.position, scope.tag.position.epoch)?;
            Some((version, StaleVersion { state, folds }))
        };
        let (version, source) = find_input(self.source.step)?;
        let (previous_version, extrapolation) = match self.source.extrapolation_factor {
            Some(factor) => {
                find_input(self.source.step - 1).map(|(version, input)| (Some(version), Some((input, factor))))?
            }
            None => (None, None),
        };
        let commitments = Vec::from_iter(source.folds.iter().flatten().map(|seed| seed.get_commitment()));
        let inputs = (version, previous_version, self.source.extrapolation_factor, commitments);
        self.digest = Some(Digest(compute_digest("shapeshift stale weights v1", &inputs)));
        self.acquired_version = Some(version);
        if source.folds.is_empty() && extrapolation.is_none() {
            return Some(source.state);
        }
        let job = DeriveJob::StaleWeights { source, extrapolation };
        scope.submit_job(context, JobLane::State, JobPriority::CriticalPath, job, |result| {
            StepJobOutput::StaleWeightsDerived(result.map(|derived| derived.state))
        });
        None
    }
}
