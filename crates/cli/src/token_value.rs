//! What a run's tokens are worth, from the losses of scale models.
//!
//! A *share* is the part of a run's tokens that the *baseline* needs for the same loss. The baseline has as many
//! parameters, full-width boundaries, no shifts and no masks, and is trained synchronously without compression.

use serde::Serialize;
use shapeshift_model::{BoundaryKind, Layout, ReductionCodec, RowCoding};
use shapeshift_protocol::RunConfig;

/// By `width / boundary_width`.
const BOUNDARY_SHARES: [(f64, f64); 5] = [(1.0, 1.0), (4.0, 0.60), (5.33, 0.55), (8.0, 0.46), (10.67, 0.40)];
/// By the mean of `activation_bits` and `gradient_bits` of whitened rows, at [`MEASURED_BOUNDARY_COUNT`] boundaries.
const ROW_SHARES: [(f64, f64); 4] = [(3.5, 0.63), (4.5, 0.88), (5.5, 0.94), (7.0, 1.0)];
const MEASURED_BOUNDARY_COUNT: f64 = 31.0;
/// Rows with the fixed coding need this many more bits for the same loss (`journal/row-codec.md`).
const FIXED_CODING_EXTRA_BITS: f64 = 1.0;
/// By `whitening_step`.
const REDUCTION_SHARES: [(f64, f64); 3] = [(0.2, 1.0), (0.6, 0.96), (1.5, 0.84)];
/// By the fraction of stale passes, with two steps in flight.
const STALENESS_SHARES: [(f64, f64); 2] = [(0.25, 1.0), (1.0, 0.87)];
const SHIFT_SHARE: f64 = 1.2;

/// The effect of one part of the recipe.
#[derive(Debug, Serialize)]
pub struct ShareFactor {
    pub name: &'static str,
    /// `None` if the settings are outside the measured ones, or if the measurements give no share for every corpus.
    pub share: Option<f64>,
    pub evidence: &'static str,
}

/// Interpolates linearly between `points`. Beyond an end whose share is 1 the result is 1, and beyond another `None`.
fn interpolate_share(points: &[(f64, f64)], value: f64) -> Option<f64> {
    let index = points.partition_point(|(bound, _)| *bound < value);
    let [(lower, lower_share), (upper, upper_share)] =
        [index.saturating_sub(1), index.min(points.len() - 1)].map(|index| points[index]);
    if lower == upper {
        return Some(upper_share).filter(|share| *share == 1.0 || value == upper);
    }
    Some(lower_share + (upper_share - lower_share) * (value - lower) / (upper - lower))
}

/// Lists the parts of `config` that change the value of a token. `stale_fraction` of all passes use stale weights.
pub fn list_share_factors(config: &RunConfig, stale_fraction: f64) -> Vec<ShareFactor> {
    let RunConfig { model, codec, .. } = config;
    let boundary_share = interpolate_share(&BOUNDARY_SHARES, model.width as f64 / model.get_boundary_width() as f64)
        .filter(|_| model.get_boundary_kind() != Some(BoundaryKind::TokenFeatures));
    // The rounding noise of the boundaries adds up, and a bit divides its variance by four.
    let row_bits = (f64::from(codec.activation_bits) + f64::from(codec.gradient_bits)) / 2.0
        + (MEASURED_BOUNDARY_COUNT / (model.stage_count - 1) as f64).log2() / 2.0
        - if codec.row_coding == RowCoding::Fixed { FIXED_CODING_EXTRA_BITS } else { 0.0 };
    let is_whitened = |index| matches!(ReductionCodec::new(model, index, codec), ReductionCodec::Whitened(_));
    let reduction_share = match (0..model.stage_count).any(is_whitened) {
        true => interpolate_share(&REDUCTION_SHARES, codec.whitening_step.into()),
        false => (codec.reduction_bits >= 8).then_some(1.0),
    };
    let staleness_share = interpolate_share(&STALENESS_SHARES, stale_fraction).filter(|_| config.get_max_depth() <= 2);
    let (shift_share, shift_evidence) = match (model.key_shift, model.token_shift_count) {
        (false, 0) => (Some(1.0), ""),
        (true, 0) => (None, "key shift gains on source code, but not on a dictionary (journal/recipe.md)"),
        (true, 2) => (Some(SHIFT_SHARE), "width 128, the worse of two corpora, three seeds (journal/recipe.md)"),
        _ => (None, "measured only with key_shift and a token_shift_count of 0 or 2 (journal/recipe.md)"),
    };
    let mask_share = model.document_separator.is_none().then_some(1.0);
    let is_state_rounded = (0..model.stage_count).any(|index| codec.rounds_state(&Layout::new(model, index)));
    let state_share = (!is_state_rounded).then_some(1.0);
    let embedding_share = model.embedding_width.is_none_or(|width| width == model.width).then_some(1.0);
    let factors = [
        ("narrow boundaries", boundary_share, "width 256, 3 tokens a parameter, one seed (journal/balanced-8b.md)"),
        ("rounded rows", interpolate_share(&ROW_SHARES, row_bits), "width 128, one seed (journal/balanced-8b.md)"),
        ("rounded reduction", reduction_share, "width 128, one seed (journal/balanced-8b.md)"),
        ("stale weights", staleness_share, "width 128, 1,200 steps, four seeds (journal/partial-staleness.md)"),
        ("shifts", shift_share, shift_evidence),
        ("document masks", mask_share, "1% less loss on documents of about 100 tokens (journal/recipe.md)"),
        ("rounded state", state_share, "at most 0.5% of loss at width 128 (journal/compact-stage.md)"),
        ("narrow embedding", embedding_share, "at most 6% of loss at widths up to 256 (journal/balanced-8b.md)"),
    ];
    let factors = factors.into_iter().map(|(name, share, evidence)| ShareFactor { name, share, evidence });
    factors.filter(|factor| factor.share != Some(1.0)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_are_not_extrapolated() {
        for (bits, expected) in [(3.0, None), (3.5, Some(0.63)), (5.0, Some(0.91)), (7.0, Some(1.0)), (32.0, Some(1.0))]
        {
            assert_eq!(interpolate_share(&ROW_SHARES, bits).map(|share| (share * 100.0).round() / 100.0), expected);
        }
        assert_eq!([1.0, 16.0].map(|ratio| interpolate_share(&BOUNDARY_SHARES, ratio)), [Some(1.0), None]);
    }
}
