//! Each test alters one part of a command or of its evidence that is valid otherwise.

use std::collections::BTreeSet;

use super::authors::MAX_SIGNATURE_AGE_INDICES;
use super::*;
use crate::serving::{LeaseCommand, LeaseUpdate};
use crate::tests::{apply_command, begin_rotation, create_key, create_ledger, list_members};
use crate::version::{Digest, Version, VersionRecord};
use crate::{Refusal, Save, Transition};

fn sign_record(ledger: &Ledger, record: VersionRecord, signers: &BTreeSet<MemberId>) -> VersionCertificate {
    let sign = |id: &MemberId| (*id, record.acknowledge(&create_key(*id), ledger.members[id].incarnation).signature);
    VersionCertificate { signatures: signers.iter().map(sign).collect(), record }
}

/// Returns the certificates of bare quorums for the next position, whose records `change` may alter before the signing.
fn create_certificates(ledger: &Ledger, change: impl Fn(usize, &mut VersionRecord)) -> Vec<VersionCertificate> {
    let transition = ledger.get_transition(ledger.get_saved_position()).unwrap();
    let version = Version { position: transition.get_position(), digest: Digest([2; 32]) };
    let create_certificate = |(stage_index, signers): (usize, BTreeSet<MemberId>)| {
        let mut record = VersionRecord::from_saved_version(version, ledger.attempt);
        (record.parent, record.checksum) = (ledger.get_saved_version(stage_index), Some(1));
        match transition {
            Transition::Fold(next) => {
                record.seed_commitments = ledger.get_seed_commitments(next.epoch, stage_index).unwrap()
            }
            Transition::Update(_) => record.training_loss = (stage_index == 1).then_some(3.0),
        }
        change(stage_index, &mut record);
        sign_record(ledger, record, &signers)
    };
    [list_members(0..2), list_members(3..6)].into_iter().enumerate().map(create_certificate).collect()
}

fn create_save_submission(ledger: &Ledger, certificates: Vec<VersionCertificate>) -> Submission {
    Submission {
        command: Command::Save(ledger.create_save(&certificates).unwrap()),
        evidence: Evidence::Holders(certificates),
    }
}

fn check_submission(ledger: &Ledger, submission: &Submission) -> Result<(), EvidenceError> {
    ledger.check_evidence(&submission.command, &submission.evidence)
}

fn check_certificates(ledger: &Ledger, certificates: Vec<VersionCertificate>) -> Result<(), EvidenceError> {
    check_submission(ledger, &create_save_submission(ledger, certificates))
}

fn create_registration(ledger: &Ledger, member_id: MemberId) -> Submission {
    Registration::new(ledger, member_id, 7, &[], &create_key(member_id)).into_submission(ledger)
}

#[test]
fn save_equals_what_its_holders_have_signed() {
    let ledger = create_ledger();
    let certificates = create_certificates(&ledger, |_, _| {});
    let (save, evidence) = (ledger.create_save(&certificates).unwrap(), Evidence::Holders(certificates));
    assert_eq!(ledger.check_evidence(&Command::Save(save.clone()), &evidence), Ok(()));
    assert!(matches!(
        ledger.check_evidence(&Command::Save(save.clone()), &Evidence::None),
        Err(EvidenceError::Missing(_))
    ));
    let changes: [fn(&mut Save); 8] = [
        |save| save.position.step += 1,
        |save| save.stages[0].digest = Digest([3; 32]),
        |save| save.stages[1].parent_digest = None,
        |save| save.stages[1].holders.extend([MemberId(7)]),
        |save| save.stages.truncate(1),
        |save| save.training_loss = Some(f32::NAN),
        |save| save.ignored_target_count = Some(1),
        |save| save.computed_tokens.extend([(MemberId(0), 1)]),
    ];
    for change in changes {
        let mut altered = save.clone();
        change(&mut altered);
        let expected = EvidenceError::AlteredSave(altered.position);
        assert_eq!(ledger.check_evidence(&Command::Save(altered), &evidence), Err(expected));
    }
    let with_nan_loss = create_certificates(&ledger, |_, record| record.training_loss = Some(f32::NAN));
    assert_eq!(check_certificates(&ledger, with_nan_loss), Ok(()));
}

#[test]
fn save_needs_distinct_valid_signatures_of_a_quorum_of_each_stage() {
    let ledger = create_ledger();
    let check_change = |change: fn(&mut Vec<VersionCertificate>)| {
        let mut certificates = create_certificates(&ledger, |_, _| {});
        change(&mut certificates);
        check_certificates(&ledger, certificates)
    };
    let position = Position { step: 1, epoch: 0 };
    let expected = Err(EvidenceError::MissingQuorum { stage_index: 1, position, quorum_size: 3 });
    assert_eq!(check_change(|stages| stages[1].signatures.truncate(2)), expected);
    assert_eq!(check_change(|stages| stages[1].signatures[2] = stages[1].signatures[0]), expected);
    assert_eq!(check_change(|stages| stages[1].signatures[2] = stages[0].signatures[0]), expected);
    assert_eq!(check_change(|stages| stages[1].signatures[2].0 = MemberId(99)), expected);
    let expected = Err(EvidenceError::InvalidSignature(MemberId(6)));
    assert_eq!(check_change(|stages| stages[1].signatures[2].0 = MemberId(6)), expected);
}

#[test]
fn fold_uses_the_recorded_seeds_on_both_sides() {
    let mut ledger = create_ledger();
    begin_rotation(&mut ledger, 0, 2);
    assert_eq!(check_certificates(&ledger, create_certificates(&ledger, |_, _| {})), Ok(()));
    let certificates = create_certificates(&ledger, |index, record| record.seed_commitments[0].0[0] ^= index as u8);
    assert_eq!(check_certificates(&ledger, certificates), Err(EvidenceError::WrongSeeds { stage_index: 1, epoch: 1 }));
}

#[test]
fn checksums_may_differ_only_in_the_first_step_of_an_attempt() {
    let mut ledger = create_ledger();
    let create_conflict = |ledger: &Ledger| {
        create_save_submission(
            ledger,
            create_certificates(ledger, |index, record| record.checksum = Some(index as u32)),
        )
    };
    let first_save = create_conflict(&ledger);
    assert_eq!(check_submission(&ledger, &first_save), Ok(()));
    apply_command(&mut ledger, first_save.command).unwrap();
    assert_eq!(check_submission(&ledger, &create_conflict(&ledger)), Err(EvidenceError::ChecksumConflict { step: 2 }));
    ledger.abort_attempt();
    assert_eq!(check_submission(&ledger, &create_conflict(&ledger)), Ok(()));
}

#[test]
fn restart_withdraws_an_acknowledgement() {
    let mut ledger = create_ledger();
    let certificates = create_certificates(&ledger, |_, _| {});
    let delayed = create_save_submission(&ledger, certificates.clone());
    let (Command::Save(save), index) = (delayed.command.clone(), ledger.index) else { unreachable!() };
    let postdated = Command::Save(Save { ledger_index: index + 1, ..save });
    let expected = EvidenceError::FutureIndex { ledger_index: index + 1, index };
    assert_eq!(ledger.check_evidence(&postdated, &delayed.evidence), Err(expected));

    let registration = create_registration(&ledger, MemberId(3));
    apply_command(&mut ledger, registration.command).unwrap();
    assert_eq!(check_certificates(&ledger, certificates), Err(EvidenceError::InvalidSignature(MemberId(3))));
    assert_eq!(check_submission(&ledger, &delayed), Ok(()));
    assert!(matches!(apply_command(&mut ledger, delayed.command), Err(Refusal::TooFewHolders { stage_index: 1, .. })));
}

#[test]
fn new_holder_signs_the_saved_version_in_the_present_attempt() {
    let mut ledger = create_ledger();
    let save = create_save_submission(&ledger, create_certificates(&ledger, |_, _| {}));
    apply_command(&mut ledger, save.command).unwrap();
    let check_holders = |ledger: &Ledger, holders: std::ops::Range<u32>, certificates| {
        let (replicas, holders, position) = (list_members(3..8), list_members(holders), ledger.get_saved_position());
        let command = Command::SetReplicas { stage_index: 1, replicas, position, holders, ledger_index: ledger.index };
        ledger.check_evidence(&command, &Evidence::Holders(certificates))
    };
    let record = VersionRecord::from_saved_version(ledger.get_saved_version(1).unwrap(), ledger.attempt);
    let certificate = sign_record(&ledger, record.clone(), &list_members([6]));
    let expected = Err(EvidenceError::UnprovenHolder(MemberId(6)));
    assert_eq!(check_holders(&ledger, 3..6, Vec::new()), Ok(()));
    assert_eq!(check_holders(&ledger, 3..7, vec![certificate.clone()]), Ok(()));
    assert_eq!(check_holders(&ledger, 3..7, Vec::new()), expected);
    let other = VersionRecord { version: Version { digest: Digest([9; 32]), ..record.version }, ..record };
    assert_eq!(check_holders(&ledger, 3..7, vec![sign_record(&ledger, other, &list_members([6]))]), expected);
    ledger.abort_attempt();
    assert_eq!(check_holders(&ledger, 3..7, vec![certificate]), expected);
}

#[test]
fn shrink_needs_a_lost_quorum_and_two_proven_vetted_holders() {
    let mut ledger = create_ledger();
    for member_id in list_members(3..8) {
        ledger.admission.records.insert(member_id, ledger.admission.records[&MemberId(0)].clone());
    }
    let save = create_save_submission(&ledger, create_certificates(&ledger, |_, _| {}));
    apply_command(&mut ledger, save.command).unwrap();
    let (position, ledger_index) = (ledger.get_saved_position().unwrap(), ledger.index);
    let create_shrink = |stage_index, replicas, holders| {
        let [replicas, holders] = [replicas, holders].map(|ids: std::ops::Range<u32>| list_members(ids));
        Command::ShrinkStage(StageShrink { stage_index, replicas, position, holders, ledger_index })
    };
    let expected = Err(EvidenceError::UnprovenHolder(MemberId(6)));
    assert_eq!(ledger.check_evidence(&create_shrink(1, 5..7, 5..7), &Evidence::None), expected);
    let record = VersionRecord::from_saved_version(ledger.get_saved_version(1).unwrap(), ledger.attempt);
    let evidence = Evidence::Holders(vec![sign_record(&ledger, record, &list_members([6]))]);
    assert_eq!(ledger.check_evidence(&create_shrink(1, 5..7, 5..7), &evidence), Ok(()));

    (0..8).for_each(|id| ledger.set_availability(MemberId(id), true));
    let expected = Err(Refusal::UnexpectedShrink { stage_index: 1 });
    assert_eq!(apply_command(&mut ledger, create_shrink(1, 5..7, 5..7)), expected);
    (0..8).for_each(|id| ledger.set_availability(MemberId(id), [5, 6].contains(&id)));
    let expected = Err(Refusal::UnexpectedShrink { stage_index: 2 });
    assert_eq!(apply_command(&mut ledger, create_shrink(2, 5..7, 5..7)), expected);
    assert_eq!(apply_command(&mut ledger, create_shrink(1, 2..7, 2..7)), Err(Refusal::UnknownMember(MemberId(2))));
    for (replicas, holders) in [(5..6, 5..6), (5..7, 5..6), (4..8, 5..7)] {
        let result = apply_command(&mut ledger, create_shrink(1, replicas, holders));
        assert!(matches!(result, Err(Refusal::TooFewHolders { .. })), "{result:?}");
    }
    let earlier_save = create_save_submission(&ledger, create_certificates(&ledger, |_, _| {}));
    assert_eq!(apply_command(&mut ledger, create_shrink(1, 5..7, 5..7)), Ok(()));
    assert_eq!((&ledger.replicas[1], ledger.get_saved_position()), (&list_members(5..7), Some(position)));
    assert!(matches!(apply_command(&mut ledger, earlier_save.command), Err(Refusal::WrongAttempt { .. })));
}

#[test]
fn registration_is_signed_by_its_member_and_applies_once() {
    let (mut ledger, member_id) = (create_ledger(), MemberId(3));
    let registration = create_registration(&ledger, member_id);
    assert_eq!(check_submission(&ledger, &registration), Ok(()));
    let addresses = Some(vec!["192.0.2.1:1".to_owned()]);
    let altered = Command::Register { member_id, registration_count: 1, incarnation: 7, addresses };
    assert_eq!(
        ledger.check_evidence(&altered, &registration.evidence),
        Err(EvidenceError::InvalidSignature(member_id))
    );
    apply_command(&mut ledger, registration.command.clone()).unwrap();
    assert_eq!(check_submission(&ledger, &registration), Err(EvidenceError::Outdated));
}

#[test]
fn only_a_gateway_updates_its_lease_and_any_gateway_expires_it() {
    let mut ledger = create_ledger();
    let create_command = |number, is_update: bool| {
        Command::Lease(LeaseCommand { gateway: MemberId(1), number, update: is_update.then(LeaseUpdate::default) })
    };
    let sign_command = |command, id| ledger.sign_command(command, MemberId(id), &create_key(MemberId(id)));
    for (is_update, author, is_allowed) in [(true, 1, true), (true, 0, false), (false, 0, true), (false, 3, false)] {
        let expected = is_allowed.then_some(()).ok_or(EvidenceError::UnauthorizedAuthor(MemberId(author)));
        assert_eq!(check_submission(&ledger, &sign_command(create_command(0, is_update), author)), expected);
    }
    let update = sign_command(create_command(0, true), 1);
    let expected = Err(EvidenceError::InvalidSignature(MemberId(1)));
    assert_eq!(ledger.check_evidence(&create_command(1, true), &update.evidence), expected);
    ledger.index += MAX_SIGNATURE_AGE_INDICES + 1;
    assert_eq!(check_submission(&ledger, &update), Err(EvidenceError::Outdated));
}

#[test]
fn only_a_step_without_targets_has_a_loss_of_zero() {
    let ledger = create_ledger();
    let batch_tokens = ledger.get_config().training.batch_tokens as u64;
    let is_zero = [None, Some(1), Some(batch_tokens)].map(|count| ledger.mark_zero_loss(0.0, count) == 0.0);
    assert_eq!(is_zero, [false, false, true]);
}

#[test]
fn contradiction_needs_two_other_outputs_for_the_same_input() {
    let ledger = create_ledger();
    let report = crate::Contradiction { member_id: MemberId(3), incarnation: 7 };
    // Each result has a member, its signer, an incarnation, an input and an output.
    let check_results = |results: [[u8; 5]; 3]| {
        let results = results.map(|[member, signer, incarnation, input, output]| {
            let (process, key) = ((MemberId(member.into()), incarnation.into()), create_key(MemberId(signer.into())));
            SignedResult::new(&ledger, process, ([input; 32], [output; 16]), &key)
        });
        ledger.check_evidence(&Command::Contradiction(report), &Evidence::Results(results.into()))
    };
    let valid_results = [[3, 3, 7, 1, 1], [4, 4, 8, 1, 2], [5, 5, 9, 1, 2]];
    assert_eq!(check_results(valid_results), Ok(()));
    let changes = [
        (0, [3, 0, 7, 1, 1]),
        (0, [3, 3, 6, 1, 1]),
        (0, [3, 3, 7, 2, 1]),
        (0, [3, 3, 7, 1, 2]),
        (0, [4, 4, 7, 1, 1]),
        (1, [0, 0, 8, 1, 2]),
        (1, [4, 0, 8, 1, 2]),
        (2, [4, 4, 8, 1, 2]),
        (2, [5, 5, 9, 2, 2]),
        (2, [5, 5, 9, 1, 3]),
    ];
    for (index, result) in changes {
        let mut results = valid_results;
        results[index] = result;
        assert!(check_results(results).is_err(), "{results:?}");
    }
}
