//! The computation of one microbatch, from wire bytes to wire bytes.

use std::ops::Range;

use bytes::Bytes;

use super::Executor;
use crate::compute::{
    BackwardJob, BackwardOutput, Device, ForwardJob, ForwardOutput, JobError, LossJob, PassInput, StageConfig,
    TensorKind,
};
use crate::{Buffer, StageInput, compute_squared_norm, decode_rows_with, encode_rows};

/// Encodes, decodes and checks the tensors of one microbatch.
struct TensorCodec<'a> {
    config: StageConfig<'a>,
    token_count: usize,
}

impl<'a> TensorCodec<'a> {
    fn new(config: StageConfig<'a>, sequences: &Range<u64>) -> Self {
        Self { config, token_count: (sequences.end - sequences.start) as usize * config.model.sequence_length }
    }

    fn get_bits(&self, kind: TensorKind) -> u8 {
        let codec = self.config.codec;
        if kind == TensorKind::Activation { codec.activation_bits } else { codec.gradient_bits }
    }

    fn encode(&self, kind: TensorKind, values: &[f32]) -> Bytes {
        encode_rows(values, self.config.model.get_boundary_width(), self.get_bits(kind)).into()
    }

    fn decode(&self, kind: TensorKind, bytes: &[u8]) -> Result<Buffer, JobError> {
        let (config, row_width) = (self.config, self.config.model.get_boundary_width());
        let values = decode_rows_with(bytes, self.token_count, row_width, self.get_bits(kind), Buffer::allocate)
            .map_err(|error| JobError::InvalidTensor(kind, error.to_string()))?;
        let rms = (compute_squared_norm(&values) / values.len() as f64).sqrt();
        let verdict = match kind {
            TensorKind::Activation => config.containment.check_activation(rms),
            _ => config.containment.check_gradient(rms, config.batch_tokens),
        };
        verdict.map(|()| values).map_err(|error| JobError::InvalidTensor(kind, error.to_string()))
    }

    fn decode_targets(&self, bytes: &[u8]) -> Result<Vec<u32>, JobError> {
        let (token_count, vocabulary_size) = (self.token_count, self.config.model.vocabulary_size);
        let is_valid = |targets: &Vec<u32>| {
            targets.len() == token_count && targets.iter().all(|token| (*token as usize) < vocabulary_size)
        };
        postcard::from_bytes(bytes).ok().filter(is_valid).ok_or_else(|| {
            let reason = format!("expected {token_count} token IDs below {vocabulary_size}");
            JobError::InvalidTensor(TensorKind::Targets, reason)
        })
    }
}

struct ForwardValues<Tape> {
    output: Buffer,
    tape: Tape,
    targets: Option<Vec<u32>>,
}

impl<D: Device> Executor<D> {
    fn compute_forward(&self, codec: &TensorCodec, job: &ForwardJob) -> Result<ForwardValues<D::Tape>, JobError> {
        let state = self.get_state(&job.state)?;
        let ((output, tape), targets) = match &job.input {
            PassInput::Corpus(corpus) => {
                let (data_seed, length) =
                    (D::get_host_state(&state).get_data_seed(), codec.config.model.sequence_length);
                let (inputs, targets) =
                    corpus.read_sequences(&data_seed, job.sequences.clone(), length).map_err(JobError::Corpus)?;
                (self.device.run_forward(&state, StageInput::Tokens(&inputs))?, Some(targets))
            }
            PassInput::Activation(bytes) => {
                let input = codec.decode(TensorKind::Activation, bytes)?;
                (self.device.run_forward(&state, StageInput::Activations(&input))?, None)
            }
        };
        Ok(ForwardValues { output, tape, targets })
    }

    pub(super) fn execute_forward(&self, config: StageConfig, job: &ForwardJob) -> Result<ForwardOutput, JobError> {
        let codec = TensorCodec::new(config, &job.sequences);
        let ForwardValues { output, tape, targets } = self.compute_forward(&codec, job)?;
        Ok(ForwardOutput {
            activation: codec.encode(TensorKind::Activation, &output),
            targets: targets.map(|targets| postcard::to_stdvec(&targets).expect("integers are serializable").into()),
            tape_byte_count: D::get_tape_byte_count(&tape),
            tape: self.resources.insert_transient(tape),
        })
    }

    pub(super) fn execute_backward(&self, config: StageConfig, job: &BackwardJob) -> Result<BackwardOutput, JobError> {
        let (codec, state) = (TensorCodec::new(config, &job.forward.sequences), self.get_state(&job.forward.state)?);
        let output_gradient = codec.decode(TensorKind::Gradient, &job.output_gradient)?;
        let tape = match job.tape.as_ref().and_then(|tape| self.resources.take_transient(tape).ok()) {
            Some(tape) => tape,
            None => self.compute_forward(&codec, &job.forward)?.tape,
        };
        let (gradient, weight_tape) = self.device.run_backward(&state, tape, &output_gradient)?;
        let gradient = (config.stage_index > 0).then(|| codec.encode(TensorKind::Gradient, &gradient));
        Ok(BackwardOutput { gradient, weight_tape: self.resources.insert_transient(weight_tape), loss: 0.0 })
    }

    pub(super) fn execute_loss(&self, config: StageConfig, job: &LossJob) -> Result<BackwardOutput, JobError> {
        let (codec, state) = (TensorCodec::new(config, &job.sequences), self.get_state(&job.state)?);
        let input = codec.decode(TensorKind::Activation, &job.activation)?;
        let (targets, token_weight) = (codec.decode_targets(&job.targets)?, 1.0 / config.batch_tokens as f32);
        let (loss, gradient, weight_tape) =
            self.device.compute_loss(&state, StageInput::Activations(&input), &targets, token_weight)?;
        let gradient = Some(codec.encode(TensorKind::Gradient, &gradient));
        Ok(BackwardOutput { gradient, weight_tape: self.resources.insert_transient(weight_tape), loss })
    }
}
