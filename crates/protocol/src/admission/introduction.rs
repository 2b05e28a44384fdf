//! Sends introductions, and signs and verifies their address records.

use crate::context::{Context, Environment};
use crate::genesis::Contact;
use crate::identity::PublicKey;
use crate::introduction::{AddressRecord, IntroductionDetails};
use crate::ledger::Ledger;
use crate::message::AdmissionMessage;

const ADDRESS_RECORD_DOMAIN: &str = "shapeshift address record v1";
const MAX_INTRODUCED_VOTER_COUNT: usize = 16;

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
        ledger_bytes: context.environment.ledger_log.snapshot_bytes,
        vetter_stages: appointments.map(|it| (it.vetter, it.stage_indices.clone())).collect(),
        address_records,
    });
    let message = AdmissionMessage::Introduction { genesis: ledger.genesis.clone(), voters, details };
    context.environment.send_public_message(peer, message);
}
