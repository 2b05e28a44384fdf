//! Chooses the peers to which a node sends its restart documents.
//!
//! The two sides of a partition evict each other, so no other message crosses once it heals. Each side may also have
//! admitted members that the other's ledger does not name.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;

use crate::context::Context;
use crate::identity::PublicKey;
use crate::ledger::{Member, MemberId};

/// Well below the time for which a first voter without files delays the formation of a run.
const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// Members that are probably absent are contacted once in this many rounds.
const ABSENT_MEMBER_PERIOD: u64 = 5;
const MAX_UNKNOWN_SENDER_COUNT: usize = 16;
const COORDINATOR_PEER_COUNT: usize = 16;
/// All members of a run can lose their coordinator at once.
const MEMBER_PEER_COUNT: usize = 2;

/// This node's relation to the coordinator of its generation.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum CoordinatorContact {
    IsCoordinator,
    Connected,
    Lost,
}

pub(super) struct HandshakeSchedule {
    round_time: Instant,
    round_count: u64,
    /// The connected peers that have been sent the present documents.
    informed_peers: BTreeSet<PublicKey>,
    /// The peers outside the ledger that have acted as members since the last round.
    unknown_senders: BTreeSet<PublicKey>,
}

impl HandshakeSchedule {
    pub fn new(now: Instant) -> Self {
        Self { round_time: now, round_count: 0, informed_peers: BTreeSet::new(), unknown_senders: BTreeSet::new() }
    }

    pub fn handle_new_document(&mut self) {
        self.informed_peers.clear();
    }

    pub fn record_unknown_sender(&mut self, peer: PublicKey) {
        if self.unknown_senders.len() < MAX_UNKNOWN_SENDER_COUNT {
            self.unknown_senders.insert(peer);
        }
    }

    /// Returns whether a round is due, and starts it.
    pub fn start_round(&mut self, now: Instant) -> bool {
        let is_due = now - self.round_time >= ROUND_INTERVAL;
        if is_due {
            (self.round_time, self.round_count) = (now, self.round_count + 1);
        }
        is_due
    }

    /// Returns the peers that have connected since the last round, and the unknown senders.
    pub fn take_new_peers(&mut self, context: &Context) -> Vec<PublicKey> {
        let links = context.environment.links.iter().filter(|(_, link)| link.unreachable_duration.is_zero());
        let previous = std::mem::replace(&mut self.informed_peers, links.map(|(peer, _)| *peer).collect());
        self.informed_peers.difference(&previous).copied().chain(std::mem::take(&mut self.unknown_senders)).collect()
    }

    /// Returns the members that may be in another generation or history, or may never have heard of the run.
    pub fn select_absent_members(&self, context: &mut Context, contact: CoordinatorContact) -> Vec<PublicKey> {
        let ledger = context.ledger;
        let is_due = self.round_count.is_multiple_of(ABSENT_MEMBER_PERIOD);
        let is_inactive = |id| !ledger.admission.is_active(id);
        match contact {
            CoordinatorContact::Lost if is_due => {
                select_members(context, MEMBER_PEER_COUNT, |_, member| member.stage_index == 0)
            }
            CoordinatorContact::Lost | CoordinatorContact::Connected => Vec::new(),
            CoordinatorContact::IsCoordinator => {
                // A first voter that returns without any files cannot tell that from its first start.
                let mut peers = ledger.genesis.get_voter_keys();
                peers.retain(|voter| ledger.find_member_id(voter).is_some_and(is_inactive));
                // A member of another history is unavailable in this one until it is evicted.
                let is_candidate = |id, member: &Member| {
                    (is_inactive(id) || !member.is_available)
                        && (member.stage_index == 0 || ledger.is_quorum_member(id))
                };
                if is_due {
                    peers.extend(select_members(context, COORDINATOR_PEER_COUNT, is_candidate));
                    peers.extend(select_removed_members(context));
                }
                peers
            }
        }
    }
}

/// Returns members that may send this one the ledger of the next generation.
pub(super) fn select_ledger_sources(context: &mut Context) -> Vec<PublicKey> {
    let Context { ledger, stage_index, .. } = *context;
    let mut peers = select_members(context, 1, |_, member| [0, stage_index].contains(&member.stage_index));
    for stage_index in [0, stage_index] {
        peers.extend(select_members(context, 1, |id, _| ledger.replicas[stage_index].contains(&id)));
    }
    peers
}

/// Draws vetted members that are removed, if a restart has accepted a loss. They may be a quorum of the lost history.
fn select_removed_members(context: &mut Context) -> Vec<PublicKey> {
    let ledger = context.ledger;
    if ledger.restart_seal.as_ref().is_none_or(|seal| seal.accepted_loss.is_none()) {
        return Vec::new();
    }
    let members = ledger.admission.removals.keys().filter(|id| ledger.is_quorum_member(**id));
    let identities = members.filter_map(|id| Some(ledger.members.get(id)?.public_key));
    identities.choose_multiple(&mut context.environment.rng, MEMBER_PEER_COUNT)
}

/// Draws up to `count` other members that satisfy `is_candidate` and are not removed.
fn select_members(
    context: &mut Context,
    count: usize,
    is_candidate: impl Fn(MemberId, &Member) -> bool,
) -> Vec<PublicKey> {
    let Context { ledger, member_id: own_id, .. } = *context;
    let members = ledger.members.iter();
    let members =
        members.filter(|(id, it)| **id != own_id && !ledger.admission.is_removed(**id) && is_candidate(**id, it));
    members.map(|(_, member)| member.public_key).choose_multiple(&mut context.environment.rng, count)
}
