//! The admission state inside the ledger: each member's status, pacing and the exposure record.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::claim::MachineClaim;
use super::containment::Containment;
use super::draw::{Candidate, Draw};
use super::invitation::{InvitationError, InvitationTerms};
use super::member_records::MemberRecords;
use super::proposal::Proposal;
use crate::genesis::{Contact, Genesis};
use crate::identity::PublicKey;
use crate::segments::Segmented;
use crate::{Ledger, MemberId};

/// Beyond this count, the two oldest exposure intervals of a member are merged, which can only overstate exposure.
const MAX_EXPOSURE_INTERVAL_COUNT: usize = 8;

/// Whether a member may receive its stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdmissionStatus {
    /// Assigned, and queued until pacing allows its stage.
    Waiting,
    /// A learner or a replica.
    Active,
    /// Evicted or absent. It may ask to return to its stage.
    Inactive,
    /// Removed permanently by the founders or by its operator.
    Removed,
}

/// Epochs in which a member was allowed to receive its stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExposureInterval {
    /// The saved epoch when the member became active.
    pub first_epoch: u64,
    /// The newest allocated epoch when it ceased to be active; `None` while it is active.
    pub last_epoch: Option<u64>,
}

/// What admission records for one member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberRecord {
    /// `None` for a genesis voter.
    pub invitation: Option<InvitationTerms>,
    /// The invitations that the member has replaced, oldest first. Its backups may hold one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_invitations: Vec<InvitationTerms>,
    #[serde(rename = "standing")]
    pub status: AdmissionStatus,
    pub exposure: Vec<ExposureInterval>,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub claim: MachineClaim,
    /// The epochs outside `exposure` whose checkpoints the member was allowed to receive.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub checkpoint_epochs: BTreeSet<u64>,
}

/// One row of the exposure record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exposure {
    /// The member's identity.
    pub identity: PublicKey,
    /// The key that votes and earns for it.
    pub operator: PublicKey,
    /// Who vetted the operator, unless the founders did.
    pub vetter: Option<PublicKey>,
    /// The only stage that it has ever been assigned.
    pub stage_index: usize,
    /// Whether it is a genesis voter or has a vetted invitation.
    pub is_vetted: bool,
    /// Its present status.
    #[serde(rename = "standing")]
    pub status: AdmissionStatus,
    /// The epochs of which it was allowed to receive the stage, also as a checkpoint, in ascending order.
    pub intervals: Vec<ExposureInterval>,
}

/// The part of the ledger that admission owns. It holds no certificates.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdmissionState {
    pub records: MemberRecords,
    /// Identities that have spent an invitation and have no stage yet, oldest first.
    pub candidates: Vec<Candidate>,
    pub draw: Draw,
    pub(crate) containment: Containment,
    /// The members whose status is `Waiting`, oldest first.
    pub queue: Vec<MemberId>,
    /// The stages that newcomers have received in `newcomer_epoch`.
    newcomer_stages: BTreeSet<usize>,
    newcomer_epoch: u64,
    pub revoked_invitations: Segmented<BTreeSet<PublicKey>>,
    /// The IDs that were executed without a record of their action.
    pub(super) executed_proposals: Segmented<BTreeSet<[u8; 16]>>,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub(super) executed_actions: Segmented<super::executed::ExecutedActions>,
    /// The proposal that removed each removed member, which proves the removal to that member.
    pub removals: Segmented<BTreeMap<MemberId, Proposal>>,
    /// The digest of the genesis.
    pub(crate) run_id: [u8; 32],
    /// The founders' restarts, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub recoveries: Vec<Proposal>,
    /// Open members of an upgraded run that count toward quorums until their stage has enough vetted replicas.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub(crate) provisional_members: BTreeSet<MemberId>,
    /// The replicas for whose operator another replica votes.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub(crate) secondary_replicas: BTreeSet<MemberId>,
    /// The identities and invitation IDs that each operator has revoked.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub(super) revoked_machines: BTreeMap<PublicKey, BTreeSet<PublicKey>>,
    /// The proposal that appointed each vetter, which proves its stages to a node that checks a certificate.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub vetters: BTreeMap<PublicKey, Proposal>,
}

impl AdmissionState {
    /// The state in which the genesis voters, which take the first member IDs, are active.
    pub fn new(genesis: &Genesis) -> Self {
        let exposure = vec![ExposureInterval { first_epoch: 0, last_epoch: None }];
        let record = MemberRecord {
            invitation: None,
            earlier_invitations: Vec::new(),
            status: AdmissionStatus::Active,
            exposure,
            claim: MachineClaim::default(),
            checkpoint_epochs: BTreeSet::new(),
        };
        Self {
            records: (0..).map(MemberId).zip(vec![record; genesis.voters.len()]).collect::<BTreeMap<_, _>>().into(),
            candidates: Vec::new(),
            draw: Draw::default(),
            containment: Containment::default(),
            queue: Vec::new(),
            newcomer_stages: BTreeSet::new(),
            newcomer_epoch: 0,
            revoked_invitations: Segmented::default(),
            executed_proposals: Segmented::default(),
            executed_actions: Segmented::default(),
            removals: Segmented::default(),
            run_id: genesis.get_run_id(),
            recoveries: Vec::new(),
            provisional_members: BTreeSet::new(),
            secondary_replicas: BTreeSet::new(),
            revoked_machines: BTreeMap::new(),
            vetters: BTreeMap::new(),
        }
    }

    pub fn list_recoveries(&self) -> impl DoubleEndedIterator<Item = &Proposal> {
        self.recoveries.iter()
    }

    pub fn find_last_recovery(&self) -> Option<&Proposal> {
        self.recoveries.last()
    }

    /// Returns the status of `member_id`, or `None` if it is not a member.
    pub fn get_status(&self, member_id: MemberId) -> Option<AdmissionStatus> {
        self.records.get_summary(member_id).map(|summary| summary.status)
    }

    /// Whether `member_id` may receive its stage and become a replica.
    pub fn is_active(&self, member_id: MemberId) -> bool {
        self.get_status(member_id) == Some(AdmissionStatus::Active)
    }

    /// Whether `member_id` is a genesis voter or has a vetted invitation.
    pub fn is_vetted(&self, member_id: MemberId) -> bool {
        self.records.get_summary(member_id).is_none_or(|summary| summary.is_vetted)
    }

    /// Whether the operator of `member_id` may differ from its identity.
    pub(crate) fn is_delegated(&self, member_id: MemberId) -> bool {
        self.records.get_summary(member_id).is_some_and(|summary| summary.is_delegated)
    }

    /// Whether the founders have removed `member_id`.
    pub fn is_removed(&self, member_id: MemberId) -> bool {
        self.removals.contains_key(&member_id)
    }

    /// Returns the number of members that wait for the next epoch. Any such member makes a rotation due.
    pub fn get_waiting_count(&self) -> usize {
        self.queue.len()
    }

    pub fn get_invitation(&self, member_id: MemberId) -> Option<InvitationTerms> {
        self.records.get(&member_id)?.invitation
    }

    /// Returns the present invitation of `member_id`, and those that it has replaced.
    pub fn list_invitations(&self, member_id: MemberId) -> impl Iterator<Item = InvitationTerms> + '_ {
        self.records.get(&member_id).into_iter().flat_map(MemberRecord::list_invitations)
    }

    /// Whether `member_id` has spent an invitation with `terms`.
    pub fn has_invitation(&self, member_id: MemberId, terms: InvitationTerms) -> bool {
        self.list_invitations(member_id).any(|recorded| recorded == terms)
    }

    /// Returns the member that spent `invitation`.
    pub fn find_invitee(&self, invitation: PublicKey) -> Option<MemberId> {
        let has_spent = |id: &MemberId| self.list_invitations(*id).any(|terms| terms.key == invitation);
        self.records.list_ids_by_key(invitation).into_iter().find(has_spent)
    }

    /// Checks that `invitation` is neither revoked, nor spent, nor held by a candidate.
    pub fn check_unspent(&self, invitation: PublicKey) -> Result<(), InvitationError> {
        if self.revoked_invitations.contains(&invitation) {
            return Err(InvitationError::Revoked(invitation));
        }
        let is_pending = self.candidates.iter().any(|candidate| candidate.terms.key == invitation);
        if is_pending || self.find_invitee(invitation).is_some() {
            return Err(InvitationError::Spent(invitation));
        }
        Ok(())
    }
}

impl Ledger {
    /// Returns which identity has held which stage over which epochs, in order of admission.
    pub fn get_exposure_record(&self) -> Vec<Exposure> {
        let get_exposure = |(member_id, record): (&MemberId, &MemberRecord)| {
            let member = self.members.get(member_id)?;
            Some(Exposure {
                identity: member.public_key,
                operator: self.get_operator(*member_id)?,
                vetter: record.invitation.and_then(|terms| terms.get_vetter()),
                stage_index: member.stage_index,
                is_vetted: self.admission.is_vetted(*member_id),
                status: record.status,
                intervals: record.list_intervals(),
            })
        };
        self.admission.records.iter().filter_map(get_exposure).collect()
    }

    /// Returns the identities that wait for admission, next first, each with its stage if that is drawn.
    pub fn get_join_queue(&self) -> Vec<(PublicKey, Option<usize>)> {
        let assigned = self.admission.queue.iter().filter_map(|member_id| self.members.get(member_id));
        let candidates = self.admission.candidates.iter().map(|candidate| (candidate.contact.public_key, None));
        assigned.map(|member| (member.public_key, Some(member.stage_index))).chain(candidates).collect()
    }

    /// Returns the voters with their addresses, available ones first.
    pub fn get_voter_contacts(&self) -> Vec<Contact> {
        let mut voters: Vec<MemberId> = self.get_voter_ids().collect();
        voters.sort_by_key(|member_id| !self.is_available(*member_id));
        voters.into_iter().filter_map(|member_id| self.get_contact(member_id)).collect()
    }

    /// A first voter keeps its addresses of the genesis, which it cannot detect if its port is forwarded.
    pub fn get_contact(&self, member_id: MemberId) -> Option<Contact> {
        let member = self.members.get(&member_id)?;
        let mut contact = Contact { public_key: member.public_key, addresses: Vec::new() };
        let first_voter = self.genesis.voters.iter().find(|voter| voter.public_key == member.public_key);
        contact.add_addresses(first_voter.into_iter().flat_map(|voter| &voter.addresses).chain(&member.addresses));
        Some(contact)
    }

    /// Queues an inactive member unless it is suspended or its stage has no vacancy for it.
    pub(super) fn enqueue_member(&mut self, member_id: MemberId) {
        if self.get_suspension_end(member_id).is_some() || self.lacks_vacancy(member_id) {
            return;
        }
        let record = self.admission.records.get_mut(&member_id);
        if let Some(record) = record.filter(|record| record.status == AdmissionStatus::Inactive) {
            record.status = AdmissionStatus::Waiting;
            self.admission.queue.push(member_id);
        }
    }

    /// Ends a member's access to its stage. A removal is final.
    pub(crate) fn deactivate_member(&mut self, member_id: MemberId, status: AdmissionStatus) {
        let record = self.admission.records.get_mut(&member_id);
        let Some(record) = record.filter(|record| record.status != AdmissionStatus::Removed) else { return };
        record.status = status;
        if let Some(interval) = record.exposure.last_mut() {
            interval.last_epoch.get_or_insert(self.next_epoch.saturating_sub(1));
        }
        self.admission.queue.retain(|queued| *queued != member_id);
    }

    /// Gives a member that is not removed access to its stage, without pacing.
    pub(crate) fn activate_member(&mut self, member_id: MemberId) {
        let epoch = self.get_saved_position().map_or(0, |position| position.epoch);
        if let Some(record) = self.admission.records.get_mut(&member_id) {
            record.grant_access(epoch);
        }
        self.record_checkpoint_exposure(member_id);
        self.admission.queue.retain(|queued| *queued != member_id);
    }

    /// Records that an active vetted member may copy the retained checkpoints, which can predate its admission.
    pub(crate) fn record_checkpoint_exposure(&mut self, member_id: MemberId) {
        if self.admission.is_active(member_id)
            && self.is_quorum_member(member_id)
            && let Some(record) = self.admission.records.get_mut(&member_id)
        {
            let epochs = self.checkpoints.retained.iter().map(|checkpoint| checkpoint.saved.position.epoch);
            let is_covered = |epoch: &u64| {
                record.exposure.iter().any(|it| (it.first_epoch..=it.last_epoch.unwrap_or(u64::MAX)).contains(epoch))
            };
            record.checkpoint_epochs.extend(epochs.filter(|epoch| !is_covered(epoch)));
        }
    }

    /// Activates the queued members that pacing allows. It runs after every entry.
    pub(crate) fn release_waiting_members(&mut self) {
        let epoch = self.get_saved_position().map_or(0, |position| position.epoch);
        if self.admission.newcomer_epoch != epoch {
            self.admission.newcomer_epoch = epoch;
            self.admission.newcomer_stages.clear();
        }
        let stage_limit = self.get_config().placement.get_newcomer_stage_limit(self.get_stage_count());
        if self.admission.queue.is_empty() {
            return;
        }
        // A further machine exposes nothing to an operator that already receives its stage.
        // Two machines have one operator only if one of them is delegated.
        let has_delegated_member = self.admission.queue.iter().any(|member_id| self.admission.is_delegated(*member_id));
        let active_members = self.admission.records.list_present_ids().filter(|id| self.admission.is_active(*id));
        let active_members = active_members.filter(|id| has_delegated_member || self.admission.is_delegated(*id));
        let active_operators: BTreeSet<_> = active_members.map(|member_id| self.get_operator(member_id)).collect();
        let mut exemptions = BTreeMap::new();
        for member_id in std::mem::take(&mut self.admission.queue) {
            let Some(stage_index) = self.get_member_stage(member_id) else { continue };
            let is_exempt = *exemptions.entry(stage_index).or_insert_with(|| self.is_exempt_from_pacing(stage_index));
            if !is_exempt && !active_operators.contains(&self.get_operator(member_id)) {
                let stages = &mut self.admission.newcomer_stages;
                if stages.len() >= stage_limit && !stages.contains(&stage_index) {
                    self.admission.queue.push(member_id);
                    continue;
                }
                stages.insert(stage_index);
            }
            if let Some(record) = self.admission.records.get_mut(&member_id) {
                record.grant_access(epoch);
            }
            self.record_checkpoint_exposure(member_id);
        }
    }

    /// A stage without a quorum blocks the rotation that its joiners would wait for, so it is exempt too.
    fn is_exempt_from_pacing(&self, stage_index: usize) -> bool {
        let minimum_size = self.get_config().placement.get_minimum_size(stage_index);
        self.saved.is_none()
            || self.count_available_quorum_replicas(stage_index) < minimum_size.max(self.get_quorum_size(stage_index))
    }

    /// Returns the first epoch in which `member_id` may return, if that is in the future.
    pub fn get_suspension_end(&self, member_id: MemberId) -> Option<u64> {
        self.admission.containment.get_suspension_end(member_id, self.get_saved_position()?.epoch)
    }
}

impl MemberRecord {
    pub(super) fn list_invitations(&self) -> impl Iterator<Item = InvitationTerms> + '_ {
        self.invitation.iter().chain(&self.earlier_invitations).copied()
    }

    fn list_intervals(&self) -> Vec<ExposureInterval> {
        let create_interval = |&epoch| ExposureInterval { first_epoch: epoch, last_epoch: Some(epoch) };
        let mut intervals: Vec<_> = self.checkpoint_epochs.iter().map(create_interval).collect();
        intervals.extend(&self.exposure);
        intervals.sort_by_key(|interval| interval.first_epoch);
        intervals
    }

    fn grant_access(&mut self, epoch: u64) {
        self.status = AdmissionStatus::Active;
        match self.exposure.last_mut() {
            Some(interval) if interval.last_epoch.is_none_or(|last_epoch| last_epoch >= epoch) => {
                interval.last_epoch = None
            }
            _ => self.exposure.push(ExposureInterval { first_epoch: epoch, last_epoch: None }),
        }
        if self.exposure.len() > MAX_EXPOSURE_INTERVAL_COUNT {
            self.exposure[0].last_epoch = self.exposure.remove(1).last_epoch;
        }
    }
}
