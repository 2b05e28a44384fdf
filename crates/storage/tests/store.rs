//! Crash, full-disk and locking tests of the store.

use std::os::unix::fs::PermissionsExt;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shapeshift_storage::{
    Contents, DiskConditions, DiskEmulator, FileSystem, MemoryFileSystem, OsFileSystem, StorageError, StorageRequest,
    Store, read_contents, read_log,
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

/// Random writes of a reserved log, while the disk fills and empties, calls fail and the power is lost.
#[test]
fn reserved_log_is_writable_on_a_full_disk_and_keeps_its_synced_records() {
    let mut full_write_count = 0;
    for seed in 0..300 {
        let (mut rng, disk) = (ChaCha8Rng::seed_from_u64(seed), MemoryFileSystem::new());
        let open_reserved_store = || {
            let mut store = open_store(&disk);
            store.reserve_log_space(LOG, 2000);
            store
        };
        let mut store = open_reserved_store();
        store.replace_log(LOG, &[]).unwrap();
        // The states that a power loss may leave, of which the last is the present one after a successful call.
        let (mut possible_states, mut can_append, mut is_full) = (vec![Vec::<Bytes>::new()], true, false);
        for _ in 0..60 {
            if rng.random_ratio(1, 6) {
                (is_full, can_append) = (!is_full, false);
                disk.set_capacity(is_full.then_some(0));
            }
            let is_faulty = rng.random_ratio(1, 4);
            disk.set_operation_limit(is_faulty.then(|| rng.random_range(0..10)));
            let (is_append, sync) = (can_append && rng.random(), rng.random());
            // Few distinct records make it likely that stale bytes look like valid ones.
            let records =
                Vec::from_iter((0..rng.random_range(1..3)).map(|_| Bytes::from(vec![rng.random_range(0..3); 8])));
            let result = if is_append {
                for record in &records {
                    possible_states.push([possible_states.last().unwrap().clone(), vec![record.clone()]].concat());
                }
                store.append_records(LOG, &records, sync)
            } else {
                possible_states.push(records.clone());
                store.replace_log(LOG, &records)
            };
            assert!(is_faulty || result.is_ok(), "seed={seed}: {result:?}");
            (can_append, full_write_count) =
                (result.is_ok(), full_write_count + usize::from(is_full && result.is_ok()));
            if result.is_ok() && (sync || !is_append) {
                possible_states.drain(..possible_states.len() - 1);
            }
            if rng.random_ratio(1, 5) {
                disk.crash(&mut rng);
                let contents = read_contents(&disk).unwrap();
                assert!(contents.files.is_empty() && possible_states.contains(&contents.logs[LOG]), "seed={seed}");
                (store, possible_states, can_append) = (open_reserved_store(), vec![contents.logs[LOG].clone()], false);
            }
        }
    }
    assert!(full_write_count > 1000, "full_write_count={full_write_count}");
}

#[test]
fn reserve_supersedes_a_real_log_until_its_next_replacement() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state");
    let (mut store, _) = Store::open(OsFileSystem::open(&path).unwrap()).unwrap();
    store.reserve_log_space(LOG, 100);
    store.replace_log(LOG, &["a".into()]).unwrap();
    let create_request = |record: Bytes| StorageRequest::ReplaceLog { name: LOG.to_owned(), records: vec![record] };
    store.execute_in_reserve(&create_request("b".into())).unwrap().unwrap();
    store.append_log(LOG, b"c", true).unwrap();
    assert!(is_disk_full(store.execute_in_reserve(&create_request(vec![0; 200].into())).unwrap().unwrap_err()));
    assert_eq!(read_log(&path.join(LOG)).unwrap(), ["b", "c"]);

    store.replace_log(LOG, &["d".into()]).unwrap();
    for name in ["updates.log.reserve0", "updates.log.reserve1"] {
        let bytes = std::fs::read(path.join(name)).unwrap();
        std::fs::write(path.join(name), b"damaged").unwrap();
        assert_eq!(read_log(&path.join(LOG)).unwrap(), ["d"]);
        std::fs::write(path.join(name), bytes).unwrap();
    }
}
