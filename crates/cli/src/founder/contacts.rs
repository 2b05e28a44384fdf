//! The members that a token names.

use std::path::Path;

use shapeshift_network::is_relay_url;
use shapeshift_protocol::Ledger;
use shapeshift_protocol::genesis::{Contact, Genesis};

use super::fetch_ledger;
use crate::target::read_newest_stopped_node;

/// Enough that one is likely to be up, and few enough that a token stays short.
const CONTACT_COUNT: usize = 4;

/// Returns the ledger of a running node in `directory`. Otherwise returns the stored ledger if there is one, and
/// warns if it `provides_contacts`.
pub fn load_ledger(directory: &Path, provides_contacts: bool) -> Option<Ledger> {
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

/// Returns `given_contacts` with the relays of the genesis, or else some voters of `ledger` or of the genesis.
pub fn choose_contacts(given_contacts: &[Contact], genesis: &Genesis, ledger: Option<&Ledger>) -> Vec<Contact> {
    let genesis_addresses = genesis.voters.iter().flat_map(|voter| &voter.addresses);
    let genesis_relays: Vec<_> = genesis_addresses.filter(|address| is_relay_url(address)).collect();
    if !given_contacts.is_empty() {
        let mut contacts = given_contacts.to_vec();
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
