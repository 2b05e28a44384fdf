//! Times a middle stage's training and decoding passes, and prints JSON. On a shared machine, the best round shows
//! the code's speed and the median shows the contention.
//!
//! Usage: `time_passes MODEL_CONFIG_JSON [SEQUENCE_COUNT [IN_FLIGHT_COUNT [INSTRUCTION_SET [THREAD_COUNT [SECONDS
//! [COPY_COUNT]]]]]]`
//!
//! A round runs `IN_FLIGHT_COUNT` forward passes, then their backward passes, then their weight gradients, as a
//! busy replica does. Consecutive microbatches alternate between `COPY_COUNT` copies of the stage.
//! Large counts evict weights, tapes and gradients from the caches, as the other processes of a busy machine do.

use std::error::Error;
use std::time::Instant;

use shapeshift_kernels::{InstructionSet, run_on_instruction_set};
use shapeshift_model::{
    FoldKind, GradientSum, InferenceRequest, KeyValueCache, ModelConfig, ModelError, Seed, StageInput, StageState,
    StageWeights,
};

const STAGE_INDEX: usize = 1;
const MIN_ROUND_COUNT: usize = 3;

/// Returns the minimum, median and mean of each component of `run_round`'s results, after one warm-up round.
fn measure_rounds<const N: usize>(
    seconds: f64,
    mut run_round: impl FnMut() -> Result<[f64; N], ModelError>,
) -> Result<[[f64; N]; 3], ModelError> {
    run_round()?;
    let (start, mut rounds) = (Instant::now(), Vec::new());
    while rounds.len() < MIN_ROUND_COUNT || start.elapsed().as_secs_f64() < seconds {
        rounds.push(run_round()?);
    }
    let mean = std::array::from_fn(|index| rounds.iter().map(|round| round[index]).sum::<f64>() / rounds.len() as f64);
    let [minimum, median] = [0, rounds.len() / 2].map(|rank| {
        std::array::from_fn(|index| {
            rounds.sort_by(|left, right| left[index].total_cmp(&right[index]));
            rounds[rank][index]
        })
    });
    Ok([minimum, median, mean])
}

fn add_elapsed_seconds<R>(seconds: &mut f64, operation: impl FnOnce() -> R) -> R {
    let start = Instant::now();
    let result = operation();
    *seconds += start.elapsed().as_secs_f64();
    result
}

/// Returns the seconds per microbatch of the forward pass, the backward pass and the weight gradient.
fn time_training(
    copies: &[&StageWeights],
    in_flight_count: usize,
    rows: &[f32],
    seconds: f64,
) -> Result<[[f64; 3]; 3], ModelError> {
    let mut sums: Vec<_> = copies.iter().map(|weights| GradientSum::new(weights)).collect();
    let gradient = copies[0].get_config().remove_token_column(rows);
    let stages: Vec<_> = copies.iter().cycle().take(in_flight_count).collect();
    measure_rounds(seconds, || {
        let (mut times, mut tapes) = ([0.0; 3], Vec::new());
        for weights in &stages {
            tapes.push(add_elapsed_seconds(&mut times[0], || weights.forward(StageInput::Activations(rows)))?.1);
        }
        let mut weight_tapes = Vec::new();
        for (weights, tape) in stages.iter().zip(tapes) {
            weight_tapes.push(add_elapsed_seconds(&mut times[1], || weights.backward(tape, &gradient))?.1);
        }
        for (index, (weights, weight_tape)) in stages.iter().zip(weight_tapes).enumerate() {
            let sum = &mut sums[index % copies.len()];
            add_elapsed_seconds(&mut times[2], || weights.accumulate_gradient(weight_tape, sum));
        }
        Ok(times.map(|time| time / stages.len() as f64))
    })
}

/// Returns the seconds per token of decoding one request for `sequence_length` tokens.
fn time_decoding(weights: &StageWeights, rows: &[f32], seconds: f64) -> Result<[[f64; 1]; 3], ModelError> {
    let config = weights.get_config();
    measure_rounds(seconds, || {
        let (mut cache, start) = (KeyValueCache::new(weights), Instant::now());
        for row in rows.chunks(config.get_activation_width()).take(config.sequence_length) {
            let input = StageInput::Activations(row);
            weights.infer(&mut [InferenceRequest { cache: &mut cache, input, parents: None, first_output_row: 0 }])?;
        }
        Ok([start.elapsed().as_secs_f64() / config.sequence_length as f64])
    })
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let get_argument = |index: usize, default: &'static str| arguments.get(index).map_or(default, String::as_str);
    let config: ModelConfig = serde_json::from_str(get_argument(1, "{}"))?;
    config.validate()?;
    let token_count = get_argument(2, "1").parse::<usize>()? * config.sequence_length;
    let in_flight_count: usize = get_argument(3, "1").parse()?;
    let instruction_set_name = get_argument(4, "best");
    let instruction_set = (InstructionSet::list_supported().into_iter())
        .rfind(|set| instruction_set_name == "best" || format!("{set:?}").eq_ignore_ascii_case(instruction_set_name))
        .ok_or(format!("INSTRUCTION_SET {instruction_set_name} is not supported"))?;
    let (thread_count, seconds): (usize, f64) = (get_argument(5, "1").parse()?, get_argument(6, "2").parse()?);
    let copy_count = get_argument(7, "1").parse::<std::num::NonZeroUsize>()?.get();

    let result = run_on_instruction_set(instruction_set, thread_count, || -> Result<_, ModelError> {
        let seed = Seed::derive_stage_seed(1, STAGE_INDEX);
        let create_state =
            |_| StageState::initialize(&config, STAGE_INDEX, &seed).fold(&seed, Some(&seed), FoldKind::Boundary);
        let states: Vec<_> = (0..copy_count).map(create_state).collect();
        let stages: Vec<_> = states.iter().map(StageState::get_weights).collect();
        let rows: Vec<f32> =
            (0..token_count * config.get_activation_width()).map(|index| (index as f32).sin()).collect();
        let [best_times, median_times, mean_times] = time_training(&stages, in_flight_count, &rows, seconds)?;
        let [_, [decode_seconds], _] = time_decoding(stages[0], &rows, seconds / 10.0)?;
        let [best_seconds, median_seconds, mean_seconds]: [f64; 3] =
            [best_times, median_times, mean_times].map(|times| times.iter().sum());
        // Each trainable weight takes three multiply-adds a token, a frozen one two, and causal attention six for
        // each visible position and head element.
        let layout = stages[0].get_layout();
        let attention_work =
            3 * (config.sequence_length + 1) * config.width * config.get_stage_blocks(STAGE_INDEX).len();
        let work = 2 * layout.get_value_count() + layout.get_trainable_value_count() + attention_work;
        Ok(serde_json::json!({
            "mean_tokens_per_second": (token_count as f64 / mean_seconds).round(),
            "median_tokens_per_second": (token_count as f64 / median_seconds).round(),
            "best_tokens_per_second": (token_count as f64 / best_seconds).round(),
            "best_gflop_per_second": (2.0 * (work * token_count) as f64 / best_seconds / 1e9).round(),
            "best_pass_microseconds": best_times.map(|time| (time * 1e6).round()),
            "mean_pass_microseconds": mean_times.map(|time| (time * 1e6).round()),
            "decode_microseconds": (decode_seconds * 1e7).round() / 10.0,
            "tape_bytes": stages[0].forward(StageInput::Activations(&rows))?.1.get_byte_count(),
        }))
    })?;
    println!("{result}");
    Ok(())
}
