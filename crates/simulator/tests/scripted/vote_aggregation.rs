//! A large committee sends its votes through the coordinator, which gains no power from that.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use shapeshift_bft as bft;
use shapeshift_protocol::Message;
use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::ledger::evidence::{Evidence, Submission};
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::evidence::propose_forgery;

const REPLICA_COUNT: usize = 7;
const VALIDATOR_COUNT: usize = 4 * REPLICA_COUNT;

fn form_cluster(eviction_timeout: Duration) -> TestCluster {
    let mut config = create_config(4, REPLICA_COUNT);
    config.membership.eviction_timeout = eviction_timeout;
    let mut cluster = TestCluster::form(config);
    cluster.wait_for_steps(2);
    assert_eq!(cluster.list_validators().len(), VALIDATOR_COUNT);
    cluster
}

#[test]
fn consensus_messages_of_a_block_are_linear_in_the_validator_count() {
    let mut cluster = form_cluster(Duration::from_secs(60));
    let counts = Rc::new(RefCell::new((0, BTreeSet::new())));
    let recorded_counts = counts.clone();
    cluster.interceptor = Box::new(move |_, _, message| {
        let (message_count, heights) = &mut *recorded_counts.borrow_mut();
        *message_count += usize::from(matches!(message, Message::Consensus(_)));
        if let Message::Consensus(bft::Message::Proposal(proposal)) = message {
            heights.insert(proposal.block.header.height);
        }
        true
    });
    cluster.wait_until(|_| counts.borrow().1.len() > 40);
    // A proposal, two votes and two quorums, and a share of the periodic broadcasts. Without aggregation it is 55.
    let messages_per_validator = counts.borrow().0 / 40 / VALIDATOR_COUNT;
    assert!(messages_per_validator <= 8, "messages_per_validator={messages_per_validator}");
}

#[test]
fn coordinator_cannot_evict_validators_whose_votes_it_aggregates() {
    for eviction_timeout in [4, 60].map(Duration::from_secs) {
        let mut cluster = form_cluster(eviction_timeout);
        // The broadcasts after the last change of the committee no longer protect their senders.
        cluster.run_for(Duration::from_secs(15));
        let reasons = propose_forgery(&mut cluster, |ledger, _| {
            let holders = &ledger.saved.as_ref()?.stages[1].holders;
            let replicas = BTreeSet::from_iter(holders.iter().copied().take(REPLICA_COUNT / 2 + 1));
            let (position, holders, ledger_index) = (ledger.get_saved_position(), replicas.clone(), ledger.index);
            let command = Command::SetReplicas { stage_index: 1, replicas, position, holders, ledger_index };
            Some(Submission { command, evidence: Evidence::None })
        });
        assert_eq!(cluster.ledger.replicas[1].len(), REPLICA_COUNT);
        let objection_count = reasons.iter().filter(|it| it.contains("whose votes this validator receives")).count();
        assert_eq!(objection_count, VALIDATOR_COUNT - 1, "{reasons:?}");
    }
}

#[test]
fn training_continues_after_a_crash_of_the_coordinator_before_it_relays_a_quorum() {
    for kind in [bft::VoteKind::Prevote, bft::VoteKind::Precommit] {
        let mut cluster = form_cluster(Duration::from_secs(60));
        let (coordinator, has_dropped_quorum) = (cluster.leader.unwrap(), Rc::new(RefCell::new(false)));
        let recorded_drop = has_dropped_quorum.clone();
        cluster.interceptor = Box::new(move |sender, _, message| {
            let is_quorum = matches!(
                message,
                Message::Consensus(it) if it.get_votes().is_some_and(|set| set.subject.kind == kind && set.votes.len() > 1)
            );
            *recorded_drop.borrow_mut() |= sender == coordinator && is_quorum;
            sender != coordinator || !*recorded_drop.borrow()
        });
        cluster.wait_until(|_| *has_dropped_quorum.borrow());
        cluster.stop_node(coordinator);
        cluster.wait_for_steps(3);
    }
}

#[test]
fn coordinator_cannot_evict_a_validator_from_which_it_withholds_proposals() {
    for replica_count in [4, REPLICA_COUNT] {
        let mut config = create_config(4, replica_count);
        config.membership.eviction_timeout = Duration::from_secs(60);
        let mut cluster = TestCluster::form(config);
        cluster.wait_for_steps(2);
        let (coordinator, victim) = (cluster.leader.unwrap(), cluster.list_replicas(1)[replica_count - 1]);
        let victim_id = cluster.get_member_id(victim).unwrap();
        cluster.interceptor = Box::new(move |sender, recipient, message| {
            // A coordinator chooses the recipients of its relays too.
            let is_withheld = |it: &bft::Message| sender == coordinator || it.get_proposal().is_some();
            recipient != victim || !matches!(message, Message::Consensus(it) if is_withheld(it))
        });
        cluster.run_for(Duration::from_secs(15));
        let reasons = propose_forgery(&mut cluster, move |ledger, _| {
            let (mut replicas, position) = (ledger.replicas[1].clone(), ledger.get_saved_position());
            replicas.remove(&victim_id);
            let holders = &ledger.saved.as_ref()?.stages[1].holders & &replicas;
            let command =
                Command::SetReplicas { stage_index: 1, replicas, position, holders, ledger_index: ledger.index };
            Some(Submission { command, evidence: Evidence::None })
        });
        let objection_count = reasons.iter().filter(|it| it.contains("whose votes this validator receives")).count();
        assert!(objection_count >= 4 * replica_count - 2, "replica_count={replica_count}: {reasons:?}");
    }
}
