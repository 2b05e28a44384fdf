//! The datasets as the input of stage 0's passes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use shapeshift_data::{Dataset, Sequences};
use shapeshift_model::compute::{Backend, Corpus, Job, JobError, PassInput, StageConfig, StateId};

use crate::ledger::Ledger;
use crate::version::Digest;

const PREFETCHED_STEP_COUNT: u64 = 2;

/// By the digest of the manifest.
pub(in crate::replica) type Datasets = Arc<BTreeMap<Digest, Arc<Dataset>>>;

/// The sequences of one microbatch.
pub(in crate::replica) struct TrainingCorpus {
    parts: Vec<(Arc<Dataset>, Range<u64>)>,
    /// Those of the same microbatch in the next steps.
    later_parts: Vec<(Arc<Dataset>, Range<u64>)>,
}

impl TrainingCorpus {
    /// Returns `None` if `datasets` lacks one that the microbatch needs, or if the settings have changed since `step`.
    pub fn new(ledger: &Ledger, datasets: &Datasets, step: u64, microbatch_index: u32) -> Option<Self> {
        let locate_parts = |step| -> Option<Vec<_>> {
            let parts = Some(ledger.locate_microbatch(step, microbatch_index)).filter(|parts| !parts.is_empty())?;
            parts.into_iter().map(|(digest, sequences)| Some((datasets.get(&digest)?.clone(), sequences))).collect()
        };
        let later_parts = (step + 1..=step + PREFETCHED_STEP_COUNT).filter_map(locate_parts).flatten().collect();
        Some(Self { parts: locate_parts(step)?, later_parts })
    }

    fn read_tokens(&self, data_seed: &[u8; 32], sequence_length: usize) -> Result<MicrobatchTokens, JobError> {
        let mut tokens = Sequences::default();
        for (dataset, sequences) in &self.parts {
            let part = dataset.read_training_sequences(data_seed, sequences.clone(), sequence_length);
            let part = part.map_err(|error| JobError::Corpus(error.to_string()))?;
            tokens.inputs.extend(part.inputs);
            tokens.targets.extend(part.targets);
        }
        for (dataset, sequences) in &self.later_parts {
            dataset.prefetch_training_sequences(data_seed, sequences.clone(), sequence_length);
        }
        Ok(MicrobatchTokens(Arc::new(tokens)))
    }
}

/// The tokens of one microbatch, in memory.
#[derive(Clone)]
pub(crate) struct MicrobatchTokens(Arc<Sequences>);

impl MicrobatchTokens {
    pub(super) fn create_input(&self) -> PassInput {
        PassInput::Corpus(Box::new(self.clone()))
    }
}

impl Corpus for MicrobatchTokens {
    fn read_sequences(&self, _data_seed: &[u8; 32], _sequence_length: usize) -> Result<(Vec<u32>, Vec<u32>), String> {
        Ok((self.0.inputs.clone(), self.0.targets.clone()))
    }
}

/// Reads microbatches in order, up to the first error. It may wait for a remote store, so it runs in `JobLane::Data`.
pub(super) struct ReadJob {
    /// Any version of stage 0, which has the data seed.
    pub state: StateId,
    pub corpora: Vec<TrainingCorpus>,
}

impl Job for ReadJob {
    type Output = (Vec<MicrobatchTokens>, Option<JobError>);

    fn run(self, backend: &dyn Backend, config: StageConfig) -> Result<Self::Output, JobError> {
        let (data_seed, mut microbatches) = (backend.get_host_state(&self.state)?.get_data_seed(), Vec::new());
        drop(self.state);
        let result = self.corpora.iter().try_for_each(|corpus| {
            corpus.read_tokens(&data_seed, config.model.sequence_length).map(|tokens| microbatches.push(tokens))
        });
        Ok((microbatches, result.err()))
    }
}
