//! The cluster, links and machines that a seed describes.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use shapeshift_data::Dataset;
use shapeshift_model::{CodecConfig, ModelConfig, TrainingPrecision};
use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::io::TICK_INTERVAL;
use shapeshift_protocol::ledger::admission::{FounderAction, InvitationToken, Proposal, ProposalTerms};
use shapeshift_protocol::{Genesis, GenesisContents, PublicKey, RunConfig, SecretKey};

use crate::corrupt_dataset::create_corrupt_dataset;

pub(crate) const VOTER_COUNT: usize = 3;
pub(crate) const SEQUENCE_LENGTH: usize = 8;
pub(crate) const VOCABULARY_SIZE: u32 = 16;
pub(crate) const FINE_WHITENING_STEP: f32 = 0.025;
/// Far beyond the end of any simulation.
pub(crate) const EXPIRY_SECONDS: u64 = 86_400;

pub(crate) fn draw_milliseconds(rng: &mut impl Rng, range: Range<u64>) -> Duration {
    Duration::from_micros(rng.random_range(range.start * 1000..range.end * 1000))
}

fn draw_large_model_codec(rng: &mut impl Rng, overlaps_steps: bool) -> CodecConfig {
    let model = ModelConfig { width: 4096, stage_count: 1 << rng.random_range(1..=5), ..ModelConfig::default() };
    let step_count = [10, 300, 1000, 10_000][rng.random_range(0..=3_u32) as usize];
    let codec = CodecConfig::create_for_model(&model).fit_to_length(step_count);
    let state_rounding_threshold = (step_count >= 1000).then_some(0);
    CodecConfig {
        whitening_threshold: Some(0),
        state_rounding_threshold,
        ..if overlaps_steps { codec.fit_to_overlap() } else { codec }
    }
}

pub(crate) struct Scenario {
    pub genesis: Arc<Genesis>,
    pub dataset: Arc<Dataset>,
    /// What the nodes read instead of `dataset`, which the checkers read.
    pub corrupt_dataset: Option<Arc<Dataset>>,
    pub founders: Vec<SecretKey>,
    /// The genesis voters come first.
    pub initial_keys: Vec<SecretKey>,
    /// The identities that receive open invitations.
    pub open_identities: BTreeSet<PublicKey>,
    pub unguarded_stage_index: usize,
    /// Whether the second phase destroys majorities instead of minorities.
    pub loses_majorities: bool,
    pub one_way_delay: Duration,
    /// The probability that a message is lost with its connection.
    pub loss_probability: f64,
    pub fault_phase_duration: Duration,
    pub mean_fault_gap_ms: u64,
}

impl Scenario {
    /// A scenario without machines or faults, which a script adds.
    pub fn from_run(genesis: Arc<Genesis>, dataset: Dataset) -> Self {
        Self {
            genesis,
            dataset: Arc::new(dataset),
            corrupt_dataset: None,
            founders: Vec::new(),
            initial_keys: Vec::new(),
            open_identities: BTreeSet::new(),
            unguarded_stage_index: 0,
            loses_majorities: false,
            one_way_delay: TICK_INTERVAL,
            loss_probability: 0.0,
            fault_phase_duration: Duration::ZERO,
            mean_fault_gap_ms: 0,
        }
    }

    pub fn draw(rng: &mut impl Rng, overlaps_steps: bool) -> Self {
        let stage_count = rng.random_range(2..=4);
        let model = ModelConfig {
            stage_count,
            width: 8,
            ffn_width: 8,
            head_count: 2,
            sequence_length: SEQUENCE_LENGTH,
            vocabulary_size: VOCABULARY_SIZE as usize,
            training_precision: TrainingPrecision::F32,
            ..ModelConfig::default()
        };
        // Without quantization or bf16 rounding, a checker can compare every update closely with the exact one.
        let codec = if rng.random() { CodecConfig::default() } else { CodecConfig::UNCOMPRESSED };
        let mut config = RunConfig { model, codec, ..RunConfig::default() };
        config.training.batch_tokens = SEQUENCE_LENGTH * rng.random_range(2..=7);
        config.training.microbatch_sequences = rng.random_range(1..=2);
        config.training.max_unsaved_steps = rng.random_range(1..=3);
        config.training.steps = if rng.random_bool(0.15) { rng.random_range(1..20) } else { 400 };
        if overlaps_steps {
            config.training.overlap_steps = true;
            config.training.max_steps_in_flight = *[2, 2, 3, 5, 8].choose(rng).expect("not empty");
            config.training.min_steps_in_flight = rng.random_range(1..=config.training.max_steps_in_flight);
            config.training.max_unsaved_steps += config.training.max_steps_in_flight;
            config.optimizer.extrapolation_gain = if rng.random() { 0.6 } else { 0.0 };
            config.training.stale_stage_fraction = rng.random_range(0.2..=1.0);
            // With two steps in flight, three quarters of the scenarios have stale and fresh microbatches in one stage.
            let variant_index = config.training.stale_stage_fraction.to_bits() as usize % 4;
            config.training.stale_microbatch_fraction =
                [None, Some(0.3), Some(0.7), Some(1.3)][variant_index].filter(|_| config.get_max_depth() == 2);
        }
        // Half of the scenarios reduce their gradients of seven to nine blocks in stripes.
        if config.training.batch_tokens.is_multiple_of(2 * SEQUENCE_LENGTH) {
            config.training.reduction_stripe_bytes = 768;
        }
        // Half of the quantized scenarios whiten their gradients, with a step that is as fine as that of 8 bits.
        if codec != CodecConfig::UNCOMPRESSED && config.training.microbatch_sequences == 1 {
            (config.codec.whitening_threshold, config.codec.whitening_step) = (Some(0), FINE_WHITENING_STEP);
        }
        // A quarter of the scenarios have the defaults of a large model. Whitened rows depend on their microbatch, and
        // the checker emulates microbatches of one sequence.
        if rng.random_bool(0.25) {
            (config.codec, config.training.microbatch_sequences) = (draw_large_model_codec(rng, overlaps_steps), 1);
        }
        config.checkpoints.interval_steps = Some(config.get_sequences_per_step() as u64);
        config.rotation.interval = draw_milliseconds(rng, 500..5000);
        config.membership.eviction_timeout = Duration::from_secs(*[3, 8, 600].choose(rng).expect("not empty"));
        config.placement.formation_sizes = (0..stage_count).map(|_| rng.random_range(2..=5)).collect();
        let unguarded_stage_index = rng.random_range(1..stage_count);
        config.placement.unguarded_stages = Some(vec![unguarded_stage_index]);
        // In a quarter of the scenarios, open members are the majority of their stage from the start.
        let open_limit = config.placement.get_formation_size(unguarded_stage_index) + 1;
        config.placement.max_open_members_per_stage = open_limit;
        let open_count = if rng.random_bool(0.25) { open_limit } else { 0 };

        let vetted_count: usize =
            (0..stage_count).map(|stage_index| config.placement.get_formation_size(stage_index)).sum();
        let mut draw_keys = |count| (0..count).map(|_| SecretKey::from_bytes(rng.random())).collect::<Vec<_>>();
        let (founders, initial_keys) = (draw_keys(3), draw_keys(vetted_count + open_count));
        let voters = initial_keys[..VOTER_COUNT].iter();
        let contents = GenesisContents {
            config,
            founders: founders.iter().map(SecretKey::get_public_key).collect(),
            voters: voters.map(|key| Contact { public_key: key.get_public_key(), addresses: Vec::new() }).collect(),
            dataset_digest: [0; 32],
            nonce: rng.random(),
        };
        let [training, validation] =
            [2000, 100].map(|count| Vec::from_iter((0..count).map(|_| rng.random_range(0..VOCABULARY_SIZE))));
        let corrupt_dataset = create_corrupt_dataset([&training, &validation]);
        let dataset_digest = corrupt_dataset.get_manifest().expect("the dataset has shards").get_digest();
        Self {
            genesis: Arc::new(Genesis::new(GenesisContents { dataset_digest, ..contents })),
            corrupt_dataset: Some(Arc::new(corrupt_dataset)),
            dataset: Arc::new(Dataset::from_tokens(training, validation)),
            founders,
            open_identities: initial_keys[vetted_count..].iter().map(SecretKey::get_public_key).collect(),
            initial_keys,
            unguarded_stage_index,
            loses_majorities: rng.random_bool(0.2),
            one_way_delay: draw_milliseconds(rng, 15..90),
            loss_probability: *[0.0, 0.0, 0.002, 0.02].choose(rng).expect("not empty"),
            fault_phase_duration: draw_milliseconds(rng, 6000..25_000),
            mean_fault_gap_ms: rng.random_range(500..6000),
        }
    }

    /// Whether the reduction's rounding could hide a wrong microbatch.
    pub fn has_coarse_reduction(&self) -> bool {
        let CodecConfig { whitening_threshold, whitening_step, .. } = self.genesis.config.codec;
        whitening_threshold == Some(0) && whitening_step > FINE_WHITENING_STEP
    }

    pub fn sign_proposal(&self, action: FounderAction, id: [u8; 16], now: Duration) -> Proposal {
        let mut proposal =
            Proposal::new(&self.genesis, ProposalTerms { id, expires_at: EXPIRY_SECONDS + now.as_secs(), action });
        for founder in &self.founders[..2] {
            proposal.sign(&self.genesis, founder).expect("the key is a founder's");
        }
        proposal
    }

    /// An open invitation for one of `open_identities`, and otherwise a vetted one.
    pub fn invite_identity(&self, identity: PublicKey, contacts: Vec<Contact>, generation: u64) -> InvitationToken {
        let mut token = if self.open_identities.contains(&identity) {
            InvitationToken::new_open(&self.genesis, identity.0, EXPIRY_SECONDS)
        } else {
            InvitationToken::new_vetted(&self.genesis, identity, EXPIRY_SECONDS)
        }
        .with_generation(generation);
        for founder in &self.founders[..2] {
            token.sign(&self.genesis, founder).expect("the key is a founder's");
        }
        token.contacts = contacts;
        token
    }
}
