//! Proposals change the learning rate, settings and founders, and a replaced key loses its authority.

use std::time::Duration;

use shapeshift_protocol::inference::ServingRequest;
use shapeshift_protocol::io::ExitReason;
use shapeshift_protocol::ledger::admission::{FounderAction, InvitationError};
use shapeshift_protocol::ledger::amendments::LearningRateChange;
use shapeshift_protocol::message::{AdmissionMessage, FeedMessage, Snapshot};
use shapeshift_protocol::{Input, Ledger, Message};
use shapeshift_simulator::endorsements::create_endorsement;
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::ledger_driver::LedgerDriver;

fn replace_founder(cluster: &mut TestCluster, founder_index: usize) {
    let key = cluster.run.create_key();
    let (old_key, new_key) = (cluster.run.founders[founder_index].get_public_key(), key.get_public_key());
    cluster.execute_action(0, FounderAction::ReplaceFounder { old_key, new_key });
    (cluster.run.founders[founder_index], cluster.run.genesis) = (key, cluster.ledger.genesis.clone());
}

#[test]
fn replaced_keys_authorize_nothing_new_while_their_members_stay() {
    let mut cluster = TestCluster::form(create_config(3, 4));
    let former_voter = *cluster.list_replicas(0).last().unwrap();
    let (applicant_key, voters) = (cluster.run.create_key(), vec![cluster.nodes[former_voter].identity]);
    let old_invitation = cluster.run.invite_identity(applicant_key.get_public_key(), true);
    let old_recovery = cluster.run.create_proposal(FounderAction::Recover { generation: 1, voters }, 2);
    let old_genesis = cluster.run.genesis.clone();
    cluster.partition.insert(former_voter);
    cluster.wait_until(|cluster| !cluster.ledger.is_voter(cluster.get_member_id(former_voter).unwrap()));
    (0..2).for_each(|founder_index| replace_founder(&mut cluster, founder_index));

    assert!(cluster.ledger.check_proposal(&old_recovery, 0).unwrap_err().to_string().contains("0 valid signatures"));
    let applicant = cluster.add_node(applicant_key, Some(old_invitation));
    assert!(matches!(cluster.wait_for_exit(applicant), ExitReason::Refused(InvitationError::MissingSignatures(_))));
    let mut recovered = cluster.ledger.clone();
    recovered.genesis = old_genesis;
    recovered.execute_proposal(&old_recovery, 0).unwrap();
    for change_count in [2, 0] {
        recovered.amendments.founder_changes.truncate(change_count);
        let (committee, proposer) = (recovered.get_committee(), cluster.nodes[former_voter].identity);
        let find_signer = |key| cluster.nodes.iter().find(|node| node.identity == key).map(|node| &*node.key);
        let endorsement = Some(create_endorsement(&recovered, &committee, (recovered.index, proposer), find_signer));
        let snapshot = Box::new(Snapshot { bytes: recovered.to_bytes().into(), endorsement });
        let (peer, message) = (cluster.nodes[former_voter].identity, Message::Feed(FeedMessage::Snapshot(snapshot)));
        cluster.handle_input(0, Input::Message { peer, message });
        assert!(cluster.nodes[0].rejections.pop().unwrap().contains("have not signed the restart"));
    }

    // A member of the earlier founders rejoins with its old token, and the present founders invite and recover.
    let member = cluster.list_replicas(1)[0];
    cluster.stop_node(member);
    cluster.wipe_disk(member);
    cluster.restart_node(member);
    let newcomer = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.is_serving(member) && cluster.is_serving(newcomer));
    let voters = cluster.nodes[..3].iter().map(|node| node.identity).collect();
    cluster.execute_action(0, FounderAction::Recover { generation: 1, voters });
    replace_founder(&mut cluster, 0);
    cluster.partition.clear();
    cluster.wait_until(|cluster| cluster.is_serving(former_voter));
    cluster.wait_for_steps(3);
}

#[test]
fn amendments_apply_from_their_step_and_survive_a_snapshot() {
    let LedgerDriver { mut run, mut ledger, .. } = LedgerDriver::form(create_config(3, 3), 1);
    let set_rate = |factor, first_step, warmup_step_count| {
        FounderAction::SetLearningRate(LearningRateChange { factor, first_step, warmup_step_count })
    };
    let set_value = |name: &str, value: &str| FounderAction::Configure([(name.to_owned(), value.to_owned())].into());
    for (action, expected_error) in [
        (set_rate(0.5, None, 0), None),
        (set_rate(0.1, Some(20), 0), None),
        (set_rate(2.0, Some(10), 2), None),
        (set_value("membership.eviction_timeout", "5m"), None),
        (set_rate(f32::NAN, None, 0), Some("between 0 and 10")),
        (set_rate(1.0, Some(0), 0), Some("at least 1")),
        (set_value("model.width", "16"), Some("cannot be changed")),
        (set_value("optimizer.decay_fraction", "2"), Some("optimizer.decay_fraction")),
        (set_value("checkpoints.periodic_count", "many"), Some("cannot be \"many\"")),
    ] {
        let error = ledger.execute_proposal(&run.create_proposal(action, 2), 0).err().map(|error| error.to_string());
        assert_eq!(error.is_some(), expected_error.is_some(), "{error:?}");
        assert!(
            error.as_ref().zip(expected_error).is_none_or(|(error, expected)| error.contains(expected)),
            "{error:?}"
        );
    }
    let decoded = Ledger::from_bytes(&ledger.to_bytes()).unwrap();
    assert_eq!([9, 10, 11, 20].map(|step| decoded.get_learning_rate_factor(step)), [0.5, 1.0, 2.0, 2.0]);
    assert_eq!(decoded.get_config().membership.eviction_timeout, Duration::from_secs(300));
    assert_eq!(
        (&decoded.get_config().optimizer, decoded.genesis.get_run_id()),
        (&run.genesis.config.optimizer, run.genesis.get_run_id())
    );
}

#[test]
fn probe_outside_stage_0_survives_the_longest_progress_timeout() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let setting = ("serving.progress_timeout".to_owned(), format!("{}s", u64::MAX));
    cluster.execute_action(0, FounderAction::Configure([setting].into()));
    cluster.wait_for_steps(2);
    let index = cluster.list_replicas(1)[0];
    cluster.handle_input(index, Input::Serving { request_id: 1, request: ServingRequest::Probe });
    cluster.wait_for_steps(2);
    assert!(cluster.is_serving(index));
}

#[test]
fn absent_members_accept_removal_signed_by_replacement_keys() {
    let mut cluster = TestCluster::form(create_config(3, 5));
    // An encoded genesis has only the first founders.
    let first_genesis = cluster.run.genesis.clone();
    cluster.interceptor = Box::new(move |_, _, message| {
        if let Message::Admission(AdmissionMessage::Introduction { genesis, .. }) = message {
            *genesis = first_genesis.clone();
        }
        true
    });
    let absent_members = cluster.list_replicas(2)[..2].to_vec();
    absent_members.iter().for_each(|index| cluster.stop_node(*index));
    cluster.wipe_disk(absent_members[0]);
    replace_founder(&mut cluster, 0);
    for index in &absent_members {
        cluster.execute_action(0, FounderAction::RemoveIdentity(cluster.nodes[*index].identity));
    }
    replace_founder(&mut cluster, 0);
    for index in absent_members {
        cluster.restart_node(index);
        assert_eq!(cluster.wait_for_exit(index), ExitReason::Removed);
    }
}
