use std::collections::BTreeSet;

use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Ratifications;
use crate::admission::AdmissionRefusal;
use crate::encoding::encode_versioned;
use crate::identity::SecretKey;
use crate::{Command, Ledger, MemberId, Refusal};

fn create_key(member_id: MemberId) -> SecretKey {
    SecretKey::from_bytes(std::array::from_fn(|index| member_id.0.to_le_bytes()[index % 4]))
}

fn apply_commands(ledger: &mut Ledger, commands: &[Command]) -> Vec<Result<(), Refusal>> {
    let results = ledger.apply_entry(ledger.index + 1, &encode_versioned(commands)).unwrap();
    results.into_iter().map(|(_, result)| result).collect()
}

/// Returns a formed run whose members and committee await the ratification of its three first voters.
fn create_ledger(stage_count: usize, replica_count: usize) -> Ledger {
    let mut config = crate::RunConfig::default();
    config.model.stage_count = stage_count;
    let create_contact =
        |id| crate::genesis::Contact { public_key: create_key(MemberId(id)).get_public_key(), addresses: Vec::new() };
    let voters = Vec::from_iter((0..3).map(create_contact));
    let founders = voters.iter().map(|voter| voter.public_key).collect();
    let contents =
        crate::GenesisContents { config, founders, voters, dataset_digest: [0; 32], nonce: Default::default() };
    let mut ledger = Ledger::new(crate::Genesis::new(contents).into());
    for index in 3..stage_count * replica_count {
        let stage_index = index / replica_count;
        let member_id = ledger.add_member(create_key(MemberId(index as u32)).get_public_key(), stage_index, Vec::new());
        ledger.admission.records.insert(member_id, ledger.admission.records[&MemberId(0)].clone());
        ledger.replicas[stage_index].insert(member_id);
    }
    ledger.next_epoch = 1;
    apply_commands(&mut ledger, &[]);
    ledger
}

fn sign_statement(ledger: &mut Ledger, signer_ids: impl IntoIterator<Item = u32>) -> Vec<Result<(), Refusal>> {
    let sign = |id| ledger.sign_ratification(&create_key(MemberId(id))).unwrap().into();
    let commands = Vec::from_iter(signer_ids.into_iter().map(sign));
    apply_commands(ledger, &commands)
}

#[test]
fn majority_of_each_of_four_stages_is_a_quorum() {
    for (shape, expected) in [
        ((2, 3), (6, 4, 1)),
        ((4, 3), (12, 8, 3)),
        ((4, 20), (80, 44, 7)),
        ((4, 21), (84, 44, 3)),
        ((8, 4), (16, 11, 5)),
    ] {
        let committee = create_ledger(shape.0, shape.1).get_committee();
        let sizes = (committee.get_validators().len(), committee.get_quorum(), committee.get_fault_tolerance());
        assert_eq!(sizes, expected, "{shape:?}");
    }
}

#[test]
fn ratification_needs_more_than_two_thirds_of_the_last_ratified_committee() {
    let mut ledger = create_ledger(2, 3);
    let results = sign_statement(&mut ledger, [0, 1, 1, 3]);
    assert!(results[2..].iter().all(|it| matches!(it, Err(Refusal::Admission(AdmissionRefusal::InvalidVote(_))))));
    assert!(!ledger.ratifications.covers_member(MemberId(3)));
    sign_statement(&mut ledger, [2]);
    assert!(ledger.ratifications.covers_member(MemberId(5)));

    // Four validators evict the other two, but stay four of six.
    ledger.replicas = vec![BTreeSet::from([0, 1].map(MemberId)), BTreeSet::from([3, 4].map(MemberId))];
    let joiner = ledger.add_member(create_key(MemberId(6)).get_public_key(), 1, Vec::new());
    apply_commands(&mut ledger, &[]);
    sign_statement(&mut ledger, [0, 1, 3, 4]);
    assert!(!ledger.ratifications.covers_member(joiner));
    sign_statement(&mut ledger, [5]);
    assert!(ledger.ratifications.covers_member(joiner));
    assert_eq!(ledger.ratifications.get_committee(), &ledger.get_committee());
}

#[test]
fn signature_does_not_count_on_another_fork() {
    let mut forks = [(); 2].map(|()| create_ledger(2, 3));
    for (stage_index, ledger) in forks.iter_mut().enumerate() {
        sign_statement(ledger, 0..3);
        ledger.add_member(create_key(MemberId(6)).get_public_key(), stage_index, Vec::new());
        apply_commands(ledger, &[]);
    }
    let command = forks[0].sign_ratification(&create_key(MemberId(0))).unwrap().into();
    assert_eq!(
        forks.each_mut().map(|ledger| apply_commands(ledger, std::slice::from_ref(&command))[0].is_ok()),
        [true, false]
    );
}

#[test]
fn fork_with_another_statement_conflicts_beyond_the_lineage() {
    let mut ledger = create_ledger(2, 3);
    sign_statement(&mut ledger, 0..3);
    let mut fork = ledger.clone();
    ledger.add_member(create_key(MemberId(6)).get_public_key(), 0, Vec::new());
    apply_commands(&mut ledger, &[]);
    let truncate_lineage = |mut ledger: Ledger| {
        (0..200).for_each(|_| drop(ledger.apply_entry(ledger.index + 2, &ledger.encode_entry(&[])).unwrap()));
        ledger
    };
    fork.add_member(create_key(MemberId(6)).get_public_key(), 1, Vec::new());
    let (fork, pending) = (truncate_lineage(fork), ledger.clone());
    assert!(!pending.conflicts_with(&truncate_lineage(pending.clone())));
    sign_statement(&mut ledger, 0..5);
    for own in [&pending, &ledger] {
        assert!(own.conflicts_with(&fork) && !own.conflicts_with(&truncate_lineage(ledger.clone())));
    }
}

#[test]
fn snapshot_cannot_claim_what_was_not_ratified() {
    let mut ledger = create_ledger(2, 3);
    let older = ledger.clone();
    sign_statement(&mut ledger, 0..3);
    for own in [None, Some(&older), Some(&ledger)] {
        assert_eq!(ledger.verify_ratifications(own), Some(&ledger.get_committee()));
        let forgeries: [fn(&mut Ledger); 3] = [
            |forged| forged.members.get_mut(&MemberId(5)).unwrap().stage_index = 0,
            |forged| forged.ratifications = Ratifications::new(&forged.genesis.get_voter_keys(), 6),
            |forged| forged.ratifications = Ratifications::new(&forged.genesis.get_voter_keys()[..1], 3),
        ];
        for forge in forgeries {
            let mut forged = ledger.clone();
            forge(&mut forged);
            assert_eq!(forged.verify_ratifications(own), None);
        }
    }
    assert_eq!(older.verify_ratifications(Some(&ledger)), None, "a snapshot has undone a ratification");
}

/// Lets a random two thirds of the validators sign the pending statement.
fn ratify_statement(ledger: &mut Ledger, rng: &mut impl Rng) {
    let signers = ledger.ratifications.list_missing_signers().map(|key| ledger.find_member_id(&key).unwrap().0);
    let mut signer_ids = Vec::from_iter(signers);
    signer_ids.shuffle(rng);
    signer_ids.truncate(ledger.ratifications.get_committee().get_supermajority());
    sign_statement(ledger, signer_ids);
}

/// Returns the ledger of a run with 40 validators after each of 500 evictions and admissions.
fn list_states_under_churn() -> Vec<Ledger> {
    let (mut ledger, rng) = (create_ledger(4, 10), &mut ChaCha8Rng::seed_from_u64(0));
    let states = (0..500).map(|change_index| {
        ratify_statement(&mut ledger, rng);
        let (state, stage_index) = (ledger.clone(), change_index / 2 % 4);
        if change_index % 2 == 0 {
            let key = create_key(MemberId(ledger.members.len() as u32)).get_public_key();
            let member_id = ledger.add_member(key, stage_index, Vec::new());
            ledger.admission.records.insert(member_id, ledger.admission.records[&MemberId(0)].clone());
            ledger.replicas[stage_index].insert(member_id);
        } else {
            let replicas = &mut ledger.replicas[stage_index];
            replicas.remove(&replicas.iter().copied().choose(rng).unwrap());
        }
        apply_commands(&mut ledger, &[]);
        state
    });
    states.collect()
}

#[test]
fn nodes_of_any_age_authenticate_a_compacted_chain() {
    let states = list_states_under_churn();
    let last = Ledger::from_bytes(&states.last().unwrap().to_bytes()).unwrap();
    for own in states.iter().step_by(3).map(Some).chain([None]) {
        assert_eq!(last.verify_ratifications(own), Some(&last.get_committee()), "{:?}", own.map(|it| it.index));
    }
    // Both ledgers have just been compacted.
    let count_bytes = |index: usize| encode_versioned(&states[index].ratifications).len();
    assert!(count_bytes(416) - count_bytes(160) < count_bytes(100), "{:?}", [100, 160, 416].map(count_bytes));
    assert!(states[1..].iter().step_by(50).all(|older| older.verify_ratifications(Some(&last)).is_none()));
}

#[test]
fn anchors_of_any_age_accept_exactly_the_later_committees() {
    let states = list_states_under_churn();
    let last_anchor = states.last().unwrap().create_anchor().unwrap();
    assert!(postcard::to_stdvec(&last_anchor).unwrap().len() < 40 + 2 * states[0].list_validators().count());
    for (index, issuer) in states.iter().enumerate().step_by(13) {
        let anchor = issuer.create_anchor().unwrap();
        for ledger in states.iter().skip(index % 59).step_by(59) {
            let is_current = ledger.index >= issuer.index || ledger.create_anchor().as_ref() == Some(&anchor);
            assert_eq!(ledger.continues_anchor(&anchor), is_current, "indices={:?}", [issuer.index, ledger.index]);
            let mut forged = ledger.clone();
            forged.index = states.last().unwrap().index;
            assert_eq!(forged.continues_anchor(&anchor), is_current, "indices={:?}", [issuer.index, ledger.index]);
        }
    }
}

#[test]
fn gap_needs_a_quorum_of_the_trusted_committee() {
    let mut ledger = create_ledger(4, 10);
    sign_statement(&mut ledger, 0..3);
    let quorum = ledger.ratifications.get_committee().get_quorum() as u32;
    for (signer_count, index_offset, is_accepted) in
        [(quorum - 1, 0, false), (quorum, 0, true), (quorum, 1 << 50, false)]
    {
        // The signers claim to be exactly two thirds of a smaller committee.
        let mut forged = ledger.clone();
        forged.index += index_offset;
        let excluded_ids = ((3 * signer_count - 1) / 2..40).map(MemberId).collect();
        let committee = forged.predict_committee_without(&excluded_ids);
        forged.ratifications.committee = committee.clone();
        apply_commands(&mut forged, &[]);
        sign_statement(&mut forged, 0..signer_count);
        let change = forged.ratifications.changes.get_last().unwrap().clone();
        assert_eq!(forged.ratifications.get_pending_index(), None);
        forged.index -= index_offset;
        forged.ratifications.changes = ledger.ratifications.changes.clone();
        forged.ratifications.changes.push(change.with_signing_committee(Some(committee)));
        for own in [None, Some(&ledger)] {
            assert_eq!(forged.verify_ratifications(own).is_some(), is_accepted, "signer_count={signer_count}");
        }
    }
}

#[test]
fn upgrade_from_raft_needs_half_of_every_stage() {
    for (replica_count, required_count) in [(3, 2), (4, 2), (5, 3)] {
        let mut ledger = create_ledger(3, replica_count as usize);
        ledger.is_migrated = true;
        for answer_count in 0..=replica_count {
            let has_answered = |member_id: MemberId| member_id.0 < 2 * replica_count + answer_count;
            assert_eq!(ledger.rules_out_later_entries(has_answered), answer_count >= required_count);
        }
    }
}

#[test]
fn disjoint_members_cannot_both_upgrade_from_raft() {
    for (stage_count, replica_count) in [(2, 3), (2, 4), (3, 4)] {
        let mut ledger = create_ledger(stage_count, replica_count);
        ledger.is_migrated = true;
        let can_upgrade = |mask: u32| ledger.rules_out_later_entries(|member_id| mask >> member_id.0 & 1 == 1);
        for mask in 0..1 << (stage_count * replica_count) {
            assert!(!(can_upgrade(mask) && can_upgrade(!mask)), "mask={mask:b}");
        }
    }
}

#[test]
fn replay_keeps_the_validators_that_an_earlier_release_had_in_a_recovered_forming_run() {
    let mut ledger = create_ledger(2, 3);
    (ledger.next_epoch, ledger.generation_epoch) = (1_000_000, 1_000_000);
    assert_eq!(ledger.list_validators().count(), 3);
    crate::LedgerConverter(&mut ledger).require_upgrade();
    assert_eq!(ledger.list_validators().count(), 6);
}
