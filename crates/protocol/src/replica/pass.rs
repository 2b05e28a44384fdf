//! The computation of one microbatch, from wire bytes to wire bytes. It runs in jobs.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use shapeshift_data::{DataError, Dataset};
use shapeshift_model::{
    Buffer, ModelError, StageInput, StageState, Tape, WeightTape, compute_squared_norm, decode_rows_with, encode_rows,
};

use super::step_message::TensorKind;
use crate::genesis::Genesis;

#[derive(Debug, thiserror::Error)]
pub(crate) enum PassError {
    #[error("invalid {0:?} tensor: {1}")]
    InvalidTensor(TensorKind, String),
    #[error(transparent)]
    Model(#[from] ModelError),
    #[error(transparent)]
    Data(#[from] DataError),
}

pub(crate) struct ForwardResult {
    pub activation: Bytes,
    /// Only at stage 0.
    pub targets: Option<Bytes>,
    pub tape: Tape,
}

pub(crate) struct BackwardResult {
    /// `None` at stage 0.
    pub gradient: Option<Bytes>,
    pub weight_tape: WeightTape,
    pub loss: f64,
}

/// Where a microbatch's input comes from.
pub(super) enum PassInput {
    Corpus(Arc<Dataset>),
    Activation(Bytes),
}

struct ForwardValues {
    output: Buffer,
    tape: Tape,
    targets: Option<Vec<u32>>,
}

pub(super) struct Pass {
    pub genesis: Arc<Genesis>,
    pub state: Arc<StageState>,
    pub sequences: Range<u64>,
    pub input: PassInput,
}

impl Pass {
    fn get_token_count(&self) -> usize {
        (self.sequences.end - self.sequences.start) as usize * self.genesis.config.model.sequence_length
    }

    fn get_bits(&self, kind: TensorKind) -> u8 {
        let codec = &self.genesis.config.codec;
        if kind == TensorKind::Activation { codec.activation_bits } else { codec.gradient_bits }
    }

    fn encode(&self, kind: TensorKind, values: &[f32]) -> Bytes {
        encode_rows(values, self.genesis.config.model.get_boundary_width(), self.get_bits(kind)).into()
    }

    fn decode(&self, kind: TensorKind, bytes: &[u8]) -> Result<Buffer, PassError> {
        let config = &self.genesis.config;
        let (row_count, row_width) = (self.get_token_count(), config.model.get_boundary_width());
        let values = decode_rows_with(bytes, row_count, row_width, self.get_bits(kind), Buffer::allocate)
            .map_err(|error| PassError::InvalidTensor(kind, error.to_string()))?;
        let rms = (compute_squared_norm(&values) / values.len() as f64).sqrt();
        let verdict = match kind {
            TensorKind::Activation => config.containment.check_activation(rms),
            _ => config.containment.check_gradient(rms, config.training.batch_tokens),
        };
        verdict.map(|()| values).map_err(|error| PassError::InvalidTensor(kind, error.to_string()))
    }

    fn decode_targets(&self, bytes: &[u8]) -> Result<Vec<u32>, PassError> {
        let vocabulary_size = self.genesis.config.model.vocabulary_size;
        let is_valid = |targets: &Vec<u32>| {
            targets.len() == self.get_token_count() && targets.iter().all(|token| (*token as usize) < vocabulary_size)
        };
        postcard::from_bytes(bytes).ok().filter(is_valid).ok_or_else(|| {
            let reason = format!("expected {} token IDs below {vocabulary_size}", self.get_token_count());
            PassError::InvalidTensor(TensorKind::Targets, reason)
        })
    }

    fn compute_forward(&self) -> Result<ForwardValues, PassError> {
        let weights = self.state.get_weights();
        let ((output, tape), targets) = match &self.input {
            PassInput::Corpus(dataset) => {
                let (data_seed, length) = (self.state.get_data_seed(), self.genesis.config.model.sequence_length);
                let sequences = dataset.read_training_sequences(&data_seed, self.sequences.clone(), length)?;
                (weights.forward(StageInput::Tokens(&sequences.inputs))?, Some(sequences.targets))
            }
            PassInput::Activation(bytes) => {
                (weights.forward(StageInput::Activations(&self.decode(TensorKind::Activation, bytes)?))?, None)
            }
        };
        Ok(ForwardValues { output, tape, targets })
    }

    pub fn run_forward(&self) -> Result<ForwardResult, PassError> {
        let ForwardValues { output, tape, targets } = self.compute_forward()?;
        let targets = targets.map(|targets| postcard::to_stdvec(&targets).expect("integers are serializable").into());
        Ok(ForwardResult { activation: self.encode(TensorKind::Activation, &output), targets, tape })
    }

    /// Without a `tape`, the forward pass is recomputed.
    pub fn run_backward(&self, tape: Option<Tape>, output_gradient: &[u8]) -> Result<BackwardResult, PassError> {
        let output_gradient = self.decode(TensorKind::Gradient, output_gradient)?;
        let tape = match tape {
            Some(tape) => tape,
            None => self.compute_forward()?.tape,
        };
        let (gradient, weight_tape) = self.state.get_weights().backward(tape, &output_gradient)?;
        let has_upstream = matches!(self.input, PassInput::Activation(_));
        let gradient = has_upstream.then(|| self.encode(TensorKind::Gradient, &gradient));
        Ok(BackwardResult { gradient, weight_tape, loss: 0.0 })
    }

    /// The last stage's forward pass, loss and backward pass.
    pub fn run_loss(&self, activation: &[u8], targets: &[u8]) -> Result<BackwardResult, PassError> {
        let (input, targets) = (self.decode(TensorKind::Activation, activation)?, self.decode_targets(targets)?);
        let token_weight = 1.0 / self.genesis.config.training.batch_tokens as f32;
        let (loss, gradient, weight_tape) =
            self.state.get_weights().compute_loss(StageInput::Activations(&input), &targets, token_weight)?;
        Ok(BackwardResult { gradient: Some(self.encode(TensorKind::Gradient, &gradient)), weight_tape, loss })
    }
}
