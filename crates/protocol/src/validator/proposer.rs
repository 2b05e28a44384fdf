//! The coordinator as the engine's proposer. It needs a replica of stage 0, so any other proposer transfers the role.

use shapeshift_bft::{Engine, NodeId, Time};

use super::application::{LedgerApplication, create_submission};
use crate::identity::PublicKey;
use crate::io::ConsensusEvent;
use crate::ledger::Ledger;
use crate::ledger::evidence::Submission;

#[derive(Default)]
pub(super) struct Proposer {
    /// The coordinator's next entry, and the ledger index that it follows.
    pending_entry: Option<(u64, Vec<Submission>)>,
    /// The last height at which the engine has received `pending_entry`, or a transfer of the role.
    proposal_height: Option<u64>,
    /// The digest of the commands of the last entry that this process has proposed.
    proposed_digest: Option<shapeshift_bft::Digest>,
    /// The index of the last decided entry, if this process has proposed it.
    own_index: Option<u64>,
    reported_term: Option<u64>,
}

impl Proposer {
    /// Proposes the entry that follows `ledger_index`, for as long as no other one does.
    pub fn set_pending_entry(&mut self, ledger_index: u64, submissions: Vec<Submission>) {
        (self.pending_entry, self.proposal_height) = (Some((ledger_index, submissions)), None);
    }

    pub fn handle_engine_start(&mut self) {
        self.proposal_height = None;
    }

    pub fn handle_decided_entry(&mut self, index: u64, commands_digest: shapeshift_bft::Digest) {
        self.own_index = (self.proposed_digest == Some(commands_digest)).then_some(index);
    }

    /// `ledger` is the state after the engine's tip.
    pub fn act_as_proposer(
        &mut self,
        engine: &mut Engine<LedgerApplication>,
        ledger: &Ledger,
        own_key: PublicKey,
        now: Time,
    ) {
        let tip = engine.get_tip();
        self.pending_entry.take_if(|(ledger_index, _)| *ledger_index < ledger.index);
        if self.proposal_height == Some(tip.height) || tip.get_proposer(0).0 != own_key.0 {
            return;
        }
        if !is_voter(ledger, &own_key) {
            self.proposal_height = Some(tip.height);
            // The ledger may list a failed voter as live, so each height tries another.
            let voters = ledger.get_voter_ids().map(|voter| (ledger.is_live(voter), ledger.members[&voter].public_key));
            let has_live_voter = voters.clone().any(|(is_live, _)| is_live);
            let voters = Vec::from_iter(voters.filter(|(is_live, _)| *is_live || !has_live_voter));
            if let Some(index) = usize::from(tip.digest.0[0]).checked_rem(voters.len()) {
                engine.transfer_proposer_role(NodeId(voters[index].1.0), now);
            }
        } else if let Some((_, submissions)) = &self.pending_entry {
            self.proposal_height = Some(tip.height);
            let submission = create_submission(ledger, submissions.clone(), self.own_index != Some(ledger.index));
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

fn is_voter(ledger: &Ledger, key: &PublicKey) -> bool {
    ledger.find_member_id(key).is_some_and(|member_id| ledger.is_consensus_member(member_id))
}
