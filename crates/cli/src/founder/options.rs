//! Options and inputs that the founders' commands share.

use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use shapeshift_protocol::genesis::{Contact, Genesis};
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::ledger::admission::{ApplicationToken, InvitationToken};

use super::{Founders, apply_founder_changes, fetch_ledger, read_genesis};
use crate::target::is_node_directory;

/// Where a command finds the run and the keys that sign for it.
#[derive(clap::Args)]
pub struct FounderOptions {
    /// A local cluster's directory, which also supplies the founders' keys, or a running node's.
    #[arg(long, value_name = "DIR", global = true)]
    pub data_dir: Option<PathBuf>,
    /// The run's genesis, for signing on a machine without a node.
    #[arg(long, value_name = "FILE", global = true)]
    genesis: Option<PathBuf>,
    /// A founder's key file. May be repeated.
    #[arg(long = "key", value_name = "FILE", global = true)]
    keys: Vec<PathBuf>,
}

impl FounderOptions {
    pub fn load_genesis(&self) -> anyhow::Result<Genesis> {
        let path = match (&self.genesis, &self.data_dir) {
            (Some(path), _) => path.clone(),
            (None, Some(directory)) => {
                let path = directory.join("genesis.json");
                // Only the ledger has the changes of founders that were submitted through other nodes.
                match (is_node_directory(directory) || !path.exists()).then(|| fetch_ledger(directory)) {
                    Some(ledger) if ledger.is_ok() || !path.exists() => return Ok(Genesis::clone(&ledger?.genesis)),
                    _ => path,
                }
            }
            (None, None) => bail!("pass --genesis FILE or --data-dir DIR to name the run"),
        };
        apply_founder_changes(&read_genesis(&path)?, &path.with_file_name(""))
    }

    /// Returns the genesis and the keys that the options name.
    pub fn load(&self) -> anyhow::Result<(Genesis, Founders)> {
        let genesis = self.load_genesis()?;
        let founders = match &self.data_dir {
            _ if !self.keys.is_empty() => Founders::read(&self.keys)?,
            Some(directory) => Founders::open(directory)?,
            None => bail!("pass a founder's key with --key FILE"),
        };
        Ok((genesis, founders))
    }
}

/// Parses a public key, or an invitation token into its ID.
pub fn parse_invitation_id(text: &str) -> anyhow::Result<PublicKey> {
    if ApplicationToken::has_prefix(text) {
        return Ok(text.parse::<ApplicationToken>()?.id);
    }
    text.parse().or_else(|_| Ok(text.parse::<InvitationToken>()?.get_terms().key))
}

/// Parses `PUBLIC_KEY@ADDRESS[,ADDRESS...]`.
pub fn parse_contact(text: &str) -> anyhow::Result<Contact> {
    let (public_key, addresses) = text.split_once('@').context("expected PUBLIC_KEY@HOST:PORT")?;
    let contact =
        Contact { public_key: public_key.parse()?, addresses: addresses.split(',').map(str::to_owned).collect() };
    contact.addresses.iter().try_for_each(|address| shapeshift_network::validate_address(address))?;
    ensure!(contact.has_bounded_addresses(), "the {} addresses are too many or too long", contact.addresses.len());
    Ok(contact)
}

/// Returns `arguments`, or if there are none, the non-empty lines of standard input.
pub fn read_lines(arguments: Vec<String>, description: &str) -> anyhow::Result<Vec<String>> {
    let mut lines = arguments;
    if lines.is_empty() && !std::io::stdin().is_terminal() {
        let text = shapeshift_data::read_text(std::io::stdin()).context("cannot read standard input")?;
        lines = text.split(['\r', '\n']).filter(|line| !line.trim().is_empty()).map(str::to_owned).collect();
    }
    ensure!(!lines.is_empty(), "expected {description} as arguments or on standard input, one a line");
    Ok(lines)
}
