//! Describes this machine for the placement draw: its speed, its region and the stages that it can hold.

use std::path::Path;
use std::time::{Duration, Instant};

use shapeshift_kernels::{MatrixView, MatrixViewMut, multiply_matrices};
use shapeshift_model::get_encoded_byte_count;
use shapeshift_protocol::admission::IntroductionDetails;
use shapeshift_protocol::ledger::admission::{InvitationToken, MachineClaim, compute_region_id};
use shapeshift_protocol::{Genesis, RunConfig};

use crate::capacity::check_join_capacity;
use crate::directory::NodeDirectory;
use crate::error::NodeError;
use crate::settings::NodeSettings;

const DEFAULT_UPLINK_BITS_PER_SECOND: u64 = 100_000_000;
/// For one token's forward pass, input gradient and weight gradient.
const OPERATIONS_PER_PARAMETER: f64 = 6.0;
/// The speed of the passes relative to that of a matrix product.
const PASS_EFFICIENCY: f64 = 0.6;
/// A machine is far too slow if an equal share of a step takes it longer than `SLOW_STEP_SECONDS`, and its rate is below
/// that of the default uplink divided by `SLOW_RATE_DIVISOR` (`journal/volunteer-controls.md`).
const SLOW_STEP_SECONDS: f64 = 60.0;
const SLOW_RATE_DIVISOR: f64 = 5.0;

/// Fails if the draw could give the machine a stage that it cannot hold.
pub(crate) fn build_machine_claim(
    genesis: &Genesis,
    details: &IntroductionDetails,
    settings: &NodeSettings,
    directory: &Path,
) -> Result<MachineClaim, NodeError> {
    let config = &genesis.config;
    let permitted_stages = list_permitted_stages(config, details, settings.invitation.as_deref());
    // A member that has lost only its ledger may hold the last copy of its stage.
    let is_returning = NodeDirectory(directory.to_owned()).get_contacts_path().exists();
    let ledger_bytes = if is_returning { 0 } else { details.ledger_bytes };
    Ok(MachineClaim {
        max_parameter_count: find_parameter_limit(config, settings, directory, permitted_stages, ledger_bytes)?,
        tokens_per_second: Some(estimate_tokens_per_second(config, settings) as u32),
        region_id: settings.region.as_deref().map(compute_region_id),
        requested_stage: settings.supervision.as_ref().and_then(|supervision| supervision.requested_stage),
    })
}

pub(crate) fn list_permitted_stages(
    config: &RunConfig,
    details: &IntroductionDetails,
    invitation: Option<&str>,
) -> Vec<usize> {
    let terms = invitation.and_then(|text| text.parse::<InvitationToken>().ok()).map(|token| token.get_terms());
    let vetter_stages = terms.and_then(|terms| details.vetter_stages.get(&terms.get_vetter()?));
    config.list_permitted_stages(terms.is_none_or(|terms| terms.is_vetted), vetter_stages)
}

/// Returns the highest limit under which every stage that the draw can give fits, or `None` if no limit is needed.
fn find_parameter_limit(
    config: &RunConfig,
    settings: &NodeSettings,
    directory: &Path,
    permitted_stages: Vec<usize>,
    ledger_bytes: u64,
) -> Result<Option<u64>, NodeError> {
    let (mut claim, mut stages) = (MachineClaim::default(), permitted_stages.clone());
    while let Err(error) = check_join_capacity(config, settings, directory, &stages, ledger_bytes) {
        let largest_count = stages.iter().map(|index| config.count_stage_parameters(*index)).max();
        claim.max_parameter_count = largest_count.map(|count| count.saturating_sub(1));
        let smaller_stages = claim.list_holdable_stages(config, permitted_stages.clone());
        if smaller_stages == stages {
            return Err(error);
        }
        stages = smaller_stages;
    }
    Ok(claim.max_parameter_count)
}

/// Returns the tokens a second whose activations and gradients an uplink of `bits_per_second` carries.
fn estimate_link_rate(config: &RunConfig, bits_per_second: u64) -> f64 {
    let token_count = config.model.sequence_length;
    let count_bytes = |bits| get_encoded_byte_count(token_count, config.model.get_boundary_width(), bits);
    let sequence_bytes = count_bytes(config.codec.activation_bits) + count_bytes(config.codec.gradient_bits);
    bits_per_second as f64 / 8.0 * token_count as f64 / sequence_bytes as f64
}

/// Returns the floating-point operations a second of one thread's passes.
pub(crate) fn measure_pass_speed() -> f64 {
    PASS_EFFICIENCY * measure_core_speed()
}

/// Returns the tokens a second that the CPU trains in a middle stage, or `None` if a GPU would compute that stage.
/// A GPU is assumed to be faster than the uplink, because measuring it would take minutes.
fn estimate_cpu_rate(config: &RunConfig, settings: &NodeSettings) -> Option<f64> {
    let parameter_count = config.count_stage_parameters(config.model.stage_count / 2);
    settings.device.find_gpu(parameter_count as usize).is_none().then(|| {
        let slowdown = settings.supervision.as_ref().map_or(1.0, |supervision| supervision.compute_slowdown.max(1.0));
        let operations_per_second = measure_pass_speed() * settings.limits.get_thread_count().get() as f64 / slowdown;
        operations_per_second / (OPERATIONS_PER_PARAMETER * parameter_count as f64)
    })
}

pub(crate) fn get_uplink_bits_per_second(settings: &NodeSettings) -> u64 {
    let rates = settings.uplink_bits_per_second.into_iter().chain(settings.limits.upload_bits_per_second);
    rates.min().unwrap_or(DEFAULT_UPLINK_BITS_PER_SECOND)
}

pub(crate) fn estimate_tokens_per_second(config: &RunConfig, settings: &NodeSettings) -> f64 {
    let link_rate = estimate_link_rate(config, get_uplink_bits_per_second(settings));
    link_rate.min(estimate_cpu_rate(config, settings).unwrap_or(f64::INFINITY))
}

/// Refuses a machine that is far too slow for the run, unless its owner has accepted that, or `local` has started it.
/// A run without steps only serves.
pub(crate) fn check_speed(config: &RunConfig, settings: &NodeSettings) -> Result<(), NodeError> {
    if settings.allows_slow_machine || settings.supervision.is_some() || config.training.steps == 0 {
        return Ok(());
    }
    estimate_cpu_rate(config, settings).map_or(Ok(()), |rate| check_cpu_rate(config, rate))
}

fn check_cpu_rate(config: &RunConfig, tokens_per_second: f64) -> Result<(), NodeError> {
    let replica_count = config.placement.get_formation_size(config.model.stage_count / 2);
    let step_seconds = config.training.batch_tokens as f64 / replica_count as f64 / tokens_per_second;
    let link_tokens_per_second = estimate_link_rate(config, DEFAULT_UPLINK_BITS_PER_SECOND);
    if step_seconds > SLOW_STEP_SECONDS && link_tokens_per_second > SLOW_RATE_DIVISOR * tokens_per_second {
        return Err(NodeError::SlowMachine { tokens_per_second, link_tokens_per_second, step_seconds });
    }
    Ok(())
}

/// Returns one core's floating-point operations per second, from the fastest of some products that are too small to
/// be split among threads.
fn measure_core_speed() -> f64 {
    const SIZE: usize = 64;
    const PRODUCT_COUNT: usize = 200;
    let (input, mut output) = (vec![1f32; SIZE * SIZE], vec![0f32; SIZE * SIZE]);
    let durations = (0..PRODUCT_COUNT).map(|_| {
        let (start_time, operand) = (Instant::now(), MatrixView::new(&input, SIZE, SIZE));
        multiply_matrices(MatrixViewMut::new(std::hint::black_box(&mut output), SIZE, SIZE), operand, operand);
        start_time.elapsed()
    });
    2.0 * SIZE.pow(3) as f64 / durations.min().unwrap_or(Duration::MAX).as_secs_f64()
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroUsize;

    use shapeshift_protocol::{GenesisContents, SecretKey};

    use super::*;
    use crate::settings::{Limits, Supervision};

    #[test]
    fn open_invitation_permits_only_unguarded_stages() {
        let (config, founders, voters, dataset_digest, nonce) = Default::default();
        let genesis = Genesis::new(GenesisContents { config, founders, voters, dataset_digest, nonce });
        let open_token = InvitationToken::new_open(&genesis, [1; 32], 0);
        let vetted_token = InvitationToken::new_vetted(&genesis, open_token.get_terms().key, 0);
        assert_eq!(list_permitted_stages(&genesis.config, &Default::default(), Some(&open_token.to_string())), [1]);
        assert_eq!(
            list_permitted_stages(&genesis.config, &Default::default(), Some(&vetted_token.to_string())).len(),
            32
        );
    }

    /// Returns a run whose stages 0 and 3 are too large for the returned settings.
    fn create_unequal_run() -> (Genesis, NodeSettings) {
        let (mut config, founders, voters, dataset_digest, nonce): (RunConfig, _, _, _, _) = Default::default();
        (config.model.stage_count, config.model.vocabulary_size) = (4, 200_000);
        let disk_bytes = Some(crate::estimate_disk_bytes(&config, 1) + (1 << 20));
        let settings = NodeSettings { limits: Limits { disk_bytes, ..Limits::default() }, ..NodeSettings::default() };
        let contents = GenesisContents { config, founders, voters, dataset_digest, nonce };
        (Genesis::new(contents), settings)
    }

    #[test]
    fn claims_only_the_stages_that_fit() {
        let (genesis, settings) = create_unequal_run();
        let claim =
            build_machine_claim(&genesis, &IntroductionDetails::default(), &settings, &std::env::temp_dir()).unwrap();
        assert_eq!(claim.list_holdable_stages(&genesis.config, vec![0, 1, 2, 3]), [1, 2]);
    }

    #[test]
    fn checks_the_stages_of_the_vetter() {
        let (genesis, mut settings) = create_unequal_run();
        let [vetter, operator] = [1, 2].map(|byte| SecretKey::from_bytes([byte; 32]));
        let token = InvitationToken::from_vetter(&genesis, &vetter, operator.get_public_key(), 0, 0);
        settings.invitation = Some(token.to_string());
        for (stage_index, is_holdable) in [(1, true), (3, false)] {
            let vetter_stages = [(vetter.get_public_key(), [stage_index].into())].into();
            let details = IntroductionDetails { vetter_stages, ..Default::default() };
            assert_eq!(build_machine_claim(&genesis, &details, &settings, &std::env::temp_dir()).is_ok(), is_holdable);
        }
    }

    #[test]
    fn machine_is_too_slow_only_with_both_a_long_step_and_a_low_rate() {
        let is_refused = |batch_tokens, tokens_per_second| {
            let mut config = RunConfig::default();
            config.training.batch_tokens = batch_tokens;
            check_cpu_rate(&config, tokens_per_second).is_err()
        };
        // The default uplink carries 47,000 tokens/s, and a stage has three replicas.
        assert!(is_refused(1 << 20, 5000.0) && !is_refused(1 << 20, 6000.0));
        assert!(is_refused(1 << 24, 9000.0) && !is_refused(1 << 24, 10_000.0));
    }

    #[test]
    fn rate_is_the_lower_of_the_uplink_and_the_processor() {
        let estimate_rate = |upload_bits_per_second, compute_slowdown| {
            let settings = NodeSettings {
                uplink_bits_per_second: Some(1_000_000_000_000),
                limits: Limits { upload_bits_per_second, thread_count: NonZeroUsize::new(1), ..Limits::default() },
                supervision: Some(Supervision { compute_slowdown, ..Supervision::default() }),
                ..NodeSettings::default()
            };
            estimate_tokens_per_second(&RunConfig::default(), &settings)
        };
        // A token's activation and gradient take 264 bytes.
        assert!((450.0..490.0).contains(&estimate_rate(Some(1_000_000), 1.0)));
        assert!(estimate_rate(None, 1000.0) < estimate_rate(None, 1.0) / 100.0);
    }
}
