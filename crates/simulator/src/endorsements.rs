//! Signs blocks outside the engine, for forgeries and for ledgers that no command could produce.

use shapeshift_bft::{Header, NodeId, ProposerOrder, VoteKind, VoteSet, VoteSubject};
use shapeshift_protocol::feed::{compute_chain_id, hash_endorsed_state};
use shapeshift_protocol::identity::Signer;
use shapeshift_protocol::ledger::committee::Committee;
use shapeshift_protocol::message::{Endorsement, LedgerStateId};
use shapeshift_protocol::{Ledger, PublicKey};

use crate::world::World;

/// Returns a block at `height` that leads to `ledger` and makes `proposer` the coordinator. It has a precommit of each
/// member of `committee` for which `find_signer` returns a key, which need not be that member's.
pub fn create_endorsement<'a>(
    ledger: &Ledger,
    committee: &Committee,
    (height, proposer): (u64, PublicKey),
    find_signer: impl Fn(PublicKey) -> Option<&'a Signer>,
) -> Endorsement {
    let (state, state_digest) = (LedgerStateId::from_ledger(ledger), ledger.compute_state_digest());
    let header = Header {
        height,
        parent_digest: Default::default(),
        unix_time_ms: 0,
        state_digest: hash_endorsed_state(state, state_digest, committee),
        proposers: ProposerOrder { first: NodeId(proposer.0), anchor: NodeId(proposer.0), since_height: height },
        commands_digest: Default::default(),
        evidence_digest: Default::default(),
        next_committee: Some(ledger.get_committee()).filter(|next| next != committee),
    };
    let subject =
        VoteSubject { height, round: 0, kind: VoteKind::Precommit, block_digest: Some(header.compute_digest()) };
    let signers =
        (0..).zip(committee.get_validators()).filter_map(|(index, id)| Some((index, find_signer(PublicKey(id.0))?)));
    let votes = signers.flat_map(|(index, signer)| subject.sign_vote(compute_chain_id(ledger), index, 0, signer).votes);
    let previous_committee = header.next_committee.is_some().then(|| committee.clone());
    Endorsement {
        committee_changes: Vec::new(),
        state,
        state_digest,
        header,
        certificate: VoteSet { subject, votes: votes.collect() },
        previous_committee,
    }
}

impl World {
    /// Has all validators of the committed ledger sign `ledger`, at a height that no engine has reached yet.
    pub(crate) fn endorse_ledger(&self, ledger: &Ledger) -> Endorsement {
        self.endorse_with_committee(ledger, &self.consensus.ledger.get_committee())
    }

    pub(crate) fn endorse_with_committee(&self, ledger: &Ledger, committee: &Committee) -> Endorsement {
        let height = ledger.index.saturating_add(self.now.as_micros() as u64);
        let proposer = self.machines[self.consensus.leader.unwrap_or(0)].public_key;
        let find_signer = |key| Some(&*self.machines[*self.machine_indices.get(&key)?].secret_key);
        create_endorsement(ledger, committee, (height, proposer), find_signer)
    }
}
