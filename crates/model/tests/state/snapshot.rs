//! Stage files restore the exact state, and refuse or expose any other content.

use std::sync::{Arc, LazyLock};

use proptest::prelude::*;
use safetensors::SafeTensors;
use shapeshift_model::{FoldKind, ModelConfig, Seed, StageState, rotate_stages};

use crate::fixtures::{create_config, list_configs, train_stages};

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
