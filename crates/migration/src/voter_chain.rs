//! The chain of stage 0's voter sets, which releases up to 0.4.0 kept in the ledger.
//!
//! It decided who took part in a draw and when stage 0 changed, so a replay must follow it to assign the same stages.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shapeshift_protocol::identity::{PublicKey, Signature};
use shapeshift_protocol::ledger::admission::{Proposal, get_majority_size};
use shapeshift_protocol::ledger::{Command, Ledger, LedgerConverter, MemberId, Refusal};

const VOTER_SET_DOMAIN: &str = "shapeshift voter set v1";
/// The fields of the released `AdmissionState` that [`VoterChain`] reads.
pub(crate) const VOTER_CHAIN_FIELDS: [&str; 4] =
    ["voter_set", "voter_set_changes", "proposed_voters", "pending_change"];

#[derive(Serialize, Deserialize)]
struct VoterSet {
    run_id: [u8; 32],
    index: usize,
    voters: Vec<PublicKey>,
}

#[derive(Deserialize)]
struct VoterSetChange {
    authority: ChangeAuthority,
}

#[derive(Deserialize)]
enum ChangeAuthority {
    Voters(serde::de::IgnoredAny),
    Founders(Box<Proposal>),
}

/// The released command `SignVoterSet`.
#[derive(Deserialize)]
pub(crate) struct VoterSignature {
    voter: PublicKey,
    signature: Signature,
}

#[derive(Deserialize)]
pub(crate) struct VoterChain {
    voter_set: VoterSet,
    voter_set_changes: Vec<VoterSetChange>,
    /// A replica set of stage 0, and the one that is to replace it once the voters have signed that.
    proposed_voters: Option<(BTreeSet<MemberId>, BTreeSet<MemberId>)>,
    /// The identities that the next change toggles, and the signatures for it by the index of their voter.
    pending_change: (Vec<PublicKey>, std::collections::BTreeMap<u16, Signature>),
}

impl VoterChain {
    pub fn get_run_id(&self) -> [u8; 32] {
        self.voter_set.run_id
    }

    pub fn list_recoveries(&self) -> Vec<&Proposal> {
        let authorities = self.voter_set_changes.iter().map(|change| &change.authority);
        authorities
            .filter_map(|it| if let ChangeAuthority::Founders(proposal) = it { Some(&**proposal) } else { None })
            .collect()
    }

    pub fn get_voters(&self) -> &[PublicKey] {
        &self.voter_set.voters
    }

    fn list_toggled_voters(&self, ledger: &mut Ledger, replicas: &BTreeSet<MemberId>) -> Vec<PublicKey> {
        let voters = LedgerConverter(ledger).list_voting_machines(replicas);
        Vec::from_iter(&voters ^ &self.get_voters().iter().copied().collect())
    }

    fn derive_next_set(&self, toggled: &[PublicKey]) -> VoterSet {
        let [voters, toggled] = [self.get_voters(), toggled].map(|keys| BTreeSet::from_iter(keys.iter().copied()));
        VoterSet {
            run_id: self.get_run_id(),
            index: self.voter_set.index + 1,
            voters: Vec::from_iter(&voters ^ &toggled),
        }
    }

    fn is_signed(&self, toggled: &[PublicKey]) -> bool {
        let (signed, signatures) = &self.pending_change;
        toggled.is_empty() || (toggled == signed && signatures.len() >= get_majority_size(self.get_voters().len()))
    }

    fn extend_chain(&mut self, ledger: &mut Ledger) {
        let (toggled, _) = std::mem::take(&mut self.pending_change);
        self.voter_set = self.derive_next_set(&toggled);
        LedgerConverter(ledger).set_released_voters(self.get_voters());
        ledger.admission.draw.handle_committee_change();
    }

    pub fn add_signature(&mut self, ledger: &mut Ledger, VoterSignature { voter, signature }: &VoterSignature) {
        let proposed =
            self.proposed_voters.clone().filter(|(base, _)| *base == ledger.replicas[0]).map(|(_, next)| next);
        let replicas = proposed.clone().unwrap_or_else(|| ledger.replicas[0].clone());
        let toggled = self.list_toggled_voters(ledger, &replicas);
        let Ok(voter_index) = self.get_voters().binary_search(voter) else { return };
        if toggled.is_empty() || !voter.verify(VOTER_SET_DOMAIN, &self.derive_next_set(&toggled), signature) {
            return;
        }
        if self.pending_change.0 != toggled {
            self.pending_change = (toggled.clone(), Default::default());
        }
        self.pending_change.1.insert(voter_index as u16, *signature);
        if proposed.is_none() && self.is_signed(&toggled) {
            self.extend_chain(ledger);
        }
    }

    /// Applies `command` through `apply_command`, unless it is a change of stage 0 that the voters have not signed.
    pub fn filter_command(
        &mut self,
        ledger: &mut Ledger,
        command: &Command,
        apply_command: &dyn Fn(&mut Ledger) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let Command::SetReplicas { stage_index: 0, replicas, .. } = command else { return apply_command(ledger) };
        let is_retained = |voter: &&PublicKey| ledger.find_member_id(voter).is_some_and(|id| replicas.contains(&id));
        if self.get_voters().iter().filter(is_retained).count() < get_majority_size(self.get_voters().len()) {
            return Ok(());
        }
        // While a run forms, the chain lags behind the replica set.
        if ledger.next_epoch == 0 {
            return apply_command(ledger);
        }
        apply_command(&mut ledger.clone())?;
        let toggled = self.list_toggled_voters(ledger, replicas);
        self.proposed_voters = (!self.is_signed(&toggled)).then(|| (ledger.replicas[0].clone(), replicas.clone()));
        if self.proposed_voters.is_some() {
            return Ok(());
        }
        if !toggled.is_empty() {
            self.extend_chain(ledger);
        }
        apply_command(ledger)
    }
}
