//! The advisory contents of an `AdmissionMessage::Introduction`. Earlier releases omit and ignore them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::context::{Context, Environment};
use crate::genesis::Contact;
use crate::identity::{PublicKey, Signature};
use crate::ledger::Ledger;
use crate::message::AdmissionMessage;

const ADDRESS_RECORD_DOMAIN: &str = "shapeshift address record v1";
const MAX_INTRODUCED_VOTER_COUNT: usize = 16;

/// What the sender's ledger says, and the addresses that it lacks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct IntroductionDetails {
    pub ledger_index: u64,
    pub protocol_version: u32,
    /// The stages that each vetter's operators can draw.
    pub vetter_stages: BTreeMap<PublicKey, BTreeSet<usize>>,
    pub address_records: Vec<AddressRecord>,
}

/// A member's signed addresses. Unlike a `Registration`, it needs no commit and fences no process.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AddressRecord {
    pub contact: Contact,
    /// Of two records of one member, that with the greater number is newer.
    pub sequence_number: u64,
    signature: Signature,
}

impl AddressRecord {
    /// Signs the present addresses of this node.
    pub(crate) fn new(environment: &Environment, ledger: &Ledger, sequence_number: u64) -> Self {
        let contact = Contact { public_key: environment.public_key, addresses: environment.addresses.clone() };
        let content = (ledger.get_run_id(), sequence_number, &contact.addresses);
        let signature = environment.signer.sign(ADDRESS_RECORD_DOMAIN, &content);
        Self { contact, sequence_number, signature }
    }

    pub(crate) fn verify_signature(&self, ledger: &Ledger) -> bool {
        let content = (ledger.get_run_id(), self.sequence_number, &self.contact.addresses);
        self.contact.public_key.verify(ADDRESS_RECORD_DOMAIN, &content, &self.signature)
    }
}

pub(crate) fn send_introduction(context: &mut Context, peer: PublicKey, address_records: Vec<AddressRecord>) {
    let ledger = context.ledger;
    let mut voters = ledger.get_voter_contacts();
    voters.truncate(MAX_INTRODUCED_VOTER_COUNT);
    let appointments = ledger.admission.vetters.keys().filter_map(|vetter| ledger.admission.get_appointment(*vetter));
    let details = Box::new(IntroductionDetails {
        ledger_index: ledger.index,
        protocol_version: ledger.get_protocol_version(),
        vetter_stages: appointments.map(|it| (it.vetter, it.stage_indices.clone())).collect(),
        address_records,
    });
    let message = AdmissionMessage::Introduction { genesis: ledger.genesis.clone(), voters, details };
    context.environment.send_public_message(peer, message);
}
