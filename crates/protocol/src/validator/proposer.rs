//! The coordinator as the engine's proposer. It needs a replica of stage 0, so any other proposer transfers the role.

use std::time::{Duration, Instant};

use shapeshift_bft::{ChainTip, Engine, NodeId, Time};

use super::application::{LedgerApplication, encode_submission};
use crate::context::Environment;
use crate::identity::PublicKey;
use crate::io::{ConsensusEvent, TICK_INTERVAL};
use crate::ledger::Ledger;
use crate::ledger::evidence::Submission;

/// A failed round has ended with the votes of this period.
const RECENT_VOTE_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Proposer {
    /// The coordinator's next entry, and the ledger index that it follows.
    pending_entry: Option<(u64, Vec<Submission>)>,
    /// The last height at which the engine has received `pending_entry`.
    proposal_height: Option<u64>,
    /// The digest of the commands of the last entry that this process has proposed.
    proposed_digest: Option<shapeshift_bft::Digest>,
    /// The index of the last decided entry, if this process has proposed it.
    own_index: Option<u64>,
    reported_term: Option<u64>,
    /// The height at which this node has last chosen a successor, and when.
    successor_choice: Option<(u64, Instant)>,
}

impl Proposer {
    /// Proposes the entry that follows `ledger_index`, for as long as no other one does.
    pub fn set_pending_entry(&mut self, ledger_index: u64, submissions: Vec<Submission>) {
        (self.pending_entry, self.proposal_height) = (Some((ledger_index, submissions)), None);
    }

    pub fn handle_engine_start(&mut self) {
        (self.proposal_height, self.successor_choice) = (None, None);
    }

    pub fn handle_decided_entry(&mut self, index: u64, commands_digest: shapeshift_bft::Digest) {
        self.own_index = (self.proposed_digest == Some(commands_digest)).then_some(index);
    }

    /// `ledger` is the state after the engine's tip.
    pub fn act_as_proposer(
        &mut self,
        environment: &Environment,
        engine: &mut Engine<LedgerApplication>,
        ledger: &Ledger,
        is_stalled: bool,
        now: Time,
    ) {
        let tip = engine.get_tip();
        self.pending_entry.take_if(|(ledger_index, _)| *ledger_index < ledger.index);
        if tip.proposers.first.0 != environment.public_key.0 || !is_voter(ledger, &environment.public_key) {
            // A block of this node, in any round, then names the successor at once.
            let is_recent = |(height, time)| height == tip.height && environment.now - time < TICK_INTERVAL;
            if !self.successor_choice.is_some_and(is_recent) {
                self.successor_choice = Some((tip.height, environment.now));
                let successor = choose_successor(environment, ledger, tip, is_stalled);
                successor.into_iter().for_each(|key| engine.transfer_proposer_role(NodeId(key.0), now));
            }
        } else if let Some((_, submissions)) =
            self.pending_entry.as_ref().filter(|_| self.proposal_height != Some(tip.height))
        {
            self.proposal_height = Some(tip.height);
            let submission = encode_submission(ledger, submissions.clone(), self.own_index != Some(ledger.index));
            self.proposed_digest = Some(shapeshift_bft::hash_commands(std::slice::from_ref(&submission.command)));
            engine.propose_commands(vec![submission], now);
        }
    }

    /// Reports a change of the coordinator. `ledger` is the state after the engine's tip.
    pub fn poll_leader_change(
        &mut self,
        engine: Option<&Engine<LedgerApplication>>,
        ledger: &Ledger,
    ) -> Option<ConsensusEvent> {
        let tip = engine.filter(|engine| engine.is_voting()).map(Engine::get_tip);
        let term = tip.map(|tip| tip.proposers.since_height + 1);
        let previous_term = std::mem::replace(&mut self.reported_term, term);
        let peer = tip.map(|tip| PublicKey(tip.proposers.first.0)).filter(|peer| is_voter(ledger, peer));
        term.or(previous_term).filter(|_| term != previous_term).map(|term| ConsensusEvent::Leader { peer, term })
    }
}

/// Prefers the voter after the coordinator in key order, to which the leads already report. If saves or a mandatory
/// command are stalled, faulty voters could keep the role among themselves that way, or by listing the others as not live.
/// Each validator then starts from its own key instead.
fn choose_successor(environment: &Environment, ledger: &Ledger, tip: &ChainTip, is_stalled: bool) -> Option<PublicKey> {
    let (coordinator, own_key) = (PublicKey(tip.proposers.first.0), environment.public_key);
    let (start_key, vote_time) =
        (if is_stalled { own_key } else { coordinator }, environment.now.checked_sub(RECENT_VOTE_DURATION));
    let voters = ledger.get_voter_ids().filter(|voter| ledger.is_validator(*voter));
    let ranks = voters.map(|voter| {
        let key = ledger.members[&voter].public_key;
        let has_voted =
            key == own_key || vote_time.is_none_or(|time| environment.vote_monitor.has_voted_since(&key, time));
        (key == coordinator, !has_voted, !(is_stalled || ledger.is_live(voter)), key < start_key, key)
    });
    ranks.min().map(|(.., key)| key)
}

fn is_voter(ledger: &Ledger, key: &PublicKey) -> bool {
    ledger.find_member_id(key).is_some_and(|member_id| ledger.is_voter(member_id))
}
