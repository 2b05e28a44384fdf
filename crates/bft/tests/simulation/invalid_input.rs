//! Committees, certificates, proposals and commands that must be rejected.

use std::sync::Arc;
use std::time::Duration;

use shapeshift_bft::{
    Command, Committee, DoubleVote, Error, Input, Inventory, MAX_BLOCK_BYTE_COUNT, Message, NodeId, Segment,
    Submission, VoteKind, VoteSubject,
};

use crate::harness::adversary::{Mutation, mutate_proposal, sign_votes};
use crate::harness::application::{TestApplication, TestCommand};
use crate::harness::cluster::{Cluster, create_committee};
use crate::harness::signers::Scheme;

/// Returns a cluster with three blocks, in which node 4 has a validator's key and is still at genesis.
fn create_cluster() -> Cluster {
    let mut cluster = Cluster::start_validators(1, 4);
    (0..2).for_each(|index| cluster.commit_command(index));
    cluster.add_node(3);
    cluster.start_nodes([4]);
    cluster
}

/// Delivers `message` to node 4 from the node whose ID consists of `sender_byte`.
fn deliver_message(cluster: &mut Cluster, sender_byte: u8, message: Message) -> Result<(), Error> {
    let sender = NodeId([sender_byte; 32]);
    cluster.call_engine(4, |engine, now| engine.handle_message(sender, message, now)).unwrap()
}

#[test]
fn quorum_follows_the_stages() {
    for (stage_count, replica_count, expected) in
        [(2, 3, (4, 1)), (4, 3, (8, 3)), (4, 20, (44, 7)), (4, 21, (44, 3)), (4, 2, (6, 3))]
    {
        let committee = create_committee(Scheme::Hash, 0..stage_count * replica_count, replica_count);
        assert_eq!((committee.get_quorum(), committee.get_fault_tolerance()), expected);
        let half = (committee.get_validators(), stage_count * replica_count / 2);
        assert!(postcard::from_bytes::<Committee>(&postcard::to_stdvec(&half).unwrap()).is_err());
    }
}

#[test]
fn modified_segment_neither_commits_nor_halts() {
    let mut cluster = create_cluster();
    let segment = cluster.nodes[0].disk.read_segments(1).remove(0);
    let modifications: [fn(&mut Segment); 10] = [
        |segment| segment.certificate.votes.truncate(2),
        |segment| segment.certificate.votes[1] = segment.certificate.votes[0],
        |segment| segment.certificate.votes[2].validator_index = 4,
        |segment| segment.certificate.votes[1].unix_time_ms += 1,
        |segment| segment.certificate.subject.round += 1,
        |segment| segment.blocks.clear(),
        |segment| segment.blocks.truncate(2),
        |segment| drop(segment.blocks.remove(1)),
        |segment| Arc::make_mut(&mut segment.blocks[0]).commands.clear(),
        |segment| Arc::make_mut(&mut segment.blocks[0]).header.unix_time_ms += 1,
    ];
    for is_committed in [false, true] {
        for (index, modify_segment) in modifications.iter().enumerate() {
            let mut modified = segment.clone();
            modify_segment(&mut modified);
            let result = deliver_message(&mut cluster, index as u8, Message::Segment(modified));
            assert!(is_committed || result.is_err(), "modification {index} was accepted");
        }
        assert_eq!(deliver_message(&mut cluster, 0, Message::Segment(segment.clone())), Ok(()));
        assert_eq!(cluster.nodes[4].disk.segments, std::slice::from_ref(&segment));
    }
}

#[test]
fn proposal_and_vote_with_another_key_are_rejected() {
    let mut cluster = create_cluster();
    let Input::Proposal { proposal, .. } = &cluster.nodes[0].disk.records[0].input else {
        panic!("record 0 is not a proposal")
    };
    let signer = &*cluster.nodes[1].signer;
    let application = TestApplication::new(cluster.genesis.committee.clone());
    let proposal = mutate_proposal(proposal, Mutation::RemoveCommands, (&cluster.genesis, &application), signer);
    let other_index = cluster.genesis.committee.find_index(cluster.nodes[0].id).unwrap();
    let vote = cluster.nodes[0].disk.segments[0].certificate.subject.sign_vote(
        cluster.genesis.chain_id,
        other_index,
        0,
        signer,
    );
    for message in [Message::Proposal(proposal), Message::Votes(vote)] {
        assert_eq!(deliver_message(&mut cluster, 0, message), Err(Error::InvalidSignature { height: 1, round: 0 }));
    }
}

#[test]
fn certified_block_of_another_history_is_not_committed() {
    for is_forked in [false, true] {
        let mut cluster = create_cluster();
        let Input::Proposal { mut proposal, .. } = cluster.nodes[0].disk.records[0].input.clone() else {
            panic!("record 0 is not a proposal")
        };
        let (genesis, edited) = (&cluster.genesis, Arc::make_mut(&mut proposal));
        Arc::make_mut(&mut edited.block).header.parent_digest.0[0] ^= u8::from(is_forked);
        let proposer = &cluster.nodes[cluster.find_node(genesis.get_proposer(0))];
        edited.signature = proposer.signer.sign_digest(edited.compute_digest(genesis.chain_id));
        let votes = cluster.nodes[..3].iter().flat_map(|node| sign_votes(&proposal, false, genesis, &*node.signer));
        for message in Vec::from_iter(votes).into_iter().chain([Message::Proposal(proposal)]) {
            assert_eq!(deliver_message(&mut cluster, 0, message), Ok(()));
        }
        assert_eq!(cluster.get_engine(4).get_tip().height, u64::from(!is_forked));
    }
}

#[test]
fn double_vote_evidence_needs_two_values_in_one_round() {
    let cluster = create_cluster();
    let (node, tip) = (&cluster.nodes[0], &cluster.genesis);
    let first = node.disk.segments[0].certificate.subject;
    let nil = VoteSubject { block_digest: None, ..first };
    let offenders =
        [nil, first, VoteSubject { round: 1, ..nil }, VoteSubject { kind: VoteKind::Prevote, ..nil }].map(|second| {
            let index = tip.committee.find_index(node.id).unwrap();
            let votes = [first, second].map(|subject| subject.sign_vote(tip.chain_id, index, 0, &*node.signer));
            DoubleVote(votes).identify_offender(tip.chain_id, &tip.committee, &*node.signer)
        });
    assert_eq!(offenders, [Some(node.id), None, None, None]);
}

#[test]
fn oversized_or_unproven_command_is_rejected() {
    let mut cluster = create_cluster();
    let oversized =
        Submission { command: Command::Public(vec![0; MAX_BLOCK_BYTE_COUNT + 1].into()), evidence: Default::default() };
    let forged = TestCommand { is_forged: true, ..Default::default() }.to_submission();
    let mut submit_command =
        |command| cluster.call_engine(0, |engine, now| engine.submit_command(command, now)).unwrap();
    assert!(matches!(submit_command(oversized), Err(Error::LimitExceeded { .. })));
    assert!(matches!(submit_command(forged), Err(Error::InvalidCommand(_))));
}

#[test]
fn relay_cannot_replace_the_evidence_of_a_proposal() {
    let mut cluster = create_cluster();
    let Input::Proposal { mut proposal, .. } = cluster.nodes[0].disk.records[0].input.clone() else {
        panic!("record 0 is not a proposal")
    };
    Arc::make_mut(&mut proposal).evidence[0] = Default::default();
    assert_eq!(
        deliver_message(&mut cluster, 0, Message::Proposal(proposal)),
        Err(Error::CommandsMismatch { height: 1 })
    );
}

#[test]
fn flood_is_limited_for_its_sender_only_and_for_a_while() {
    let mut cluster = create_cluster();
    let mut invalid_segment = cluster.nodes[0].disk.read_segments(1).remove(0);
    invalid_segment.certificate.votes[1].unix_time_ms += 1;
    let is_limited = |cluster: &mut Cluster, sender_byte, message: &Message| {
        matches!(deliver_message(cluster, sender_byte, message.clone()), Err(Error::RateLimited(_)))
    };
    let request = Message::Inventory(Inventory { tip_height: u64::MAX, ..Inventory::default() });
    let messages = [(request, 201), (Message::Segment(invalid_segment), 11)];
    for (message, expected_count) in &messages {
        assert_eq!((0..1000).filter(|_| !is_limited(&mut cluster, 1, message)).count(), *expected_count);
        assert!(!is_limited(&mut cluster, 2, message));
    }
    cluster.advance_time(Duration::from_secs(1));
    assert!(messages.iter().all(|(message, _)| !is_limited(&mut cluster, 1, message)));
}
