//! Each rule catches a violation that is planted in an otherwise valid history.

use std::time::Duration;

use shapeshift_node::{HistoryOwner, HistoryRecord};
use shapeshift_protocol::version::{Digest, Position, Version, VersionRecord};
use shapeshift_protocol::{Event, PublicKey};

use super::progress::check_progress;
use super::source::remove_abandoned_events;
use super::{Findings, History, Promise, check_histories};

/// The initial weights, a step, a rotation and a step.
const POSITIONS: [(u64, u64); 4] = [(0, 0), (1, 0), (1, 1), (2, 1)];

fn get_version(stage_index: usize, save_index: usize) -> Version {
    let (step, epoch) = POSITIONS[save_index];
    Version { position: Position { step, epoch }, digest: Digest::from_content(&[stage_index as u8, save_index as u8]) }
}

/// Nodes `2 * s` and `2 * s + 1` hold stage `s`. Their clocks are hours apart.
fn build_history(node_index: usize) -> History {
    let stage_index = node_index / 2;
    let mut events =
        vec![Event::Registered { stage_index, incarnation: 1, ledger_index: 1, saved: None, training_loss: None }];
    for save_index in 0..POSITIONS.len() {
        let (version, is_rotation) = (get_version(stage_index, save_index), save_index == 2);
        let boundaries = (stage_index..stage_index + 2).filter(|_| is_rotation);
        let record = VersionRecord {
            version,
            parent: save_index.checked_sub(1).map(|index| get_version(stage_index, index)),
            attempt: 0,
            seed_commitments: boundaries.map(|boundary_index| Digest([boundary_index as u8; 32])).collect(),
            training_loss: None,
            checksum: None,
            ignored_target_count: None,
            plan_revision: None,
        };
        let saved = Event::Saved {
            ledger_index: 10 * (save_index as u64 + 1),
            position: version.position,
            is_rotation,
            training_loss: None,
            digest: version.digest,
            holders: [0, 1].map(|offset| PublicKey([2 * stage_index as u8 + offset; 32])).into(),
            open_holders: Vec::new(),
            replica_count: 3,
        };
        events.extend([Event::VersionComputed { record }, Event::VersionDurable { version }, saved]);
    }
    let owner = HistoryOwner { identity: PublicKey([node_index as u8; 32]), stage_index, process_id: 1 };
    let time = 1e4 * node_index as f64;
    let build_record =
        |event| HistoryRecord { format_version: 1, time, owner: Some(owner), lost_event_count: None, event };
    History::new(format!("node {node_index}"), events.into_iter().map(build_record).collect()).unwrap()
}

/// Changes the history of node 2, and returns the violations of all histories.
fn list_violations(change: impl FnOnce(&mut Vec<HistoryRecord>)) -> Vec<(Promise, String)> {
    let mut histories: Vec<_> = (0..6).map(build_history).collect();
    change(&mut histories[2].records);
    let findings = check_histories(&histories, Duration::from_secs(60));
    findings.violations.into_iter().map(|violation| (violation.promise, violation.description)).collect()
}

#[track_caller]
fn assert_caught(promise: Promise, expected_text: &str, change: impl FnOnce(&mut Vec<HistoryRecord>)) {
    let violations = list_violations(change);
    assert!(violations.iter().any(|(found, text)| *found == promise && text.contains(expected_text)), "{violations:?}");
}

fn append_event(records: &mut Vec<HistoryRecord>, seconds: f64, event: Event) {
    let last = records[records.len() - 1].clone();
    records.push(HistoryRecord { time: last.time + seconds, event, ..last });
}

fn get_derivation(records: &mut [HistoryRecord], save_index: usize) -> &mut VersionRecord {
    let Event::VersionComputed { record } = &mut records[1 + 3 * save_index].event else { unreachable!() };
    record
}

#[test]
fn accepts_valid_and_truncated_histories() {
    let findings = check_histories(&(0..6).map(build_history).collect::<Vec<_>>(), Duration::from_secs(60));
    let coverage = &findings.coverage;
    assert_eq!(
        (coverage.saved_step_count, coverage.rotation_count, coverage.confirmed_stage_version_count),
        (2, 1, 12)
    );
    assert!(findings.violations.is_empty());
    for count in 0..13 {
        assert_eq!(list_violations(|records| drop(records.drain(..count))), []);
        assert_eq!(list_violations(|records| records.truncate(count)), []);
    }
}

#[test]
fn accepts_the_loss_of_exactly_the_saves_that_the_founders_have_given_up() {
    for (first_index, is_violated) in [(21, false), (31, true)] {
        let mut histories: Vec<_> = (0..6).map(build_history).collect();
        let (records, saved) = (&mut histories[2].records, Some(get_version(1, 1).position));
        records.truncate(7);
        let registration =
            Event::Registered { stage_index: 1, incarnation: 2, ledger_index: 101, saved, training_loss: None };
        append_event(records, 1.0, registration);
        append_event(records, 0.0, Event::LossAccepted { ledger_indices: first_index..100 });
        remove_abandoned_events(&mut histories);
        let violations = check_histories(&histories, Duration::from_secs(60)).violations;
        assert_eq!(!violations.is_empty(), is_violated, "{violations:?}");
    }
}

#[test]
fn accepts_a_missing_write_only_where_events_were_lost() {
    let remove_write = |gap_index: usize| {
        move |records: &mut Vec<HistoryRecord>| {
            records.remove(5);
            records[gap_index].lost_event_count = std::num::NonZeroU64::new(1);
        }
    };
    assert_eq!(list_violations(remove_write(5)), []);
    assert_caught(Promise::P1, "without having written it", remove_write(6));
}

#[test]
fn accepts_another_parent_of_a_saved_digest_only_in_an_earlier_attempt() {
    let repeat_derivation = |attempt: u64| {
        move |records: &mut Vec<HistoryRecord>| {
            let mut record = get_derivation(records, 1).clone();
            get_derivation(records, 1).attempt = 1;
            record.attempt = attempt;
            record.parent.as_mut().unwrap().digest = Digest([99; 32]);
            append_event(records, 0.0, Event::VersionComputed { record });
        }
    };
    assert_eq!(list_violations(repeat_derivation(0)), []);
    assert_caught(Promise::P2, "is not the prior save", repeat_derivation(1));
}

#[test]
fn catches_lost_durability() {
    assert_caught(Promise::P1, "without having written it", |records| drop(records.remove(5)));
    let change_save = |change: fn(&mut u64, &mut Digest, &mut usize)| {
        move |records: &mut Vec<HistoryRecord>| {
            let Event::Saved { ledger_index, digest, replica_count, .. } = &mut records[6].event else { panic!() };
            change(ledger_index, digest, replica_count);
        }
    };
    assert_caught(Promise::P1, "2 holders, expected 3", change_save(|_, _, replica_count| *replica_count = 4));
    assert_caught(Promise::P1, "1 holders, expected 2 vetted", |records| {
        let Event::Saved { holders, open_holders, .. } = &mut records[6].event else { panic!() };
        open_holders.push(holders[0]);
    });
    assert_caught(Promise::P1, "its stage has", change_save(|_, digest, _| *digest = Digest([9; 32])));
    assert_caught(Promise::P1, "after entry 20", change_save(|ledger_index, _, _| *ledger_index = 30));
    assert_caught(Promise::P1, "saved both", |records| {
        records.truncate(7);
        change_save(|ledger_index, _, _| *ledger_index = 30)(records);
    });
    assert_caught(Promise::P1, "after entry 40", change_save(|ledger_index, _, _| *ledger_index = 50));
    assert_caught(Promise::P1, "resumed from", |records| {
        records.truncate(1);
        let saved = Some(get_version(1, 2).position);
        append_event(
            records,
            1.0,
            Event::Registered { stage_index: 1, incarnation: 2, ledger_index: 41, saved, training_loss: None },
        );
    });
}

#[test]
fn catches_mixed_epochs() {
    assert_caught(Promise::P2, "derived step 2 of epoch 1", |records| {
        get_derivation(records, 3).parent = Some(get_version(1, 1));
    });
    assert_caught(Promise::P2, "not the prior save", |records| {
        get_derivation(records, 3).parent = Some(get_version(0, 2));
    });
    assert_caught(Promise::P2, "two seeds were folded at boundary 2", |records| {
        get_derivation(records, 2).seed_commitments[1] = Digest([9; 32]);
    });
    assert_caught(Promise::P2, "epoch 1 begins after step 1 and after step 2", |records| {
        append_event(records, 1.0, Event::RotationBegun { epoch: 1, after_step: 2 });
    });
}

#[test]
fn catches_a_second_stage() {
    assert_caught(Promise::P3, "received stages {1, 2}", |records| {
        append_event(records, 1.0, Event::StateSent { peer: PublicKey([4; 32]), version: get_version(1, 3) });
    });
    assert_caught(Promise::P3, "seed of boundary 3", |records| {
        append_event(records, 1.0, Event::SeedReceived { epoch: 2, boundary_index: 3 });
    });
}

#[test]
fn catches_a_stalled_rotation_unless_an_outage_explains_it() {
    let append_delay = |records: &mut Vec<HistoryRecord>, first_gap_seconds| {
        for index in 0..8 {
            let seconds = if index == 0 { first_gap_seconds } else { 5.0 };
            append_event(records, seconds, Event::RotationDelayed { saved_epoch: 1 });
        }
    };
    assert_caught(Promise::P5, "epoch 1 outlasted", |records| (0..2).for_each(|_| append_delay(records, 5.0)));
    assert_eq!(list_violations(|records| (0..2).for_each(|_| append_delay(records, 30.0))), []);
}

/// Whether P5 holds with a timeout of 60 s. Epoch 0 has steps of `usual_seconds`. The rotation after step `after_step`
/// is due throughout epoch 1, whose steps from step 4 on take `step_seconds`, and which ends `fold_seconds` later.
/// Two steps are in flight.
fn is_delay_accepted(usual_seconds: u32, after_step: u64, step_seconds: &[u32], fold_seconds: u32) -> bool {
    let mut history = build_history(0);
    let records = &mut history.records;
    records.truncate(4);
    let append_save = |records: &mut Vec<HistoryRecord>, seconds: u32, step, epoch| {
        let mut event = records[3].event.clone();
        let Event::Saved { position, .. } = &mut event else { unreachable!() };
        *position = Position { step, epoch };
        append_event(records, seconds.into(), event);
    };
    let append_delay = |records: &mut Vec<HistoryRecord>, seconds: u32| {
        (0..seconds / 5).for_each(|_| append_event(records, 5.0, Event::RotationDelayed { saved_epoch: 1 }));
    };
    (1..4).for_each(|step| append_save(records, usual_seconds, step, 0));
    append_event(records, 0.0, Event::StepStarted { position: Position { step: 5, epoch: 1 }, attempt: 0 });
    append_event(records, 0.0, Event::RotationBegun { epoch: 2, after_step });
    for (step, seconds) in (4..).zip(step_seconds) {
        append_delay(records, *seconds);
        append_save(records, 0, step, 1);
    }
    append_delay(records, fold_seconds);
    let mut findings = Findings::default();
    check_progress(&[history], Duration::from_secs(60), &mut findings);
    findings.violations.is_empty()
}

#[test]
fn excludes_only_the_usual_duration_of_awaited_steps_from_a_rotation_delay() {
    assert!(is_delay_accepted(80, 5, &[80, 80], 60));
    assert!(!is_delay_accepted(80, 5, &[80, 80], 65), "the fold stalled");
    assert!(!is_delay_accepted(80, 5, &[80, 145], 0), "a step stalled");
    assert!(!is_delay_accepted(80, 5, &[], 65), "no step was saved");
    assert!(!is_delay_accepted(80, 4, &[80, 80], 0), "the rotation was skipped");
    assert!(!is_delay_accepted(1, 9, &[30; 6], 0), "only the steps of the delayed epoch were slow");
    assert!(is_delay_accepted(80, 6, &[80; 3], 0));
    assert!(!is_delay_accepted(80, 7, &[80; 4], 0), "the rotation was scheduled after too many steps");
}
