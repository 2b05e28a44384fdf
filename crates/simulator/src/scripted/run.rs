//! The keys and the genesis of a test run.

use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use shapeshift_model::{CodecConfig, ModelConfig};
use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::ledger::admission::{FounderAction, InvitationToken, Proposal, ProposalTerms};
use shapeshift_protocol::{Genesis, GenesisContents, PublicKey, RunConfig, SecretKey};

/// Test clocks start at Unix time 0.
pub const DEFAULT_EXPIRY: u64 = 86_400;

/// A tiny model whose rotations happen only when a test or a waiting joiner triggers them.
pub fn create_config(stage_count: usize, replica_count: usize) -> RunConfig {
    let (width, vocabulary_size) = (8, 16);
    let model = ModelConfig {
        stage_count,
        width,
        ffn_width: width,
        head_count: 2,
        sequence_length: 4,
        vocabulary_size,
        ..ModelConfig::default()
    };
    let mut config = RunConfig { model, codec: CodecConfig::UNCOMPRESSED, ..RunConfig::default() };
    (config.training.batch_tokens, config.training.steps) = (24, 10_000);
    config.rotation.interval = Duration::from_secs(3600);
    config.membership.eviction_timeout = Duration::from_secs(4);
    config.placement.formation_size = replica_count;
    // Many open stages are the harder case for the draw and for pacing.
    config.placement.unguarded_stages = Some((stage_count.div_ceil(4)..stage_count - 1).collect());
    config
}

pub struct TestRun {
    pub rng: ChaCha20Rng,
    pub genesis: Arc<Genesis>,
    pub founders: Vec<SecretKey>,
    pub voters: Vec<SecretKey>,
    /// Fixes the initial weights.
    pub weight_seed: Option<u64>,
    /// The ID of the generation for which the founders issue invitations.
    pub generation_number: u64,
}

impl TestRun {
    pub fn new(config: RunConfig, seed: u64) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let [founders, voters] =
            [(); 2].map(|()| (0..3).map(|_| SecretKey::from_bytes(rng.random())).collect::<Vec<_>>());
        let genesis = Genesis::new(GenesisContents {
            config,
            founders: founders.iter().map(SecretKey::get_public_key).collect(),
            voters: voters
                .iter()
                .map(|key| Contact { public_key: key.get_public_key(), addresses: Vec::new() })
                .collect(),
            dataset_digest: [0; 32],
            nonce: rng.random(),
        });
        Self { rng, genesis: Arc::new(genesis), founders, voters, weight_seed: None, generation_number: 0 }
    }

    pub fn create_key(&mut self) -> SecretKey {
        SecretKey::from_bytes(self.rng.random())
    }

    /// The number of vetted identities that the run needs besides the first voters.
    pub fn count_formation_volunteers(&self) -> usize {
        let (placement, stage_count) = (&self.genesis.config.placement, self.genesis.config.model.stage_count);
        (0..stage_count).map(|index| placement.get_formation_size(index)).sum::<usize>() - self.voters.len()
    }

    /// Issues a vetted invitation for `invitee`, or else an open one, signed by the first `signer_count` founders.
    pub fn create_invitation(
        &mut self,
        invitee: Option<PublicKey>,
        expires_at: u64,
        signer_count: usize,
    ) -> InvitationToken {
        let mut token = match invitee {
            Some(identity) => InvitationToken::new_vetted(&self.genesis, identity, expires_at),
            None => InvitationToken::new_open(&self.genesis, self.rng.random(), expires_at),
        }
        .with_generation(self.generation_number);
        self.founders[..signer_count].iter().for_each(|founder| token.sign(&self.genesis, founder).unwrap());
        token
    }

    pub fn invite_identity(&mut self, identity: PublicKey, is_vetted: bool) -> InvitationToken {
        self.create_invitation(is_vetted.then_some(identity), DEFAULT_EXPIRY, 1 + usize::from(is_vetted))
    }

    pub fn create_proposal(&mut self, action: FounderAction, signer_count: usize) -> Proposal {
        self.create_expiring_proposal(action, DEFAULT_EXPIRY, signer_count)
    }

    pub fn create_expiring_proposal(
        &mut self,
        action: FounderAction,
        expires_at: u64,
        signer_count: usize,
    ) -> Proposal {
        let mut proposal = Proposal::new(&self.genesis, ProposalTerms { id: self.rng.random(), expires_at, action });
        self.founders[..signer_count].iter().for_each(|founder| proposal.sign(&self.genesis, founder).unwrap());
        proposal
    }
}
