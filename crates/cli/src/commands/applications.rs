//! `shapeshift applications`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use serde_json::json;
use shapeshift_node::{Application, ApplicationState, Decision, Neighbors, ReviewSession};
use shapeshift_protocol::Ledger;
use shapeshift_protocol::genesis::{Contact, Genesis};
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::ledger::admission::{ApplicationToken, InvitationTerms, InvitationToken};
use shapeshift_protocol::ledger::recovery::{format_generation_id, parse_generation_id};
use shapeshift_protocol::metering::format_unix_time;

use crate::founder::{
    DEFAULT_VALIDITY, FounderOptions, InvitationSigner, choose_contacts, compute_expiry_time, get_unix_time,
    load_ledger, read_key, read_lines,
};
use crate::progress::print_line;
use crate::runtime::block_on;

/// How far another founder's clock may be ahead, in seconds.
const MAX_CLOCK_SKEW: u64 = 3600;
const SECONDS_PER_DAY: u64 = 86_400;

/// The command connects to the run's voters, so it needs no node.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    founder: FounderOptions,
    /// A vetter's key, in place of a founder's.
    #[arg(long, value_name = "FILE", global = true, conflicts_with = "keys")]
    vetter_key: Option<PathBuf>,
    /// Also ask the contacts of this application token, in case they are no longer voters.
    #[arg(long, value_name = "TOKEN", global = true)]
    token: Option<ApplicationToken>,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the undecided applications, oldest first.
    List {
        /// Include the decided ones.
        #[arg(long)]
        all: bool,
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// Sign the applicants' vetted invitations. One vetter or a majority of founders must do so.
    Approve {
        /// Default: one a line from standard input.
        #[arg(value_name = "PUBLIC_KEY")]
        identities: Vec<String>,
        /// How long an applicant has to join.
        #[arg(long, value_name = "DURATION", default_value = DEFAULT_VALIDITY, value_parser = humantime::parse_duration)]
        expires_in: Duration,
        /// As for `invite`. [default: the present one with --data-dir, else 0]
        #[arg(long, value_name = "ID", value_parser = parse_generation_id)]
        generation: Option<u64>,
    },
    /// Reject applications, which frees their slots in the queue. One founder suffices, and `approve` undoes it.
    Reject {
        /// Default: one a line from standard input.
        #[arg(value_name = "PUBLIC_KEY")]
        identities: Vec<String>,
    },
}

fn read_identities(arguments: Vec<String>) -> anyhow::Result<BTreeSet<PublicKey>> {
    let parse_line = |line: &String| line.trim().parse().with_context(|| format!("invalid public key {line:?}"));
    read_lines(arguments, "public keys")?.iter().map(parse_line).collect()
}

/// Returns every member that a token for this run is likely to name.
fn list_contacts(genesis: &Genesis, ledger: Option<&Ledger>, token: Option<ApplicationToken>) -> Vec<Contact> {
    let voters = ledger.map(Ledger::get_voter_contacts).unwrap_or_default();
    let contacts = genesis.voters.iter().cloned().chain(token.into_iter().flat_map(|token| token.contacts));
    let genesis_addresses = Vec::from_iter(genesis.voters.iter().flat_map(|voter| &voter.addresses));
    // The command trusts its contacts' relays, so a voter must not be able to add its own.
    let remove_foreign_relays = |mut voter: Contact| {
        voter.addresses.retain(|it| !shapeshift_network::is_relay_url(it) || genesis_addresses.contains(&it));
        voter
    };
    let contacts = contacts.chain(voters.into_iter().map(remove_foreign_relays));
    let contacts = BTreeMap::from_iter(contacts.map(|contact| (contact.public_key, contact)));
    choose_contacts(&Vec::from_iter(contacts.into_values()), genesis, None)
}

fn list_marks(application: &Application) -> Vec<String> {
    let describe_neighbors = |(neighbors, kind): (Neighbors, &str)| match neighbors {
        Neighbors { same_address_count: count @ 1.., .. } => Some(format!("shares its address with {kind}: {count}")),
        Neighbors { same_subnet_count: count @ 1.., .. } => Some(format!("shares its subnet with {kind}: {count}")),
        _ => None,
    };
    let neighbors = [(application.members, "members"), (application.applicants, "applicants")];
    let relay_mark = application.address.is_none().then(|| "the relay hides its address".to_owned());
    neighbors.into_iter().filter_map(describe_neighbors).chain(relay_mark).collect()
}

fn print_applications(applications: &[Application], is_json: bool) {
    if is_json {
        let rows = applications.iter().map(|it| {
            let (applied_at, state) = (format_unix_time(it.applied_at), it.state.to_string());
            json!({
                "identity": it.identity, "name": it.name, "applied_at": applied_at, "address": it.address,
                "state": state, "members": it.members, "applicants": it.applicants,
            })
        });
        return print_line(&format!("{:#}", serde_json::Value::from_iter(rows)));
    }
    for application @ Application { identity, name, applied_at, address, state, .. } in applications {
        let address = address.map(|address| format!(" from {address}")).unwrap_or_default();
        print_line(&format!("{identity}  {name:?}, applied {}{address}: {state}", format_unix_time(*applied_at)));
        list_marks(application).iter().for_each(|mark| print_line(&format!("    ! {mark}")));
    }
    eprintln!("Applications: {}. Each applicant has written its own name.", applications.len());
}

/// Adds this founder's signature to the queue's invitation, or issues a new one if no founder has signed. Fails if the
/// signed one exceeds `validity` or names another `generation`, because a new one would discard its signatures.
fn sign_approval(
    signer: &InvitationSigner,
    genesis: &Genesis,
    application: &Application,
    (generation, validity): (u64, Duration),
) -> anyhow::Result<InvitationToken> {
    if let (InvitationSigner::Founders(founders), ApplicationState::PartlySigned { invitation, .. }) =
        (signer, &application.founder_state)
        && let Ok(mut token) = invitation.parse::<InvitationToken>()
        && let terms = token.get_terms()
        && let expected_terms = InvitationTerms::new(application.identity, true, terms.expires_at)
        && terms == (InvitationTerms { generation: terms.generation, ..expected_terms })
        && let Some(remaining_seconds) = terms.expires_at.checked_sub(get_unix_time())
        && token.verify_signatures(genesis).is_err_and(|error| error.valid_count > 0)
    {
        ensure!(
            terms.generation == generation
                && terms.expires_at <= compute_expiry_time(validity).saturating_add(MAX_CLOCK_SKEW),
            "a founder has approved {} with an invitation that expires at {}; nothing was signed. To add your signature, \
             pass --expires-in {}d --generation {}",
            application.identity,
            format_unix_time(terms.expires_at),
            remaining_seconds.div_ceil(SECONDS_PER_DAY),
            format_generation_id(terms.generation)
        );
        return founders.sign_invitation(genesis, &mut token).map(|()| token);
    }
    signer.issue_invitation(genesis, Some(application.identity), Vec::new(), generation, validity)
}

async fn run_action(
    session: &mut ReviewSession,
    action: Action,
    (genesis, ledger): (&Genesis, Option<&Ledger>),
    signer: &InvitationSigner,
) -> anyhow::Result<()> {
    let decisions = match action {
        Action::List { all, json } => {
            let mut applications = session.list_applications().await?;
            applications.retain(|application| all || application.state.is_undecided());
            print_applications(&applications, json);
            return Ok(());
        }
        Action::Reject { identities } => {
            read_identities(identities)?.into_iter().map(|it| (it, Decision::Reject)).collect()
        }
        Action::Approve { identities, expires_in, generation } => {
            let (identities, applications) = (read_identities(identities)?, session.list_applications().await?);
            let generation = generation.or(ledger.map(Ledger::get_generation_id)).unwrap_or(0);
            let create_decision = |identity: PublicKey| {
                let application = applications.iter().find(|application| application.identity == identity);
                let application =
                    application.with_context(|| format!("{identity} has not applied; nothing was signed"))?;
                let token = sign_approval(signer, genesis, application, (generation, expires_in))?;
                Ok((identity, Decision::Approve(token.to_string())))
            };
            identities.into_iter().map(create_decision).collect::<anyhow::Result<Vec<_>>>()?
        }
    };
    let failures = session.send_decisions(&decisions).await?;
    let mut applications = session.list_applications().await?;
    applications.retain(|application| decisions.iter().any(|(identity, _)| *identity == application.identity));
    print_applications(&applications, false);
    let reasons =
        Vec::from_iter(failures.iter().map(|(identity, reason)| format!("cannot decide on {identity}: {reason}")));
    ensure!(reasons.is_empty(), "{}", reasons.join("\nerror: "));
    Ok(())
}

pub fn run_command(Arguments { founder, vetter_key, token, action }: Arguments) -> anyhow::Result<()> {
    let (genesis, key, signer) = match &vetter_key {
        Some(path) => (founder.load_genesis()?, read_key(path)?, InvitationSigner::Vetter(read_key(path)?)),
        None => {
            let (genesis, founders) = founder.load()?;
            let key = founders.get_first_key(&genesis)?.clone();
            (genesis, key, InvitationSigner::Founders(founders))
        }
    };
    ensure!(token.as_ref().is_none_or(|token| token.run_id == genesis.get_run_id()), "--token is for another run");
    let ledger = founder.data_dir.as_deref().and_then(|directory| load_ledger(directory, false));
    let contacts = list_contacts(&genesis, ledger.as_ref(), token);
    block_on(async {
        let mut session = ReviewSession::connect(genesis.get_run_id(), contacts, &key).await?;
        let result = run_action(&mut session, action, (&genesis, ledger.as_ref()), &signer).await;
        session.close().await;
        result
    })
}
