//! A corpus that no node copies, read in verified ranges from an HTTP server.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};

use shapeshift_data::DatasetManifest;
use shapeshift_protocol::feed::LEDGER_LOG_NAME;
use shapeshift_protocol::{Ledger, StoredContents, read_stored_ledger};

use crate::disks::wait_for_steps;
use crate::founders::{generate_genesis_keys, spawn_vetted_node};
use crate::harness::{Process, Workspace, copy_directory, send_signal, wait_until};

/// Answers one range request, and returns the file's name and the range's length. With `is_corrupt`, tokens are altered.
/// If `NAME.unreadable` exists, only the first byte of `NAME` is served.
fn serve_range(mut stream: TcpStream, directory: &Path, is_corrupt: bool) -> Option<(String, usize)> {
    let lines =
        Vec::from_iter(BufReader::new(&stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
    let name = lines.first()?.split(' ').nth(1)?.strip_prefix("/corpus/")?.strip_suffix("?signature=1")?;
    let (start, last) = lines.iter().find_map(|line| line.strip_prefix("range: bytes="))?.split_once('-')?;
    let (path, range) = (directory.join(name), start.parse().ok()?..last.parse::<usize>().ok()? + 1);
    if !path.exists() {
        stream.write_all(b"HTTP/1.0 404 Not Found\r\n\r\n").ok()?;
        return None;
    }
    if range.end > 1 && path.with_added_extension("unreadable").exists() {
        return None;
    }
    let mut bytes = shapeshift_storage::read_file_range(&path, range).ok()?.to_vec();
    if is_corrupt && name.ends_with(".tokens") {
        bytes.fill_with(rand::random);
    }
    let header =
        format!("HTTP/1.0 206 OK\r\nContent-Range: bytes {start}-{last}/{}\r\n\r\n", path.metadata().ok()?.len());
    stream.write_all(&[header.as_bytes(), &bytes].concat()).ok()?;
    Some((name.to_owned(), bytes.len()))
}

/// Returns the directory and the manifest of a dataset that repeats one shard.
fn prepare_large_dataset(workspace: &Workspace) -> (PathBuf, DatasetManifest) {
    workspace.write_file("corpus.txt", &"abcdefg\n".repeat(500_000));
    workspace.run_successfully("prepare --corpus corpus.txt --output dataset");
    let directory = workspace.get_path("dataset");
    let mut manifest = DatasetManifest::read(&directory).unwrap();
    manifest.training.resize(25_000, manifest.training[0].clone());
    manifest.write(&directory).unwrap();
    (directory, manifest)
}

/// Starts a run of `step_count` steps whose voters read the dataset from `listener`.
fn start_run(workspace: &Workspace, listener: &TcpListener, step_count: u64) -> Vec<Process> {
    let url_option = format!("--dataset-url http://{}/corpus/?signature=1", listener.local_addr().unwrap());
    let (options, voters) = generate_genesis_keys(workspace);
    workspace.run_successfully(&format!(
        "init --config config.toml --dataset dataset --stages 2 --replicas 2 --steps {step_count} {options}"
    ));
    let voters = [0, 1, 2].map(|index| {
        let options = format!("--genesis genesis.json --listen {} {url_option}", voters[index].1);
        workspace.spawn_process(&format!("node --data-dir voter-{index} --key voter-{index}.key {options}"))
    });
    voters.into_iter().chain(["vetted-0", "vetted-1"].map(|name| spawn_vetted_node(workspace, name, ""))).collect()
}

#[test]
fn rotates_and_serves_while_the_http_server_does_not_answer() {
    let workspace = Workspace::new();
    workspace.append_config("[rotation]\ninterval = \"1s\"");
    let ((directory, _), listener) = (prepare_large_dataset(&workspace), TcpListener::bind("127.0.0.1:0").unwrap());
    let _nodes = start_run(&workspace, &listener, 1_000_000);
    // During the outage, it holds the connections without an answer.
    let held_streams = Arc::new(Mutex::new(None::<Vec<TcpStream>>));
    let server_streams = held_streams.clone();
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            match &mut *server_streams.lock().unwrap() {
                Some(streams) => streams.push(stream),
                None => drop(serve_range(stream, &directory, false)),
            }
        }
    });
    workspace.wait_for_status("voter-0", |status| status["saved_step"].as_u64() > Some(3));

    *held_streams.lock().unwrap() = Some(Vec::new());
    let wait_for_reason =
        |name, text| workspace.wait_for_status(name, |it| it["wait_reasons"].to_string().contains(text));
    let status = wait_for_reason("vetted-0", "no replica of stage 0 can read the training data");
    for name in ["voter-0", "voter-1", "voter-2"] {
        wait_for_reason(name, "this node cannot obtain intact training data");
    }
    let rotation_count = status["rotation_count"].as_u64().unwrap();
    workspace.wait_for_status("voter-0", |status| status["rotation_count"].as_u64() >= Some(rotation_count + 3));
    workspace.run_successfully("generate --data-dir voter-0 abc --max-tokens 4");

    *held_streams.lock().unwrap() = None;
    let saved_step = status["saved_step"].as_u64().unwrap();
    workspace.wait_for_status("voter-0", |status| {
        status["saved_step"].as_u64() > Some(saved_step + 3) && status["wait_reasons"] == serde_json::json!([])
    });
}

#[test]
fn trains_on_ranges_from_an_unreliable_http_server_without_copying_shards() {
    let workspace = Workspace::new();
    let (directory, manifest) = prepare_large_dataset(&workspace);
    let (listener, (request_sender, requests)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let _nodes = start_run(&workspace, &listener, 40);
    std::thread::spawn(move || {
        let streams = listener.incoming().flatten().enumerate();
        let mut served = streams.filter_map(|(index, stream)| serve_range(stream, &directory, index % 10 == 0));
        served.try_for_each(|request| request_sender.send(request))
    });

    workspace.assert_failure(
        "node --data-dir other --genesis genesis.json --key voter-0.key --dataset-url ftp://bucket",
        "https://",
    );
    let status = workspace.wait_for_status("voter-2", |status| status["saved_step"] == 40);

    // Random tokens in a tenth of the sequences would keep the loss above 0.5. The status omits a loss of 0.
    assert!(status["training_loss"].as_f64().unwrap_or(0.0) < 0.05, "{status}");
    let lengths =
        Vec::from_iter(requests.try_iter().filter(|(name, _)| name.ends_with(".tokens")).map(|(_, length)| length));
    assert!(lengths.len() >= 40 * 16 && lengths.iter().all(|length| *length <= 32 << 10), "{lengths:?}");
    for index in 0..3 {
        let directory = workspace.get_path(&format!("voter-{index}/dataset"));
        assert_eq!(manifest.find_missing_files(&directory), manifest.list_files());
    }
}

#[test]
fn monthly_traffic_includes_the_downloads_from_a_store() {
    let workspace = Workspace::new();
    let ((directory, _), listener) = (prepare_large_dataset(&workspace), TcpListener::bind("127.0.0.1:0").unwrap());
    let (_nodes, served_bytes) = (start_run(&workspace, &listener, 40), Arc::new(Mutex::new(0)));
    let server_bytes = served_bytes.clone();
    std::thread::spawn(move || {
        let served = listener.incoming().flatten().filter_map(|stream| serve_range(stream, &directory, false));
        served.for_each(|(_, length)| *server_bytes.lock().unwrap() += length as u64)
    });
    workspace.wait_for_status("voter-2", |status| status["saved_step"] == 40);
    let expected_bytes = *served_bytes.lock().unwrap();
    // The status is newer than the count, so its traffic between nodes is at least that of the count.
    let count_store_bytes = |name: &str| {
        let total_bytes = workspace.query_json("limit", name).unwrap()["monthly_traffic_bytes"].as_u64().unwrap();
        let status = workspace.query_json("status", name).unwrap();
        total_bytes
            .saturating_sub(["uplink_bytes", "downlink_bytes"].map(|it| status[it].as_u64().unwrap()).iter().sum())
    };
    wait_until("the count of the downloads", || {
        ["voter-0", "voter-1", "voter-2"].map(count_store_bytes).iter().sum::<u64>() >= expected_bytes * 9 / 10
    });
}

#[test]
fn status_says_when_the_manifest_exceeds_the_memory_budget() {
    let workspace = Workspace::new();
    let (directory, mut manifest) = prepare_large_dataset(&workspace);
    manifest.training.resize(600_000, manifest.training[0].clone());
    manifest.write(&directory).unwrap();
    let (options, voters) = generate_genesis_keys(&workspace);
    workspace.run_successfully(&format!("init --config config.toml --dataset dataset --stages 2 {options}"));
    // The other voters fetch the manifest from their peers.
    let _voters = [(0, "--dataset dataset"), (1, ""), (2, "")].map(|(index, source)| {
        let options = format!("--genesis genesis.json --listen {} --max-memory 200MB {source}", voters[index].1);
        workspace.spawn_process(&format!("node --data-dir voter-{index} --key voter-{index}.key {options}"))
    });
    for name in ["voter-2", "voter-1", "voter-0"] {
        let status = workspace.wait_for_status(name, |status| status["warnings"].to_string().contains("can need"));
        let warnings = status["warnings"].to_string();
        let required_megabytes = warnings.split_once("can need ").unwrap().1.split(' ').next().unwrap();
        let peak_bytes = status["peak_memory_bytes"].as_u64().unwrap();
        assert!(peak_bytes <= required_megabytes.parse::<u64>().unwrap() * 1_000_000, "{status}");
    }
}

#[test]
fn init_prints_the_passes_over_the_data_and_the_unused_rows() {
    let workspace = Workspace::new();
    workspace.write_file("corpus.txt", &"123456789\n".repeat(1000));
    workspace.write_file("config.toml", "model.vocabulary_size = 1000");
    workspace.run_successfully("prepare --corpus corpus.txt --output dataset");
    let (options, _) = generate_genesis_keys(&workspace);
    let mut process = workspace.spawn_process(&format!(
        "init --config config.toml --dataset dataset --steps 900 --batch-tokens 1280 {options}"
    ));
    process.wait_for_success();
    for expected_text in ["128.00 passes over the dataset's 9000", "memorize", "744 rows"] {
        assert!(process.read_output().contains(expected_text), "{expected_text}");
    }
}

#[test]
fn only_source_of_a_dataset_does_not_leave() {
    let workspace = Workspace::new();
    prepare_large_dataset(&workspace);
    let (options, voters) = generate_genesis_keys(&workspace);
    workspace.run_successfully(&format!(
        "init --config config.toml --dataset dataset --stages 2 --replicas 2 --steps 1000000 {options}"
    ));
    // The limit leaves less space than a copy needs.
    let start_voter = |index: usize, dataset_option: &str| {
        let options = format!("--genesis genesis.json --listen {} --max-disk 69MB {dataset_option}", voters[index].1);
        workspace.spawn_process(&format!("node --data-dir voter-{index} --key voter-{index}.key {options}"))
    };
    let (mut source, reader, _other_reader) =
        (start_voter(0, "--dataset dataset"), start_voter(1, ""), start_voter(2, ""));
    let _nodes = ["vetted-0", "vetted-1"].map(|name| spawn_vetted_node(&workspace, name, ""));
    workspace.wait_for_status("voter-2", |status| status["saved_step"].as_u64() > Some(3));

    send_signal(source.get_id(), rustix::process::Signal::TERM);
    workspace.wait_for_status("voter-0", |status| {
        status["wait_reasons"].to_string().contains("a whole copy of the dataset")
    });
    wait_for_steps(&workspace, "voter-2", 20);
    drop(reader);
    let _second_source = start_voter(1, "--dataset dataset");
    source.wait_for_success();
    wait_for_steps(&workspace, "voter-2", 20);
}

/// Starts a run whose first voter has `--dataset dataset`, and whose other voters have `peer_options`.
fn start_run_with_one_source(workspace: &Workspace, peer_options: &str) -> Vec<Process> {
    start_run_with_options(workspace, "--dataset dataset", peer_options)
}

fn start_run_with_options(workspace: &Workspace, first_options: &str, peer_options: &str) -> Vec<Process> {
    let (options, voters) = generate_genesis_keys(workspace);
    workspace.run_successfully(&format!(
        "init --config config.toml --dataset dataset --stages 2 --replicas 2 --steps 1000000 {options}"
    ));
    let voters = [(0, first_options), (1, peer_options), (2, peer_options)].map(|(index, source)| {
        let options = format!("--genesis genesis.json --listen {} {source}", voters[index].1);
        workspace.spawn_process(&format!("node --data-dir voter-{index} --key voter-{index}.key {options}"))
    });
    let volunteers = ["vetted-0", "vetted-1"].map(|name| spawn_vetted_node(workspace, name, ""));
    workspace.wait_for_status("voter-2", |status| status["saved_step"].as_u64() > Some(3));
    voters.into_iter().chain(volunteers).collect()
}

/// Starts a server of the directory `store`, which is empty, and returns its `--dataset-url` option.
fn start_empty_store(workspace: &Workspace) -> String {
    let (listener, directory) = (TcpListener::bind("127.0.0.1:0").unwrap(), workspace.get_path("store"));
    let option = format!("--dataset-url http://{}/corpus/?signature=1", listener.local_addr().unwrap());
    std::thread::spawn(move || listener.incoming().flatten().for_each(|it| drop(serve_range(it, &directory, false))));
    option
}

#[test]
fn url_counts_as_a_source_only_once_it_serves_the_dataset() {
    let workspace = Workspace::new();
    let (directory, _) = prepare_large_dataset(&workspace);
    // The limit leaves less space than a copy needs.
    let mut nodes =
        start_run_with_one_source(&workspace, &format!("--max-disk 69MB {}", start_empty_store(&workspace)));
    send_signal(nodes[0].get_id(), rustix::process::Signal::TERM);
    workspace.wait_for_status("voter-0", |status| {
        status["wait_reasons"].to_string().contains("a whole copy of the dataset")
    });
    wait_for_steps(&workspace, "voter-2", 20);

    std::os::unix::fs::symlink(directory, workspace.get_path("store")).unwrap();
    nodes[0].wait_for_success();
    wait_for_steps(&workspace, "voter-2", 20);
}

#[test]
fn node_copies_a_large_dataset_that_its_url_lacks() {
    let workspace = Workspace::new();
    let (directory, mut manifest) = prepare_large_dataset(&workspace);
    // The repeated shard counts as 400 MB, which fit in half of the free disk.
    manifest.training.truncate(100);
    manifest.write(&directory).unwrap();
    let _nodes = start_run_with_one_source(&workspace, &start_empty_store(&workspace));
    wait_until("a copy", || manifest.find_missing_files(&workspace.get_path("voter-1/dataset")).is_empty());
}

/// Like `prepare_large_dataset`, with 40 distinct shards in the middle of the training split. Returns the name of the last.
fn prepare_dataset_with_distinct_shards(workspace: &Workspace) -> String {
    let (directory, mut manifest) = prepare_large_dataset(workspace);
    for index in 1..=40 {
        workspace.write_file("corpus.txt", &format!("{index}\n").repeat(1000));
        workspace.run_successfully(&format!("prepare --corpus corpus.txt --output part-{index}"));
        let part_directory = workspace.get_path(&format!("part-{index}"));
        manifest.training[index] = DatasetManifest::read(&part_directory).unwrap().training.remove(0);
        let name = manifest.get_shard_file(&manifest.training[index]).name;
        std::fs::rename(part_directory.join(&name), directory.join(&name)).unwrap();
    }
    manifest.write(&directory).unwrap();
    manifest.get_shard_file(&manifest.training[40]).name
}

fn read_ledger(workspace: &Workspace) -> Ledger {
    read_node_ledger(workspace, "voter-1")
}

pub fn read_node_ledger(workspace: &Workspace, directory: &str) -> Ledger {
    let records =
        shapeshift_storage::read_log(&workspace.get_path(directory).join("state").join(LEDGER_LOG_NAME)).unwrap();
    let contents = StoredContents { logs: [(LEDGER_LOG_NAME.to_owned(), records)].into(), ..Default::default() };
    read_stored_ledger(&contents).unwrap().unwrap()
}

/// Counts the members for whose dataset copies a departure or a revocation would wait.
fn count_dataset_holders(workspace: &Workspace) -> usize {
    let ledger = read_ledger(workspace);
    ledger.members.keys().filter(|id| ledger.may_hold_dataset(**id, ledger.list_usable_datasets()[0])).count()
}

/// Asks `node` to leave, and asserts that it ends without a handover because of `expected_reason`.
#[track_caller]
fn assert_refused_departure(node: &mut Process, expected_reason: &str) {
    send_signal(node.get_id(), rustix::process::Signal::TERM);
    assert_eq!(node.wait_for_exit().code(), Some(1), "{}", node.read_output());
    assert!(node.read_output().contains(expected_reason), "{}", node.read_output());
}

#[test]
fn url_that_lacks_one_shard_is_no_source() {
    let workspace = Workspace::new();
    let name = prepare_dataset_with_distinct_shards(&workspace);
    let [directory, store_directory] = ["dataset", "store"].map(|name| workspace.get_path(name));
    copy_directory(&directory, &store_directory);
    std::fs::remove_file(store_directory.join(&name)).unwrap();
    // The limit leaves less space than a copy needs.
    let mut nodes =
        start_run_with_one_source(&workspace, &format!("--max-disk 69MB {}", start_empty_store(&workspace)));
    assert_refused_departure(&mut nodes[0], "a whole copy of the dataset");

    std::fs::copy(directory.join(&name), store_directory.join(&name)).unwrap();
    let mut source = workspace.spawn_process("node --data-dir voter-0");
    workspace.wait_for_available_replica("voter-0");
    send_signal(source.get_id(), rustix::process::Signal::TERM);
    source.wait_for_success();
}

#[test]
fn last_local_copy_waits_until_every_shard_at_the_url_is_intact() {
    let workspace = Workspace::new();
    let name = prepare_dataset_with_distinct_shards(&workspace);
    let [directory, store_directory] = ["dataset", "store"].map(|name| workspace.get_path(name));
    copy_directory(&directory, &store_directory);
    let intact_bytes = std::fs::read(directory.join(&name)).unwrap();
    std::fs::write(store_directory.join(&name), vec![0; intact_bytes.len()]).unwrap();
    let mut nodes = start_run_with_one_source(&workspace, &start_empty_store(&workspace));
    wait_until("three holders", || count_dataset_holders(&workspace) == 3);
    assert_refused_departure(&mut nodes[0], "a whole copy of the dataset");

    std::fs::write(store_directory.join(&name), intact_bytes).unwrap();
    let mut source = workspace.spawn_process("node --data-dir voter-0");
    workspace.wait_for_available_replica("voter-0");
    send_signal(source.get_id(), rustix::process::Signal::TERM);
    source.wait_for_success();
}

#[test]
fn restarted_members_do_not_download_a_verified_store_again() {
    let workspace = Workspace::new();
    workspace.append_config("[rotation]\ninterval = \"1s\"");
    let (shard_name, directory) = (prepare_dataset_with_distinct_shards(&workspace), workspace.get_path("dataset"));
    let (listener, (request_sender, requests)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    // The limit leaves less space than a copy needs.
    let options =
        format!("--max-disk 69MB --dataset-url http://{}/corpus/?signature=1", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let mut served = listener.incoming().flatten().filter_map(|stream| serve_range(stream, &directory, false));
        served.try_for_each(|request| request_sender.send(request))
    });
    let count_downloads = || requests.try_iter().filter(|(name, length)| *name == shard_name && *length > 1).count();
    let has_verified_store = || {
        let ledger = read_ledger(&workspace);
        ledger.list_verified_sources(ledger.list_usable_datasets()[0]).count() > 1
    };
    let mut nodes = start_run_with_one_source(&workspace, &options);
    wait_until("a verified store", has_verified_store);
    nodes.drain(1..3);
    assert!(count_downloads() > 0);

    for name in ["voter-1", "voter-2"] {
        nodes.push(workspace.spawn_process(&format!("node --data-dir {name}")));
    }
    workspace.wait_for_progress("voter-1");
    workspace.wait_for_progress("voter-2");
    wait_until("a verified store", has_verified_store);
    assert_eq!(count_downloads(), 0, "a restart forgets that the store was verified");
}

#[test]
fn member_without_shards_leaves_while_the_url_is_unverified() {
    let workspace = Workspace::new();
    let ((directory, _), option) = (prepare_large_dataset(&workspace), start_empty_store(&workspace));
    std::os::unix::fs::symlink(directory, workspace.get_path("store")).unwrap();
    let mut nodes = start_run_with_options(&workspace, &option, &option);
    wait_until("three sources", || count_dataset_holders(&workspace) == 3);
    send_signal(nodes[0].get_id(), rustix::process::Signal::TERM);
    nodes[0].wait_for_success();
}

/// Starts a run whose store has one unreadable shard, so that no member can verify or copy the whole dataset. With
/// `has_local_holder`, the first voter has all other shards. The last process is a newcomer that has copied shards.
fn start_newcomer_with_partial_copy(workspace: &Workspace, has_local_holder: bool) -> Vec<Process> {
    let name = prepare_dataset_with_distinct_shards(workspace);
    let [directory, store_directory] = ["dataset", "store"].map(|name| workspace.get_path(name));
    let manifest = DatasetManifest::read(&directory).unwrap();
    copy_directory(&directory, &store_directory);
    workspace.write_file(&format!("store/{name}.unreadable"), "");
    copy_directory(&directory, &workspace.get_path("partial"));
    std::fs::remove_file(workspace.get_path("partial").join(name)).unwrap();
    let option = start_empty_store(workspace);
    let first_options = if has_local_holder { "--dataset partial" } else { &option };
    let mut nodes = start_run_with_options(workspace, first_options, &option);
    wait_until("the end of every scan", || {
        let ledger = read_ledger(workspace);
        let digest = ledger.list_usable_datasets()[0];
        let counts = (ledger.list_shard_holders(digest).count(), ledger.list_live_sources(digest).count());
        counts == if has_local_holder { (1, 2) } else { (0, 3) }
    });
    let token = workspace.run_successfully("invite --operator-key voter-1.key --data-dir voter-1");
    nodes.push(workspace.spawn_process(&format!("node --data-dir newcomer --listen 127.0.0.1:0 --invite {token}")));
    workspace.wait_for_available_replica("newcomer");
    let copy_directory = workspace.get_path("newcomer/dataset");
    wait_until("all intact shards", || manifest.find_missing_files(&copy_directory).len() == 1);
    nodes
}

#[test]
fn newcomer_leaves_with_a_partial_copy_of_an_unverified_store() {
    let workspace = Workspace::new();
    workspace.append_config("[rotation]\ninterval = \"1s\"");
    let mut nodes = start_newcomer_with_partial_copy(&workspace, false);
    // These rotations outlast `SHARD_POLL_INTERVAL`, so the newcomer has listed its shards.
    let get_rotation_count = |status: &serde_json::Value| status["rotation_count"].as_u64().unwrap();
    let rotation_count = get_rotation_count(&workspace.wait_for_available_replica("newcomer"));
    workspace.wait_for_status("newcomer", |status| get_rotation_count(status) >= rotation_count + 4);
    send_signal(nodes[5].get_id(), rustix::process::Signal::TERM);
    nodes[5].wait_for_success();
}

#[test]
fn newcomer_does_not_leave_with_shards_of_a_lost_member() {
    let workspace = Workspace::new();
    let mut nodes = start_newcomer_with_partial_copy(&workspace, true);
    wait_until("the record of the newcomer's copy", || count_dataset_holders(&workspace) == 4);
    drop(nodes.remove(0));
    assert_refused_departure(&mut nodes[4], "a whole copy of the dataset");
}

#[test]
fn restarted_newcomer_leaves_with_a_partial_copy_of_an_unverified_store() {
    let workspace = Workspace::new();
    let mut nodes = start_newcomer_with_partial_copy(&workspace, false);
    nodes.pop();
    let mut newcomer = workspace.spawn_process("node --data-dir newcomer");
    workspace.wait_for_status("newcomer", |status| status["pid"] == newcomer.get_id());
    workspace.wait_for_available_replica("newcomer");
    send_signal(newcomer.get_id(), rustix::process::Signal::TERM);
    let exit_status = newcomer.wait_for_exit();
    assert!(exit_status.success(), "a restart forgets that an object store has supplied a partial copy");
}

#[test]
fn only_holder_of_a_copy_that_was_never_whole_does_not_leave() {
    let workspace = Workspace::new();
    let name = prepare_dataset_with_distinct_shards(&workspace);
    copy_directory(&workspace.get_path("dataset"), &workspace.get_path("partial"));
    std::fs::remove_file(workspace.get_path("partial").join(name)).unwrap();
    let mut nodes = start_run_with_options(&workspace, "--dataset partial", "--max-disk 69MB");
    wait_until("the record of the partial copy", || count_dataset_holders(&workspace) == 1);
    assert_refused_departure(&mut nodes[0], "a whole copy of the dataset");
}

#[test]
fn only_source_with_an_empty_state_directory_does_not_leave_before_it_has_rejoined() {
    let workspace = Workspace::new();
    prepare_large_dataset(&workspace);
    drop(start_run_with_one_source(&workspace, "--max-disk 69MB"));
    std::fs::remove_dir_all(workspace.get_path("voter-0/state")).unwrap();
    let mut source = workspace.spawn_process("node --data-dir voter-0");
    workspace.wait_for_status("voter-0", |status| status["pid"] == source.get_id());
    assert_refused_departure(&mut source, "has not rejoined");
}

#[test]
fn member_without_shards_is_no_holder_while_its_store_fails() {
    let workspace = Workspace::new();
    let ((directory, _), option) = (prepare_large_dataset(&workspace), start_empty_store(&workspace));
    std::os::unix::fs::symlink(directory, workspace.get_path("store")).unwrap();
    let _nodes = start_run_with_options(&workspace, &option, &option);
    wait_until("three sources", || count_dataset_holders(&workspace) == 3);
    std::fs::remove_file(workspace.get_path("store")).unwrap();
    wait_until("the withdrawal of every report", || count_dataset_holders(&workspace) == 0);
}

#[test]
fn member_is_no_holder_once_its_shards_are_deleted() {
    let workspace = Workspace::new();
    let (directory, manifest) = prepare_large_dataset(&workspace);
    let _nodes = start_run_with_one_source(&workspace, "--max-disk 69MB");
    wait_until("one source", || count_dataset_holders(&workspace) == 1);
    manifest.list_files().iter().for_each(|file| std::fs::remove_file(directory.join(&file.name)).unwrap());
    wait_until("the withdrawal of its report", || count_dataset_holders(&workspace) == 0);
}
