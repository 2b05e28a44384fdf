//! Signed statements that name the coordinator.
//!
//! Heartbeats and reports carry only the version of the sender's announcement, and a peer with a newer announcement
//! answers with it. The coordinator renews its announcement periodically, which shows a member that its lead really
//! reaches the coordinator. A commit certificate proves each term, so no member can name another coordinator.

use std::cmp::Ordering;
use std::time::{Duration, Instant};

use crate::context::Context;
use crate::identity::{PublicKey, Signer};
use crate::ledger::{Ledger, MemberId};
use crate::message::{AnnouncementVersion, ControlMessage, CoordinatorAnnouncement, Endorsement, Message};

const ANNOUNCEMENT_DOMAIN: &str = "shapeshift coordinator hint v1";
/// Every node verifies one signature per interval.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3);
/// Covers the search for a relay.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(5);

impl CoordinatorAnnouncement {
    /// Signs as the member `signer_id` of the run of `ledger`.
    pub fn new(
        ledger: &Ledger,
        version: AnnouncementVersion,
        member_id: MemberId,
        signer_id: MemberId,
        signer: &Signer,
    ) -> Self {
        let signature = signer.sign(ANNOUNCEMENT_DOMAIN, &(ledger.get_run_id(), version, member_id, ledger.index));
        Self { version, member_id, ledger_index: ledger.index, signer: signer_id, signature }
    }
}

/// The newest announcement that this node has verified or signed.
#[derive(Default)]
pub(crate) struct AnnouncementTracker {
    announcement: Option<CoordinatorAnnouncement>,
    /// The term and the leader that consensus has named to this node.
    consensus_leader: Option<(u64, MemberId)>,
    leader_change_time: Option<Instant>,
    renewal_time: Option<Instant>,
    /// A certified block of the highest term.
    term_proof: Option<Endorsement>,
}

fn get_term(block: &Endorsement) -> u64 {
    block.header.proposers.since_height.saturating_add(1)
}

impl AnnouncementTracker {
    pub fn get_announcement(&self) -> Option<&CoordinatorAnnouncement> {
        self.announcement.as_ref()
    }

    pub fn get_version(&self) -> AnnouncementVersion {
        self.announcement.map(|announcement| announcement.version).unwrap_or_default()
    }

    /// The certificate of `block` must be verified.
    pub fn record_certified_block(&mut self, block: &Endorsement) {
        if self.term_proof.as_ref().map(get_term) < Some(get_term(block)) {
            self.term_proof = Some(block.clone());
        }
    }

    /// Ignores a block of another committee. The ledger that this node then lacks has a later one.
    pub fn handle_term_proof(&mut self, context: &Context, block: &Endorsement) {
        if self.term_proof.as_ref().map(get_term) < Some(get_term(block))
            && block.verify_successor(context.environment, context.ledger).is_ok()
        {
            self.record_certified_block(block);
        }
    }

    /// Returns the highest term that this node can prove, and its coordinator.
    fn get_certified_term(&self, ledger: &Ledger) -> (u64, Option<MemberId>) {
        let generation = ledger.get_generation();
        let named = self.term_proof.as_ref().map(|block| (get_term(block), PublicKey(block.header.proposers.first.0)));
        let (term, key) = named
            .filter(|(term, _)| *term > generation.first_index)
            .unwrap_or((generation.first_index + 1, generation.voters[0]));
        (term, ledger.find_member_id(&key))
    }

    /// Whether a peer has proven a later term than the last one that consensus has named to this node.
    pub fn has_later_term(&self) -> bool {
        self.consensus_leader.is_some_and(|(term, _)| self.get_version().term > term)
    }

    /// Returns the leader with which this node's consensus member is in contact.
    pub fn get_consensus_leader(&self) -> Option<MemberId> {
        self.consensus_leader.map(|(_, member_id)| member_id)
    }

    /// Returns the term of a coordinator that has led for a while, although this node has had no contact since `contact_time`.
    pub fn get_overdue_term(&self, context: &Context, contact_time: Instant) -> Option<u64> {
        let ((term, _), start_time) = self.consensus_leader.zip(self.leader_change_time)?;
        (context.now - contact_time.max(start_time) > CONTACT_TIMEOUT + 2 * context.environment.timeout_margin)
            .then_some(term)
    }

    pub fn set_consensus_leader(&mut self, context: &Context, leader: Option<(u64, MemberId)>) {
        (self.consensus_leader, self.leader_change_time, self.renewal_time) = (leader, Some(context.now), None);
        self.renew_announcement(context);
    }

    /// Signs an announcement if consensus has named a newer leader, or if this node leads and its announcement is due
    /// for renewal.
    pub fn renew_announcement(&mut self, context: &Context) {
        let Some((term, member_id)) = self.consensus_leader else { return };
        let (current, is_leader) = (self.get_version(), member_id == context.member_id);
        let is_due = is_leader
            && self
                .renewal_time
                .is_none_or(|time| context.now - time >= RENEWAL_INTERVAL + context.environment.timeout_margin / 4);
        let sequence = match term.cmp(&current.term) {
            Ordering::Greater => u64::from(is_leader),
            Ordering::Equal if is_due => current.sequence.saturating_add(1),
            _ => return,
        };
        let (version, signer) = (AnnouncementVersion { term, sequence }, &context.environment.signer);
        self.announcement =
            Some(CoordinatorAnnouncement::new(context.ledger, version, member_id, context.member_id, signer));
        self.renewal_time = Some(context.now);
    }

    /// Sends this node's announcement to `peer` if it is newer than `peer_version`.
    pub fn answer_version(&self, context: &mut Context, peer: MemberId, peer_version: AnnouncementVersion) {
        if let Some(announcement) = self.announcement.filter(|_| self.get_version() > peer_version) {
            if let Some(block) = self.term_proof.as_ref().filter(|block| get_term(block) > peer_version.term) {
                context.send(peer, Message::Control(ControlMessage::TermProof(Box::new(block.clone()))));
            }
            context.send(peer, Message::Control(ControlMessage::Announcement(Box::new(announcement))));
        }
    }

    /// Adopts `announcement` if it is newer and of the certified term.
    pub fn handle_announcement(
        &mut self,
        context: &mut Context,
        sender: MemberId,
        announcement: CoordinatorAnnouncement,
    ) {
        let (ledger, current) = (context.ledger, self.get_version());
        let CoordinatorAnnouncement { version, member_id, ledger_index, signer, signature } = announcement;
        // The sender repeats the announcement and its proof.
        let is_authorized = signer == member_id || (version.sequence == 0 && ledger.members.contains_key(&signer));
        if version <= current || !is_authorized || self.get_certified_term(ledger) != (version.term, Some(member_id)) {
            return;
        }
        let content = (ledger.get_run_id(), version, member_id, ledger_index);
        if !ledger.members[&signer].public_key.verify(ANNOUNCEMENT_DOMAIN, &content, &signature) {
            let term = version.term;
            return context
                .reject_message(sender, format_args!("the announcement for term {term} has an invalid signature"));
        }
        self.announcement = Some(announcement);
    }
}
