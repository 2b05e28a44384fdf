//! Copies a gateway's uncommitted charges to other operators, who propose them if the gateway does not.
//!
//! The gateway signs a charge only after the delivery, and the ledger settles each reservation once. A recipient can
//! therefore neither raise a charge nor repeat it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use super::lease::PROPOSAL_RETRY_INTERVAL;
use super::request::{Request, list_charged_requests};
use super::send_message;
use super::stored_charges::sign_charges;
use crate::context::Context;
use crate::encoding::decode_versioned;
use crate::io::StoredContents;
use crate::ledger::serving::FinalCharges;
use crate::ledger::{Command, MemberId};
use crate::message::ServingMessage;
use crate::stored_records::{CHECKED_AT_START, RecordError};

const PEER_CHARGE_LOG_NAME: &str = "peer-charges.log";
/// Bounds the signatures that a node and the coordinator verify in one `PROPOSAL_RETRY_INTERVAL`.
const MAX_PROPOSED_PART_COUNT: usize = 128;

/// The gateway's side.
#[derive(Default)]
pub(super) struct ChargeSender {
    /// When each uncommitted charge was first sent, by request ID.
    send_times: BTreeMap<u64, Instant>,
    retry_time: Option<Instant>,
}

impl ChargeSender {
    /// Sends each new charge to the first and last stage of its routes, which have just been reachable. Delayed charges
    /// are repeated, also to all of stage 0.
    pub fn send_charges(&mut self, context: &mut Context, requests: &BTreeMap<u64, Request>) {
        let Context { ledger, member_id, incarnation, now, .. } = *context;
        self.send_times.retain(|request_id, _| requests.contains_key(request_id));
        let is_due = |time: &Instant| now - *time >= PROPOSAL_RETRY_INTERVAL;
        let is_retry = self.retry_time.iter().all(is_due) && self.send_times.values().any(is_due);
        let unsent = list_charged_requests(requests).filter(|(id, _)| is_retry || !self.send_times.contains_key(id));
        let charges = Vec::from_iter(unsent.filter_map(|(request_id, request)| request.create_charge(*request_id)));
        if charges.is_empty() {
            return;
        }
        self.retry_time = self.retry_time.max(is_retry.then_some(now));
        for charge in &charges {
            self.send_times.entry(charge.request_id).or_insert(now);
        }
        let has_other_operator = |id: &MemberId| ledger.get_operator(*id) != ledger.get_operator(member_id);
        let connected_stages = [Some(0), Some(ledger.get_stage_count() - 1)];
        let mut recipients = BTreeSet::from_iter(charges.iter().flat_map(|charge| &charge.route).copied());
        recipients.retain(|id| connected_stages.contains(&ledger.get_member_stage(*id)) && has_other_operator(id));
        if is_retry || !recipients.iter().any(|id| ledger.get_member_stage(*id) == Some(0)) {
            recipients.extend(ledger.replicas[0].iter().filter(|id| **id != member_id));
        }
        let charges = charges.iter().map(|charge| (incarnation, charge));
        for part in sign_charges(ledger, context.environment, member_id, charges) {
            for recipient in &recipients {
                send_message(context, *recipient, ServingMessage::Charges(Box::new(part.clone())));
            }
        }
    }
}

struct HeldPart {
    charges: FinalCharges,
    /// `None` once the part is overdue. It is then stored and proposed.
    arrival_time: Option<Instant>,
}

/// The recipient's side: the charges of other gateways that are not known to be settled.
#[derive(Default)]
pub(super) struct PeerCharges {
    parts: Vec<HeldPart>,
    proposal_time: Option<Instant>,
}

pub(crate) fn read_peer_charges(contents: &StoredContents) -> Result<Vec<FinalCharges>, RecordError> {
    Ok(contents.decode_records(PEER_CHARGE_LOG_NAME, decode_versioned::<Vec<FinalCharges>>)?.concat())
}

impl PeerCharges {
    pub fn new(contents: &StoredContents) -> Self {
        let parts = read_peer_charges(contents).expect(CHECKED_AT_START).into_iter();
        Self { parts: parts.map(|charges| HeldPart { charges, arrival_time: None }).collect(), proposal_time: None }
    }

    /// Keeps `charges` in place of the parts that it includes. A repetition changes nothing.
    pub fn add_charges(&mut self, context: &Context, charges: FinalCharges) {
        let list_keys = |part: &FinalCharges| {
            Vec::from_iter(part.settlements.iter().map(|charge| (part.gateway, part.incarnation, charge.request_id)))
        };
        let new_keys = BTreeSet::from_iter(list_keys(&charges));
        let held_parts = self.parts.iter().map(|part| &part.charges).filter(|part| part.gateway == charges.gateway);
        let held_keys = Vec::from_iter(held_parts.flat_map(list_keys));
        // A lease has up to twice `max_request_count` reservations, and parts can overlap.
        if held_keys.len() < 4 * context.ledger.get_config().serving.max_request_count
            && !new_keys.is_subset(&BTreeSet::from_iter(held_keys))
        {
            self.parts.retain(|part| !list_keys(&part.charges).iter().all(|key| new_keys.contains(key)));
            self.parts.push(HeldPart { charges, arrival_time: Some(context.now) });
        }
    }

    /// Drops the settled parts, and stores and proposes those that their gateways have not committed in time.
    pub fn handle_tick(&mut self, context: &mut Context) {
        let Context { ledger, now, .. } = *context;
        self.parts.retain(|part| ledger.index < part.charges.ledger_index || part.charges.is_pending(ledger));
        let is_due = |time: Instant| now - time >= PROPOSAL_RETRY_INTERVAL;
        if self.parts.iter_mut().filter_map(|part| part.arrival_time.take_if(|time| is_due(*time))).count() > 0 {
            let parts = Vec::from_iter(self.parts.iter().map(|part| &part.charges));
            context.environment.store_record(PEER_CHARGE_LOG_NAME, &parts);
        }
        if !self.proposal_time.is_none_or(is_due) {
            return;
        }
        let is_ready = |part: &mut HeldPart| part.arrival_time.is_none() && part.charges.ledger_index <= ledger.index;
        for part in Vec::from_iter(self.parts.extract_if(.., is_ready).take(MAX_PROPOSED_PART_COUNT)) {
            self.proposal_time = Some(now);
            if part.charges.is_valid(ledger) {
                context.propose(Command::SettleFinalCharges(part.charges.clone()));
                self.parts.push(part);
            }
        }
    }
}
