//! Real processes with the generated ledger of a run that has had weeks of churn.

use std::time::Instant;

use shapeshift_node::{NodeDirectory, StoppedNode};
use shapeshift_protocol::encoding::encode_versioned;
use shapeshift_protocol::feed::StoredRecord;
use shapeshift_protocol::identity::{PublicKey, SecretKey, compute_digest};
use shapeshift_protocol::ledger::admission::{AdmissionStatus, InvitationTerms, Proposal};
use shapeshift_protocol::ledger::{Ledger, LedgerConverter};
use shapeshift_protocol::message::Snapshot;
use shapeshift_storage::{OsFileSystem, Store};

use crate::harness::Workspace;

/// Gives a ledger above 32 MiB. `SHAPESHIFT_TEST_DEPARTED_COUNT` overrides it.
const DEFAULT_DEPARTED_COUNT: usize = 65_000;
const PROPOSALS_PER_MEMBER: usize = 5;

/// Gives a stopped node `ledger` with departed members and executed proposals. No certificate covers the result, so it
/// takes the form of a converted ledger.
fn store_extended_ledger(directory: &NodeDirectory, mut ledger: Ledger) {
    let departed_count =
        std::env::var("SHAPESHIFT_TEST_DEPARTED_COUNT").map_or(DEFAULT_DEPARTED_COUNT, |text| text.parse().unwrap());
    let mut record = ledger.admission.records.values().last().unwrap().clone();
    record.status = AdmissionStatus::Inactive;
    for index in 0..departed_count {
        let identity = PublicKey(compute_digest("identity", &index));
        let stage_index = usize::from(index % 32 != 0);
        let member_id = ledger.add_member(identity, stage_index, vec!["127.0.0.1:9".to_owned()]);
        record.invitation = Some(InvitationTerms::new(identity, true, 0));
        ledger.admission.records.insert(member_id, record.clone());
        ledger.metering.add_training_tokens(identity, stage_index, 1_000_000);
    }
    let mut proposal =
        Proposal::create_top_up(&ledger.genesis, &SecretKey::from_bytes([1; 32]), String::new(), 1, [0; 16]);
    for index in 0..PROPOSALS_PER_MEMBER * departed_count {
        proposal.terms.id.copy_from_slice(&compute_digest("proposal", &index)[..16]);
        ledger.record_execution(&proposal);
    }
    let (mut store, _) = Store::open(OsFileSystem::open(directory.get_state_path()).unwrap()).unwrap();
    let voters = ledger.get_generation().voters;
    let converter = &mut LedgerConverter(&mut ledger);
    converter.require_upgrade();
    converter.set_released_voters(&voters);
    converter.ratify_members();
    let record = StoredRecord::State(Box::new(Snapshot { bytes: ledger.to_bytes().into(), endorsement: None }));
    store.append_log("ledger.log", &encode_versioned(&record), true).unwrap();
}

#[test]
fn run_with_a_ledger_above_the_message_limit_recovers_admits_and_restarts() {
    let workspace = Workspace::new();
    workspace.append_config("[membership]\neviction_timeout = \"1h\"");
    let mut local = workspace.spawn_local("--steps 1000000 --rotation-interval 500ms --stages 3");
    local.wait_for_step(1);
    let voters = workspace.read_stage_nodes(0);
    voters.iter().for_each(|voter| voter.kill_process());
    let observer = &workspace.read_stage_nodes(1)[0].data_dir;
    workspace.wait_for_status(observer, |status| status["wait_reasons"].to_string().contains("no coordinator"));
    let ledger = StoppedNode::read(&NodeDirectory(observer.into())).unwrap().unwrap().ledger;
    store_extended_ledger(&NodeDirectory((&voters[0].data_dir).into()), ledger);
    let start_time = Instant::now();
    let print_phase = |phase: &str| println!("{phase} after {:.1?}", start_time.elapsed());
    let survivor = workspace.restart_node(&voters[0]);
    workspace.wait_for_status(&voters[0].data_dir, |_| true);
    print_phase("loaded");
    // A ledger of a release up to 0.4.0 needs answers from every stage.
    let recovery = format!("propose recover --voter {} --data-dir cluster", voters[0].identity);
    workspace.assert_failure(&recovery, "cannot recover as generation 1");
    workspace.run_successfully(&format!("{recovery} --accept-loss"));
    let _returned = Vec::from_iter(voters[1..].iter().map(|node| workspace.restart_node(node)));
    workspace.read_nodes().iter().for_each(|node| drop(workspace.wait_for_available_replica(&node.data_dir)));
    print_phase("recovered");

    let invitation = workspace.run_successfully("invite --data-dir cluster --count 1");
    let small_node = format!("node --data-dir small --invite {} --max-memory 400MB", invitation.trim());
    workspace.assert_failure(&small_node, "--max-memory is 400 MB");
    let _joiner = workspace.spawn_process(&format!("node --data-dir joiner --invite {}", invitation.trim()));
    workspace.wait_for_available_replica("joiner");
    let ledger_path = workspace.get_path("joiner/state/ledger.log");
    let byte_count = crate::harness::wait_for("the joiner's ledger file", || ledger_path.metadata().ok()).len();
    print_phase(&format!("admitted with {byte_count} bytes"));
    assert!(byte_count > 32 << 20);

    drop(survivor);
    let _survivor = workspace.restart_node(&voters[0]);
    workspace.wait_for_available_replica(&voters[0].data_dir);
    workspace.wait_for_progress("cluster");
    print_phase("restarted");
}
