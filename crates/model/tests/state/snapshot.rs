//! Stage files restore the exact state, and refuse or expose any other content.

use std::sync::{Arc, LazyLock};

use proptest::prelude::*;
use safetensors::SafeTensors;
use shapeshift_model::{FoldKind, ModelConfig, OptimizerConfig, ReferenceTrainer, Seed, StageState, rotate_stages};

use crate::fixtures::{compute_max_difference, compute_probe, create_batch, create_config, list_configs, train_stages};

static STAGE_FILE: LazyLock<(Vec<u8>, [u8; 32])> = LazyLock::new(|| {
    let state = &train_stages(&create_config(), 1)[0];
    (state.to_safetensors(12, 34), state.get_digest())
});

#[test]
fn restore_identical_state() {
    let seed = Seed::from_bytes([5; 32]);
    for config in list_configs() {
        let trained = train_stages(&config, 2);
        for stages in [
            train_stages(&config, 0),
            rotate_stages(&trained, &seed, FoldKind::FullWithMasterCopy),
            rotate_stages(&trained, &seed, FoldKind::Boundary),
            trained,
        ] {
            for (stage_index, state) in stages.iter().enumerate() {
                let bytes = state.to_safetensors(2, 1);
                let restored = StageState::from_safetensors(&config, stage_index, &bytes).unwrap();
                assert_eq!(restored.get_digest(), state.get_digest());
                assert_eq!(restored.get_weights().as_slice(), state.get_weights().as_slice());
                assert_eq!(restored.to_safetensors(2, 1), bytes);
                assert_eq!(Arc::new(restored).to_safetensors_parts(2, 1, true).concat(), bytes);
            }
        }
    }
}

#[test]
fn changed_rope_theta_survives_folds_and_snapshots() {
    let (config, (inputs, targets)) = (create_config(), create_batch(0, 4));
    let train_step = |rope_theta| {
        let optimizer = OptimizerConfig { rope_theta, ..OptimizerConfig::default() };
        let mut trainer = ReferenceTrainer::from_stages(train_stages(&config, 8), &optimizer, 0, 1).unwrap();
        trainer.train_step(&inputs, &targets).unwrap();
        trainer.get_stages().to_vec()
    };
    let restore_stages = |config: &ModelConfig, stages: &[Arc<StageState>]| {
        let files = stages.iter().map(|state| state.to_safetensors(0, 0)).enumerate();
        Vec::from_iter(files.map(|(index, file)| StageState::from_safetensors(config, index, &file).unwrap().into()))
    };
    let [unchanged, changed] = [None, Some(3.0)].map(train_step);
    assert_ne!(changed[0].get_digest(), unchanged[0].get_digest());
    let expected = compute_probe(&restore_stages(&ModelConfig { rope_theta: 3.0, ..config.clone() }, &unchanged));
    assert!(compute_max_difference(&expected, &compute_probe(&unchanged)) > 0.01);
    assert_eq!(compute_probe(&changed), expected);

    let rotated = rotate_stages(&changed, &Seed::from_bytes([5; 32]), FoldKind::Boundary);
    let restored = restore_stages(&config, &rotated);
    assert_eq!(restored[0].get_digest(), rotated[0].get_digest());
    assert!(compute_max_difference(&expected, &compute_probe(&restored)) < 1e-4);
}

#[test]
fn store_step_and_epoch_as_metadata() {
    let (_, header) = SafeTensors::read_metadata(&STAGE_FILE.0).unwrap();
    let metadata = header.metadata().as_ref().unwrap();
    assert_eq!([&metadata["step"], &metadata["epoch"]], ["12", "34"]);
}

#[test]
fn refuse_other_stage_or_shape() {
    let get_error =
        |config, index| StageState::from_safetensors(&config, index, &STAGE_FILE.0).unwrap_err().to_string();
    assert!(get_error(create_config(), 1).contains("stage_index is 0, expected 1"));
    assert!(get_error(ModelConfig { ffn_width: 48, ..create_config() }, 0).contains("[24, 40], expected F32 [24, 48]"));
    assert!(get_error(ModelConfig { block_count: Some(8), ..create_config() }, 0).contains("blocks.1.query"));
}

proptest! {
    #[test]
    fn detect_corrupt_or_truncated_file(
        index in prop_oneof![0usize..1200, 0..STAGE_FILE.0.len()],
        mask in 1u8..=255,
    ) {
        let (mut bytes, digest) = STAGE_FILE.clone();
        prop_assert!(StageState::from_safetensors(&create_config(), 0, &bytes[..index]).is_err());
        bytes[index] ^= mask;
        if let Ok(state) = StageState::from_safetensors(&create_config(), 0, &bytes) {
            // A change to the step or the epoch leaves the state itself intact.
            prop_assert_eq!(state.get_digest() == digest, state.to_safetensors(12, 34) == STAGE_FILE.0);
        }
    }
}
