//! The datasets as the input of stage 0's passes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use shapeshift_data::Dataset;
use shapeshift_model::compute::Corpus;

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
}

impl Corpus for TrainingCorpus {
    fn read_sequences(&self, data_seed: &[u8; 32], sequence_length: usize) -> Result<(Vec<u32>, Vec<u32>), String> {
        let (mut inputs, mut targets) = (Vec::new(), Vec::new());
        for (dataset, sequences) in &self.parts {
            let part = dataset.read_training_sequences(data_seed, sequences.clone(), sequence_length);
            let part = part.map_err(|error| error.to_string())?;
            inputs.extend(part.inputs);
            targets.extend(part.targets);
        }
        for (dataset, sequences) in &self.later_parts {
            dataset.prefetch_training_sequences(data_seed, sequences.clone(), sequence_length);
        }
        Ok((inputs, targets))
    }
}
