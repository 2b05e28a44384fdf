//! Authenticates the snapshots of a committee that evictions have separated from the last ratified one.
//!
//! A third of the validators is absent then, so nothing is ratified until they return, and they may need a snapshot for that.
//! The ledger's endorsement therefore keeps the blocks that have changed the committee, as far as a verifier needs them.

use shapeshift_bft::Committee;

use super::endorsement::{are_signers_trusted, compute_chain_id, hash_endorsed_state};
use crate::context::Environment;
use crate::ledger::Ledger;
use crate::message::{CommitteeChange, Endorsement};

/// Bounds the size of an endorsement. A change is kept only once a good part of the committee has gone.
const MAX_CHANGE_COUNT: usize = 16;

/// Whether every quorum of `committee` includes enough validators of `trusted`.
fn is_every_quorum_trusted(committee: &Committee, trusted: &Committee) -> bool {
    let validators = committee.get_validators();
    let common = validators.iter().copied().filter(|validator| trusted.find_index(*validator).is_some());
    are_signers_trusted(common.skip(validators.len() - committee.get_quorum()), trusted)
}

impl Endorsement {
    /// Returns this endorsement of `ledger` with the necessary changes, of which `previous` has the earlier ones.
    pub(super) fn inherit_committee_changes(&self, previous: Option<Self>, ledger: &Ledger) -> Self {
        let (ratified, ratified_index) =
            (ledger.ratifications.get_committee(), ledger.ratifications.get_ratified_index());
        let mut committee_changes = previous.map(|previous| previous.committee_changes).unwrap_or_default();
        committee_changes.retain(|change| change.state.index > ratified_index);
        let earlier = committee_changes.iter().filter_map(|change| change.header.next_committee.as_ref());
        if let (Some(previous_committee), Some(next)) = (&self.previous_committee, &self.header.next_committee)
            && committee_changes.len() < MAX_CHANGE_COUNT
            && !earlier.chain([ratified]).any(|trusted| is_every_quorum_trusted(next, trusted))
        {
            let Self { state, state_digest, header, certificate, .. } = self.clone();
            let previous_committee = previous_committee.clone();
            committee_changes.push(CommitteeChange { state, state_digest, header, certificate, previous_committee });
        }
        Self { committee_changes, ..self.clone() }
    }

    /// Returns the committees to which `committee_changes` lead from the authentic ratified one of the snapshot `ledger`.
    ///
    /// The receiver may sign the pending statement, so a correct validator of the ratified committee must have signed that.
    pub(super) fn verify_committee_changes(&self, environment: &Environment, ledger: &Ledger) -> Vec<Committee> {
        let (ratifications, signer) = (&ledger.ratifications, &environment.consensus_signer);
        let mut committees = vec![ratifications.get_committee().clone()];
        let signers = ratifications.verify_pending_signers(ledger.get_run_id()).unwrap_or_default();
        if !are_signers_trusted(signers.into_iter(), &committees[0]) {
            return Vec::new();
        }
        for change in self.committee_changes.iter().take(MAX_CHANGE_COUNT) {
            let CommitteeChange { state, state_digest, header, certificate, previous_committee } = change;
            let is_authentic = state.index > ratifications.get_ratified_index()
                && header.state_digest == hash_endorsed_state(*state, *state_digest, previous_committee)
                && header.verify_certificate(certificate, compute_chain_id(ledger), previous_committee, signer).is_ok()
                && committees.iter().any(|it| are_signers_trusted(certificate.list_voters(previous_committee), it));
            committees.extend(header.next_committee.clone().filter(|_| is_authentic));
        }
        committees
    }
}
