//! P1: a saved version is durable on a vetted quorum of every stage, has one digest, and is never rolled back.

use std::collections::{BTreeMap, BTreeSet};

use shapeshift_protocol::version::{Digest, Position, Version};
use shapeshift_protocol::{Event, PublicKey};

use super::{Findings, History, Promise};

/// The digest of each saved position, by stage index.
pub type SavedDigests = BTreeMap<usize, BTreeMap<Position, Digest>>;

/// The positions that each ledger entry has saved, by its index.
type EntryPositions = BTreeMap<u64, BTreeSet<Position>>;

/// The number of copies that a save needs. It does not call the ledger's function, which is under test.
fn get_required_copy_count(replica_count: usize) -> usize {
    (replica_count / 2 + 1).max(2)
}

pub fn check_durability(histories: &[History], findings: &mut Findings) -> SavedDigests {
    let mut digests = SavedDigests::new();
    let mut positions = EntryPositions::new();
    let mut rollbacks = BTreeSet::new();
    let mut required_counts = BTreeMap::new();
    let mut copies = BTreeMap::<(usize, Version), BTreeSet<PublicKey>>::new();
    for history in histories {
        let (name, stage_index) = (&history.name, history.owner.stage_index);
        let mut entry_positions = EntryPositions::new();
        for event in history.list_events() {
            if let &Event::VersionDurable { version } = event {
                copies.entry((stage_index, version)).or_default().insert(history.owner.identity);
            }
            if let &Event::RolledBack { ledger_index, position, digest, .. } = event {
                rollbacks.insert((stage_index, ledger_index, position, digest));
            }
            let &Event::Saved { ledger_index, position, digest, ref holders, ref open_holders, replica_count, .. } =
                event
            else {
                continue;
            };
            let mut report = |text: String| findings.report_violation(Promise::P1, text);
            let holders: BTreeSet<_> = holders.iter().copied().filter(|key| !open_holders.contains(key)).collect();
            let (holder_count, required_count) = (holders.len(), get_required_copy_count(replica_count));
            if holder_count < required_count {
                report(format!(
                    "stage {stage_index} saved {position:?} with {holder_count} holders, expected {required_count} \
                     vetted ones"
                ));
            }
            let first_digest = *digests.entry(stage_index).or_default().entry(position).or_insert(digest);
            if first_digest != digest {
                report(format!("{name} has digest {digest:?} at {position:?}, but its stage has {first_digest:?}"));
            }
            entry_positions.entry(ledger_index).or_default().insert(position);
            required_counts.insert((stage_index, Version { position, digest }), (holders, required_count));
        }
        merge_entry_positions(&mut positions, entry_positions, findings);
        check_own_votes(history, findings);
    }
    for (stage_index, ledger_index, position, digest) in rollbacks {
        let saved = digests.entry(stage_index).or_default();
        let origin = saved.iter().find(|(_, other)| **other == digest).map(|(origin, _)| *origin);
        if origin.is_some_and(|origin| origin.step != position.step)
            || *saved.entry(position).or_insert(digest) != digest
        {
            let text =
                format!("stage {stage_index} rolled back to {digest:?}, which is not its version of {position:?}");
            findings.report_violation(Promise::P1, text);
        }
        positions.entry(ledger_index).or_default().insert(position);
    }
    let saves = positions.iter().flat_map(|(index, saved)| saved.iter().map(|position| (*index, *position)));
    for ((earlier_index, earlier), (later_index, later)) in saves.clone().zip(saves.clone().skip(1)) {
        if later <= earlier {
            let text = format!("entry {later_index} saved {later:?} after entry {earlier_index} saved {earlier:?}");
            findings.report_violation(Promise::P1, text);
        }
    }
    let last_positions = saves.collect();
    histories.iter().for_each(|history| check_resumptions(history, &last_positions, findings));
    let is_confirmed = |(key, (holders, count)): &(&_, &(BTreeSet<_>, usize))| {
        copies.get(*key).is_some_and(|writers| writers.intersection(holders).count() >= *count)
    };
    findings.coverage.confirmed_stage_version_count = required_counts.iter().filter(is_confirmed).count();
    findings.coverage.stage_version_count = required_counts.len();
    digests
}

/// Adds one node's view. A crash or a rolled file can hide some saves of an entry, but two views never contradict.
fn merge_entry_positions(merged: &mut EntryPositions, view: EntryPositions, findings: &mut Findings) {
    for (ledger_index, mut positions) in view {
        let known = merged.entry(ledger_index).or_default();
        if !positions.is_subset(known) && !positions.is_superset(known) {
            let text = format!("ledger entry {ledger_index} saved both {known:?} and {positions:?}");
            findings.report_violation(Promise::P1, text);
        }
        known.append(&mut positions);
    }
}

/// A node that a commit record names as a holder must have written that version before.
fn check_own_votes(history: &History, findings: &mut Findings) {
    let mut durable_versions = BTreeSet::new();
    for process in history.list_processes() {
        // A vote that precedes the registration or the first retained save may be missing from the history.
        let mut covered_step = None;
        for record in process {
            match record.event {
                Event::Registered { .. } => covered_step = Some(0),
                Event::StepPhase { position, .. } => covered_step = covered_step.or(Some(position.step + 1)),
                // A full disk also loses events.
                Event::StorageFailed { .. } => covered_step = None,
                Event::VersionDurable { version } => durable_versions.extend([version]),
                Event::Saved { position, digest, ref holders, .. }
                    if covered_step.is_some_and(|step| position.step >= step)
                        && holders.contains(&history.owner.identity)
                        && !durable_versions.contains(&Version { position, digest }) =>
                {
                    let text = format!("{} counts as a holder of {position:?} without having written it", history.name);
                    findings.report_violation(Promise::P1, text);
                }
                _ => {}
            }
        }
    }
}

/// A new process must resume from the last version that was saved before its registration.
fn check_resumptions(history: &History, positions: &BTreeMap<u64, Position>, findings: &mut Findings) {
    let mut last_seen = None;
    for event in history.list_events() {
        match *event {
            Event::Saved { position, .. } => last_seen = last_seen.max(Some(position)),
            Event::Registered { ledger_index, saved, .. } => {
                findings.coverage.registration_count += 1;
                let previous = positions.range(..=ledger_index).next_back().map(|(_, position)| *position);
                let next = positions.range(ledger_index.saturating_add(1)..).next().map(|(_, position)| *position);
                let expected = previous.max(last_seen);
                if saved < expected || next.is_some_and(|next| saved >= Some(next)) {
                    let text = format!("{} resumed from {saved:?}, but the last save was {expected:?}", history.name);
                    findings.report_violation(Promise::P1, text);
                }
            }
            _ => {}
        }
    }
}
