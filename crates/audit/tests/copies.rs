//! Alignment and fitting on a small trained model, with square and with narrow boundaries.

use shapeshift_audit::{
    Alignment, Baseline, Benchmark, GapFitter, Holdings, Pipeline, measure_copy_cost, stitch_stages,
};
use shapeshift_data::Dataset;
use shapeshift_model::{BoundaryKind, FoldKind, ModelConfig, Seed, rotate_stages};
use shapeshift_node::Record;
use shapeshift_protocol::message::SeedMessage;
use shapeshift_protocol::version::{Digest, Position, Version, VersionRecord};
use shapeshift_protocol::{Message, RunConfig};

const BOUNDARY_KINDS: [Option<BoundaryKind>; 4] =
    [None, Some(BoundaryKind::Trained), Some(BoundaryKind::Skip), Some(BoundaryKind::TokenFeatures)];

fn create_model(boundary_kind: Option<BoundaryKind>) -> ModelConfig {
    let (stage_count, width, ffn_width, head_count, sequence_length) = (5, 16, 32, 2, 16);
    let shape = ModelConfig { stage_count, width, ffn_width, head_count, sequence_length, ..ModelConfig::default() };
    let (boundary_width, boundary_kind) = (boundary_kind.map(|_| 12), boundary_kind.unwrap_or_default());
    let embedding_width = boundary_width.filter(|_| boundary_kind == BoundaryKind::Skip).map(|_| 14);
    ModelConfig { boundary_width, boundary_kind, embedding_width, ..shape }
}

fn train_model(model: ModelConfig) -> (ModelConfig, Benchmark, Pipeline) {
    let mut config = RunConfig { model, ..RunConfig::default() };
    (config.training.steps, config.training.batch_tokens) = (60, 256);
    let text = b"the quick brown fox jumps over the lazy dog, and then the dog jumps over the fox. ";
    let repeat_text = |token_count| text.iter().copied().map(u32::from).cycle().take(token_count).collect();
    let dataset = Dataset::from_tokens(repeat_text(20_000), repeat_text(1000));
    let benchmark = Benchmark::new(config.clone(), dataset, 0).unwrap();
    let served = benchmark.train_model(config.training.steps).unwrap();
    (config.model, benchmark, served)
}

/// Records, for each of `stage_indices`, the versions of epochs `stage_index` and `stage_index + 1`.
fn record_stages(config: &ModelConfig, served: &Pipeline, stage_indices: &[usize]) -> Holdings {
    let mut holdings = Holdings::new(config);
    for &stage_index in stage_indices {
        let create_record = |epoch: u64| {
            let stages = rotate_stages(served, &Seed::derive_stage_seed(epoch, 0), FoldKind::Boundary);
            let values = stages[stage_index].clone().merge_bases().get_weights().as_slice().to_vec();
            Record::Weights { position: Position { step: 0, epoch }, values }
        };
        let records = [0, 1].map(|offset| create_record(stage_index as u64 + offset));
        holdings.add_recording(stage_index, records.into()).unwrap();
    }
    holdings
}

#[test]
fn two_versions_align_stages_that_no_other_recording_connects() {
    let shift_model =
        ModelConfig { boundary_width: Some(8), token_shift_count: 1, key_shift: true, ..create_model(None) };
    for model in BOUNDARY_KINDS.map(create_model).into_iter().chain([shift_model]) {
        let (config, benchmark, served) = train_model(model);
        let holdings = record_stages(&config, &served, &[0, 1, 2, 3, 4]);
        assert_eq!(holdings.count_epoch_stages(), 2);
        let served_loss = benchmark.compute_loss(&served).unwrap();
        for alignment in Alignment::ALL {
            let copy = stitch_stages(&holdings, &holdings.select_distinct_epochs(), alignment).unwrap();
            let loss = benchmark.compute_loss(&copy).unwrap();
            let is_recovered = (loss - served_loss).abs() < 1e-3;
            assert_eq!(is_recovered, alignment == Alignment::TwoVersions, "{alignment:?}: {loss}, not {served_loss}");
        }
    }
}

#[test]
#[should_panic(expected = "known issue: stages of different epochs can be aligned")]
fn known_issue_stages_of_different_epochs_give_no_working_copy() {
    let (config, benchmark, served) = train_model(create_model(None));
    let holdings = record_stages(&config, &served, &[0, 1, 2, 3, 4]);
    let copy = stitch_stages(&holdings, &holdings.select_distinct_epochs(), Alignment::TwoVersions).unwrap();
    let [loss, served_loss] = [&copy, &served].map(|stages| benchmark.compute_loss(stages).unwrap());
    assert!(loss > 1.1 * served_loss, "known issue: stages of different epochs can be aligned");
}

#[test]
fn recorded_transforms_ignore_the_fold_of_a_replica_that_missed_an_epoch() {
    let (config, benchmark, served) = train_model(create_model(None));
    let get_version = |epoch| Version { position: Position { step: 0, epoch }, digest: Digest([0; 32]) };
    let get_seed = |epoch| Seed::derive_stage_seed(epoch, 0);
    let rotated =
        rotate_stages(&rotate_stages(&served, &get_seed(1), FoldKind::Boundary), &get_seed(2), FoldKind::Boundary);
    let mut holdings = Holdings::new(&config);
    for stage_index in 0..served.len() {
        let (epoch, stages) = if stage_index == 0 { (0, &served) } else { (2, &rotated) };
        let (position, values) =
            (get_version(epoch).position, stages[stage_index].clone().merge_bases().get_weights().as_slice().to_vec());
        holdings.add_recording(stage_index, vec![Record::Weights { position, values }]).unwrap();
    }
    for (parent_epoch, epoch) in [(0, 1), (1, 2), (0, 2)] {
        let seed = get_seed(epoch).derive_child("boundary", 1);
        let (version, parent) = (get_version(epoch), Some(get_version(parent_epoch)));
        let seed_commitments = vec![Digest(seed.get_commitment())];
        let fold = VersionRecord {
            version,
            parent,
            attempt: 0,
            seed_commitments,
            training_loss: None,
            checksum: None,
            ignored_target_count: None,
            plan_revision: None,
        };
        let message = Message::Seed(SeedMessage::Seed { epoch, boundary_index: 1, seed });
        holdings.add_recording(1, vec![Record::Fold(fold), Record::Message { is_sent: false, message }]).unwrap();
    }
    let copy = stitch_stages(&holdings, &holdings.select_common_epochs(), Alignment::RecordedTransforms).unwrap();
    let [loss, served_loss] = [&copy, &served].map(|stages| benchmark.compute_loss(stages).unwrap());
    assert!((loss - served_loss).abs() < 1e-3, "{loss}, not {served_loss}");
}

#[test]
fn fitting_lowers_the_loss_for_a_first_a_middle_and_a_last_gap() {
    for boundary_kind in BOUNDARY_KINDS {
        let (config, benchmark, served) = train_model(create_model(boundary_kind));
        for held_stages in [[2, 3, 4], [0, 3, 4], [0, 1, 2]] {
            let holdings = record_stages(&config, &served, &held_stages);
            let copy = stitch_stages(&holdings, &holdings.select_distinct_epochs(), Alignment::Direct).unwrap();
            let fitter = GapFitter::new(&benchmark, &served, copy.clone(), &holdings.list_stages()).unwrap();
            let copies = [&copy, fitter.get_skipping_copy(), &fitter.fit_gaps(40).unwrap()];
            let [direct, skipping, fitted] = copies.map(|copy| benchmark.compute_loss(copy).unwrap());
            assert!(fitted < skipping && fitted < 0.5 * direct, "{held_stages:?}: {direct}, {skipping}, {fitted}");
        }
    }
}

#[test]
fn more_held_stages_lower_the_share() {
    let (config, benchmark, served) = train_model(create_model(None));
    let served_loss = benchmark.compute_loss(&served).unwrap();
    let target_loss = 4.0 * served_loss;
    let [untuned_steps, scratch_steps] = benchmark.count_scratch_steps(target_loss).unwrap();
    assert!(0.0 < scratch_steps && scratch_steps <= untuned_steps && untuned_steps < 60.0, "{untuned_steps}");
    let baseline = Baseline { served_loss, target_loss, scratch_steps, untuned_scratch_steps: untuned_steps };
    let shares = [&[0, 1, 2, 3, 4][..], &[1, 2, 3, 4], &[]].map(|held_stages| {
        let holdings = record_stages(&config, &served, held_stages);
        let copy = stitch_stages(&holdings, &holdings.select_distinct_epochs(), Alignment::Direct).unwrap();
        let fitter = GapFitter::new(&benchmark, &served, copy, &holdings.list_stages()).unwrap();
        measure_copy_cost(&fitter, baseline, 0).unwrap().method.best_share
    });
    assert!(shares[0] == 0.0 && shares[1] < 0.5 && shares[2] > 0.7, "{shares:?}");
}
