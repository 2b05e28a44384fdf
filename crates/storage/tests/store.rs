//! Crash, full-disk and locking tests of the store.

use std::os::unix::fs::PermissionsExt;

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use shapeshift_storage::{
    Contents, DiskConditions, DiskEmulator, FileSystem, MemoryFileSystem, OsFileSystem, StorageError, Store,
    read_contents,
};

const LOG: &str = "updates.log";
const OPERATION_COUNT: usize = 7;

fn open_store(disk: &MemoryFileSystem) -> Store<MemoryFileSystem> {
    Store::open(disk.clone()).unwrap().0
}

fn run_operation(store: &mut Store<MemoryFileSystem>, index: usize) -> Result<(), StorageError> {
    match index {
        0 => store.write_file("state", b"first"),
        1 => store.append_log(LOG, b"a", true),
        2 => store.write_file("state", b"second"),
        3 => store.append_log(LOG, b"b", true),
        4 => store.replace_log(LOG, &[Bytes::from("c"), Bytes::from("d")]),
        5 => store.append_log(LOG, b"e", true),
        _ => store.delete("state"),
    }
}

/// Returns the contents without the traces of a torn append.
fn read_valid_contents(disk: &MemoryFileSystem) -> Contents {
    let mut contents = read_contents(disk).unwrap();
    contents.truncated_logs.clear();
    contents.logs.retain(|_, records| !records.is_empty());
    contents
}

fn is_disk_full(error: StorageError) -> bool {
    matches!(error, StorageError::Io { source, .. } if source.kind() == std::io::ErrorKind::StorageFull)
}

#[test]
fn keep_completed_operations_after_power_loss_at_every_system_call() {
    let reference_disk = MemoryFileSystem::new();
    let mut reference_store = open_store(&reference_disk);
    let mut expected_states = vec![Contents::default()];
    for index in 0..OPERATION_COUNT {
        run_operation(&mut reference_store, index).unwrap();
        expected_states.push(read_valid_contents(&reference_disk));
    }
    for (operation_limit, seed) in (0..32).flat_map(|limit| (0..40).map(move |seed| (limit, seed))) {
        let disk = MemoryFileSystem::new();
        let mut store = open_store(&disk);
        disk.set_operation_limit(Some(operation_limit));
        let completed_count =
            (0..OPERATION_COUNT).take_while(|index| run_operation(&mut store, *index).is_ok()).count();
        disk.crash(&mut ChaCha8Rng::seed_from_u64(seed));
        let contents = read_valid_contents(&disk);
        let is_expected = expected_states.iter().skip(completed_count).take(2).any(|state| *state == contents);
        assert!(is_expected, "operation_limit {operation_limit}, seed {seed}: {contents:?}");

        open_store(&disk).append_log(LOG, b"last", true).unwrap();
        assert_eq!(read_valid_contents(&disk).logs[LOG].last().unwrap(), "last");
        assert!(disk.list_files().unwrap().iter().all(|name| !name.ends_with(".partial")));
    }
}

#[test]
fn lose_only_a_suffix_of_unsynced_records() {
    let records = ["synced", "first", "second"];
    let mut observed_counts = std::collections::BTreeSet::new();
    for seed in 0..100 {
        let disk = MemoryFileSystem::new();
        let mut store = open_store(&disk);
        records.iter().for_each(|record| store.append_log(LOG, record.as_bytes(), *record == "synced").unwrap());
        disk.crash(&mut ChaCha8Rng::seed_from_u64(seed));
        let log = &read_valid_contents(&disk).logs[LOG];
        assert_eq!(log, &records[..log.len()]);
        observed_counts.insert(log.len());
    }
    assert_eq!(observed_counts, [1, 2, 3].into());
}

#[test]
fn make_opened_contents_durable() {
    for seed in 0..20 {
        let disk = MemoryFileSystem::new();
        open_store(&disk).append_log(LOG, b"unsynced", false).unwrap();
        let (_, contents) = Store::open(disk.clone()).unwrap();
        disk.crash(&mut ChaCha8Rng::seed_from_u64(seed));
        assert_eq!(read_valid_contents(&disk), contents);
    }
}

#[test]
fn append_after_full_disk_and_failed_sync() {
    let disk = MemoryFileSystem::new();
    let mut store = open_store(&disk);
    store.append_log(LOG, b"first", false).unwrap();
    disk.set_capacity(Some(disk.get_byte_count() + 20));
    assert!(is_disk_full(store.append_log(LOG, &[1; 100], true).unwrap_err()));
    assert!(is_disk_full(store.write_file("state", &[1; 100]).unwrap_err()));
    disk.set_capacity(None);
    store.append_log(LOG, b"second", false).unwrap();
    disk.set_operation_limit(Some(1));
    assert!(!is_disk_full(store.append_log(LOG, b"failed", true).unwrap_err()));
    disk.set_operation_limit(None);
    store.append_log(LOG, b"third", true).unwrap();
    disk.crash(&mut ChaCha8Rng::seed_from_u64(0));
    assert_eq!(read_valid_contents(&disk).logs[LOG], ["first", "second", "third"]);
    assert_eq!(disk.list_files().unwrap(), [LOG]);
}

#[test]
fn report_corrupt_log() {
    let disk = MemoryFileSystem::new();
    open_store(&disk).append_log(LOG, b"record", true).unwrap();
    let copy = disk.duplicate_disk();
    assert_eq!(disk.corrupt_random_file(&mut ChaCha8Rng::seed_from_u64(0)).unwrap(), LOG);
    let contents = read_contents(&disk).unwrap();
    assert!(contents.logs[LOG].is_empty() && contents.truncated_logs.contains(LOG));
    assert_eq!(read_contents(&copy).unwrap().logs[LOG], ["record"]);
}

#[test]
fn reject_invalid_names() {
    let mut store = open_store(&MemoryFileSystem::new());
    for name in ["", "..", "a/b", "a.partial", LOG] {
        assert!(matches!(store.write_file(name, b""), Err(StorageError::InvalidName { .. })), "{name}");
    }
    assert!(matches!(store.append_log("state", b"", true), Err(StorageError::InvalidName { .. })));
}

#[test]
fn lock_and_reopen_private_directory() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path().join("node/state");
    let emulator = DiskEmulator::default();
    let (mut store, _) = Store::open(emulator.wrap_file_system(OsFileSystem::open(&directory).unwrap())).unwrap();
    emulator.set_conditions(DiskConditions { is_full: true, ..DiskConditions::default() });
    assert!(is_disk_full(store.append_log(LOG, b"refused", true).unwrap_err()));
    emulator.set_conditions(DiskConditions::default());
    store.append_log(LOG, b"record", true).unwrap();
    store.write_file("state", b"bytes").unwrap();
    assert!(matches!(OsFileSystem::open(&directory), Err(StorageError::Locked { .. })));
    drop(store);

    let (_, contents) = Store::open(OsFileSystem::open(&directory).unwrap()).unwrap();
    assert_eq!(contents.files["state"], "bytes");
    assert_eq!(contents.logs[LOG], ["record"]);
    let get_mode = |name| directory.join(name).metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!([get_mode(""), get_mode("state"), get_mode(LOG)], [0o700, 0o600, 0o600]);
}

#[test]
fn file_with_a_bad_sector_is_corrupt_and_a_transient_error_loses_nothing() {
    let disk = MemoryFileSystem::default();
    let mut store = open_store(&disk);
    (0..2).for_each(|index| run_operation(&mut store, index).unwrap());
    let intact = read_contents(&disk).unwrap();
    let read_after_errors = |read_counts: [usize; 2]| {
        ["state", LOG].iter().zip(read_counts).for_each(|(name, count)| disk.fail_reads(name, count).unwrap());
        Store::open(disk.clone()).map(|(_, contents)| contents)
    };
    assert_eq!(read_after_errors([3, 1]).unwrap(), intact);
    assert!(read_after_errors([usize::MAX; 2]).is_err());
    let damaged = read_after_errors([usize::MAX, 0]).unwrap();
    assert_eq!(damaged.files["state"], vec![0; intact.files["state"].len()]);
    assert_eq!((&damaged.logs, &damaged.truncated_logs), (&intact.logs, &intact.truncated_logs));
    let damaged = read_after_errors([0, usize::MAX]).unwrap();
    assert_eq!(damaged.files, intact.files);
    assert!(damaged.logs[LOG].is_empty() && damaged.truncated_logs.contains(LOG), "{damaged:?}");
}
