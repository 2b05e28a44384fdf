//! `shapeshift invite`.

use std::io::Write;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use shapeshift_protocol::Ledger;
use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::ledger::admission::ApplicationToken;
use shapeshift_protocol::ledger::recovery::parse_generation_id;

use crate::founder::{
    DEFAULT_VALIDITY, FounderOptions, InvitationSigner, choose_contacts, compute_expiry_time, generate_random_bytes,
    load_ledger, parse_contact, read_key,
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    founder: FounderOptions,
    /// The number of open invitations, or with --operator-key, of machines.
    #[arg(long, value_name = "N", default_value = "1", conflicts_with_all = ["vetted", "vetted_file"])]
    count: NonZeroUsize,
    /// Issue one reusable token with which volunteers apply for a vetted invitation; see `applications`.
    #[arg(long, conflicts_with_all = ["count", "vetted", "vetted_file", "operator_key", "vetter_key", "generation"])]
    applications: bool,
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
    /// The generation of the run's last recovery, as `propose recover --dry-run` prints it. One with --accept-loss makes
    /// the invitations for earlier generations void. [default: the present one with --data-dir, else 0]
    #[arg(long, value_name = "ID", conflicts_with = "operator_key", value_parser = parse_generation_id)]
    generation: Option<u64>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let (genesis, directory) = (arguments.founder.load_genesis()?, arguments.founder.data_dir.as_deref());
    let ledger = directory.and_then(|directory| load_ledger(directory, arguments.contacts.is_empty()));
    let generation = arguments.generation.or(ledger.as_ref().map(Ledger::get_generation_id)).unwrap_or(0);
    let signer = match (&arguments.operator_key, &arguments.vetter_key) {
        (Some(path), _) => {
            InvitationSigner::load_operator(&genesis, path, arguments.vetting.as_deref(), directory, generation)?
        }
        (_, Some(path)) => InvitationSigner::Vetter(read_key(path)?),
        _ => InvitationSigner::Founders(arguments.founder.load()?.1),
    };
    let contacts = choose_contacts(&arguments.contacts, &genesis, ledger.as_ref());
    let anchor = ledger.as_ref().filter(|it| it.get_generation_id() == generation).and_then(Ledger::create_anchor);
    if let (true, InvitationSigner::Founders(founders)) = (arguments.applications, &signer) {
        let (key, expires_at) = (founders.get_first_key(&genesis)?, compute_expiry_time(arguments.expires_in));
        let mut token = ApplicationToken::new(&genesis, key, contacts, generate_random_bytes()?, expires_at)?;
        token.anchor = anchor;
        return Ok(writeln!(std::io::stdout(), "{token}")?);
    }
    let mut invitees: Vec<_> = arguments.vetted.iter().copied().map(Some).collect();
    if let Some(path) = &arguments.vetted_file {
        let text = shapeshift_data::read_text_file(path).with_context(|| format!("cannot read {}", path.display()))?;
        anyhow::ensure!(!text.trim().is_empty(), "--vetted-file {} is empty, expected public keys", path.display());
        for line in text.split_whitespace() {
            invitees.push(Some(line.parse().with_context(|| format!("invalid line in {}", path.display()))?));
        }
    }
    let mut distinct_keys = std::collections::BTreeSet::new();
    for key in invitees.iter().flatten().filter(|key| !distinct_keys.insert(**key)) {
        eprintln!("Warning: {key} is listed more than once, and can use only one of its invitations.");
    }
    let open_count = if invitees.is_empty() && arguments.vetted_file.is_none() { arguments.count.get() } else { 0 };
    let mut last_token = None;
    for invitee in invitees.into_iter().chain(std::iter::repeat_n(None, open_count)) {
        let mut token =
            signer.issue_invitation(&genesis, invitee, contacts.clone(), generation, arguments.expires_in)?;
        token.anchor.clone_from(&anchor);
        writeln!(std::io::stdout(), "{token}")?;
        last_token = matches!(signer, InvitationSigner::Founders(_)).then_some(token);
    }
    if let Some(shortfall) = last_token.and_then(|token| token.verify_signatures(&genesis).err()) {
        eprintln!("Each invitation has {shortfall}. Pass them to another founder for `shapeshift sign`.");
    }
    Ok(())
}
