//! Bit-level properties and input validation of the passes. `tests/python` compares their values with PyTorch's.

use shapeshift_kernels::{InstructionSet, run_on_instruction_set};
use shapeshift_model::{
    BlockLayout, BoundaryKind, GradientSum, InferenceRequest, KeyValueCache, ModelConfig, ModelError, Seed, StageInput,
    StageState, StageWeights, TrainingPrecision, compute_squared_norm,
};

/// A ragged shape with grouped-query attention, two blocks in the first stage and one in the second.
fn create_config() -> ModelConfig {
    ModelConfig {
        stage_count: 2,
        block_count: Some(3),
        width: 72,
        ffn_width: 101,
        head_count: 4,
        key_value_head_count: Some(2),
        sequence_length: 45,
        vocabulary_size: 53,
        training_precision: TrainingPrecision::F32,
        ..ModelConfig::default()
    }
}

fn create_shift_config() -> ModelConfig {
    let config = ModelConfig { qk_norm: true, key_shift: true, token_shift_count: 2, ..create_config() };
    ModelConfig { boundary_width: Some(19), embedding_width: Some(24), qkv_bias: true, qk_gain: true, ..config }
}

fn generate_tokens(count: usize, salt: usize) -> Vec<u32> {
    (0..count).map(|index| ((index * index + 11 * salt) % 53) as u32).collect()
}

fn get_bits(values: &[f32]) -> Vec<u32> {
    values.iter().map(|value| value.to_bits()).collect()
}

/// One request's new tokens, and their parents unless they form a chain.
type NewRows<'a> = (&'a [u32], Option<&'a [Option<u32>]>);

struct TwoStageModel([StageState; 2]);

impl TwoStageModel {
    fn new(config: &ModelConfig) -> Self {
        Self([0, 1].map(|index| StageState::initialize(config, index, &Seed::derive_stage_seed(1, index))))
    }

    fn get_stages(&self) -> [&StageWeights; 2] {
        self.0.each_ref().map(StageState::get_weights)
    }

    fn create_caches(&self) -> [KeyValueCache; 2] {
        self.get_stages().map(KeyValueCache::new)
    }

    /// Returns the loss and both stages' gradients, accumulated over `microbatches`.
    fn compute_gradients(&self, microbatches: &[&[u32]]) -> (f64, [GradientSum; 2]) {
        let [first, last] = self.get_stages();
        let (mut total_loss, mut sums) = (0.0, [first, last].map(GradientSum::new));
        for tokens in microbatches {
            let targets: Vec<u32> = tokens.iter().map(|token| (token + 1) % 53).collect();
            let (activations, tape) = first.forward(StageInput::Tokens(tokens)).unwrap();
            let (loss, gradient, weight_tape) =
                last.compute_loss(StageInput::Activations(&activations), &targets, 0.01).unwrap();
            last.accumulate_gradient(weight_tape, &mut sums[1]);
            first.accumulate_gradient(first.backward(tape, &gradient).unwrap().1, &mut sums[0]);
            total_loss += loss;
        }
        (total_loss, sums)
    }

    /// Returns the bits of each request's logits.
    fn infer_batch(
        &self,
        caches: &mut [[KeyValueCache; 2]],
        batch: &[NewRows],
        first_output_row: usize,
    ) -> Vec<Vec<u32>> {
        let mut outputs: Vec<Vec<f32>> = Vec::new();
        for (stage_index, weights) in self.get_stages().into_iter().enumerate() {
            let requests = caches.iter_mut().zip(batch).enumerate().map(|(index, (caches, &(tokens, parents)))| {
                let input = outputs.get(index).map_or(StageInput::Tokens(tokens), |rows| StageInput::Activations(rows));
                InferenceRequest { cache: &mut caches[stage_index], input, parents, first_output_row }
            });
            outputs = weights.infer(&mut requests.collect::<Vec<_>>()).unwrap();
        }
        outputs.iter().map(|logits| get_bits(logits)).collect()
    }

    /// Returns the bits of every token's logits, from one call per token.
    fn decode_tokens(&self, tokens: &[u32]) -> Vec<u32> {
        let mut caches = [self.create_caches()];
        tokens.chunks(1).flat_map(|token| self.infer_batch(&mut caches, &[(token, None)], 0).concat()).collect()
    }
}

#[test]
fn passes_have_the_same_bits_on_every_instruction_set_and_thread_count() {
    // The second shape has an inner dimension above 1,024, and is large enough for threads in products and attention.
    let long_config = ModelConfig { block_count: Some(1), ffn_width: 1350, sequence_length: 700, ..create_config() };
    for config in [ModelConfig { boundary_width: Some(19), ..create_config() }, create_shift_config(), long_config] {
        let tokens = generate_tokens(config.sequence_length, 0);
        let compute_results = || {
            let model = TwoStageModel::new(&config);
            let (loss, sums) = model.compute_gradients(&[&tokens]);
            let logits = model.infer_batch(&mut [model.create_caches()], &[(&tokens, None)], 0);
            (loss.to_bits(), sums.map(|sum| get_bits(sum.as_slice())), logits)
        };
        let expected = compute_results();
        for (instruction_set, thread_count) in InstructionSet::list_supported().into_iter().zip([2, 3, 1, 5]) {
            let actual = run_on_instruction_set(instruction_set, thread_count, compute_results);
            assert!(actual == expected, "{instruction_set:?} with thread_count {thread_count}, for {config:?}");
        }
    }
}

#[test]
fn f32_gradients_do_not_depend_on_the_microbatch_size() {
    let (model, tokens) = (TwoStageModel::new(&create_config()), generate_tokens(3 * 45, 0));
    assert_eq!(model.compute_gradients(&[&tokens]).1, model.compute_gradients(&[&tokens[..45], &tokens[45..]]).1);
}

#[test]
fn released_packed_matrices_are_made_again() {
    let (model, tokens) = (TwoStageModel::new(&create_config()), generate_tokens(45, 0));
    let expected = model.compute_gradients(&[&tokens]);
    model.get_stages().into_iter().for_each(StageWeights::release_packed_matrices);
    assert_eq!(model.compute_gradients(&[&tokens]), expected);
}

#[test]
fn evaluation_has_the_bits_of_decoding_in_any_training_precision() {
    for training_precision in [TrainingPrecision::F32, TrainingPrecision::Bf16, TrainingPrecision::Int8] {
        let (model, tokens) =
            (TwoStageModel::new(&ModelConfig { training_precision, ..create_config() }), generate_tokens(45, 0));
        let [first, last] = model.get_stages();
        let activations = first.evaluate(StageInput::Tokens(&tokens)).unwrap();
        assert_eq!(
            get_bits(&last.evaluate(StageInput::Activations(&activations)).unwrap()),
            model.decode_tokens(&tokens)
        );
    }
}

#[test]
fn evaluation_has_the_bits_of_decoding_up_to_the_first_separator_and_ignores_earlier_documents() {
    let model = TwoStageModel::new(&ModelConfig { document_separator: Some(2), ..create_shift_config() });
    let [first, last] = model.get_stages();
    let documents = [0, 1].map(|salt| Vec::from_iter(generate_tokens(22, salt).into_iter().map(|token| token | 1)));
    let [logits, other_logits] = documents.each_ref().map(|first_document| {
        let activations = first.evaluate(StageInput::Tokens(&[first_document, &[2][..], &documents[0]].concat()));
        get_bits(&last.evaluate(StageInput::Activations(&activations.unwrap())).unwrap())
    });
    assert_eq!(logits[..22 * 53], model.decode_tokens(&documents[0]));
    assert_ne!(logits[..22 * 53], other_logits[..22 * 53]);
    assert_eq!(logits[22 * 53..], other_logits[22 * 53..]);
}

#[test]
fn logits_do_not_depend_on_batching_or_chunking() {
    let narrow_shapes =
        [BoundaryKind::Trained, BoundaryKind::Skip, BoundaryKind::TokenFeatures].map(|kind| (128, Some(24), kind));
    let narrow_configs = narrow_shapes.map(|(width, boundary_width, boundary_kind)| ModelConfig {
        width,
        boundary_width,
        boundary_kind,
        ..create_config()
    });
    for config in narrow_configs.into_iter().chain([create_config(), create_shift_config()]) {
        let model = TwoStageModel::new(&config);
        // Three calls each, so that two of the contexts exceed sequence_length.
        let prompts = [3, 51, 600].map(|length| generate_tokens(length, length));
        let mut caches = [(); 3].map(|()| model.create_caches());
        let mut logits = vec![Vec::new(); 3];
        for call_index in 0..3 {
            let batch =
                prompts.each_ref().map(|tokens| (tokens.chunks(tokens.len() / 3).nth(call_index).unwrap(), None));
            logits.iter_mut().zip(model.infer_batch(&mut caches, &batch, 0)).for_each(|(all, new)| all.extend(new));
        }
        assert!(logits == prompts.map(|tokens| model.decode_tokens(&tokens)));
    }
}

#[test]
fn first_output_row_skips_only_earlier_logits() {
    let (model, tokens) = (TwoStageModel::new(&create_config()), generate_tokens(9, 0));
    let logits =
        model.infer_batch(&mut [(); 2].map(|()| model.create_caches()), &[(&tokens[..7], None), (&tokens, None)], 7);
    assert_eq!(logits, [&[], &model.decode_tokens(&tokens)[7 * 53..]]);
    assert_eq!(model.infer_batch(&mut [model.create_caches()], &[(&tokens, None)], 9), [[0u32; 0]]);
}

#[test]
fn tree_rows_and_retained_paths_have_the_bits_of_plain_decoding() {
    [create_config(), create_shift_config()].iter().for_each(compare_trees_with_plain_decoding);
}

#[test]
fn shifts_follow_a_partly_retained_or_undone_chain() {
    let (model, tokens) = (TwoStageModel::new(&create_shift_config()), generate_tokens(6, 0));
    let mut caches = [model.create_caches()];
    model.infer_batch(&mut caches, &[(&tokens[..3], None)], 0);
    for (rows, path) in [([7, 8], &[][..]), ([tokens[3], 9], &[0])] {
        model.infer_batch(&mut caches, &[(&rows, None)], 0);
        caches[0].iter_mut().for_each(|cache| cache.retain_path(path).unwrap());
    }
    assert_eq!(model.infer_batch(&mut caches, &[(&tokens[4..], None)], 0), [&model.decode_tokens(&tokens)[4 * 53..]]);
}

fn compare_trees_with_plain_decoding(config: &ModelConfig) {
    let model = TwoStageModel::new(config);
    let (mut context, mut caches) = (Vec::new(), [model.create_caches()]);
    // Two roots and interleaved branches, over several query blocks.
    let parents: Vec<Option<u32>> = (0..37u32).map(|row| row.checked_sub(2 + row % 3)).collect();
    let collect_path = |row: u32| {
        let path: Vec<u32> = std::iter::successors(Some(row), |&child| parents[child as usize]).collect();
        path.into_iter().rev().collect::<Vec<_>>()
    };
    for accepted_row in [36, 1, 35, 20, 34] {
        let tokens = generate_tokens(parents.len(), context.len());
        let logits = model.infer_batch(&mut caches, &[(&tokens, Some(&parents))], 0).concat();
        let extend_context =
            |row| [context.clone(), collect_path(row).iter().map(|&row| tokens[row as usize]).collect()].concat();
        for (row, row_logits) in (0..).zip(logits.chunks(53)) {
            assert!(model.decode_tokens(&extend_context(row)).ends_with(row_logits), "row {row} after {context:?}");
        }
        context = extend_context(accepted_row);
        for cache in &mut caches[0] {
            cache.retain_path(&collect_path(accepted_row)).unwrap();
            assert_eq!(cache.get_position_count(), context.len());
        }
    }
}

#[test]
fn undone_non_finite_rows_leave_no_trace_in_the_cache() {
    let model = TwoStageModel::new(&create_config());
    let weights = model.get_stages()[1];
    let infer_rows = |cache: &mut KeyValueCache, rows: &[f32]| {
        let request =
            InferenceRequest { cache, input: StageInput::Activations(rows), parents: None, first_output_row: 0 };
        get_bits(&weights.infer(&mut [request]).unwrap()[0])
    };
    let mut cache = KeyValueCache::new(weights);
    infer_rows(&mut cache, &[1.0; 72]);
    let expected = infer_rows(&mut cache.clone(), &[0.5; 72]);
    infer_rows(&mut cache, &[f32::NAN; 5 * 72]);
    cache.retain_path(&[]).unwrap();
    assert_eq!(infer_rows(&mut cache, &[0.5; 72]), expected);
}

fn assert_error<T>(result: Result<T, ModelError>, expected: &str) {
    let message = result.err().expect("the input is invalid").to_string();
    assert!(message.contains(expected), "{message:?} does not contain {expected:?}");
}

#[test]
fn invalid_training_inputs_are_refused() {
    let (model, tokens, rows) = (TwoStageModel::new(&create_config()), generate_tokens(45, 0), vec![0.5; 45 * 72]);
    let [first, last] = model.get_stages();
    assert_error(first.forward(StageInput::Tokens(&[])), "row_count is 0");
    assert_error(first.forward(StageInput::Tokens(&tokens[..44])), "row_count 44 is not a multiple");
    assert_error(first.forward(StageInput::Tokens(&[53; 45])), "token 53");
    assert_error(first.forward(StageInput::Activations(&rows)), "expected tokens");
    assert_error(first.compute_loss(StageInput::Tokens(&tokens), &tokens, 1.0), "only the last stage");
    assert_error(last.forward(StageInput::Activations(&rows)), "not forward");
    assert_error(last.evaluate(StageInput::Tokens(&tokens)), "expected activations");
    assert_error(last.evaluate(StageInput::Activations(&rows[1..])), "boundary_width 72");
    assert_error(last.compute_loss(StageInput::Activations(&rows), &tokens[1..], 1.0), "targets has length 44");
    assert_error(last.compute_loss(StageInput::Activations(&rows), &[60; 45], 1.0), "token 60");
    let create_tape = || first.forward(StageInput::Tokens(&tokens)).unwrap().1;
    assert_error(first.backward(create_tape(), &rows[72..]), "output_gradient has length");
    assert_error(last.backward(create_tape(), &rows), "from stage 0");
}

#[test]
fn invalid_inference_requests_change_no_cache() {
    let model = TwoStageModel::new(&create_config());
    let (last, [mut first_cache, mut cache]) = (model.get_stages()[1], model.create_caches());
    let infer_rows = |cache: &mut KeyValueCache, parents: Option<&[Option<u32>]>, first_output_row| {
        let (input, mut valid_cache) = (StageInput::Activations(&[0.5; 2 * 72]), KeyValueCache::new(last));
        let result = last.infer(&mut [
            InferenceRequest { cache: &mut valid_cache, input, parents: None, first_output_row: 0 },
            InferenceRequest { cache, input, parents, first_output_row },
        ]);
        assert_eq!(valid_cache.get_position_count(), if result.is_ok() { 2 } else { 0 });
        result
    };
    assert_error(infer_rows(&mut first_cache, None, 0), "from stage 0");
    assert_error(infer_rows(&mut cache, None, 3), "first_output_row 3");
    assert_error(infer_rows(&mut cache, Some(&[None]), 0), "parents has length 1");
    assert_error(infer_rows(&mut cache, Some(&[None, Some(1)]), 0), "below its own row");
    infer_rows(&mut cache, Some(&[None, None]), 0).unwrap();
    assert_error(infer_rows(&mut cache, None, 0), "needs retain_path");
    assert_error(cache.retain_path(&[0, 1]), "row 1 does not follow");
    assert_error(cache.retain_path(&[2]), "row 2 does not follow");
    assert_eq!(cache.get_position_count(), 2);
    assert_eq!(last.infer(&mut []), Ok(Vec::new()));
}

#[test]
fn invalid_configurations_name_the_parameter() {
    let config = create_config();
    config.validate().unwrap();
    assert_error(ModelConfig { stage_count: 0, ..config }.validate(), "stage_count = 0");
    assert_error(ModelConfig { head_count: 0, ..config }.validate(), "head_count = 0");
    assert_error(ModelConfig { width: 68, ..config }.validate(), "width = 68");
    assert_error(ModelConfig { key_value_head_count: Some(3), ..config }.validate(), "key_value_head_count = 3");
    let boundary_kind = BoundaryKind::TokenFeatures;
    assert_error(ModelConfig { boundary_kind, ..config.clone() }.validate(), "must be below width 72");
    assert_error(ModelConfig { boundary_width: Some(73), ..config }.validate(), "boundary_width = 73");
    assert_error(ModelConfig { document_separator: Some(53), ..config }.validate(), "document_separator = 53");
    assert_error(ModelConfig { token_shift_count: 1, ..config }.validate(), "token_shift_count = 1");
    assert_error(ModelConfig { first_shifted_stage: 9, ..create_shift_config() }.validate(), "first_shifted_stage = 9");
    assert_error(ModelConfig { token_shift_count: 3, ..create_shift_config() }.validate(), "token_shift_count = 3");
    assert_error(ModelConfig { rope_theta: f32::NAN, ..config }.validate(), "rope_theta = NaN");
}

#[test]
fn blocks_are_spread_evenly_and_in_order() {
    for (stage_count, block_count) in [(32, 30), (32, 32), (5, 2), (3, 10), (1, 4)] {
        let config = ModelConfig { stage_count, block_count: Some(block_count), ..ModelConfig::default() };
        let ranges: Vec<_> = (0..stage_count).map(|stage_index| config.get_stage_blocks(stage_index)).collect();
        assert!(ranges.iter().all(|range| range.len() <= block_count.div_ceil(stage_count)));
        assert!(ranges.into_iter().flatten().eq(0..block_count));
    }
}

#[test]
fn large_embedding_and_head_displace_blocks() {
    let list_block_counts = |config: &ModelConfig| {
        let ranges = (0..config.stage_count).map(|stage_index| config.get_stage_blocks(stage_index));
        assert!(ranges.clone().flatten().eq(0..config.get_block_count()));
        ranges.map(|range| range.len()).collect::<Vec<_>>()
    };
    let shape = ModelConfig { stage_count: 5, width: 4096, ffn_width: 14_336, ..ModelConfig::default() };
    for (vocabulary_size, block_count, boundary_width, block_layout, expected) in [
        (128_000, 5, None, BlockLayout::Balanced, [0, 2, 1, 2, 0]),
        (128_000, 20, None, BlockLayout::Balanced, [3, 5, 4, 5, 3]),
        (128_000, 5, None, BlockLayout::Even, [1; 5]),
        (128_000, 5, Some(384), BlockLayout::Balanced, [1; 5]),
        (128_000, 3, Some(384), BlockLayout::Balanced, [0, 1, 1, 1, 0]),
        (256, 5, None, BlockLayout::Balanced, [1; 5]),
    ] {
        let block_count = Some(block_count);
        let config = ModelConfig { vocabulary_size, block_count, boundary_width, block_layout, ..shape };
        assert_eq!(list_block_counts(&config), expected, "{config:?}");
    }
}

#[test]
fn bf16_gradients_of_tiled_shapes_are_close_to_f32() {
    // Grouped queries with several sequences, heads of two and three panels, and a single band.
    for (width, head_count, key_value_head_count, sequence_length, sequence_count) in
        [(128, 4, 2, 96, 3), (128, 2, 1, 64, 2), (96, 1, 1, 160, 1), (32, 1, 1, 32, 1)]
    {
        let key_value_head_count = Some(key_value_head_count);
        let config =
            ModelConfig { width, ffn_width: 160, head_count, key_value_head_count, sequence_length, ..create_config() };
        // A CPU without them uses its best instruction set.
        for instruction_set in [InstructionSet::Avx512Bf16, InstructionSet::Amx] {
            let compare = || compare_gradients_with_f32(config.clone(), TrainingPrecision::Bf16, sequence_count, 2e-2);
            run_on_instruction_set(instruction_set, 1, compare);
        }
    }
}

#[test]
fn int8_gradients_are_close_to_f32() {
    let config = ModelConfig { width: 120, ffn_width: 300, sequence_length: 45, ..create_config() };
    compare_gradients_with_f32(config, TrainingPrecision::Int8, 7, 5e-2);
}

fn compare_gradients_with_f32(
    config: ModelConfig,
    training_precision: TrainingPrecision,
    sequence_count: usize,
    max_error: f64,
) {
    let tokens = generate_tokens(sequence_count * config.sequence_length, 0);
    let model = TwoStageModel::new(&ModelConfig { training_precision, ..config });
    let (loss, sums) = model.compute_gradients(&[&tokens, &tokens]);
    let (expected_loss, expected_sums) = TwoStageModel::new(&config).compute_gradients(&[&tokens, &tokens]);
    assert!((loss / expected_loss - 1.0).abs() < max_error / 20.0, "loss {loss}, expected {expected_loss}");
    for ((weights, sum), expected_sum) in model.get_stages().into_iter().zip(sums).zip(expected_sums) {
        for matrix in weights.get_layout().get_trainable_matrices() {
            let [actual, expected] = [&sum, &expected_sum].map(|sum| &sum.as_slice()[matrix.get_range()]);
            let errors: Vec<f32> = actual.iter().zip(expected).map(|(actual, expected)| actual - expected).collect();
            let error = (compute_squared_norm(&errors) / compute_squared_norm(expected)).sqrt();
            assert!(error < max_error, "{} has relative error {error}, for {config:?}", matrix.name);
        }
    }
}

#[test]
fn ignored_targets_add_neither_loss_nor_gradient() {
    let model = TwoStageModel::new(&create_config());
    let [first, last] = model.get_stages();
    let activations = first.forward(StageInput::Tokens(&generate_tokens(45, 0))).unwrap().0;
    let [(loss, gradient), (prefix_loss, prefix_gradient), (suffix_loss, suffix_gradient)] = [0..45, 0..20, 20..45]
        .map(|counted_rows| {
            let mut targets = vec![shapeshift_model::IGNORED_TARGET; 45];
            targets[counted_rows.clone()].copy_from_slice(&generate_tokens(45, 1)[counted_rows]);
            let (loss, gradient, _) = last.compute_loss(StageInput::Activations(&activations), &targets, 1.0).unwrap();
            (loss, gradient)
        });
    assert!((prefix_loss + suffix_loss - loss).abs() < 1e-6 && prefix_loss > 0.0 && suffix_loss > 0.0);
    let errors = Vec::from_iter(
        (0..gradient.len()).map(|index| prefix_gradient[index] + suffix_gradient[index] - gradient[index]),
    );
    assert!(compute_squared_norm(&errors) < 1e-10 * compute_squared_norm(&gradient));
    assert!(prefix_gradient[20 * 72..].iter().all(|value| *value == 0.0));
}

#[test]
fn chunked_loss_bounds_the_logits_and_keeps_the_gradients() {
    let config = ModelConfig { width: 16, vocabulary_size: 1 << 17, ..create_config() };
    let (model, tokens) = (TwoStageModel::new(&config), generate_tokens(4 * config.sequence_length, 1));
    let [first, last] = model.get_stages();
    let activations = first.forward(StageInput::Tokens(&tokens)).unwrap().0;
    let check_logit_count = |_, logits: &mut [f32]| {
        assert!(logits.len() <= 1 << 23, "{} logits at once", logits.len());
        0.0
    };
    last.compute_custom_loss(StageInput::Activations(&activations), &tokens, check_logit_count).unwrap();

    // A single sequence is too short for chunks.
    let (expected_loss, expected) = model.compute_gradients(&Vec::from_iter(tokens.chunks(config.sequence_length)));
    let (loss, actual) = model.compute_gradients(&[&tokens]);
    assert!((loss - expected_loss).abs() < 1e-9 * expected_loss, "{loss} differs from {expected_loss}");
    assert_eq!(actual, expected);
}
