//! Random changes of the batch, the sequence length, the optimizer and the reduction codec.

use rand::Rng;
use shapeshift_model::CodecConfig;
use shapeshift_protocol::Ledger;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::ledger::amendments::ScheduledChange;

use crate::scenario::{FINE_WHITENING_STEP, Scenario};

pub(crate) fn draw_setting_change(rng: &mut impl Rng, scenario: &Scenario, ledger: &Ledger) -> FounderAction {
    let config = &scenario.genesis.config;
    let sequence_length = config.model.sequence_length * rng.random_range(1..=2);
    let mut settings = vec![
        ("model.sequence_length", sequence_length.to_string()),
        ("training.batch_tokens", (sequence_length * rng.random_range(2..=7)).to_string()),
        ("optimizer.muon_momentum", rng.random_range(0.7..0.9_f32).to_string()),
        ("optimizer.head_learning_rate", rng.random_range(1.0..3.0_f32).to_string()),
    ];
    if config.codec == CodecConfig::UNCOMPRESSED {
        settings.push(("codec.reduction_bits", if rng.random() { "16" } else { "32" }.to_owned()));
    } else if !scenario.has_coarse_reduction() {
        settings.push(("codec.whitening_threshold", if rng.random() { "0" } else { "none" }.to_owned()));
        settings.push(("codec.whitening_step", FINE_WHITENING_STEP.to_string()));
    }
    FounderAction::ScheduleChange(ScheduledChange {
        first_step: rng.random_bool(0.7).then(|| ledger.get_saved_step() + rng.random_range(2..=6)),
        settings: settings.into_iter().map(|(name, text)| (name.to_owned(), text)).collect(),
        mixture: None,
    })
}
