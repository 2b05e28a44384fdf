//! The genesis as release 0.1.0 stored it. Never change the order or the types of these fields.

use serde::{Deserialize, Serialize};

use crate::identity::PublicKey;
use crate::version::Digest;

/// Derives the serde traits for each item, with the container attributes in the leading parentheses.
#[macro_export]
macro_rules! derive_serde {
    ($attributes:tt $($item:item)*) => { $(#[derive(Serialize, Deserialize)] #[serde $attributes] $item)* };
}

// The genesis. Its run ID covers only these fields, so it must have no others.
derive_serde! {
    (deny_unknown_fields)
    pub struct Genesis {
        config: RunConfig, founders: Vec<PublicKey>, voters: Vec<Contact>, dataset_digest: Digest, nonce: Digest,
    }
    pub struct Contact { public_key: PublicKey, addresses: Vec<String> }
    struct RunConfig {
        model: ModelConfig, optimizer: OptimizerConfig, codec: CodecConfig, training: TrainingConfig,
        rotation: RotationConfig, membership: MembershipConfig, placement: PlacementConfig, serving: ServingConfig,
        imported_digests: Vec<Digest>, containment: ContainmentConfig,
    }
    struct ModelConfig {
        stage_count: u64, block_count: Option<u64>, width: u64, ffn_width: u64, head_count: u64,
        key_value_head_count: Option<u64>, sequence_length: u64, vocabulary_size: u64, rope_theta: f32,
        norm_epsilon: f32, boundary_width: Option<u64>, max_haar_width: u64, training_precision: TrainingPrecision,
    }
    #[serde(rename_all = "lowercase")] enum TrainingPrecision { F32, Bf16 }
    struct OptimizerConfig {
        muon_learning_rate: f32, boundary_learning_rate: f32, embedding_learning_rate: f32, head_learning_rate: f32,
        muon_momentum: f32, newton_schulz_iteration_count: Option<u64>, muon_group_size: Option<u64>, weight_decay: f32,
        adam_beta1: f32, adam_beta2: f32, max_gradient_norm: f32, warmup_fraction: f32, decay_fraction: f32,
    }
    struct CodecConfig { activation_bits: u8, gradient_bits: u8, reduction_bits: u8 }
    struct TrainingConfig {
        steps: u64, batch_tokens: u64, microbatch_sequences: u64, max_unsaved_steps: u64, overlap_steps: bool,
        routing: Routing, reduction_stripe_bytes: u64,
    }
    #[serde(rename_all = "lowercase")] enum Routing { Measured, Random }
    struct RotationConfig { interval: String }
    struct MembershipConfig { eviction_timeout: String }
    struct PlacementConfig {
        unguarded_stages: Option<Vec<u64>>, minimum_stage_size: u64, target_stage_size: Option<u64>,
        formation_size: u64, formation_sizes: Vec<u64>, newcomer_stage_fraction: f64, disable_defenses: bool,
    }
    struct ServingConfig {
        cache_bytes: u64, max_request_count: u64, max_draft_tokens: u8, progress_timeout: String,
        validation_interval: String, validation_tokens: u64,
    }
    struct ContainmentConfig { max_activation_rms: f64, max_gradient_rms: f64, max_weight_gradient_norm: f64 }
}
