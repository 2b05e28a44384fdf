//! Access to the ledger's private state for the `migration` crate. No rule calls these methods.

use std::collections::BTreeSet;

use crate::admission::{FounderAction, Proposal};
use crate::committee::Ratifications;
use crate::identity::PublicKey;
use crate::metering::{MeteringCommand, MeteringError};
use crate::protocol_version::PROTOCOL_VERSION;
use crate::{Ledger, MemberId, Refusal};

impl Ledger {
    /// Whether an earlier release has stored this ledger. No certificate covers it, and each node has converted its own
    /// copy, so only a signed restart continues it.
    pub fn awaits_upgrade(&self) -> bool {
        self.is_converted
    }

    /// Returns the Unix time in milliseconds at which release 0.5.0 has committed the last entry, if it has.
    pub fn get_released_commit_time(&self) -> Option<u64> {
        self.history.released_commit_time_ms
    }

    /// Whether this ledger awaits the upgrade from a release up to 0.4.0, which had no validators and checked no versions.
    pub fn has_raft_rules(&self) -> bool {
        self.is_migrated
    }
}

/// Changes a ledger that an earlier release has stored.
pub struct LedgerConverter<'a>(pub &'a mut Ledger);

impl LedgerConverter<'_> {
    /// Sets the present protocol version and [`Ledger::awaits_upgrade`].
    pub fn require_upgrade(&mut self) {
        (self.0.protocol_version, self.0.is_converted) = (PROTOCOL_VERSION, true);
    }

    /// Makes the Raft `voters` the validators during a replay, in which every member counts as ratified.
    pub fn set_released_voters(&mut self, voters: &[PublicKey]) {
        self.0.is_migrated = true;
        self.0.ratifications = Ratifications::new(voters, u32::MAX);
    }

    pub fn list_voting_machines(&self, replicas: &BTreeSet<MemberId>) -> BTreeSet<PublicKey> {
        self.0.select_voting_machines(replicas).iter().map(|member_id| self.0.members[member_id].public_key).collect()
    }

    /// Ends a replay. The founders' signatures of the upgrade vouch for the stages of the existing members.
    pub fn ratify_members(&mut self) {
        let voters = Vec::from_iter(self.0.list_validators().map(|member_id| self.0.members[&member_id].public_key));
        self.0.ratifications = Ratifications::new(&voters, self.0.next_member_id);
    }

    /// Releases up to 0.5.0 did not record which proposals were deposits, so each one that may have been counts as one.
    pub fn record_deposit_ids(&mut self) {
        self.0.list_account_proposal_ids().into_iter().for_each(|id| self.0.metering.record_deposit_id(id));
    }

    /// Keeps the time of the endorsement that the conversion drops. See [`Ledger::get_released_commit_time`].
    pub fn set_commit_time(&mut self, unix_time_ms: Option<u64>) {
        self.0.history.released_commit_time_ms = unix_time_ms;
    }

    pub fn seal_account_names(&mut self) {
        let Ledger { metering, genesis, history_digest, serving, .. } = self.0;
        metering.convert_accounts(genesis, *history_digest, serving.get_reservations_mut());
    }

    pub fn weight_credit_by_operations(&mut self) {
        self.0.metering.weight_credit_by_operations(&self.0.genesis.config.model);
    }

    /// Open members may be the only holders of a stage, so the existing ones vote until vetted replicas suffice.
    pub fn record_provisional_members(&mut self) {
        let Ledger { members, admission, .. } = self.0;
        admission.provisional_members = members.keys().copied().filter(|id| !admission.is_vetted(*id)).collect();
    }

    /// Replaces all checkpoints with one of the saved version.
    pub fn reset_checkpoints(&mut self) {
        self.0.checkpoints = Default::default();
        self.0.add_periodic_checkpoint();
    }

    pub fn infer_checkpoint_ancestors(&mut self) {
        self.0.convert_checkpoints();
    }

    pub fn convert_skipped_batches(&mut self) {
        self.0.checkpoints.convert_last_skip(self.0.genesis.config.checkpoints.periodic_count);
    }

    pub fn record_checkpoint_exposure(&mut self) {
        for member_id in Vec::from_iter(self.0.members.keys().copied()) {
            self.0.record_checkpoint_exposure(member_id);
        }
    }

    /// Executes an account proposal that only the format of its name has caused `refusal` for. Returns any other refusal.
    pub fn execute_account_proposal(&mut self, proposal: &Proposal, refusal: Refusal) -> Result<(), Refusal> {
        let (FounderAction::Metering(command), Refusal::Metering(error)) = (&proposal.terms.action, &refusal) else {
            return Err(refusal);
        };
        match (command, error) {
            (MeteringCommand::UpdateAccount(update), MeteringError::PlaintextName) => {
                self.0.metering.update_plaintext_account(update)?
            }
            (
                MeteringCommand::UpdateSealedAccount { update, .. },
                MeteringError::OutdatedFounderSet | MeteringError::UnconfirmedName,
            ) => self.0.metering.insert_sealed_account(update)?,
            _ => return Err(refusal),
        }
        self.0.record_execution(proposal);
        Ok(())
    }
}
