//! One member's bounded queue of applications.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use serde::{Deserialize, Serialize};
use shapeshift_protocol::Ledger;
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::ledger::admission::{ApplicationToken, InvitationError, InvitationToken, QuorumError};

use super::token_check::check_admission;
use super::{
    Application, ApplicationState, CONCURRENT_APPROVAL_ERROR, Decision, Neighbors, Reply, validate_applicant_name,
};

pub(super) const FORMAT_VERSION: u32 = 1;
/// The limits on undecided applications: in all, from one subnet, and of those whose address a relay hides.
const MAX_UNDECIDED_COUNT: usize = 1024;
const MAX_SUBNET_COUNT: usize = 16;
const MAX_RELAYED_COUNT: usize = 256;
/// Beyond this, the oldest decided entry is dropped.
const MAX_ENTRY_COUNT: usize = 2048;
const MAX_INVITATION_BYTES: usize = 4096;
const SECONDS_PER_DAY: u64 = 86_400;
/// An undecided application is dropped once its node has not asked for this many days.
const MAX_SILENT_DAYS: u64 = 14;

/// The contents of `applications.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Queue {
    pub format_version: u32,
    entries: BTreeMap<PublicKey, Entry>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Entry {
    /// The first one, so that it cannot change between a review and the approval.
    name: String,
    applied_at: u64,
    /// In days since the Unix epoch, so that a poll rarely changes the file.
    last_poll_day: u64,
    address: Option<IpAddr>,
    /// The founders' one. Files of release 0.5.0 may have a vetter's here.
    invitation: Option<String>,
    /// It lapses once other applicants have used the vetter's quota, so it does not replace the founders' signatures.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    vetter_invitation: Option<String>,
    /// Whether the applicant has no further decision to wait for. An invitation that has lapsed clears it at the next poll.
    is_decided: bool,
}

/// Keeps `ipv4_bits` or `ipv6_bits` leading bits.
fn mask_address(address: IpAddr, (ipv4_bits, ipv6_bits): (u32, u32)) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V4(ip) => Ipv4Addr::from_bits(ip.to_bits() & u32::MAX << (32 - ipv4_bits)).into(),
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() & u128::MAX << (128 - ipv6_bits)).into(),
    }
}

const HOST_BITS: (u32, u32) = (32, 64);
const SUBNET_BITS: (u32, u32) = (24, 48);

/// The identities behind each address and each subnet.
#[derive(Default)]
struct AddressIndex(BTreeMap<((u32, u32), IpAddr), BTreeSet<PublicKey>>);

impl AddressIndex {
    fn insert_address(&mut self, identity: PublicKey, address: IpAddr) {
        for bits in [HOST_BITS, SUBNET_BITS] {
            self.0.entry((bits, mask_address(address, bits))).or_default().insert(identity);
        }
    }

    fn count_neighbors(&self, identity: PublicKey, address: Option<IpAddr>) -> Neighbors {
        let [same_address_count, same_subnet_count] = [HOST_BITS, SUBNET_BITS].map(|bits| {
            let identities = address.and_then(|address| self.0.get(&(bits, mask_address(address, bits))));
            identities.map_or(0, |identities| identities.len() - usize::from(identities.contains(&identity)))
        });
        Neighbors { same_address_count, same_subnet_count }
    }
}

/// Returns the state that `text` gives the application of `identity`, or why it can never admit that identity.
pub(super) fn check_invitation(
    ledger: &Ledger,
    identity: PublicKey,
    text: &str,
    now: u64,
) -> Result<ApplicationState, String> {
    let token = text.parse::<InvitationToken>().map_err(|error| error.to_string())?;
    let (terms, invitation) = (token.get_terms(), text.to_owned());
    if terms.key != identity || !terms.is_vetted || text.len() > MAX_INVITATION_BYTES {
        return Err(format!("the token is not a vetted invitation for {identity}"));
    }
    let redemption = token.redeem(identity).map_err(|error| error.to_string())?;
    if ledger.find_member_id(&identity).is_some_and(|id| ledger.admission.get_invitation(id) == Some(terms)) {
        return Ok(ApplicationState::Joined { invitation });
    }
    match check_admission(ledger, identity, &redemption, now)
        .and_then(|()| ledger.verify_redemption(identity, &redemption))
    {
        Ok(()) => Ok(ApplicationState::Approved { invitation }),
        Err(InvitationError::MissingSignatures(QuorumError { valid_count: signature_count @ 1.., required_count })) => {
            Ok(ApplicationState::PartlySigned { signature_count, required_count, invitation })
        }
        Err(error) => Err(error.to_string()),
    }
}

impl Entry {
    fn has_invitation(&self) -> bool {
        self.invitation.is_some() || self.vetter_invitation.is_some()
    }

    fn get_founder_state(&self, ledger: &Ledger, identity: PublicKey, now: u64) -> ApplicationState {
        match &self.invitation {
            Some(text) => check_invitation(ledger, identity, text, now).unwrap_or(ApplicationState::Pending),
            None if self.is_decided && !self.has_invitation() => ApplicationState::Rejected,
            None => ApplicationState::Pending,
        }
    }

    /// The founders' approval is preferred, because it uses no quota.
    fn get_state(&self, ledger: &Ledger, identity: PublicKey, now: u64) -> ApplicationState {
        let founder_state = self.get_founder_state(ledger, identity, now);
        match self.vetter_invitation.as_ref().map(|text| check_invitation(ledger, identity, text, now)) {
            Some(Ok(state @ ApplicationState::Joined { .. })) => state,
            Some(Ok(state @ ApplicationState::Approved { .. })) if founder_state.is_undecided() => state,
            _ => founder_state,
        }
    }
}

impl Default for Queue {
    fn default() -> Self {
        Self { format_version: FORMAT_VERSION, entries: BTreeMap::new() }
    }
}

impl Queue {
    pub fn remove_silent_entries(&mut self, now: u64) {
        self.entries
            .retain(|_, entry| entry.is_decided || entry.last_poll_day + MAX_SILENT_DAYS >= now / SECONDS_PER_DAY);
    }

    /// Counts the undecided applications from the subnet of `address`, or with `None`, through the relay.
    fn count_undecided_neighbors(&self, address: Option<IpAddr>) -> usize {
        let get_subnet = |address: Option<IpAddr>| address.map(|address| mask_address(address, SUBNET_BITS));
        self.entries.values().filter(|it| !it.is_decided && get_subnet(it.address) == get_subnet(address)).count()
    }

    /// Returns why a further application from `address` must wait.
    fn describe_missing_capacity(&self, address: Option<IpAddr>) -> Option<String> {
        let neighbor_count = self.count_undecided_neighbors(address);
        let undecided_entries = self.entries.values().filter(|entry| !entry.is_decided);
        let (limit, source) = match address {
            _ if undecided_entries.count() >= MAX_UNDECIDED_COUNT => (MAX_UNDECIDED_COUNT, "in all"),
            Some(_) if neighbor_count >= MAX_SUBNET_COUNT => (MAX_SUBNET_COUNT, "from this subnet"),
            None if neighbor_count >= MAX_RELAYED_COUNT => (MAX_RELAYED_COUNT, "through the relay"),
            _ => return None,
        };
        Some(format!("the queue has its limit of {limit} undecided applications {source}"))
    }

    /// An existing application outlasts the expiry and the revocation of its token.
    pub fn handle_application(
        &mut self,
        ledger: &Ledger,
        (identity, address): (PublicKey, Option<IpAddr>),
        token: &str,
        name: String,
        now: u64,
    ) -> Reply {
        // The first packets of a NAT traversal pass through the relay, which must not lift the limit of a subnet.
        let lacks_address = |entry: &Entry| entry.address.is_none() && !entry.has_invitation() && !entry.is_decided;
        if address.is_some()
            && self.entries.get(&identity).is_some_and(lacks_address)
            && self.count_undecided_neighbors(address) >= MAX_SUBNET_COUNT
        {
            self.entries.remove(&identity);
        }
        if let Some(entry) = self.entries.get_mut(&identity) {
            let state = entry.get_state(ledger, identity, now);
            // A later address must not remove a mark.
            (entry.last_poll_day, entry.address) = (now / SECONDS_PER_DAY, entry.address.or(address));
            entry.is_decided = !state.is_undecided();
            return Reply::Application(state);
        }
        let check_request = || {
            validate_applicant_name(&name)?;
            let token = token.parse::<ApplicationToken>().map_err(|error| error.to_string())?;
            token.check_validity(ledger, now).map_err(|error| error.to_string())
        };
        if let Err(reason) = check_request() {
            return Reply::Refused(reason);
        }
        if let Some(reason) = self.describe_missing_capacity(address) {
            return Reply::Deferred(reason);
        }
        if self.entries.len() >= MAX_ENTRY_COUNT {
            let decided_entries = self.entries.iter().filter(|(_, entry)| entry.is_decided);
            let oldest = decided_entries.min_by_key(|(_, entry)| (entry.has_invitation(), entry.applied_at));
            oldest.map(|(identity, _)| *identity).map(|identity| self.entries.remove(&identity));
        }
        let last_poll_day = now / SECONDS_PER_DAY;
        let (invitation, vetter_invitation) = (None, None);
        let entry =
            Entry { name, applied_at: now, last_poll_day, address, invitation, vetter_invitation, is_decided: false };
        self.entries.insert(identity, entry);
        Reply::Application(ApplicationState::Pending)
    }

    /// Only a founder rejects an application, or approves a rejected one.
    pub fn apply_decision(
        &mut self,
        ledger: &Ledger,
        (identity, decision): (PublicKey, Decision),
        is_founder: bool,
        now: u64,
    ) -> Result<(), String> {
        let entry = self.entries.get_mut(&identity).ok_or("it has not applied")?;
        match (decision, entry.get_state(ledger, identity, now)) {
            (Decision::Reject, _) | (_, ApplicationState::Rejected) if !is_founder => {
                Err("only a founder rejects an application, or approves a rejected one".into())
            }
            (Decision::Reject, ApplicationState::Approved { .. }) => {
                Err("it is approved, and may have its invitation; use `propose revoke`".into())
            }
            (Decision::Reject, ApplicationState::Joined { .. }) => Err("it has joined; use `propose remove`".into()),
            (Decision::Reject, _) => {
                (entry.invitation, entry.vetter_invitation, entry.is_decided) = (None, None, true);
                Ok(())
            }
            (Decision::Approve(_), ApplicationState::Joined { .. }) => Ok(()),
            (Decision::Approve(_), ApplicationState::Approved { .. }) if !is_founder => Ok(()),
            (Decision::Approve(text), _) if !is_founder => {
                let state = check_invitation(ledger, identity, &text, now)?;
                (entry.is_decided, entry.vetter_invitation) = (!state.is_undecided(), Some(text));
                Ok(())
            }
            (Decision::Approve(text), previous_state) => {
                let stored_state = entry.get_founder_state(ledger, identity, now);
                if matches!(stored_state, ApplicationState::Approved { .. }) {
                    return Ok(());
                }
                let state = check_invitation(ledger, identity, &text, now)?;
                if let ApplicationState::PartlySigned { signature_count: stored_count, .. } = stored_state
                    && matches!(state, ApplicationState::PartlySigned { signature_count, .. } if signature_count <= stored_count)
                    && state != stored_state
                {
                    return Err(CONCURRENT_APPROVAL_ERROR.into());
                }
                let is_decided = !state.is_undecided() || matches!(previous_state, ApplicationState::Approved { .. });
                (entry.is_decided, entry.invitation) = (is_decided, Some(text));
                Ok(())
            }
        }
    }

    pub fn list_applications(&self, ledger: &Ledger, now: u64) -> Vec<Application> {
        let (mut members, mut applicants) = (AddressIndex::default(), AddressIndex::default());
        for contact in ledger.members.keys().filter_map(|member_id| ledger.get_contact(*member_id)) {
            let parse_address = |text: &String| text.rsplit("://").next()?.parse::<SocketAddr>().ok();
            let addresses = contact.addresses.iter().filter(|text| !shapeshift_network::is_relay_url(text));
            addresses.filter_map(parse_address).for_each(|it| members.insert_address(contact.public_key, it.ip()));
        }
        // A member chooses its published addresses, but not the one from which it has applied.
        for (identity, entry) in &self.entries {
            let index = if ledger.find_member_id(identity).is_some() { &mut members } else { &mut applicants };
            entry.address.into_iter().for_each(|address| index.insert_address(*identity, address));
        }
        let describe_entry = |(&identity, entry): (&PublicKey, &Entry)| Application {
            identity,
            name: entry.name.clone(),
            applied_at: entry.applied_at,
            address: entry.address,
            state: entry.get_state(ledger, identity, now),
            founder_state: entry.get_founder_state(ledger, identity, now),
            members: members.count_neighbors(identity, entry.address),
            applicants: applicants.count_neighbors(identity, entry.address),
        };
        self.entries.iter().map(describe_entry).collect()
    }
}

#[cfg(test)]
mod tests {
    use shapeshift_protocol::genesis::Contact;
    use shapeshift_protocol::{Genesis, GenesisContents, SecretKey};

    use super::*;

    const NOW: u64 = 100 * SECONDS_PER_DAY;

    struct Fixture {
        ledger: Ledger,
        founders: [SecretKey; 3],
        token: String,
        queue: Queue,
    }

    fn create_identity(index: usize) -> PublicKey {
        PublicKey(std::array::from_fn(|byte_index| index.to_le_bytes()[byte_index % 8]))
    }

    impl Fixture {
        fn new() -> Self {
            let founders = [1, 2, 3].map(|byte| SecretKey::from_bytes([byte; 32]));
            let (config, dataset_digest, nonce) = Default::default();
            let voters = vec![Contact { public_key: founders[0].get_public_key(), addresses: Vec::new() }];
            let public_keys = founders.iter().map(SecretKey::get_public_key).collect();
            let genesis =
                Genesis::new(GenesisContents { config, founders: public_keys, voters, dataset_digest, nonce });
            let token = ApplicationToken::new(&genesis, &founders[0], Vec::new(), [7; 32], 2 * NOW).unwrap();
            Self { ledger: Ledger::new(genesis.into()), founders, token: token.to_string(), queue: Queue::default() }
        }

        fn send_application(&mut self, index: usize, address: Option<IpAddr>, now: u64) -> String {
            let applicant = (create_identity(index), address);
            format!("{:?}", self.queue.handle_application(&self.ledger, applicant, &self.token, "name".into(), now))
        }

        fn decide(&mut self, index: usize, decision: Decision) -> Result<(), String> {
            self.queue.apply_decision(&self.ledger, (create_identity(index), decision), true, NOW)
        }

        fn create_approval(&self, index: usize, signature_count: usize) -> Decision {
            let mut token = InvitationToken::new_vetted(&self.ledger.genesis, create_identity(index), NOW + 10);
            self.founders[..signature_count].iter().for_each(|key| token.sign(&self.ledger.genesis, key).unwrap());
            Decision::Approve(token.to_string())
        }
    }

    #[test]
    fn queue_is_bounded_by_subnet_by_relay_and_in_all() {
        let mut fixture = Fixture::new();
        let mut indices = 0..;
        let mut send_applications = |fixture: &mut Fixture, count, get_address: fn(usize) -> Option<IpAddr>| {
            let replies = indices.by_ref().take(count).map(|it| fixture.send_application(it, get_address(it), NOW));
            replies.filter(|reply| reply.contains("Pending")).count()
        };
        let get_subnet_address = |index: usize| Some(IpAddr::from([0x2001, 0xdb8, index as u16, 0, 0, 0, 0, 1]));
        assert_eq!(send_applications(&mut fixture, 20, |index| Some([192, 0, 2, index as u8].into())), 16);
        assert_eq!(send_applications(&mut fixture, 300, |_| None), 256);
        assert_eq!(send_applications(&mut fixture, 800, get_subnet_address), 1024 - 256 - 16);
        assert!(fixture.send_application(20, Some([192, 0, 2, 99].into()), NOW).contains("Deferred"));
        for _ in 0..2 {
            for identity in Vec::from_iter(fixture.queue.entries.keys().copied()) {
                fixture.queue.apply_decision(&fixture.ledger, (identity, Decision::Reject), true, NOW).unwrap();
            }
            assert_eq!(send_applications(&mut fixture, 1024, get_subnet_address), 1024);
        }
        assert_eq!(fixture.queue.entries.len(), MAX_ENTRY_COUNT);
        fixture.queue.remove_silent_entries(NOW + (MAX_SILENT_DAYS + 1) * SECONDS_PER_DAY);
        assert!(fixture.queue.entries.values().all(|entry| entry.is_decided));
    }

    #[test]
    #[should_panic(expected = "known issue: 64 subnets fill the queue of applications")]
    fn known_issue_flood_from_64_subnets_defers_no_applicant_of_another_subnet() {
        let mut fixture = Fixture::new();
        for index in 0..64 * MAX_SUBNET_COUNT {
            fixture.send_application(index, Some([198, 18, (index % 64) as u8, (index / 64) as u8].into()), NOW);
        }
        let reply = fixture.send_application(usize::MAX, Some([192, 0, 2, 1].into()), NOW);
        assert!(reply.contains("Pending"), "known issue: 64 subnets fill the queue of applications: {reply}");
    }

    #[test]
    fn concurrent_approval_does_not_replace_a_signature() {
        let mut fixture = Fixture::new();
        fixture.send_application(1, None, NOW);
        // A repeated request succeeds.
        (0..2).for_each(|_| fixture.decide(1, fixture.create_approval(1, 1)).unwrap());
        let stored_queue = fixture.queue.clone();
        for expires_at in [NOW + 10, NOW + 11] {
            let mut token = InvitationToken::new_vetted(&fixture.ledger.genesis, create_identity(1), expires_at);
            token.sign(&fixture.ledger.genesis, &fixture.founders[1]).unwrap();
            assert_eq!(fixture.decide(1, Decision::Approve(token.to_string())), Err(CONCURRENT_APPROVAL_ERROR.into()));
        }
        assert_eq!(fixture.queue, stored_queue);
    }

    #[test]
    fn approval_needs_a_majority_for_that_identity_and_lapses_with_its_invitation() {
        let mut fixture = Fixture::new();
        assert!(fixture.send_application(1, None, 2 * NOW + 1).contains("expired"));
        fixture.send_application(1, None, NOW);
        assert!(fixture.decide(1, fixture.create_approval(1, 0)).unwrap_err().contains("0 valid signatures"));
        assert!(fixture.decide(1, fixture.create_approval(2, 2)).unwrap_err().contains("not a vetted invitation for"));
        fixture.decide(1, fixture.create_approval(1, 1)).unwrap();
        assert!(fixture.send_application(1, None, NOW).contains("PartlySigned"));
        fixture.decide(1, fixture.create_approval(1, 2)).unwrap();
        fixture.decide(1, fixture.create_approval(1, 1)).unwrap();
        assert!(fixture.send_application(1, None, NOW).contains("Approved"));
        assert!(fixture.send_application(1, None, 2 * NOW + 1).contains("Pending"));
    }
}
