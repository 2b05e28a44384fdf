//! Migrates the ledgers of released builds, and pins their geneses and signed statements.
//!
//! If an expected value here no longer matches, nodes of different builds would disagree. Fix the type, not the value.

use serde_json::{Value, json};
use shapeshift_formats::released_genesis::insert_later_settings;
use shapeshift_migration::{
    MigrationError, ReleasedEntry, ReleasedLedger, migrate_contents, migrate_endorsed_ledger, migrate_ledger,
};
use shapeshift_protocol::encoding::{TAGGED_FORMAT, decode_versioned, encode_versioned};
use shapeshift_protocol::feed::{LEDGER_LOG_NAME, StoredLedger};
use shapeshift_protocol::ledger::admission::{FounderAction, Proposal, ProposalTerms};
use shapeshift_protocol::ledger::{Command, Entry, Ledger, MemberId, Registration};
use shapeshift_protocol::message::{AnnouncementVersion, CoordinatorAnnouncement, Snapshot};
use shapeshift_protocol::metering::{AccountUpdate, KeyHash, MeteringCommand};
use shapeshift_protocol::version::{Digest, VersionRecord};
use shapeshift_protocol::{Genesis, GenesisContents, SecretKey, StoredContents};
use shapeshift_storage::{FileSystem, MemoryFileSystem, read_contents};

fn read_fixture_file(fixture_name: &str, path: &str) -> Vec<u8> {
    let archive_path = format!("{}/../../tests/fixtures/{fixture_name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let output = std::process::Command::new("tar").args(["xzOf", &archive_path, path]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

fn read_fixture_ledger(fixture_name: &str, node_index: usize) -> Ledger {
    let contents = migrate_contents(read_fixture_contents(fixture_name, node_index)).unwrap();
    shapeshift_protocol::read_stored_ledger(&contents).unwrap().unwrap()
}

fn read_fixture_contents(fixture_name: &str, node_index: usize) -> StoredContents {
    let disk = MemoryFileSystem::new();
    let path = format!("cluster/node-{node_index:03}/state/{LEDGER_LOG_NAME}");
    disk.append_file(LEDGER_LOG_NAME, &read_fixture_file(fixture_name, &path)).unwrap();
    read_contents(&disk).unwrap().into()
}

fn read_value(record: &[u8]) -> rmpv::Value {
    rmpv::decode::read_value(&mut &record[1..]).unwrap()
}

fn list_field_paths(prefix: &str, value: &Value) -> Vec<String> {
    let Value::Object(fields) = value else { return vec![prefix.to_owned()] };
    fields.iter().flat_map(|(name, value)| list_field_paths(&format!("{prefix}/{name}"), value)).collect()
}

#[test]
fn version_1_genesis_keeps_its_run_id_and_takes_no_later_default() {
    let (bytes, ledger) =
        (read_fixture_file("v1/finished", "cluster/genesis.json"), read_fixture_ledger("v1/finished", 4));
    let genesis: Genesis = serde_json::from_slice(&bytes).unwrap();
    assert_eq!(genesis.get_run_id(), ledger.get_run_id());
    assert_eq!(encode_versioned(&genesis), encode_versioned(&ledger.genesis));

    let mut stored: Value = serde_json::from_slice(&bytes).unwrap();
    insert_later_settings(&mut stored);
    for path in list_field_paths("", &serde_json::to_value(&*genesis).unwrap()) {
        assert!(stored.pointer(&path).is_some(), "add the earlier behavior of {path} to released_genesis/settings.rs");
    }
}

#[test]
fn run_id_covers_the_stored_text_except_whitespace_between_tokens() {
    let old_text = String::from_utf8(read_fixture_file("v1/finished", "cluster/genesis.json")).unwrap();
    let text = old_text.replacen('{', r#"{"protocol_version": 2,"#, 1);
    let parse_run_id = |text: &str| hex::encode(serde_json::from_str::<Genesis>(text).unwrap().get_run_id());
    assert_eq!(parse_run_id(&text), "2598919df29708050934f4c5b2e49df43b9b6c0b661e9c61eb28ca7ccf9b39b0");
    assert_eq!(parse_run_id(&text.replace('\n', "\r\n\t")), parse_run_id(&text));
    let [spaced, unspaced] = [r#"\" 127."#, r#"\"127."#].map(|address| parse_run_id(&text.replace("127.", address)));
    assert_ne!(spaced, unspaced);
}

#[test]
fn genesis_with_an_unknown_setting_or_version_is_refused() {
    let old_genesis = read_fixture_ledger("v1/finished", 4).genesis;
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
    let text = String::from_utf8(read_fixture_file("v1/finished", "proposal.txt")).unwrap();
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
    let key = shapeshift_protocol::PublicKey([9; 32]);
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
    let (ledger, key) = (read_fixture_ledger("v1/finished", 4), SecretKey::from_bytes([1; 32]));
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

/// A node that has stored a snapshot replays no draw, so a difference between the rules would show here.
#[test]
fn all_nodes_of_each_release_have_the_same_members_and_await_the_upgrade() {
    for name in ["v1", "v11", "v33", "v37", "v38"].map(|version| format!("{version}/crashed")) {
        let nodes: Value = serde_json::from_slice(&read_fixture_file(&name, "cluster/nodes.json")).unwrap();
        for ledger in (0..9).map(|node_index| read_fixture_ledger(&name, node_index)) {
            assert!(ledger.awaits_upgrade(), "{name}");
            for node in nodes.as_array().unwrap() {
                let member_id = ledger.find_member_id(&node["identity"].as_str().unwrap().parse().unwrap()).unwrap();
                assert_eq!(node["stage_index"], ledger.members[&member_id].stage_index, "{name}");
                assert!(ledger.has_stage_access(member_id), "{name}");
            }
        }
    }
}

/// A node compares it with the seal of a recovery that has accepted a loss.
#[test]
fn converted_ledger_keeps_the_time_of_its_last_endorsement() {
    let stored = StoredLedger::from_contents(&read_fixture_contents("v38/crashed", 0)).unwrap().unwrap();
    let endorsement = stored.batches.last().map(|it| &it.endorsement).or(stored.snapshot.endorsement.as_ref()).unwrap();
    let commit_time_ms = read_fixture_ledger("v38/crashed", 0).get_released_commit_time();
    assert!(endorsement.certificate.votes.iter().any(|vote| Some(vote.unix_time_ms) == commit_time_ms));
}

#[test]
fn replay_that_would_drop_a_save_is_refused_with_the_remedy() {
    let mut stored = ReleasedLedger::from_contents(&read_fixture_contents("v37/finished", 4)).unwrap().unwrap();
    let ledger = read_fixture_ledger("v37/finished", 4);
    let is_save = |command: &Command| matches!(command, Command::Save(save) if save.position.step == 5);
    let entry =
        stored.entries.iter_mut().find(|it| ReleasedEntry::decode(&it.bytes).unwrap().commands.iter().any(is_save));
    entry.unwrap().bytes = ledger.encode_entry(&[]).into();
    let error = migrate_ledger(&stored.snapshot, &stored.entries).unwrap_err().to_string();
    assert!(error.contains("restart this node once"), "{error}");
}

#[test]
fn update_record_of_format_version_1_keeps_its_meaning() {
    let record = [&[1, 7, 2][..], &[b'p'; 32], &[8, 2], &[b'v'; 32], &0.5_f32.to_le_bytes(), b"\x03abc"].concat();
    let expected_record = &include_bytes!("../../../tests/fixtures/update-record.bin")[..];
    let logs = [("stage-7-2.log".to_owned(), vec![record.into()])].into();
    let contents = migrate_contents(StoredContents { logs, ..StoredContents::default() }).unwrap();
    assert_eq!(contents.logs["stage-7-2.log"], [expected_record]);
}

/// The IDs of sealed accounts depend on the entry that has activated them.
#[test]
fn activation_in_a_stored_entry_converts_the_state_at_that_entry() {
    let ReleasedLedger { snapshot, mut entries } =
        ReleasedLedger::from_contents(&read_fixture_contents("v2/finished", 4)).unwrap().unwrap();
    let mut index = migrate_ledger(&snapshot, &entries).unwrap().index;
    let accounts = [json!([{"ActivateProtocolVersion": 37}]), json!([])].map(|commands| {
        entries.push(Entry { previous_index: index, index: index + 1, bytes: encode_versioned(&commands).into() });
        index += 1;
        Vec::from_iter(migrate_ledger(&snapshot, &entries).unwrap().metering.get_sealed_names().keys().cloned())
    });
    assert_eq!((&accounts[0], accounts[0].len()), (&accounts[1], 3));
}

#[test]
fn checkpoint_of_a_released_snapshot_is_unchecked_until_a_later_loss_vouches_for_it() {
    let mut ledger = read_fixture_ledger("v37/crashed", 0);
    let mut newest = ledger.checkpoints.retained.last().unwrap().clone();
    assert!(newest.saved.position.step < ledger.get_saved_step() && !newest.is_unchecked);
    newest.saved = ledger.saved.clone().unwrap();
    ledger.checkpoints.retained.push(newest);
    let mut snapshot =
        read_value(&ReleasedLedger::from_contents(&read_fixture_contents("v37/crashed", 0)).unwrap().unwrap().snapshot);
    let (rmpv::Value::Map(fields), present) = (&mut snapshot, read_value(&ledger.to_bytes())) else {
        panic!("no struct")
    };
    fields.retain(|(name, _)| !matches!(name.as_str(), Some("saved" | "checkpoints")));
    fields.extend(["saved", "checkpoints"].map(|name| (name.into(), present[name].clone())));
    let mut bytes = vec![TAGGED_FORMAT];
    rmpv::encode::write_value(&mut bytes, &snapshot).unwrap();
    let retained = migrate_ledger(&bytes, &[]).unwrap().checkpoints.retained;
    let unchecked_steps = retained.iter().filter(|it| it.is_unchecked).map(|it| it.saved.position.step);
    assert_eq!(Vec::from_iter(unchecked_steps), [ledger.get_saved_step()]);
}

#[test]
fn replay_gives_the_saved_step_and_the_balances_of_each_release() {
    let kinds = ["finished", "crashed", "narrow"];
    let names = ["v1", "v11", "v33", "v37", "v38"]
        .into_iter()
        .flat_map(|version| kinds.map(|kind| format!("{version}/{kind}")));
    for name in names {
        let read_json = |path| serde_json::from_slice::<Value>(&read_fixture_file(&name, path)).unwrap();
        let ledgers = (0..3).map(|node_index| read_fixture_ledger(&name, node_index));
        let ledger = ledgers.max_by_key(|ledger| ledger.index).unwrap();
        assert_eq!(read_json("expected/status.json")["saved_step"], ledger.get_saved_step(), "{name}");
        // Release 0.5.0 was the first to check versions.
        let served_step = ledger.get_served_position().map(|position| position.step);
        assert_eq!(served_step, read_json("expected/status.json")["served_step"].as_u64(), "{name}");
        let usage = read_json("expected/usage.json");
        for member in ["alice", "bob"] {
            let api_key = String::from_utf8(read_fixture_file(&name, &format!("{member}.key"))).unwrap();
            let account = ledger.metering.find_account(&KeyHash::from_api_key(api_key.trim())).unwrap();
            let expected = usage["members"].as_array().unwrap().iter().find(|row| row["member"] == member).unwrap();
            assert_eq!(expected["balance"], account.balance, "{member} in {name}");
        }
    }
}

#[test]
fn replay_that_would_drop_a_charge_is_refused() {
    let mut stored = ReleasedLedger::from_contents(&read_fixture_contents("v37/finished", 4)).unwrap().unwrap();
    for entry in &mut stored.entries {
        let mut commands = ReleasedEntry::decode(&entry.bytes).unwrap().commands;
        if !commands.iter().any(|command| matches!(command, Command::Lease(_))) {
            continue;
        }
        for command in &mut commands {
            if let Command::Lease(lease) = command {
                lease.update.iter_mut().for_each(|update| update.reservations.clear());
            }
        }
        entry.bytes = encode_versioned(&commands).into();
    }
    let error = migrate_ledger(&stored.snapshot, &stored.entries).unwrap_err().to_string();
    assert!(error.contains("a charge has no reservation"), "{error}");
}

#[test]
fn replay_of_version_38_accepts_a_charge_whose_reservation_is_settled_or_refused() {
    let mut case_counts = [0, 0];
    for (name, node_index) in
        ["v38/finished", "v38/crashed"].into_iter().flat_map(|name| (0..6).map(move |it| (name, it)))
    {
        let stored = StoredLedger::from_contents(&read_fixture_contents(name, node_index)).unwrap().unwrap();
        let final_ledger = migrate_endorsed_ledger(&stored.snapshot, &stored.batches).unwrap();
        for batch_count in 0..stored.batches.len() {
            let (earlier, later) = stored.batches.split_at(batch_count);
            let mut ledger = migrate_endorsed_ledger(&stored.snapshot, earlier).unwrap();
            let count_requests = |ledger: &Ledger| {
                ledger
                    .metering
                    .get_keys()
                    .keys()
                    .map(|it| ledger.metering.find_account(it).unwrap().request_count)
                    .sum::<u64>()
            };
            // A key that is added later is not revoked.
            let has_all_keys = ledger.metering.get_keys() == final_ledger.metering.get_keys();
            let has_reservation = ledger.serving.leases.values().any(|lease| !lease.reservations.is_empty());
            if count_requests(&ledger) == count_requests(&final_ledger) {
                break;
            } else if has_reservation {
                // A peer's copy of the charge has settled it.
                ledger.serving.leases.values_mut().for_each(|lease| lease.reservations.clear());
            } else {
                for member in ledger.metering.get_keys().values().cloned() {
                    ledger
                        .metering
                        .update_account(&AccountUpdate { member, revoke_keys: true, ..Default::default() })
                        .unwrap();
                }
            }
            if has_reservation || !ledger.metering.get_sealed_names().is_empty() {
                let snapshot = Snapshot { bytes: ledger.to_bytes().into(), endorsement: None };
                let replayed =
                    migrate_endorsed_ledger(&snapshot, later).unwrap_or_else(|error| panic!("{name}: {error}"));
                let count_all_requests = |ledger: &Ledger| {
                    ledger.metering.create_report().members.iter().map(|it| it.request_count).sum::<u64>()
                };
                let has_lost_charge = count_all_requests(&replayed) < count_all_requests(&final_ledger);
                assert!(has_lost_charge || !has_all_keys, "{name}: a charge without a reservation has counted");
                case_counts[usize::from(has_reservation)] += usize::from(has_all_keys);
            }
        }
    }
    assert!(!case_counts.contains(&0), "{case_counts:?}");
}

#[test]
fn replay_of_version_38_fails_if_it_drops_a_leading_save() {
    let stored = StoredLedger::from_contents(&read_fixture_contents("v38/crashed", 0)).unwrap().unwrap();
    let mut case_count = 0;
    for batch_count in 0..stored.batches.len() {
        let (earlier, later) = stored.batches.split_at(batch_count);
        let mut ledger = migrate_endorsed_ledger(&stored.snapshot, earlier).unwrap();
        let Some(entry) = later[0].entries.first() else { continue };
        let commands = ledger.decode_entry(&entry.bytes).unwrap();
        if matches!(commands.first(), Some(Command::Save(save)) if save.ledger_index == ledger.index) {
            // The save now belongs to an aborted attempt.
            ledger.attempt += 1;
            let snapshot = Snapshot { bytes: ledger.to_bytes().into(), endorsement: None };
            let error = migrate_endorsed_ledger(&snapshot, later).err();
            assert!(
                matches!(error, Some(MigrationError::UnreplayableEntry { index, .. }) if index == entry.index),
                "{error:?}"
            );
            case_count += 1;
        }
    }
    assert!(case_count > 0);
}

#[test]
fn deposit_in_a_released_snapshot_does_not_count_again_as_a_top_up() {
    let mut ledger = read_fixture_ledger("v38/finished", 0);
    let deposit: Proposal =
        String::from_utf8(read_fixture_file("v38/finished", "proposal.txt")).unwrap().parse().unwrap();
    // Release 0.5.0 has recorded only the execution.
    ledger.record_execution(&deposit);
    let snapshot = Snapshot { bytes: ledger.to_bytes().into(), endorsement: None };
    let mut ledger = migrate_endorsed_ledger(&snapshot, &[]).unwrap();
    let founders = [0, 1].map(|index| {
        let text = read_fixture_file("v38/finished", &format!("cluster/founders/founder-{index}.key"));
        SecretKey::from_bytes(hex::FromHex::from_hex(text.trim_ascii().strip_prefix(b"secret1_").unwrap()).unwrap())
    });
    let action = FounderAction::create_recovery(1, ledger.genesis.get_voter_keys(), false);
    let mut upgrade = Proposal::new(&ledger.genesis, ProposalTerms { id: [1; 16], expires_at: 0, action });
    founders.iter().for_each(|key| upgrade.sign(&ledger.genesis, key).unwrap());
    ledger.execute_proposal(&upgrade, 0).unwrap();
    let top_up = Proposal::create_top_up(&ledger.genesis, &founders[0], String::new(), 7, deposit.terms.id);
    assert!(ledger.check_proposal(&top_up, 0).unwrap_err().to_string().contains("already executed"));
}

/// Replays the first six steps of a run of 0.3.0, with a loss of 1 in the first and `later_loss` in the others. That release
/// has taken the first loss alone as its baseline, and paused after five losses above 2.
fn assert_replay_keeps_pause(later_loss: f32) {
    let mut stored = ReleasedLedger::from_contents(&read_fixture_contents("v33/finished", 4)).unwrap().unwrap();
    let mut step = 0;
    stored.entries.retain_mut(|entry| {
        let (mut commands, is_retained) = (ReleasedEntry::decode(&entry.bytes).unwrap().commands, step < 6);
        for command in &mut commands {
            if let Command::Save(save) = command
                && let Some(loss) = &mut save.training_loss
            {
                (step, *loss) = (save.position.step, if save.position.step == 1 { 1.0 } else { later_loss });
            }
        }
        if step > 0 {
            entry.bytes = encode_versioned(&commands).into();
        }
        is_retained
    });
    let ledger = migrate_ledger(&stored.snapshot, &stored.entries).unwrap();
    assert_eq!(ledger.get_saved_step(), 6);
    assert!(ledger.is_paused, "known issue: the replay judges the losses of 0.3.0 by the present baseline");
}

#[test]
fn replay_keeps_the_pause_after_a_large_divergence() {
    assert_replay_keeps_pause(9.0);
}

#[test]
#[should_panic(expected = "known issue: the replay judges the losses of 0.3.0 by the present baseline")]
fn known_issue_replay_keeps_the_pause_of_a_divergence_just_after_the_first_loss() {
    assert_replay_keeps_pause(2.2);
}
