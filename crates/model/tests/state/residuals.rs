//! A replica's residual belongs to one state: encoding does not change it, and a fold rotates it.

use shapeshift_model::compute::*;
use shapeshift_model::{CodecConfig, ModelConfig, Residual, RowCodec, Seed, TrainingPrecision, compute_squared_norm};

/// The only replica of a last stage.
struct Replica<'a> {
    backend: CpuBackend,
    config: StageConfig<'a>,
}

impl Replica<'_> {
    fn run_job<J: Job>(&self, job: J) -> J::Output {
        job.run(&self.backend, self.config).unwrap()
    }

    fn compute_sum(&self, state: &StateId, seed: usize) -> GradientSumId {
        let ModelConfig { sequence_length, width, .. } = *self.config.model;
        let values =
            Vec::from_iter((0..sequence_length * width).map(|index| ((seed * index * index) as f64).sin() as f32));
        let activation = RowCodec::for_activations(self.config.model, self.config.codec).encode(&values).into();
        let targets = postcard::to_allocvec(&Vec::from_iter(0..sequence_length as u32)).unwrap().into();
        let output = self.run_job(LossJob { state: state.clone(), sequences: 0..1, activation, targets });
        let target = SumTarget { state: state.clone(), sum: GradientSumId::default(), max_deferred_byte_count: 0 };
        self.run_job(AccumulateJob { target: target.clone(), tapes: vec![output.weight_tape] });
        target.sum
    }

    fn encode_sum(&self, parent: &StateId, sum: &GradientSumId) -> EncodedShard {
        let blocks = 0..self.config.create_gradient_codec().get_block_count();
        let shards = vec![ShardFormat { blocks, is_compressed: false }];
        self.run_job(EncodeJob { parent: parent.clone(), sum: sum.clone(), shards }).remove(0)
    }

    fn update_state(&self, parent: &StateId, EncodedShard { bytes, residual }: EncodedShard) -> DerivedState {
        let inputs = UpdateInputs { parent: parent.clone(), learning_rate_scale: 0.0, shards: vec![bytes], residual };
        self.run_job(DeriveJob::Update { inputs, progress: UpdateId::default() })
    }

    fn fold_state(&self, parent: StateId) -> StateId {
        let incoming = Seed::from_bytes([2; 32]);
        self.run_job(DeriveJob::Fold { parent, incoming, outgoing: None }).state
    }

    /// Returns the squared distance between two states' momenta.
    fn compute_distance(&self, states: [&StateId; 2]) -> f64 {
        let [first, second] = states.map(|state| self.backend.get_host_state(state).unwrap().get_momentum());
        compute_squared_norm(&Vec::from_iter(first.iter().zip(second).map(|(first, second)| first - second)))
    }
}

#[test]
fn cancel_the_previous_error_after_a_fold_and_an_aborted_step() {
    let model = ModelConfig { stage_count: 2, training_precision: TrainingPrecision::F32, ..ModelConfig::default() };
    let mut optimizer = shapeshift_model::OptimizerConfig { max_gradient_norm: 1e6, ..Default::default() };
    // The momentum is then the sum of the gradients.
    (optimizer.muon_momentum, optimizer.adam_beta1) = (0.9999, 0.9999);
    let [coarse, fine] = [1.5, 0.05].map(|whitening_step| CodecConfig {
        whitening_threshold: Some(0),
        whitening_step,
        whitening_feedback: 1.0,
        ..CodecConfig::default()
    });
    let (model, optimizer, containment) = (&model, &optimizer, &ContainmentConfig::default());
    let config = StageConfig {
        model,
        optimizer,
        codec: &coarse,
        containment,
        batch_tokens: 128,
        stage_index: 1,
        is_stale: false,
    };
    let mut replica = Replica { backend: CpuBackend::default(), config };
    let initial = replica.run_job(DeriveJob::Initialize(Seed::from_bytes([1; 32]))).state;
    let [first_sum, second_sum] = [1, 2].map(|seed| replica.compute_sum(&initial, seed));

    let kept = replica.encode_sum(&initial, &first_sum);
    let lost = EncodedShard { bytes: kept.bytes.clone(), residual: Residual::default() };
    let [kept, lost] = [kept, lost].map(|shard| replica.update_state(&initial, shard));
    assert_eq!(kept.digest, lost.digest);
    replica.config.codec = &fine;
    let exact = replica.update_state(&initial, replica.encode_sum(&initial, &first_sum));

    let [kept, lost, exact] = [kept, lost, exact].map(|derived| {
        let parent = replica.fold_state(derived.state);
        let [aborted, repeated] =
            [(); 2].map(|()| replica.update_state(&parent, replica.encode_sum(&parent, &second_sum)));
        assert_eq!(aborted.digest, repeated.digest);
        repeated.state
    });
    let [kept_error, lost_error] = [kept, lost].map(|state| replica.compute_distance([&state, &exact]));
    assert!(kept_error < 0.15 * lost_error, "the squared error is {kept_error}, and {lost_error} without the residual");
}
