//! Measures the validation loss on every dataset of the present mixture.

use std::sync::Arc;

use shapeshift_data::{DataError, Dataset};
use shapeshift_protocol::config::RunConfig;
use shapeshift_protocol::inference::{Scores, ScoringRequest, ServingRequest};
use shapeshift_protocol::ledger::amendments::Mixture;

use super::Inference;
use crate::dataset::run_blocking;
use crate::driver::Driver;
use crate::error::NodeError;

/// `datasets` are in the order of `mixture`.
fn read_validation(
    mixture: &Mixture,
    datasets: &[Arc<Dataset>],
    max_sequence_count: usize,
    sequence_length: usize,
) -> Result<ScoringRequest, DataError> {
    let (inputs, targets, validation_parts) = Default::default();
    let mut request = ScoringRequest { inputs, targets, sequence_length, validation_parts };
    let counts = mixture.divide_validation(max_sequence_count);
    for ((dataset, (_, weight)), count) in datasets.iter().zip(&mixture.0).zip(counts) {
        let sequences = dataset.read_validation_sequences(count.min(max_sequence_count), sequence_length)?;
        request.validation_parts.push((*weight, sequences.inputs.len() / sequence_length));
        request.inputs.extend(sequences.inputs);
        request.targets.extend(sequences.targets);
    }
    Ok(request)
}

impl Inference {
    /// Returns once the node stops, or at once if `serving.validation_interval` is zero.
    pub(super) async fn validate_periodically(self: &Arc<Self>, RunConfig { serving, model, .. }: &RunConfig) {
        while !serving.validation_interval.is_zero() {
            tokio::time::sleep(serving.validation_interval).await;
            let Ok(status) = self.handle.get_status().await.map(|reply| reply.status) else { return };
            let validated_step = status.serving.validation.map_or(0, |validation| validation.position.step);
            if status.is_coordinator
                && status.saved_step != validated_step
                && status.divergence.is_none()
                && let Err(error) = self.validate_model(serving.get_validation_sequence_count(model)).await
            {
                tracing::debug!(%error, "periodic validation failed");
            }
        }
    }

    /// Scores at most `max_sequence_count` validation sequences, but one of each dataset, and has the ledger record their loss.
    pub async fn validate_model(self: &Arc<Self>, max_sequence_count: usize) -> Result<Scores, NodeError> {
        let sequence_length = *self.get_run()?.sequence_length.lock();
        let find_datasets = |driver: &mut Driver| {
            let mixture = driver.node.get_ledger()?.get_mixture();
            let datasets = mixture.list_digests().map(|digest| driver.find_opened_dataset(digest));
            Some((datasets.collect::<Option<Vec<_>>>()?, mixture))
        };
        let (datasets, mixture) = self.handle.call_driver(find_datasets).await?.ok_or_else(|| {
            NodeError::Refused("this node has not opened every dataset of the present mixture yet".into())
        })?;
        let request = run_blocking(move || read_validation(&mixture, &datasets, max_sequence_count, sequence_length));
        self.score_sequences(ServingRequest::Score(request.await?)).await
    }
}
