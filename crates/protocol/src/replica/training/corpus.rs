//! The dataset as the input of stage 0's passes.

use std::ops::Range;
use std::sync::Arc;

use shapeshift_data::Dataset;
use shapeshift_model::compute::Corpus;

pub(super) struct TrainingCorpus(pub Arc<Dataset>);

impl Corpus for TrainingCorpus {
    fn read_sequences(
        &self,
        data_seed: &[u8; 32],
        sequences: Range<u64>,
        sequence_length: usize,
    ) -> Result<(Vec<u32>, Vec<u32>), String> {
        let result = self.0.read_training_sequences(data_seed, sequences, sequence_length);
        result.map(|sequences| (sequences.inputs, sequences.targets)).map_err(|error| error.to_string())
    }
}
