//! The ratified committee at the time of an invitation. Its holder trusts no earlier one, whose members may have left.

use serde::{Deserialize, Serialize};

use super::ratification::{create_committee, verify_statements};
use super::{Committee, list_keys};
use crate::identity::compute_digest;
use crate::version::Digest;
use crate::{Ledger, MemberId};

const ANCHOR_DOMAIN: &str = "shapeshift committee anchor v1";

/// It names the validators by ID to keep a token short. Every later ledger has their keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommitteeAnchor {
    /// The index of the statement that has named the committee, or else the first one of its generation.
    ledger_index: u64,
    member_ids: Vec<MemberId>,
    quorum: usize,
    committee_digest: Digest,
}

fn compute_committee_digest(committee: &Committee) -> Digest {
    Digest(compute_digest(ANCHOR_DOMAIN, committee))
}

impl Ledger {
    /// Returns `None` if the genesis says as much.
    pub fn create_anchor(&self) -> Option<CommitteeAnchor> {
        let (committee, last_change) = (self.ratifications.get_committee(), self.ratifications.changes.get_last());
        let ledger_index = last_change.map_or(self.get_generation().first_index, |change| change.get_index());
        let member_ids = list_keys(committee).map(|key| self.find_member_id(&key)).collect::<Option<_>>()?;
        let (quorum, committee_digest) = (committee.get_quorum(), compute_committee_digest(committee));
        (ledger_index > 0).then_some(CommitteeAnchor { ledger_index, member_ids, quorum, committee_digest })
    }

    /// Whether the ratified committee of this snapshot follows from `anchor`, or the founders have signed a later restart.
    /// The caller authenticates the snapshot with that committee.
    pub fn continues_anchor(&self, anchor: &CommitteeAnchor) -> bool {
        let derive_committee = || {
            let keys = anchor.member_ids.iter().map(|member_id| Some(self.members.get(member_id)?.public_key));
            let anchored = create_committee(keys.collect::<Option<Vec<_>>>()?, anchor.quorum);
            let anchored = anchored.filter(|it| compute_committee_digest(it) == anchor.committee_digest)?;
            let changes = self.ratifications.changes.get_all().iter().filter(|it| it.get_index() > anchor.ledger_index);
            verify_statements(self.get_run_id(), anchored, changes)
        };
        self.compare_generation(anchor.ledger_index).is_gt()
            || (self.index >= anchor.ledger_index
                && derive_committee().as_ref() == Some(self.ratifications.get_committee()))
    }
}
