//! What founders do: create a run, invite volunteers and sign proposals. `local` uses the same functions.

mod accounts;
mod contacts;
mod datasets;
mod invitation_signer;
mod key_changes;
mod keys;
mod ledger;
mod misspelling;
mod options;
mod pending;
mod proposal_id;
mod recovery;
mod revival;
mod submission;

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use shapeshift_node::{create_private_directory, read_json};
use shapeshift_protocol::config::RunConfig;
use shapeshift_protocol::genesis::{Contact, Genesis, GenesisContents, MINIMUM_FOUNDER_COUNT};
use shapeshift_protocol::identity::{PublicKey, SecretKey};
use shapeshift_protocol::ledger::admission::{FounderAction, InvitationToken, Proposal, ProposalTerms};

pub use self::accounts::seal_proposal;
pub use self::contacts::{choose_contacts, load_ledger};
pub use self::datasets::{CHAT_TEMPLATE_SETTING, WeightedDataset, install_mixture};
pub use self::invitation_signer::InvitationSigner;
pub use self::key_changes::apply_founder_changes;
pub use self::keys::{create_key, generate_random_bytes, read_key, write_key};
pub use self::ledger::{fetch_ledger, fetch_or_read_ledger, fetch_synchronized_ledger, request_ledger};
pub use self::misspelling::refuse_misspelled_name;
pub use self::options::{FounderOptions, parse_contact, parse_invitation_id, read_lines};
pub use self::recovery::{RecoveryOptions, create_upgrade_action, print_ledgers};
pub use self::revival::{create_revival_restart, submit_rollback};
pub use self::submission::{Execution, check_retry_age, describe_replay, submit_action, submit_proposal};

/// How long an invitation or a proposal stays valid unless `--expires-in` is given.
pub const DEFAULT_VALIDITY: &str = "7d";

/// The founders' keys that are on this machine: one in a real collective, all of them in a local cluster.
#[derive(Clone)]
pub struct Founders {
    keys: Vec<SecretKey>,
}

fn get_founder_key_path(cluster_directory: &Path, founder_index: usize) -> PathBuf {
    cluster_directory.join("founders").join(format!("founder-{founder_index}.key"))
}

/// Returns the wall-clock time in seconds.
pub fn get_unix_time() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |duration| duration.as_secs())
}

/// Returns the Unix time at which `validity` ends if it starts now.
pub fn compute_expiry_time(validity: Duration) -> u64 {
    get_unix_time().saturating_add(validity.as_secs())
}

/// Builds and validates a genesis with a fresh nonce.
pub fn create_genesis(
    config: RunConfig,
    founders: Vec<PublicKey>,
    voters: Vec<Contact>,
    dataset_digest: [u8; 32],
) -> anyhow::Result<Genesis> {
    let contents = GenesisContents { config, founders, voters, dataset_digest, nonce: generate_random_bytes()? };
    let genesis = Genesis::new(contents);
    validate_genesis(&genesis)?;
    shapeshift_protocol::size_limits::check_size_limits(&genesis.config)?;
    Ok(genesis)
}

fn validate_genesis(genesis: &Genesis) -> anyhow::Result<()> {
    genesis.config.validate()?;
    Ok(genesis.validate()?)
}

/// Reads and validates a genesis file.
pub fn read_genesis(path: &Path) -> anyhow::Result<Genesis> {
    let genesis = read_json(path)?;
    validate_genesis(&genesis).with_context(|| format!("invalid genesis {}", path.display()))?;
    Ok(genesis)
}

impl Founders {
    /// Creates the founders' keys of a local cluster, except those that exist.
    pub fn create(cluster_directory: &Path) -> anyhow::Result<Self> {
        create_private_directory(&cluster_directory.join("founders"))?;
        let paths = (0..MINIMUM_FOUNDER_COUNT).map(|index| get_founder_key_path(cluster_directory, index));
        let keys = paths.map(|path| if path.exists() { read_key(&path) } else { create_key(&path) });
        Ok(Self { keys: keys.collect::<anyhow::Result<_>>()? })
    }

    /// Reads the founders' keys of a local cluster.
    pub fn open(cluster_directory: &Path) -> anyhow::Result<Self> {
        let paths: Vec<_> =
            (0..MINIMUM_FOUNDER_COUNT).map(|index| get_founder_key_path(cluster_directory, index)).collect();
        ensure!(
            paths[0].exists(),
            "{} holds no founders' keys; pass a founder's key with --key",
            cluster_directory.display()
        );
        Self::read(&paths)
    }

    /// Reads the given key files.
    pub fn read(paths: &[PathBuf]) -> anyhow::Result<Self> {
        Ok(Self { keys: paths.iter().map(|path| read_key(path)).collect::<anyhow::Result<_>>()? })
    }

    /// Builds a genesis that names these founders.
    pub fn create_genesis(
        &self,
        config: RunConfig,
        voters: Vec<Contact>,
        dataset_digest: [u8; 32],
    ) -> anyhow::Result<Genesis> {
        create_genesis(config, self.keys.iter().map(SecretKey::get_public_key).collect(), voters, dataset_digest)
    }

    /// Issues a vetted invitation for `invitee`, or else an open one, with the default validity.
    pub fn invite(
        &self,
        genesis: &Genesis,
        invitee: Option<PublicKey>,
        contacts: Vec<Contact>,
        generation: u64,
    ) -> anyhow::Result<InvitationToken> {
        self.invite_until(
            genesis,
            invitee,
            contacts,
            generation,
            compute_expiry_time(humantime::parse_duration(DEFAULT_VALIDITY)?),
        )
    }

    /// Issues an invitation that expires at the Unix time `expires_at`.
    fn invite_until(
        &self,
        genesis: &Genesis,
        invitee: Option<PublicKey>,
        contacts: Vec<Contact>,
        generation: u64,
        expires_at: u64,
    ) -> anyhow::Result<InvitationToken> {
        let mut token = match invitee {
            Some(identity) => InvitationToken::new_vetted(genesis, identity, expires_at),
            None => InvitationToken::new_open(genesis, generate_random_bytes()?, expires_at),
        }
        .with_generation(generation);
        token.contacts = contacts;
        self.sign_invitation(genesis, &mut token)?;
        Ok(token)
    }

    /// Omits the keys that the founders have replaced, unless no other remains.
    fn select_keys<'a>(&'a self, genesis: &'a Genesis) -> impl Iterator<Item = &'a SecretKey> {
        let is_replaced = |key: &SecretKey| {
            genesis.has_had_founder(&key.get_public_key()) && !genesis.founders.contains(&key.get_public_key())
        };
        self.keys.iter().filter(move |key| !is_replaced(key) || self.keys.iter().all(is_replaced))
    }

    /// Adds signatures until the invitation has enough, which keeps the token short.
    pub fn sign_invitation(&self, genesis: &Genesis, token: &mut InvitationToken) -> anyhow::Result<()> {
        for key in self.select_keys(genesis) {
            if token.verify_signatures(genesis).is_err() {
                token.sign(genesis, key)?;
            }
        }
        Ok(())
    }

    /// Creates a proposal that expires after `validity`, signed by these founders. The default `id` is random.
    pub fn create_proposal(
        &self,
        genesis: &Genesis,
        action: FounderAction,
        id: Option<[u8; 16]>,
        validity: Duration,
    ) -> anyhow::Result<Proposal> {
        let expires_at = compute_expiry_time(validity);
        let id = id.map_or_else(proposal_id::generate_proposal_id, Ok)?;
        let mut proposal = Proposal::new(genesis, ProposalTerms { id, expires_at, action });
        self.sign_proposal(genesis, &mut proposal)?;
        Ok(proposal)
    }

    /// Adds these founders' signatures to `proposal`.
    pub fn sign_proposal(&self, genesis: &Genesis, proposal: &mut Proposal) -> anyhow::Result<()> {
        Ok(self.select_keys(genesis).try_for_each(|key| proposal.sign(genesis, key))?)
    }
}
