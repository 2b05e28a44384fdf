//! The computation of one microbatch, from wire bytes to wire bytes.

use std::ops::Range;

use bytes::Bytes;

use super::Executor;
use crate::compute::{
    BackwardJob, BackwardOutput, Device, ForwardJob, ForwardOutput, JobError, LossJob, PassInput, StageConfig,
    TensorKind,
};
use crate::{Buffer, IGNORED_TARGET, LossSum, RowCodec, StageInput, compute_squared_norm};

/// Encodes, decodes and checks the tensors of one microbatch.
pub(super) struct TensorCodec<'a> {
    config: StageConfig<'a>,
    token_count: usize,
}

impl<'a> TensorCodec<'a> {
    pub fn new(config: StageConfig<'a>, sequences: &Range<u64>) -> Self {
        Self { config, token_count: (sequences.end - sequences.start) as usize * config.model.sequence_length }
    }

    fn get_row_codec(&self, kind: TensorKind) -> RowCodec<'a> {
        let create_codec =
            if kind == TensorKind::Activation { RowCodec::for_activations } else { RowCodec::for_gradients };
        create_codec(self.config.model, self.config.codec)
    }

    pub fn encode(&self, kind: TensorKind, values: &[f32]) -> Bytes {
        self.get_row_codec(kind).encode(values).into()
    }

    pub fn decode(&self, kind: TensorKind, bytes: &[u8]) -> Result<Buffer, JobError> {
        let config = self.config;
        let values = self
            .get_row_codec(kind)
            .decode(bytes, self.token_count)
            .map_err(|error| JobError::InvalidTensor(kind, error.to_string()))?;
        let compute_rms = |values: &[f32]| (compute_squared_norm(values) / values.len() as f64).sqrt();
        let verdict = match kind {
            TensorKind::Activation if config.model.has_token_column() => {
                let rows = config.model.split_token_column(&values);
                let squared_norm: f64 = rows.map(|(channels, _)| compute_squared_norm(channels)).sum();
                let value_count = self.token_count * config.model.get_boundary_width();
                config.containment.check_activation((squared_norm / value_count as f64).sqrt())
            }
            TensorKind::Activation => config.containment.check_activation(compute_rms(&values)),
            _ => config.containment.check_gradient(compute_rms(&values), config.batch_tokens),
        };
        verdict.map(|()| values).map_err(|error| JobError::InvalidTensor(kind, error.to_string()))
    }

    pub fn decode_targets(&self, bytes: &[u8]) -> Result<Vec<u32>, JobError> {
        let (token_count, vocabulary_size) = (self.token_count, self.config.model.vocabulary_size);
        let is_valid = |targets: &Vec<u32>| {
            targets.len() == token_count
                && targets.iter().all(|token| (*token as usize) < vocabulary_size || *token == IGNORED_TARGET)
        };
        postcard::from_bytes(bytes).ok().filter(is_valid).ok_or_else(|| {
            let reason = format!("expected {token_count} token IDs below {vocabulary_size}");
            JobError::InvalidTensor(TensorKind::Targets, reason)
        })
    }
}

pub(super) struct ForwardValues<Tape> {
    pub output: Buffer,
    pub tape: Tape,
    pub targets: Option<Vec<u32>>,
}

impl<D: Device> Executor<D> {
    /// Encodes the result of a pass over `sequences`.
    fn encode_result(&self, config: StageConfig, sequences: &Range<u64>, kind: TensorKind, mut rows: Buffer) -> Bytes {
        let first_token_index = sequences.start * config.model.sequence_length as u64;
        self.fault_injector.record_step(first_token_index / config.batch_tokens as u64 + 1);
        self.fault_injector.alter_values(kind.into(), &mut rows);
        TensorCodec::new(config, sequences).encode(kind, &rows)
    }

    /// Calls `run_pass` with the decoded `input`. Returns its result and, at stage 0, the targets.
    fn run_on_input<T>(
        codec: &TensorCodec,
        state: &D::State,
        input: &PassInput,
        run_pass: impl FnOnce(StageInput) -> Result<T, JobError>,
    ) -> Result<(T, Option<Vec<u32>>), JobError> {
        match input {
            PassInput::Corpus(corpus) => {
                let (data_seed, length) =
                    (D::get_host_state(state).get_data_seed(), codec.config.model.sequence_length);
                let (inputs, targets) = corpus.read_sequences(&data_seed, length).map_err(JobError::Corpus)?;
                Ok((run_pass(StageInput::Tokens(&inputs))?, Some(targets)))
            }
            PassInput::Activation(bytes) => {
                Ok((run_pass(StageInput::Activations(&codec.decode(TensorKind::Activation, bytes)?))?, None))
            }
        }
    }

    pub(super) fn compute_forward(
        &self,
        codec: &TensorCodec,
        state: &D::State,
        input: &PassInput,
    ) -> Result<ForwardValues<D::Tape>, JobError> {
        let ((output, tape), targets) =
            Self::run_on_input(codec, state, input, |input| self.device.run_forward(state, input))?;
        Ok(ForwardValues { output, tape, targets })
    }

    pub(super) fn recreate_tape(
        &self,
        codec: &TensorCodec,
        state: &D::State,
        input: &PassInput,
    ) -> Result<D::Tape, JobError> {
        Ok(Self::run_on_input(codec, state, input, |input| self.device.recreate_tape(state, input))?.0)
    }

    pub(super) fn execute_forward(&self, config: StageConfig, job: &ForwardJob) -> Result<ForwardOutput, JobError> {
        let codec = TensorCodec::new(config, &job.sequences);
        let ForwardValues { output, tape, targets } =
            self.compute_forward(&codec, &self.get_pass_state(config, &job.state)?, &job.input)?;
        let tape = Some(tape).filter(D::is_tape_recorded);
        Ok(ForwardOutput {
            activation: self.encode_result(config, &job.sequences, TensorKind::Activation, output),
            targets: targets.map(|targets| postcard::to_stdvec(&targets).expect("integers are serializable").into()),
            tape_byte_count: tape.as_ref().map_or(0, D::get_tape_byte_count),
            tape: tape.map(|tape| self.resources.insert_transient(tape)).unwrap_or_default(),
        })
    }

    pub(super) fn execute_backward(&self, config: StageConfig, job: &BackwardJob) -> Result<BackwardOutput, JobError> {
        let (codec, state) =
            (TensorCodec::new(config, &job.forward.sequences), self.get_pass_state(config, &job.forward.state)?);
        let output_gradient = codec.decode(TensorKind::Gradient, &job.output_gradient)?;
        let tape = match job.tape.as_ref().and_then(|tape| self.resources.take_transient(tape).ok()) {
            Some(tape) => tape,
            None => self.recreate_tape(&codec, &state, &job.forward.input)?,
        };
        let (gradient, weight_tape) = self.device.run_backward(&state, tape, &output_gradient)?;
        let gradient = (config.stage_index > 0)
            .then(|| self.encode_result(config, &job.forward.sequences, TensorKind::Gradient, gradient));
        Ok(BackwardOutput {
            gradient,
            weight_tape: self.resources.insert_transient(weight_tape),
            loss: LossSum::default(),
        })
    }

    pub(super) fn execute_loss(&self, config: StageConfig, job: &LossJob) -> Result<BackwardOutput, JobError> {
        let (codec, state) = (TensorCodec::new(config, &job.sequences), self.get_pass_state(config, &job.state)?);
        let input = codec.decode(TensorKind::Activation, &job.activation)?;
        let (targets, token_weight) = (codec.decode_targets(&job.targets)?, 1.0 / config.batch_tokens as f32);
        let (loss, gradient, weight_tape) =
            self.device.compute_loss(&state, StageInput::Activations(&input), &targets, token_weight)?;
        let gradient = Some(self.encode_result(config, &job.sequences, TensorKind::Gradient, gradient));
        Ok(BackwardOutput {
            gradient,
            weight_tape: self.resources.insert_transient(weight_tape),
            loss: LossSum::new(loss, &targets),
        })
    }
}
