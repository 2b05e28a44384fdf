//! Chooses the addresses at which the transport dials each peer.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::admission::AddressRecord;
use crate::context::Context;
use crate::genesis::Contact;
use crate::identity::PublicKey;
use crate::ledger::admission::AdmissionStatus;
use crate::ledger::{Ledger, Member, MemberId};
use crate::message::AdmissionMessage;

/// The ledger keeps every identity that the run has had, whereas the transport's peer table is bounded.
const MAX_ABSENT_MEMBER_COUNT: usize = 4096;
const MAX_FORWARDED_RECORD_COUNT: usize = 128;

#[derive(Clone, Copy, PartialEq)]
struct MemberState {
    member_id: MemberId,
    registration_count: u64,
    is_present: bool,
}

#[derive(Default)]
pub(super) struct AddressBook {
    /// The state of the present, announced and newest members at the last ledger change, in ascending order.
    member_states: Vec<MemberState>,
    /// The members whose addresses the transport has, in ascending order.
    announced_members: Vec<MemberId>,
    /// The newest record of each member that has not registered since.
    records: BTreeMap<PublicKey, AddressRecord>,
    /// Addresses from outside the ledger, which may be older or newer than the ledger's.
    fallback_addresses: BTreeMap<PublicKey, Vec<String>>,
}

fn get_member_state(ledger: &Ledger, member_id: MemberId, member: &Member) -> MemberState {
    let status = ledger.admission.get_status(member_id);
    let is_admitted = matches!(status, Some(AdmissionStatus::Active | AdmissionStatus::Waiting));
    let is_present = is_admitted || ledger.replicas[member.stage_index].contains(&member_id);
    MemberState { member_id, registration_count: member.registration_count, is_present }
}

impl AddressBook {
    /// Forgets what was announced, because another history may give a member ID to another identity.
    pub fn clear(&mut self) {
        self.member_states.clear();
        self.announced_members.clear();
    }

    /// Announces the members that are new, have returned or have registered again, and withdraws those that have been
    /// absent for longest.
    pub fn handle_ledger_change(&mut self, context: &mut Context) {
        let ledger = context.ledger;
        let newest_count = if self.member_states.is_empty() { usize::MAX } else { MAX_ABSENT_MEMBER_COUNT };
        let newest_members = ledger.members.iter().rev().take(newest_count);
        let mut states = Vec::from_iter(newest_members.map(|(id, member)| get_member_state(ledger, *id, member)));
        if let Some(oldest_id) =
            states.last().map(|state| state.member_id).filter(|_| states.len() < ledger.members.len())
        {
            let present_ids =
                ledger.admission.records.list_present_ids().chain(ledger.replicas.iter().flatten().copied());
            let mut older_ids = Vec::from_iter(present_ids.chain(self.announced_members.iter().copied()));
            older_ids.retain(|member_id| *member_id < oldest_id);
            older_ids.sort();
            older_ids.dedup();
            let older_members = older_ids.iter().rev().filter_map(|id| ledger.members.get_key_value(id));
            states.extend(older_members.map(|(id, member)| get_member_state(ledger, *id, member)));
        }
        states.reverse();
        if states == self.member_states {
            return;
        }
        let previous_states = std::mem::replace(&mut self.member_states, states);
        let [mut member_ids, mut absent_ids] = [true, false].map(|is_present| {
            Vec::from_iter(self.member_states.iter().filter(|it| it.is_present == is_present).map(|it| it.member_id))
        });
        // The coordinator keeps contacting the first voters.
        let first_voters = ledger.genesis.get_voter_keys();
        absent_ids.sort_by_cached_key(|id| {
            let member = &ledger.members[id];
            Reverse((first_voters.contains(&member.public_key), member.incarnation_index, *id))
        });
        member_ids.extend(absent_ids.into_iter().take(MAX_ABSENT_MEMBER_COUNT));
        member_ids.sort();
        let previous_ids = std::mem::replace(&mut self.announced_members, member_ids);
        let withdrawn_ids = previous_ids.iter().filter(|id| self.announced_members.binary_search(id).is_err());
        for member in withdrawn_ids.filter_map(|id| ledger.members.get(id)) {
            self.records.remove(&member.public_key);
            context.environment.outbox.set_addresses(member.public_key, Vec::new());
        }
        for &MemberState { member_id, registration_count, .. } in &self.member_states {
            let previous_index = previous_states.binary_search_by_key(&member_id, |state| state.member_id);
            let is_known = previous_index.is_ok_and(|it| previous_states[it].registration_count == registration_count)
                && previous_ids.binary_search(&member_id).is_ok();
            if is_known || self.announced_members.binary_search(&member_id).is_err() {
                continue;
            }
            let public_key = ledger.members[&member_id].public_key;
            self.records.remove(&public_key);
            self.announce_peer(context, public_key);
            // A connection to the member's previous process loses its next message, which should not be a tensor.
            if registration_count > 1 && context.get_link(member_id).is_some() {
                context.send(member_id, AdmissionMessage::CertificateRequest.into());
            }
        }
    }

    /// Every source adds to the ledger's addresses, so that an outdated or replayed one cannot hide a peer.
    fn announce_peer(&self, context: &mut Context, peer: PublicKey) {
        let ledger = context.ledger;
        let recorded = ledger.find_member_id(&peer).and_then(|member_id| ledger.get_contact(member_id));
        let mut contact = Contact { public_key: peer, addresses: Vec::new() };
        contact.add_addresses(self.records.get(&peer).into_iter().flat_map(|record| &record.contact.addresses));
        contact.add_addresses(recorded.iter().flat_map(|recorded| &recorded.addresses));
        contact.add_addresses(self.fallback_addresses.get(&peer).into_iter().flatten());
        context.environment.outbox.set_addresses(peer, contact.addresses);
    }

    pub fn set_fallback_contacts(&mut self, context: &mut Context, contacts: &[Contact]) {
        let previous_peers = std::mem::take(&mut self.fallback_addresses).into_keys();
        for Contact { public_key, addresses } in contacts {
            self.fallback_addresses.entry(*public_key).or_default().extend_from_slice(addresses);
        }
        for peer in previous_peers.chain(self.fallback_addresses.keys().copied()) {
            self.announce_peer(context, peer);
        }
    }

    /// Keeps the authentic `records` that are newer than the known ones.
    pub fn insert_records(&mut self, context: &mut Context, records: Vec<AddressRecord>) {
        let ledger = context.ledger;
        for record in records.into_iter().take(MAX_FORWARDED_RECORD_COUNT + 1) {
            let peer = record.contact.public_key;
            if self.records.get(&peer).is_none_or(|known| known.sequence_number < record.sequence_number)
                && ledger.find_member_id(&peer).is_some_and(|id| self.announced_members.binary_search(&id).is_ok())
                && record.contact.has_bounded_addresses()
                && record.verify_signature(ledger)
            {
                self.records.insert(peer, record);
                self.announce_peer(context, peer);
            }
        }
    }

    /// Returns the records of stage 0 and then of the other validators, which must reach each other before an address can
    /// commit, and this node's own record if the ledger has other addresses.
    pub fn list_records(&mut self, context: &Context) -> Vec<AddressRecord> {
        let (ledger, environment) = (context.ledger, &*context.environment);
        let own_record = self.records.get(&environment.public_key);
        let known_addresses =
            own_record.map_or(&ledger.members[&context.member_id].addresses, |record| &record.contact.addresses);
        if *known_addresses != environment.addresses {
            // An earlier process may have signed a record with a clock that was ahead.
            let minimum_number = own_record.map_or(0, |record| record.sequence_number.saturating_add(1));
            let sequence_number = minimum_number.max(environment.get_unix_time().as_millis() as u64);
            self.records.insert(environment.public_key, AddressRecord::new(environment, ledger, sequence_number));
        }
        let mut forwarded = Vec::from_iter(self.records.values().filter_map(|record| {
            let member_id = ledger.find_member_id(&record.contact.public_key).filter(|id| *id != context.member_id)?;
            let stage_index = ledger.get_member_stage(member_id)?;
            (stage_index == 0 || ledger.is_validator(member_id)).then_some((stage_index, record))
        }));
        forwarded.sort_by_key(|(stage_index, _)| *stage_index);
        let forwarded = forwarded.into_iter().map(|(_, record)| record).take(MAX_FORWARDED_RECORD_COUNT);
        self.records.get(&environment.public_key).into_iter().chain(forwarded).cloned().collect()
    }
}
