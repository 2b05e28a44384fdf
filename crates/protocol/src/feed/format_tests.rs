//! Pins the genesis, the ledger's state digest and signed statements against the data of a released build.
//!
//! If an expected value here no longer matches, nodes of different builds would disagree. Fix the type, not the value.

use serde_json::{Value, json};
use shapeshift_storage::{FileSystem, MemoryFileSystem, read_contents};

use super::{EndorsedLedger, LEDGER_LOG_NAME, read_endorsed_ledger};
use crate::context::Gate;
use crate::encoding::{decode_versioned, encode_versioned};
use crate::ledger::admission::{FounderAction, Proposal};
use crate::ledger::{Ledger, MemberId, Registration};
use crate::message::{AnnouncementVersion, CoordinatorAnnouncement, Snapshot};
use crate::metering::MeteringCommand;
use crate::migration::insert_later_settings;
use crate::version::{Digest, VersionRecord};
use crate::{Genesis, GenesisContents, SecretKey};

fn read_fixture_file(fixture_name: &str, path: &str) -> Vec<u8> {
    let archive_path = format!("{}/../../tests/fixtures/v1/{fixture_name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let output = std::process::Command::new("tar").args(["xzOf", &archive_path, path]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

fn read_fixture_ledger(fixture_name: &str, node_index: usize) -> EndorsedLedger {
    let disk = MemoryFileSystem::new();
    let path = format!("cluster/node-{node_index:03}/state/{LEDGER_LOG_NAME}");
    disk.append_file(LEDGER_LOG_NAME, &read_fixture_file(fixture_name, &path)).unwrap();
    read_endorsed_ledger(&read_contents(&disk).unwrap().into()).unwrap().unwrap()
}

fn list_field_paths(prefix: &str, value: &Value) -> Vec<String> {
    let Value::Object(fields) = value else { return vec![prefix.to_owned()] };
    fields.iter().flat_map(|(name, value)| list_field_paths(&format!("{prefix}/{name}"), value)).collect()
}

#[test]
fn migrated_ledger_has_the_same_state_digest_in_every_build() {
    let digests =
        ["finished", "crashed"].map(|name| Digest::from_content(&read_fixture_ledger(name, 4).ledger.to_bytes()));
    assert_eq!(format!("{digests:?}"), "[97a3a80427c94db7, 41756d8e90ac5870]");
}

#[test]
fn witness_relays_a_migrated_ledger_under_its_version_1_endorsement() {
    for (fixture_name, node_index) in [("finished", 4), ("finished", 7), ("crashed", 4), ("crashed", 7)] {
        let EndorsedLedger { ledger, endorsement } = read_fixture_ledger(fixture_name, node_index);
        // The node has rewritten its log in today's format, and has restarted.
        let ledger = Ledger::from_bytes(&ledger.to_bytes()).unwrap();
        let snapshot = Snapshot::new(&ledger, endorsement.unwrap());
        let received = Ledger::from_bytes(&snapshot.bytes).unwrap();
        snapshot.verify(&received, ledger.get_run_id(), None, &mut Gate::default()).unwrap();
        assert_eq!(received.to_bytes(), ledger.to_bytes());
    }
}

#[test]
fn version_1_genesis_keeps_its_run_id_and_takes_no_later_default() {
    let (bytes, ledger) =
        (read_fixture_file("finished", "cluster/genesis.json"), read_fixture_ledger("finished", 4).ledger);
    let genesis: Genesis = serde_json::from_slice(&bytes).unwrap();
    assert_eq!(genesis.get_run_id(), ledger.get_run_id());
    assert_eq!(encode_versioned(&genesis), encode_versioned(&ledger.genesis));

    let mut stored: Value = serde_json::from_slice(&bytes).unwrap();
    insert_later_settings(&mut stored);
    for path in list_field_paths("", &serde_json::to_value(&*genesis).unwrap()) {
        assert!(stored.pointer(&path).is_some(), "add the earlier behavior of {path} to migration/settings.rs");
    }
}

#[test]
fn run_id_covers_the_stored_text_except_whitespace_between_tokens() {
    let old_text = String::from_utf8(read_fixture_file("finished", "cluster/genesis.json")).unwrap();
    let text = old_text.replacen('{', r#"{"protocol_version": 2,"#, 1);
    let parse_run_id = |text: &str| hex::encode(serde_json::from_str::<Genesis>(text).unwrap().get_run_id());
    assert_eq!(parse_run_id(&text), "2598919df29708050934f4c5b2e49df43b9b6c0b661e9c61eb28ca7ccf9b39b0");
    assert_eq!(parse_run_id(&text.replace('\n', "\r\n\t")), parse_run_id(&text));
    let [spaced, unspaced] = [r#"\" 127."#, r#"\"127."#].map(|address| parse_run_id(&text.replace("127.", address)));
    assert_ne!(spaced, unspaced);
}

#[test]
fn genesis_with_an_unknown_setting_or_version_is_refused() {
    let old_genesis = read_fixture_ledger("finished", 4).ledger.genesis;
    let genesis = Genesis::new(GenesisContents::clone(&old_genesis));
    assert_eq!(*decode_versioned::<Genesis>(&encode_versioned(&genesis)).unwrap(), *genesis);
    for (genesis, name, expected_text) in [
        (&*old_genesis, "quorum", "unknown field `quorum`"),
        (&genesis, "quorum", "unknown field `quorum`"),
        (&genesis, "protocol_version", "this node is too old"),
    ] {
        let mut fields = serde_json::to_value(genesis).unwrap();
        fields[name] = json!(1000);
        let error = serde_json::from_str::<Genesis>(&fields.to_string()).unwrap_err().to_string();
        assert!(error.contains(expected_text), "{error}");
    }
}

#[test]
fn proposal_keeps_its_text_and_every_kind_of_quota_change() {
    let text = String::from_utf8(read_fixture_file("finished", "proposal.txt")).unwrap();
    let mut proposal: Proposal = text.parse().unwrap();
    assert_eq!(proposal.to_string(), text.trim());
    for token_quota in [None, Some(None), Some(Some(5))] {
        let FounderAction::Metering(MeteringCommand::UpdateAccount(update)) = &mut proposal.terms.action else {
            panic!("the fixture's proposal is a deposit");
        };
        update.token_quota = token_quota;
        assert_eq!(decode_versioned::<Proposal>(&encode_versioned(&proposal)).unwrap(), proposal);
    }
}

#[test]
fn founder_actions_keep_their_signed_bytes() {
    let key = crate::PublicKey([9; 32]);
    for (action, expected_bytes) in [
        (FounderAction::Pause, vec![0]),
        (FounderAction::Resume, vec![1]),
        (FounderAction::Extend { total_steps: 7 }, vec![2, 7]),
        (FounderAction::EndTraining, vec![3]),
        (FounderAction::SetRotationInterval(std::time::Duration::new(7, 1)), vec![4, 7, 1]),
        (FounderAction::RevokeInvitation(key), [&[5], &key.0[..]].concat()),
        (FounderAction::RemoveIdentity(key), [&[6], &key.0[..]].concat()),
        (FounderAction::Recover { generation: 7, voters: vec![key] }, [&[8, 7, 1], &key.0[..]].concat()),
    ] {
        assert_eq!(postcard::to_stdvec(&action).unwrap(), expected_bytes, "{action}");
    }
}

/// The statements that no fixture stores.
#[test]
fn transient_statements_keep_their_signatures() {
    let (ledger, key) = (read_fixture_ledger("finished", 4).ledger, SecretKey::from_bytes([1; 32]));
    let version = ledger.get_saved_version(1).unwrap();
    let seed_commitments = vec![version.digest];
    let record = VersionRecord {
        version,
        parent: Some(version),
        attempt: 2,
        seed_commitments,
        training_loss: Some(0.5),
        checksum: None,
        ignored_target_count: None,
        plan_revision: None,
    };
    let statements = (
        record.acknowledge(&key, 3).signature,
        Registration::new(&ledger, MemberId(1), 4, &["host:1".to_owned()], &key),
        CoordinatorAnnouncement::new(
            &ledger,
            AnnouncementVersion { term: 5, sequence: 6 },
            MemberId(1),
            MemberId(2),
            &key,
        )
        .signature,
    );
    assert_eq!(format!("{:?}", Digest::from_content(&postcard::to_stdvec(&statements).unwrap())), "227ce0bfc551fdf2");
}
