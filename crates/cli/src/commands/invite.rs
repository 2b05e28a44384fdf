//! `shapeshift invite`.

use std::io::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use shapeshift_network::is_relay_url;
use shapeshift_protocol::Ledger;
use shapeshift_protocol::genesis::{Contact, Genesis};
use shapeshift_protocol::identity::PublicKey;

use crate::founder::{DEFAULT_VALIDITY, FounderOptions, InvitationSigner, fetch_ledger, parse_contact, read_key};
use crate::target::read_newest_stopped_node;

/// Enough that one is likely to be up, and few enough that a token stays short.
const CONTACT_COUNT: usize = 4;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    founder: FounderOptions,
    /// The number of open invitations, or with --operator-key, of machines.
    #[arg(long, value_name = "N", default_value = "1", conflicts_with_all = ["vetted", "vetted_file"])]
    count: NonZeroUsize,
    /// Issue a vetted invitation for this identity. It needs a majority of founders; see `sign`. May be repeated.
    #[arg(long, value_name = "PUBLIC_KEY")]
    vetted: Vec<PublicKey>,
    /// Issue a vetted invitation for each public key in this file, one a line.
    #[arg(long, value_name = "FILE")]
    vetted_file: Option<PathBuf>,
    /// Invite machines of the operator with this key. They join the operator's stage, and need no founder.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["vetted", "vetted_file", "vetter_key", "keys"])]
    operator_key: Option<PathBuf>,
    /// The operator's vetted invitation. [default: that of the operator's machine in --data-dir]
    #[arg(long, value_name = "TOKEN", requires = "operator_key")]
    vetting: Option<String>,
    /// Sign the vetted invitations with this vetter's key, in place of the founders.
    #[arg(long, value_name = "FILE", conflicts_with = "keys")]
    vetter_key: Option<PathBuf>,
    /// How long the invitations can be used.
    #[arg(long, value_name = "DURATION", default_value = DEFAULT_VALIDITY, value_parser = humantime::parse_duration)]
    expires_in: Duration,
    /// A member that the volunteer contacts first. Default: the current voters with --data-dir, else the first voters.
    #[arg(long = "contact", value_name = "PUBLIC_KEY@HOST:PORT", value_parser = parse_contact)]
    contacts: Vec<Contact>,
    /// The generation of the run's last recovery. One with --accept-loss makes the invitations for earlier generations
    /// void. [default: the present one with --data-dir, else 0]
    #[arg(long, value_name = "N", conflicts_with = "operator_key")]
    generation: Option<u64>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let (genesis, directory) = (arguments.founder.load_genesis()?, arguments.founder.data_dir.as_deref());
    let ledger = directory.and_then(|directory| load_ledger(directory, arguments.contacts.is_empty()));
    let generation = arguments.generation.or(ledger.as_ref().map(Ledger::get_generation_number)).unwrap_or(0);
    let signer = match (&arguments.operator_key, &arguments.vetter_key) {
        (Some(path), _) => {
            InvitationSigner::load_operator(&genesis, path, arguments.vetting.as_deref(), directory, generation)?
        }
        (_, Some(path)) => InvitationSigner::Vetter(read_key(path)?),
        _ => InvitationSigner::Founders(arguments.founder.load()?.1),
    };
    let contacts = choose_contacts(&arguments, &genesis, ledger);
    let mut invitees: Vec<_> = arguments.vetted.iter().copied().map(Some).collect();
    if let Some(path) = &arguments.vetted_file {
        let text = shapeshift_data::read_text_file(path).with_context(|| format!("cannot read {}", path.display()))?;
        anyhow::ensure!(!text.trim().is_empty(), "--vetted-file {} is empty, expected public keys", path.display());
        for line in text.split_whitespace() {
            invitees.push(Some(line.parse().with_context(|| format!("invalid line in {}", path.display()))?));
        }
    }
    let open_count = if invitees.is_empty() && arguments.vetted_file.is_none() { arguments.count.get() } else { 0 };
    let mut last_token = None;
    for invitee in invitees.into_iter().chain(std::iter::repeat_n(None, open_count)) {
        let token = signer.issue_invitation(&genesis, invitee, contacts.clone(), generation, arguments.expires_in)?;
        writeln!(std::io::stdout(), "{token}")?;
        last_token = matches!(signer, InvitationSigner::Founders(_)).then_some(token);
    }
    if let Some(shortfall) = last_token.and_then(|token| token.verify_signatures(&genesis).err()) {
        eprintln!("Each invitation has {shortfall}. Pass them to another founder for `shapeshift sign`.");
    }
    Ok(())
}

/// Returns the ledger of a running node in `directory`. Otherwise returns the stored ledger if there is one, and
/// warns if it `provides_contacts`.
fn load_ledger(directory: &Path, provides_contacts: bool) -> Option<Ledger> {
    let error = match fetch_ledger(directory) {
        Ok(ledger) => return Some(ledger),
        Err(error) => error,
    };
    let ledger = read_newest_stopped_node(directory).ok().flatten().map(|(_, node)| node.ledger);
    let contacts = if ledger.is_some() { "the voters of the stored ledger" } else { "the first voters" };
    if provides_contacts {
        eprintln!("Warning: {error:#}. The invitations name {contacts}, which may have left; --contact replaces them.");
    }
    ledger
}

fn choose_contacts(arguments: &Arguments, genesis: &Genesis, ledger: Option<Ledger>) -> Vec<Contact> {
    let genesis_addresses = genesis.voters.iter().flat_map(|voter| &voter.addresses);
    let genesis_relays: Vec<_> = genesis_addresses.filter(|address| is_relay_url(address)).collect();
    if !arguments.contacts.is_empty() {
        let mut contacts = arguments.contacts.clone();
        for contact in contacts.iter_mut().filter(|it| !it.addresses.iter().any(|address| is_relay_url(address))) {
            contact.add_addresses(genesis_relays.iter().copied());
        }
        return contacts;
    }
    let mut voters = ledger.map_or_else(|| genesis.voters.clone(), |ledger| ledger.get_voter_contacts());
    voters.truncate(CONTACT_COUNT);
    // The volunteer trusts the relays in its invitation, so a voter must not be able to add its own.
    for voter in &mut voters {
        voter.addresses.retain(|address| !is_relay_url(address) || genesis_relays.contains(&address));
    }
    voters
}
