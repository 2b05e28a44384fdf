//! A Byzantine coordinator that shows each voter another ledger gets at most one stage signed for an identity.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use shapeshift_protocol::ledger::MemberId;
use shapeshift_protocol::ledger::admission::{
    Assignment, ChangeAuthority, FounderAction, InvitationTerms, VOTER_SET_DOMAIN, VoterSetChange,
};
use shapeshift_protocol::message::{AdmissionMessage, VoterMessage};
use shapeshift_protocol::{Input, Ledger, Message, PublicKey};
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::forgery::{has_rejection, sign_by_all};

/// The coordinator, whose process is stopped so that the test can act in its name.
const BYZANTINE_VOTER: usize = 0;

/// A formed run in which [`BYZANTINE_VOTER`] seeks certificates for one new identity.
struct Attack {
    cluster: TestCluster,
    identity: PublicKey,
    terms: InvitationTerms,
    /// Messages between two of these groups are lost. The Byzantine member reaches everyone.
    sides: Rc<RefCell<Vec<BTreeSet<usize>>>>,
    /// What voters have sent to the Byzantine member.
    inbox: Rc<RefCell<Vec<(usize, VoterMessage)>>>,
    signed_stages: Vec<usize>,
    forged_index: u64,
}

impl Attack {
    fn start(voter_count: usize) -> Self {
        let mut config = create_config(8, 3);
        config.placement.formation_sizes = [vec![voter_count], vec![3; 7]].concat();
        let mut cluster = TestCluster::form(config);
        cluster.execute_action(1, FounderAction::Pause);
        cluster.run_for(Duration::from_secs(1));
        let identity = cluster.run.create_key().get_public_key();
        let terms = cluster.run.invite_identity(identity, false).get_terms();
        cluster.stop_node(BYZANTINE_VOTER);
        cluster.is_consensus_stopped = true;
        let (sides, inbox) = (Rc::new(RefCell::new(Vec::<BTreeSet<usize>>::new())), Rc::new(RefCell::new(Vec::new())));
        let (shared_sides, shared_inbox) = (sides.clone(), inbox.clone());
        cluster.interceptor = Box::new(move |sender, recipient, message| {
            if let (BYZANTINE_VOTER, Message::Admission(AdmissionMessage::Voter(message))) = (recipient, &*message) {
                shared_inbox.borrow_mut().push((sender, message.clone()));
            }
            let find_side = |index| shared_sides.borrow().iter().position(|side| side.contains(&index));
            !matches!(message, Message::Feed(_))
                && find_side(sender).zip(find_side(recipient)).is_none_or(|(a, b)| a == b)
        });
        Self { forged_index: cluster.ledger.index, cluster, identity, terms, sides, inbox, signed_stages: Vec::new() }
    }

    /// Returns two equal groups of the honest voters.
    fn split_voters(&self) -> [Vec<usize>; 2] {
        let voters = self.cluster.list_replicas(0);
        let (first, second) = voters[1..].split_at(voters.len() / 2);
        [first.to_vec(), second.to_vec()]
    }

    /// Separates the two groups of voters. The first `witness_count` other members go with the first group.
    fn partition_network(&self, witness_count: usize) {
        let witnesses: Vec<_> = (1..8).flat_map(|stage_index| self.cluster.list_replicas(stage_index)).collect();
        let [first, second] = self.split_voters();
        let sides = [(first, &witnesses[..witness_count]), (second, &witnesses[witness_count..])];
        *self.sides.borrow_mut() = sides.map(|(voters, others)| voters.iter().chain(others).copied().collect()).into();
    }

    /// Shows `voters` a ledger in which the identity has `stage_index`, asks them to sign that, and accepts their
    /// pledges.
    fn request_signatures(
        &mut self,
        voters: &[usize],
        stage_index: usize,
        forge: impl FnOnce(&TestCluster, &mut Ledger),
    ) {
        let mut ledger = self.cluster.ledger.clone();
        self.forged_index += 100;
        ledger.index = self.forged_index;
        let member_id = ledger.add_member(self.identity, stage_index, Vec::new());
        let mut record = ledger.admission.records[&MemberId(0)].clone();
        record.invitation = Some(self.terms);
        ledger.admission.records.insert(member_id, record);
        forge(&self.cluster, &mut ledger);
        let voter_set_index = ledger.admission.voter_set.index;
        for voter in voters {
            self.cluster.install_ledger(*voter, &ledger);
            let request = VoterMessage::SignatureRequest { voter_set_index, member_ids: vec![member_id] };
            self.cluster.inject_message(BYZANTINE_VOTER, *voter, request);
        }
        let digest = Assignment { identity: self.identity, stage_index, terms: self.terms }.get_digest();
        for _ in 0..60 {
            self.cluster.run_for(Duration::from_millis(100));
            for (voter, message) in self.inbox.take() {
                match message {
                    VoterMessage::Pledge { round, .. } => {
                        self.cluster.inject_message(
                            BYZANTINE_VOTER,
                            voter,
                            VoterMessage::PledgeReply { round, conflicts: Vec::new() },
                        );
                    }
                    VoterMessage::BatchSignature { root, .. } => {
                        assert_eq!(root, digest);
                        self.signed_stages.push(stage_index);
                    }
                    _ => {}
                }
            }
        }
    }
}

/// Evicts every replica that is not the Byzantine member or in `side`, with valid signatures of the voters.
fn evict_others(cluster: &TestCluster, ledger: &mut Ledger, side: &BTreeSet<usize>) {
    let is_kept = |index: &usize| *index == BYZANTINE_VOTER || side.contains(index);
    let voters = cluster.list_replicas(0);
    let toggled: Vec<_> =
        voters.iter().filter(|index| !is_kept(index)).map(|index| cluster.nodes[*index].identity).collect();
    let signers: Vec<_> = voters.iter().map(|index| cluster.nodes[*index].key.clone()).collect();
    let admission = &mut ledger.admission;
    let next_set = admission.voter_set.derive_next(&toggled);
    let authority = ChangeAuthority::Voters(sign_by_all(&admission.voter_set, &signers, VOTER_SET_DOMAIN, &next_set));
    admission.voter_set_changes.push(VoterSetChange { toggled, authority });
    admission.voter_set = next_set;
    for index in (0..cluster.nodes.len()).filter(|index| !is_kept(index)) {
        ledger.replicas[cluster.nodes[index].stage_index.unwrap()].remove(&cluster.get_member_id(index).unwrap());
    }
}

/// With three voters, the coordinator's signature and either honest voter's make a majority.
#[test]
fn equivocating_coordinator_gets_signatures_for_one_stage_only() {
    let mut attack = Attack::start(3);
    for (voter, stage_index) in [(1, 3), (2, 4)] {
        // The second voter restarts in between, so only its disk remembers the first pledge.
        attack.cluster.restart_node(voter);
        attack.request_signatures(&[voter], stage_index, |_, _| {});
    }
    assert_eq!(attack.signed_stages, [3]);
    assert!(has_rejection(&attack.cluster, "contradicts a voter's records"));
}

#[test]
fn partition_lets_only_the_side_with_most_witnesses_sign() {
    for (voter_count, witness_count, expected_stages) in
        [(3, 11, &[3][..]), (3, 10, &[4]), (5, 11, &[3, 3]), (5, 0, &[4, 4])]
    {
        for is_membership_forged in [false, true] {
            let mut attack = Attack::start(voter_count);
            attack.partition_network(witness_count);
            let sides = attack.sides.borrow().clone();
            for ((voters, side), stage_index) in attack.split_voters().iter().zip(&sides).zip([3, 4]) {
                attack.request_signatures(voters, stage_index, |cluster, ledger| {
                    if is_membership_forged {
                        evict_others(cluster, ledger, side);
                    }
                });
            }
            assert_eq!(attack.signed_stages, expected_stages, "{voter_count} voters, forged: {is_membership_forged}");
        }
    }
}

/// Returns the stages that are signed if voter 2 gets a forged membership before and after `event`.
fn repeat_forged_membership(event: impl FnOnce(&mut TestCluster)) -> Vec<usize> {
    let mut attack = Attack::start(3);
    attack.partition_network(11);
    let sides = attack.sides.borrow().clone();
    attack.request_signatures(&[1], 3, |_, _| {});
    attack.request_signatures(&[2], 4, |cluster, ledger| evict_others(cluster, ledger, &sides[1]));
    assert_eq!(attack.signed_stages, [3]);
    event(&mut attack.cluster);
    attack.request_signatures(&[2], 4, |cluster, ledger| evict_others(cluster, ledger, &sides[1]));
    attack.signed_stages
}

#[test]
#[should_panic(expected = "known issue: a restarted voter accepts the forged sizes of the sets")]
fn known_issue_forged_membership_and_a_restart_give_no_second_stage() {
    let signed_stages = repeat_forged_membership(|cluster| cluster.restart_node(2));
    assert_eq!(signed_stages, [3], "known issue: a restarted voter accepts the forged sizes of the sets");
}

#[test]
#[should_panic(expected = "known issue: a voter accepts the forged sizes of the sets after 10 minutes")]
fn known_issue_lasting_forged_membership_gives_no_second_stage() {
    let signed_stages = repeat_forged_membership(|cluster| cluster.run_round(Duration::from_secs(601)));
    assert_eq!(signed_stages, [3], "known issue: a voter accepts the forged sizes of the sets after 10 minutes");
}

/// One side has most of the voters. The other has the witnesses and a majority of a smaller successor set.
#[test]
fn shrunken_voter_set_and_its_predecessor_do_not_both_sign() {
    for voter_count in [4, 5, 6, 7] {
        let mut attack = Attack::start(voter_count);
        let voters = attack.cluster.list_replicas(0);
        let witnesses = (1..8).flat_map(|stage_index| attack.cluster.list_replicas(stage_index));
        let mut remaining: BTreeSet<_> = witnesses.chain([voters[1]]).collect();
        *attack.sides.borrow_mut() = vec![voters[2..].iter().copied().collect(), remaining.clone()];
        attack.request_signatures(&voters[2..], 3, |_, _| {});
        remaining.insert(voters[2]);
        attack.request_signatures(&voters[1..2], 4, |cluster, ledger| evict_others(cluster, ledger, &remaining));
        attack.signed_stages.dedup();
        assert_eq!(attack.signed_stages, [if voter_count < 7 { 4 } else { 3 }], "{voter_count} voters");
    }
}

#[test]
fn joiner_is_certified_after_a_transient_fourth_voter_with_one_of_three_down() {
    let mut config = create_config(4, 3);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    let mut fourth_voter = None;
    while fourth_voter.is_none() {
        let joiner = cluster.invite_node(true);
        cluster.wait_until(|cluster| cluster.is_serving(joiner));
        fourth_voter = Some(joiner).filter(|index| cluster.nodes[*index].stage_index == Some(0));
    }
    cluster.handle_input(fourth_voter.unwrap(), Input::Leave);
    cluster.wait_until(|cluster| cluster.ledger.admission.get_voters().len() == 3);
    cluster.stop_node(2);
    let joiner = cluster.invite_node(true);
    // The wait times out long before the quorums follow the smaller set.
    cluster.wait_until(|cluster| cluster.is_serving(joiner));
}

#[test]
fn first_members_witness_their_own_certificates_while_a_voter_is_down() {
    let mut cluster = TestCluster::start(create_config(3, 3));
    cluster.wait_until(|cluster| cluster.is_serving(2));
    cluster.stop_node(2);
    let joiners = [(); 6].map(|()| cluster.invite_node(true));
    cluster.wait_until(|cluster| joiners.iter().all(|index| cluster.is_serving(*index)));
}

#[test]
fn witnesses_remember_a_pledge_across_a_restart_and_another_partition() {
    let mut attack = Attack::start(3);
    attack.partition_network(21);
    attack.request_signatures(&[1], 3, |_, _| {});
    (3..attack.cluster.nodes.len()).for_each(|index| attack.cluster.restart_node(index));
    attack.partition_network(0);
    attack.request_signatures(&[2], 4, |_, _| {});
    assert_eq!(attack.signed_stages, [3]);
}

#[test]
fn voter_signs_nothing_for_a_voter_set_that_the_chain_does_not_show() {
    let mut attack = Attack::start(3);
    attack.cluster.restart_node(1);
    attack.request_signatures(&[1], 3, |cluster, ledger| {
        ledger.admission.voter_set.voters.retain(|voter| *voter != cluster.nodes[2].identity);
    });
    assert_eq!(attack.signed_stages, [0; 0]);
    attack.request_signatures(&[1], 3, |_, _| {});
    assert_eq!(attack.signed_stages, [3]);
}

#[test]
fn voter_signs_no_change_that_adds_an_uncertified_voter() {
    for is_disguised in [false, true] {
        let mut cluster = TestCluster::form(create_config(3, 3));
        let colluder = cluster.run.create_key().get_public_key();
        cluster.forge_ledger(|ledger| {
            let member_id = ledger.add_member(colluder, 0, Vec::new());
            let proposed = ledger.replicas[0].iter().copied().chain([member_id]).collect();
            ledger.admission.proposed_voters = Some((ledger.replicas[0].clone(), proposed));
            if is_disguised {
                // The colluder seems to vote already, and the change seems to add the certified voter 2.
                let toggled = [colluder, ledger.members[&MemberId(2)].public_key];
                ledger.admission.voter_set.voters = ledger.admission.voter_set.derive_next(&toggled).voters;
            }
        });
        cluster.run_for(Duration::from_secs(3));
        let admission = &cluster.ledger.admission;
        assert_eq!((admission.pending_change.1.get_count(), admission.voter_set_changes.len()), (0, 0));
    }
}

#[test]
fn joiner_is_certified_with_the_largest_minority_of_every_stage_down() {
    for replica_count in [3, 4, 5] {
        let mut config = create_config(4, replica_count);
        config.membership.eviction_timeout = Duration::from_secs(3600);
        let mut cluster = TestCluster::form(config);
        let minorities = (0..4).flat_map(|index| cluster.list_replicas(index)[..(replica_count - 1) / 2].to_vec());
        minorities.collect::<Vec<_>>().into_iter().for_each(|index| cluster.stop_node(index));
        cluster.wait_for_steps(2);
        let joiner = cluster.invite_node(false);
        cluster.wait_until(|cluster| cluster.get_status(joiner).held_position.is_some());
    }
}
