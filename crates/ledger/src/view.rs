//! What the lease and metering rules may read of the rest of the ledger.

use std::collections::BTreeMap;

use crate::admission::AdmissionState;
use crate::checkpoints::CheckpointState;
use crate::identity::PublicKey;
use crate::serving::Purpose;
use crate::version::Position;
use crate::{Genesis, Member, MemberId, Offense, SavedVersion};

#[derive(Clone, Copy)]
pub(crate) struct RunView<'a> {
    pub genesis: &'a Genesis,
    pub members: &'a BTreeMap<MemberId, Member>,
    pub admission: &'a AdmissionState,
    pub saved: Option<&'a SavedVersion>,
    pub checkpoints: &'a CheckpointState,
    pub verdicts: &'a BTreeMap<MemberId, Offense>,

    pub ledger_index: u64,
    /// See [`crate::Ledger::awaits_upgrade`].
    pub awaits_upgrade: bool,
}

impl RunView<'_> {
    /// The version that a new request pins. A published model in the saved epoch's bases has no digests.
    pub fn select_version(&self, purpose: Purpose) -> Option<&SavedVersion> {
        // The charges of a stored entry need the version that its release has pinned.
        if purpose != Purpose::Scoring && self.checkpoints.has_abandoned_baseline() && !self.awaits_upgrade {
            return None;
        }
        self.checkpoints.select_version(purpose, self.saved).filter(|_| purpose.get_checkpoint().is_none())
    }

    /// The position that a new request pins.
    pub fn select_position(&self, purpose: Purpose) -> Option<Position> {
        let Some(checkpoint) = purpose.get_checkpoint() else { return Some(self.select_version(purpose)?.position) };
        let position = Position { epoch: self.saved?.position.epoch, ..checkpoint };
        self.checkpoints.is_served_publication(checkpoint).then_some(position)
    }

    pub fn get_operator(&self, member_id: MemberId) -> Option<PublicKey> {
        let identity = self.members.get(&member_id)?.public_key;
        let terms = self.admission.is_delegated(member_id).then(|| self.admission.get_invitation(member_id)).flatten();
        Some(terms.map_or(identity, |terms| terms.get_operator(identity)))
    }
}

/// Borrows only the viewed fields of a ledger, so that its sub-states stay mutable.
macro_rules! borrow_run_view {
    ($ledger:expr) => {
        $crate::view::RunView {
            genesis: &$ledger.genesis,
            members: &$ledger.members,
            admission: &$ledger.admission,
            saved: $ledger.saved.as_ref(),
            checkpoints: &$ledger.checkpoints,
            verdicts: &$ledger.verdicts,
            ledger_index: $ledger.index,
            awaits_upgrade: $ledger.awaits_upgrade(),
        }
    };
}
pub(crate) use borrow_run_view;
