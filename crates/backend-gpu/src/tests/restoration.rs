//! A restart replays its log on the device. A CPU would need half an hour for the log of an 8B stage.

use shapeshift_model::GradientSum;
use shapeshift_model::compute::{Backend, DeriveJob, Executor, LoggedUpdate, StageConfig, StoredState, UpdateSettings};

use super::*;
use crate::{EmulatedGpu, GpuProfile};

/// The emulated GPU's updates differ from the CPU's, so the digest shows where the replay ran.
#[test]
fn replay_logged_updates_on_the_device() {
    let model = &create_irregular_config();
    let (optimizer, codec, containment) = &Default::default();
    let config = StageConfig { model, optimizer, codec, containment, batch_tokens: 1, stage_index: 1, is_stale: false };
    let parent = Arc::new(crate::self_test::create_random_state(model, 1));
    let (mut sum, codec) = (GradientSum::new(parent.get_weights()), config.create_gradient_codec());
    sum.as_mut_slice().fill(1e-3);
    let (gradient, _) = codec.encode(&parent, &sum, &Default::default(), 0..codec.get_block_count());
    let device =
        EmulatedGpu::new(GpuProfile { teraflops: 30.0, memory_bytes: 1 << 30, host_delay: Default::default() });
    let digest =
        device.finish_update(device.start_update(config, &parent, 0.5).unwrap(), &gradient).unwrap().get_digest();
    let create_stored_state = || StoredState {
        snapshot_parts: vec![parent.to_safetensors(0, 0).into()],
        snapshot_digest: parent.get_digest(),
        updates: vec![LoggedUpdate {
            settings: UpdateSettings { optimizer: optimizer.clone(), codec: *config.codec },
            learning_rate_scale: 0.5,
            gradient: gradient.clone().into(),
            digest,
            basis_digest: None,
        }],
        bases: None,
    };
    assert!(create_stored_state().restore(config).is_err());
    let restored = Executor::new(device).derive_state(config, DeriveJob::Restore(create_stored_state())).unwrap();
    assert_eq!(restored.digest, digest);
}
