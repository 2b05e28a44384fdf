//! Measures how close the checks of honest results come to a verdict, across f32, bf16 and a GPU.
//!
//! `calibrate_checks CORPUS RUN...`, where each `RUN` is a list of TOML assignments separated by spaces, such as
//! `"steps=200 model.stage_count=4 codec.gradient_bits=4"`. It trains a model on the bytes of `CORPUS`. After each step, one
//! device runs two microbatches through all stages, and the other devices check every result.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, ensure};
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use serde::Deserialize;
use shapeshift_backend_gpu::{GpuDevice, find_adapter};
use shapeshift_model::compute::*;
use shapeshift_model::{
    ClusterEmulation, CodecConfig, ModelConfig, OptimizerConfig, ReferenceTrainer, Sketch, TrainingPrecision,
};

const MICROBATCH_COUNT: u64 = 2;

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Experiment {
    steps: u64,
    batch_tokens: usize,
    /// The GPU takes part in one step of this many, because a software driver is slow.
    gpu_interval: u64,
    model: ModelConfig,
    optimizer: OptimizerConfig,
    codec: CodecConfig,
    containment: ContainmentConfig,
}

impl Default for Experiment {
    fn default() -> Self {
        let (model, optimizer, codec, containment) = Default::default();
        Self { steps: 100, batch_tokens: 2048, gpu_interval: 1, model, optimizer, codec, containment }
    }
}

#[derive(Clone)]
struct ByteCorpus(Arc<[u8]>);

struct CorpusSequences(ByteCorpus, Range<u64>);

impl Corpus for CorpusSequences {
    fn read_sequences(&self, _: &[u8; 32], length: usize) -> Result<(Vec<u32>, Vec<u32>), String> {
        let Self(ByteCorpus(bytes), sequences) = self;
        let draw_start = |index| rand::rngs::SmallRng::seed_from_u64(index).random_range(0..bytes.len() - length);
        let indices = sequences.clone().map(draw_start).flat_map(|start| start..start + length);
        Ok(indices.map(|index| (u32::from(bytes[index]), u32::from(bytes[index + 1]))).unzip())
    }
}

/// One stage on one device.
struct Replica<'a> {
    device_name: &'static str,
    backend: &'a dyn Backend,
    config: StageConfig<'a>,
    state: StateId,
}

impl Replica<'_> {
    fn run_job<J: Job>(&self, job: J) -> Result<J::Output, JobError> {
        job.run(self.backend, self.config)
    }
}

/// A microbatch at one stage. `activation` is `None` at stage 0.
#[derive(Clone)]
struct Microbatch {
    corpus: ByteCorpus,
    sequence_index: u64,
    activation: Option<Bytes>,
    backward_input: Bytes,
}

impl Microbatch {
    fn create_inputs(&self) -> MicrobatchInputs {
        let sequences = self.sequence_index..self.sequence_index + 1;
        let corpus = PassInput::Corpus(Box::new(CorpusSequences(self.corpus.clone(), sequences.clone())));
        let input = self.activation.clone().map_or(corpus, PassInput::Activation);
        MicrobatchInputs { sequences, input, backward_input: self.backward_input.clone() }
    }
}

/// The number of each finding, and the largest error ratio.
type Summary = (BTreeMap<Finding, u64>, f64);

/// By kind of result and producing device.
#[derive(Default)]
struct Findings(BTreeMap<(ResultKind, &'static str), Summary>);

impl Findings {
    /// Lets the other `replicas` check a result of the first.
    fn check_result(
        &mut self,
        replicas: &[Replica],
        (kind, output): (ResultKind, &Bytes),
        create_work: impl Fn(StateId) -> ClaimedWork,
    ) -> Result<(), JobError> {
        let (counts, max_error_ratio) = self.0.entry((kind, replicas[0].device_name)).or_default();
        for checker @ Replica { state, .. } in &replicas[1..] {
            let job = CheckJob { state: state.clone(), work: create_work(state.clone()), output: output.clone() };
            let check = checker.run_job(job)?;
            *counts.entry(check.finding).or_default() += 1;
            *max_error_ratio = max_error_ratio.max(check.error_ratio);
        }
        Ok(())
    }

    /// Runs `microbatches` through `stages`, and returns their input gradients.
    fn check_stages(
        &mut self,
        stages: &[Vec<Replica>],
        mut microbatches: Vec<Microbatch>,
    ) -> anyhow::Result<Vec<Bytes>> {
        let (replicas, later_stages) = stages.split_first().context("expected a stage")?;
        let (producer, state) = (&replicas[0], &replicas[0].state);
        let create_forward_job = |microbatch: &Microbatch| {
            let MicrobatchInputs { sequences, input, .. } = microbatch.create_inputs();
            ForwardJob { state: state.clone(), sequences, input }
        };
        let check_tensor = |findings: &mut Self, kind: TensorKind, microbatch: &Microbatch, output: &Bytes| {
            let create_work = |_| ClaimedWork::Tensor { kind, microbatch: microbatch.create_inputs() };
            findings.check_result(replicas, (kind.into(), output), create_work)
        };
        if !later_stages.is_empty() {
            let mut outputs = microbatches.clone();
            for microbatch in &mut outputs {
                let ForwardOutput { activation, targets, .. } = producer.run_job(create_forward_job(microbatch))?;
                check_tensor(self, TensorKind::Activation, microbatch, &activation)?;
                microbatch.activation = Some(activation);
                targets.into_iter().for_each(|targets| microbatch.backward_input = targets);
            }
            let gradients = self.check_stages(later_stages, outputs)?;
            microbatches
                .iter_mut()
                .zip(gradients)
                .for_each(|(microbatch, gradient)| microbatch.backward_input = gradient);
        }
        let blocks = 0..producer.config.create_gradient_codec().get_block_count();
        let (seed, shard_length) = (microbatches[0].sequence_index, blocks.len().div_ceil(20));
        let first_block = rand::rngs::SmallRng::seed_from_u64(seed).random_range(0..=blocks.len() - shard_length);
        let projection = ShardProjection { blocks: first_block..first_block + shard_length, seed };
        let (sum, mut sum_sketch) = (GradientSumId::default(), Sketch::default());
        let (mut gradients, mut sketches) = (Vec::new(), Vec::new());
        for microbatch in &microbatches {
            let (forward, backward_input) = (create_forward_job(microbatch), microbatch.backward_input.clone());
            let output = match microbatch.activation.clone().filter(|_| later_stages.is_empty()) {
                Some(activation) => {
                    let ForwardJob { state, sequences, .. } = forward;
                    producer.run_job(LossJob { state, sequences, activation, targets: backward_input })
                }
                None => producer.run_job(BackwardJob { forward, tape: None, output_gradient: backward_input }),
            };
            if let Some(gradient) = output?.gradient {
                check_tensor(self, TensorKind::Gradient, microbatch, &gradient)?;
                gradients.push(gradient);
            }
            let (state, sum, projection) = (state.clone(), sum.clone(), projection.clone());
            let mut sketch =
                producer.run_job(SketchJob { state, sum, microbatch: microbatch.create_inputs(), projection })?;
            sketch.add_multiple(-1.0, &std::mem::replace(&mut sum_sketch, sketch.clone()));
            sketches.push(sketch);
        }
        let shards = vec![ShardFormat { blocks: projection.blocks.clone(), is_compressed: false }];
        let contribution = producer.run_job(EncodeJob { parent: state.clone(), sum, shards })?.remove(0).bytes;
        for (term_index, microbatch) in microbatches.iter().enumerate() {
            self.check_result(replicas, (ResultKind::WeightGradient, &contribution), |parent| {
                let (projection, sketches, microbatch) =
                    (projection.clone(), sketches.clone(), microbatch.create_inputs());
                ClaimedWork::Contribution { parent, projection, sketches, term_index, microbatch, owned_sum: None }
            })?;
        }
        Ok(gradients)
    }
}

fn run_experiment(corpus: &ByteCorpus, gpu: &dyn Backend, experiment: &Experiment) -> anyhow::Result<Findings> {
    let Experiment { steps, batch_tokens, gpu_interval, ref model, ref optimizer, ref codec, ref containment } =
        *experiment;
    let emulation = ClusterEmulation { rotation_step_count: 20, ..ClusterEmulation::default() };
    let mut trainer = ReferenceTrainer::new(model, optimizer, 1, steps)?.with_emulation(emulation)?;
    let f32_model = ModelConfig { training_precision: TrainingPrecision::F32, ..model.clone() };
    let (cpu, mut findings) = (CpuBackend::default(), Findings::default());
    let sequence_count = (batch_tokens / model.sequence_length) as u64;
    for step in 0..steps {
        let sequences = step * sequence_count..(step + 1) * sequence_count;
        let (inputs, targets) = CorpusSequences(corpus.clone(), sequences.clone())
            .read_sequences(&[0; 32], model.sequence_length)
            .map_err(JobError::Corpus)?;
        trainer.train_step(&inputs, &targets)?;
        let mut devices: Vec<(_, &dyn Backend, _)> = vec![("f32", &cpu, &f32_model), ("bf16 or int8", &cpu, model)];
        devices.extend(step.is_multiple_of(gpu_interval).then_some(("gpu", gpu, model)));
        let producer_index = rand::rngs::SmallRng::seed_from_u64(step).random_range(0..devices.len());
        devices.swap(0, producer_index);
        let mut stages = Vec::new();
        for (stage_index, stage) in trainer.get_stages().iter().enumerate() {
            let snapshot = Bytes::from(stage.clone().to_safetensors_parts(step, 0, true).concat());
            let create_replica = |&(device_name, backend, model)| {
                let config =
                    StageConfig { model, optimizer, codec, containment, batch_tokens, stage_index, is_stale: false };
                let state = DeriveJob::Import(snapshot.clone()).run(backend, config)?.state;
                Ok(Replica { device_name, backend, config, state })
            };
            stages.push(devices.iter().map(create_replica).collect::<Result<_, JobError>>()?);
        }
        let create_microbatch = |sequence_index| Microbatch {
            corpus: corpus.clone(),
            sequence_index,
            activation: None,
            backward_input: Bytes::new(),
        };
        findings.check_stages(
            &stages,
            (sequences.end..sequences.end + MICROBATCH_COUNT).map(create_microbatch).collect(),
        )?;
    }
    Ok(findings)
}

fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    ensure!(arguments.len() > 1, "usage: calibrate_checks CORPUS RUN...");
    let (corpus, adapter) = (ByteCorpus(std::fs::read(&arguments[0])?.into()), find_adapter(0)?);
    println!("The GPU's operands are {:?}", adapter.properties.get_operand_type());
    let gpu = Executor::new(GpuDevice::open(adapter)?);
    for run in &arguments[1..] {
        println!("{run}");
        let findings = run_experiment(&corpus, &gpu, &toml::from_str(&run.replace(' ', "\n"))?)?;
        for ((kind, device_name), (counts, max_error_ratio)) in findings.0 {
            println!("  {kind} from {device_name}: {counts:?}, largest error {max_error_ratio:.3} of the limit");
        }
        println!("  {:?}", gpu.get_device().get_status());
    }
    Ok(())
}
