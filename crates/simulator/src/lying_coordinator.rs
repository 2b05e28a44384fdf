//! The coordinator adds commands with false evidence to its entries. None may take effect, and every promise must hold.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::IndexedRandom;
use shapeshift_protocol::encoding::encode_versioned;
use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::ledger::admission::{AdmissionCommand, Candidate, InvitationToken};
use shapeshift_protocol::ledger::checkpoints::CheckpointCommand;
use shapeshift_protocol::ledger::evidence::{Evidence, Submission, VersionCertificate};
use shapeshift_protocol::ledger::serving::{LeaseCommand, LeaseUpdate};
use shapeshift_protocol::ledger::{Command, MemberId, Refusal, Registration, Transition};
use shapeshift_protocol::version::{Digest, Version, VersionRecord};
use shapeshift_protocol::{Ledger, SecretKey};
use strum::VariantArray;

use crate::PlantedBug;
use crate::checkers::Promise;
use crate::machine::MachineIndex;
use crate::world::World;

/// Each forgery costs its coordinator the role.
const FORGERY_PROBABILITY: f64 = 0.1;

/// A command that the ledger's rules accept, and that only its evidence shows to be false.
#[derive(Clone, Copy, Debug, PartialEq, VariantArray)]
pub enum FalseCommand {
    /// Saves an update that no replica has computed.
    InventedSave,
    /// Changes the loss of a genuine save.
    AlteredSave,
    /// Records a replica as a holder of the saved version without its signature.
    InventedHolder,
    /// Fences another member's process.
    Registration,
    /// Admits a vetted identity that no founder has invited.
    Admission,
    /// Updates another gateway's lease.
    Lease,
    /// Erases the record of another member's checkpoints.
    CheckpointReport,
}

impl FalseCommand {
    /// Returns the forgery that the holder of `key` can add to the `genuine` commands of the entry after `ledger`.
    pub fn forge_submission(self, ledger: &Ledger, key: &SecretKey, genuine: &[Submission]) -> Option<Submission> {
        let own_id = ledger.find_member_id(&key.get_public_key())?;
        let victim = *ledger.replicas[0].iter().find(|member_id| **member_id != own_id)?;
        let incarnation = ledger.members[&victim].incarnation;
        let sign_record = |record: VersionRecord, signers: &BTreeSet<MemberId>| {
            let sign = |id: &MemberId| (*id, record.acknowledge(key, ledger.members[id].incarnation).signature);
            VersionCertificate { signatures: signers.iter().map(sign).collect(), record }
        };
        Some(match self {
            Self::InventedSave => {
                let Transition::Update(position) = ledger.get_transition(ledger.get_saved_position())? else {
                    return None;
                };
                let version = Version { position, digest: Digest([0; 32]) };
                let certificates = Vec::from_iter((0..ledger.get_stage_count()).map(|stage_index| {
                    let parent = ledger.get_saved_version(stage_index);
                    let record = VersionRecord { parent, ..VersionRecord::from_saved_version(version, ledger.attempt) };
                    let replicas = ledger.replicas[stage_index].iter().copied();
                    sign_record(record, &replicas.filter(|id| ledger.may_vote_for_save(stage_index, *id)).collect())
                }));
                let command = Command::Save(ledger.create_save(&certificates)?);
                Submission { command, evidence: Evidence::Holders(certificates) }
            }
            Self::AlteredSave => genuine.iter().cloned().find_map(|mut submission| {
                let Command::Save(save) = &mut submission.command else { return None };
                save.training_loss = Some(save.training_loss? + 1.0);
                Some(submission)
            })?,
            Self::InventedHolder => {
                let has_unrecorded_replica = |index: &usize| {
                    ledger.replicas[*index].iter().any(|id| *id != own_id && !ledger.is_recorded_holder(*index, *id))
                };
                let stage_index = (0..ledger.get_stage_count()).find(has_unrecorded_replica)?;
                let (version, replicas) =
                    (ledger.get_saved_version(stage_index)?, ledger.replicas[stage_index].clone());
                let certificate = sign_record(VersionRecord::from_saved_version(version, ledger.attempt), &replicas);
                let (position, holders, ledger_index) = (Some(version.position), replicas.clone(), ledger.index);
                let command = Command::SetReplicas { stage_index, replicas, position, holders, ledger_index };
                Submission { command, evidence: Evidence::Holders(vec![certificate]) }
            }
            Self::Registration => Registration::new(ledger, victim, !incarnation, &[], key).into_submission(ledger),
            Self::Admission => {
                let public_key = SecretKey::from_bytes(ledger.history_digest.0).get_public_key();
                let redemption =
                    InvitationToken::new_vetted(&ledger.genesis, public_key, u64::MAX).redeem(public_key).ok()?;
                let contact = Contact { public_key, addresses: Vec::new() };
                let candidate = Candidate { contact, terms: redemption.terms, claim: Default::default() };
                let command = AdmissionCommand::Enqueue(vec![candidate]).into();
                Submission { command, evidence: Evidence::Invitations(vec![redemption]) }
            }
            Self::Lease => {
                let number = ledger.serving.leases.get(&victim).map_or(0, |lease| lease.next_number);
                let update =
                    Some(LeaseUpdate { incarnation, settles_previous_process: true, ..LeaseUpdate::default() });
                ledger.sign_command(Command::Lease(LeaseCommand { gateway: victim, number, update }), victim, key)
            }
            Self::CheckpointReport => {
                let (positions, prepared_attempt) = (Vec::new(), Some(u64::MAX));
                let report =
                    CheckpointCommand::ReportFiles { member_id: victim, incarnation, positions, prepared_attempt };
                ledger.sign_command(Command::Checkpoint(report), own_id, key)
            }
        })
    }
}

impl World {
    /// Sometimes puts a forgery before the commands that the coordinator `index` has proposed.
    pub(crate) fn falsify_proposal(&mut self, index: MachineIndex, submissions: &mut Vec<Submission>) {
        if !self.options.has_lying_coordinator() || !self.rng.random_bool(FORGERY_PROBABILITY) {
            return;
        }
        let kind = *FalseCommand::VARIANTS.choose(&mut self.rng).expect("the enum has variants");
        let Some(ledger) = self.get_node_ledger(index) else { return };
        let forgery = match self.options.planted_bug {
            // Evidence with the victim's own signature passes as an unchecked one would.
            Some(PlantedBug::SkipEvidence) => {
                let victim = ledger
                    .get_voter_ids()
                    .map(|id| self.machine_indices[&ledger.members[&id].public_key])
                    .find(|it| *it != index);
                victim.and_then(|victim| {
                    let (key, member_id) =
                        (&self.machines[victim].secret_key, ledger.find_member_id(&self.machines[victim].public_key)?);
                    Some(Registration::new(ledger, member_id, 0, &[], key).into_submission(ledger))
                })
            }
            _ => kind.forge_submission(ledger, &self.machines[index].secret_key, submissions),
        };
        if let Some(forgery) = forgery {
            self.statistics.false_evidence_count += 1;
            self.consensus.forged_commands.insert(encode_versioned(&forgery.command));
            submissions.insert(0, forgery);
        }
    }

    pub(crate) fn check_forged_commands(&mut self, results: &[(Command, Result<(), Refusal>)]) {
        let forged_commands = &self.consensus.forged_commands;
        // A later genuine command may have the bytes of a forged lease update or replica set.
        let is_unique = |command: &Command| !matches!(command, Command::Lease(_) | Command::SetReplicas { .. });
        let mut commands = results.iter().map(|(command, _)| command).filter(|_| !forged_commands.is_empty());
        if let Some(command) = commands.find(|it| is_unique(it) && forged_commands.contains(&encode_versioned(it))) {
            self.report_violation(Promise::Durability, format!("the ledger has the forgery {command:?}"));
        }
    }
}
