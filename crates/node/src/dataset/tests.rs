use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use shapeshift_data::{PrepareOptions, prepare_dataset};
use shapeshift_protocol::blob::CHUNK_SIZE;

use super::*;
use crate::file_transfer::{FileChannel, SendFileMessage};

const KEYS: [PublicKey; 2] = [PublicKey([1; 32]), PublicKey([2; 32])];
const LISTING_TIMEOUT: Duration = Duration::from_secs(120);

/// Starts a server of the built-in sample in `root/server`, and returns a loader with the empty `root/client`.
async fn connect_to_server(root: &Path, is_member: bool) -> DatasetLoader {
    let digest = prepare_dataset(&PrepareOptions::default(), &root.join("server")).unwrap().get_digest();
    let ((to_server, server_incoming), (to_client, client_incoming)) = (mpsc::channel(1024), mpsc::channel(1024));
    let [server, client] = [
        ("server", KEYS[0], is_member.then_some(KEYS[1]), server_incoming, to_client),
        ("client", KEYS[1], Some(KEYS[0]), client_incoming, to_server),
    ]
    .map(|(name, key, peer, incoming, outgoing)| {
        let peers = watch::channel(BTreeMap::from_iter(peer.map(|peer| (peer, true)))).1;
        let client = PeerClient::new(peers, Box::new(move |_, message| drop(outgoing.try_send((key, message)))));
        let own_directory = root.join(name);
        let locations = DatasetLocations {
            document_separator: None,
            digest,
            name_prefix: String::new(),
            own_directory,
            given_directory: None,
            object_store: None,
            copy_budget: CopyBudget::new(root, None),
        };
        DatasetLoader::new(locations, DatasetExchange::start(client, incoming))
    });
    let (_, replication) = server.open_dataset(drop).await.unwrap();
    tokio::spawn(replication.maintain_copy(drop));
    client
}

#[tokio::test]
async fn member_fetches_the_dataset_and_replaces_a_corrupt_or_deleted_shard() {
    let root = tempfile::tempdir().unwrap();
    let (client, directory) = (connect_to_server(root.path(), true).await, root.path().join("client"));
    let (dataset, replication) = client.open_dataset(drop).await.unwrap();
    let manifest = dataset.get_manifest().unwrap();
    assert_eq!(manifest.find_missing_files(&directory), []);
    let (reason_sender, mut reasons) = mpsc::unbounded_channel();
    tokio::spawn(replication.maintain_copy(move |reason| reason_sender.send(reason).unwrap()));
    let read_sequences = || {
        let dataset = dataset.clone();
        run_blocking(move || dataset.read_training_sequences(&[0; 32], 0..8, 128).unwrap())
    };
    let (expected, file) = (read_sequences().await, manifest.get_shard_file(&manifest.training[0]));
    let path = directory.join(&file.name);
    for contents in [Some(vec![0; file.byte_count as usize]), Some(vec![0; 7]), None] {
        contents.map_or_else(|| std::fs::remove_file(&path), |contents| std::fs::write(&path, contents)).unwrap();
        while file.verify(&directory).is_err() {
            assert_eq!(read_sequences().await, expected);
            tokio::time::sleep(RETRY_DELAY).await;
        }
        assert!(reasons.try_recv().unwrap().contains(&file.name));
    }
}

#[tokio::test]
async fn node_restarts_after_damage_to_the_manifest_of_its_given_directory() {
    let root = tempfile::tempdir().unwrap();
    let (mut client, directory) = (connect_to_server(root.path(), true).await, root.path().join("server"));
    client.locations.given_directory = Some(directory.clone());
    let expected = client.obtain_manifest().await.unwrap();
    DatasetManifest { vocabulary_size: expected.vocabulary_size + 1, ..expected.clone() }.write(&directory).unwrap();
    assert_eq!(client.obtain_manifest().await.unwrap(), expected);
}

#[tokio::test]
async fn truncated_shard_is_replaced_before_the_copy_counts_as_whole() {
    let root = tempfile::tempdir().unwrap();
    let (client, directory) = (connect_to_server(root.path(), true).await, root.path().join("client"));
    let manifest = prepare_dataset(&PrepareOptions::default(), &directory).unwrap();
    std::fs::write(directory.join(manifest.get_shard_file(&manifest.training[0]).name), [0; 7]).unwrap();
    let (_, replication) = client.open_dataset(drop).await.unwrap();
    assert!(replication.is_complete());
    assert_eq!(manifest.find_missing_files(&directory), []);
}

#[tokio::test]
async fn deleted_shard_is_replaced_without_a_read() {
    let root = tempfile::tempdir().unwrap();
    let (client, directory) = (connect_to_server(root.path(), true).await, root.path().join("client"));
    let (dataset, replication) = client.open_dataset(drop).await.unwrap();
    let (reason_sender, mut reasons) = mpsc::unbounded_channel();
    tokio::spawn(replication.maintain_copy(move |reason| reason_sender.send(reason).unwrap()));
    let file = dataset.get_manifest().unwrap().list_files().remove(0);
    std::fs::remove_file(directory.join(&file.name)).unwrap();
    assert!(tokio::time::timeout(LISTING_TIMEOUT, reasons.recv()).await.unwrap().unwrap().contains(&file.name));
    while file.verify(&directory).is_err() {
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

#[tokio::test]
async fn node_without_disk_space_copies_nothing_and_is_a_source_once_it_is_given_every_shard() {
    let root = tempfile::tempdir().unwrap();
    let (mut client, given_directory) = (connect_to_server(root.path(), true).await, root.path().join("given"));
    client.locations.copy_budget = CopyBudget::new(root.path(), None).with_min_free_bytes(u64::MAX);
    client.locations.given_directory = Some(given_directory.clone());
    let (dataset, replication) = client.open_dataset(drop).await.unwrap();
    let manifest = dataset.get_manifest().unwrap();
    assert_eq!(manifest.find_missing_files(&root.path().join("client")), manifest.list_files());

    let mut is_source = replication.is_source.subscribe();
    tokio::spawn(replication.maintain_copy(drop));
    prepare_dataset(&PrepareOptions::default(), &given_directory).unwrap();
    tokio::time::timeout(LISTING_TIMEOUT, is_source.wait_for(|is_source| *is_source)).await.unwrap().unwrap();
}

#[tokio::test]
async fn server_refuses_other_stages_unlisted_files_and_corrupt_ranges() {
    for (is_member, name) in [(false, Some(DatasetManifest::FILE_NAME)), (true, Some("../other")), (true, None)] {
        let root = tempfile::tempdir().unwrap();
        std::fs::write(root.path().join("other"), "private").unwrap();
        let store = connect_to_server(root.path(), is_member).await.sources.list_stores().remove(0);
        let manifest = DatasetManifest::read(&root.path().join("server")).unwrap();
        let file = manifest.get_shard_file(&manifest.training[0]);
        std::fs::write(root.path().join("server").join(&file.name), vec![0; file.byte_count as usize]).unwrap();
        let result = run_blocking(move || store.read_range(name.unwrap_or(&file.name), 0..1)).await;
        assert_eq!(result.unwrap_err().kind(), std::io::ErrorKind::NotFound);
    }
}

const SLOW_FILE_BYTES: u64 = 16 * CHUNK_SIZE as u64;
/// Three times the transfer time of that file.
const SLOW_TRANSFER_TIMEOUT: Duration = Duration::from_secs(3 * 16 * 25);

/// Starts a peer that answers its requests in order, and takes `get_chunk_seconds(reply_index)` for a whole chunk.
fn start_slow_peer(get_chunk_seconds: fn(usize) -> u64) -> (SendFileMessage, mpsc::Receiver<(PublicKey, FileMessage)>) {
    let ((request_sender, mut requests), (reply_sender, replies)) = (mpsc::unbounded_channel(), mpsc::channel(1024));
    tokio::spawn(async move {
        for reply_index in 0.. {
            let Some((peer, FileMessage::Request { name, offset, .. })) = requests.recv().await else { return };
            let bytes = vec![0; if offset < SLOW_FILE_BYTES { CHUNK_SIZE } else { 0 }];
            tokio::time::sleep(Duration::from_secs(if bytes.is_empty() { 0 } else { get_chunk_seconds(reply_index) }))
                .await;
            let reply = FileMessage::Chunk { name, offset, bytes: bytes.into(), file_byte_count: SLOW_FILE_BYTES };
            drop(reply_sender.send((peer, reply)).await);
        }
    });
    (Box::new(move |peer, message| drop(request_sender.send((peer, message)))), replies)
}

#[tokio::test(start_paused = true)]
async fn range_arrives_from_a_slow_peer_after_a_timeout() {
    let cases: [fn(usize) -> u64; 2] = [|reply_index| if reply_index == 0 { 12 } else { 2 }, |_| 25];
    for (case_index, get_chunk_seconds) in cases.into_iter().enumerate() {
        let (send_message, replies) = start_slow_peer(get_chunk_seconds);
        let client = PeerClient::new(watch::channel([(KEYS[0], true)].into()).1, send_message);
        let client = DatasetExchange::start(client, replies).client.clone();
        let read_file = async { while client.read_range(KEYS[0], "file", 0..SLOW_FILE_BYTES).await.is_err() {} };
        assert!(tokio::time::timeout(SLOW_TRANSFER_TIMEOUT, read_file).await.is_ok(), "case_index={case_index}");
    }
}

#[tokio::test(start_paused = true)]
async fn imported_file_arrives_from_a_slow_peer() {
    let (send_message, incoming) = start_slow_peer(|_| 25);
    let mut channel = FileChannel { peers: watch::channel([KEYS[0]].into()).1, incoming, send_message };
    let bytes = tokio::time::timeout(SLOW_TRANSFER_TIMEOUT, channel.fetch_file("file", SLOW_FILE_BYTES)).await;
    assert_eq!(bytes.map(|bytes| bytes.len() as u64), Ok(SLOW_FILE_BYTES));
}

#[test]
fn background_copies_share_one_disk_limit_with_the_stored_files() {
    let root = tempfile::tempdir().unwrap();
    let create_manifest = |index| DatasetManifest {
        format_version: 1,
        vocabulary_size: 256,
        tokenizer: None,
        training: vec![shapeshift_data::Shard { hash: [index; 32], token_count: 100_000 }],
        validation: vec![shapeshift_data::Shard { hash: [0; 32], token_count: MAX_EAGER_BYTES }],
    };
    let stored_file = create_manifest(0).get_shard_file(&create_manifest(0).validation[0]);
    std::fs::File::create(root.path().join(stored_file.name)).unwrap().set_len(stored_file.byte_count).unwrap();
    let locations = DatasetLocations {
        document_separator: None,
        digest: [0; 32],
        name_prefix: String::new(),
        own_directory: root.path().to_owned(),
        given_directory: None,
        object_store: None,
        copy_budget: CopyBudget::new(root.path(), Some(MAX_EAGER_BYTES + 250_000)),
    };
    let is_copied =
        [1, 2, 3].map(|index| replication::list_files_to_copy(&locations, &create_manifest(index)).is_some());
    assert_eq!(is_copied, [true, true, false]);
}

/// Writes the built-in sample into `directory`, and inverts one byte of a shard. Returns that shard's path and intact bytes.
fn prepare_corrupt_dataset(directory: &Path) -> (PathBuf, Vec<u8>) {
    let manifest = prepare_dataset(&PrepareOptions::default(), directory).unwrap();
    let path = directory.join(manifest.get_shard_file(&manifest.training[0]).name);
    let bytes = std::fs::read(&path).unwrap();
    std::fs::write(&path, [&[!bytes[0]], &bytes[1..]].concat()).unwrap();
    (path, bytes)
}

#[tokio::test]
async fn shard_with_wrong_bytes_is_replaced_before_the_node_is_a_source() {
    for name in ["client", "given"] {
        let root = tempfile::tempdir().unwrap();
        let mut client = connect_to_server(root.path(), true).await;
        client.locations.given_directory = Some(root.path().join("given"));
        let (path, expected_bytes) = prepare_corrupt_dataset(&root.path().join(name));
        let (_, replication) = client.open_dataset(drop).await.unwrap();
        let mut is_source = replication.is_source.subscribe();
        tokio::spawn(replication.maintain_copy(drop));
        tokio::time::timeout(LISTING_TIMEOUT, is_source.wait_for(|is_source| *is_source)).await.unwrap().unwrap();
        let bytes = std::fs::read(root.path().join("client").join(path.file_name().unwrap())).ok();
        assert!(bytes == Some(expected_bytes), "the corrupt shard in {name} has not been replaced");
    }
}

fn read_range_response(stream: &TcpStream, directory: &Path) -> Option<Vec<u8>> {
    let lines = Vec::from_iter(BufReader::new(stream).lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
    let bytes = std::fs::read(directory.join(lines.first()?.split(' ').nth(1)?.strip_prefix('/')?)).ok()?;
    let (start, last) = lines.iter().find_map(|line| line.strip_prefix("range: bytes="))?.split_once('-')?;
    let (start, last) = (start.parse().ok()?, last.parse::<usize>().ok()?.min(bytes.len() - 1));
    let header = format!("HTTP/1.0 206 OK\r\nContent-Range: bytes {start}-{last}/{}\r\n\r\n", bytes.len());
    Some([header.as_bytes(), &bytes[start..=last]].concat())
}

/// Starts a server of `root/store`. It answers with the status that `find_refusal` gives for a request's index, if any.
fn start_store(root: &Path, find_refusal: impl Fn(usize) -> Option<u16> + Send + 'static) -> Arc<HttpSource> {
    let (listener, directory) = (TcpListener::bind("127.0.0.1:0").unwrap(), root.join("store"));
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for (index, mut stream) in listener.incoming().flatten().enumerate() {
            let response = read_range_response(&stream, &directory).unwrap_or(b"HTTP/1.0 404 Absent\r\n\r\n".into());
            let refusal = find_refusal(index).map(|status| format!("HTTP/1.0 {status} Refused\r\n\r\n").into_bytes());
            let _ = stream.write_all(&refusal.unwrap_or(response));
        }
    });
    Arc::new(HttpSource::new(&url, None).unwrap())
}

/// Opens the dataset of `root/store`, which `store` serves.
async fn open_from_store(
    root: &Path,
    store: Arc<HttpSource>,
    min_free_bytes: u64,
) -> (Arc<VerifiedReader>, Replication) {
    let mut client = connect_to_server(root, true).await;
    client.locations.digest = DatasetManifest::read(&root.join("store")).unwrap().get_digest();
    client.locations.copy_budget = CopyBudget::new(root, None).with_min_free_bytes(min_free_bytes);
    client.locations.object_store = Some(store);
    let client = DatasetLoader::new(client.locations, client.exchange);
    (client.reader.clone(), client.open_dataset(drop).await.unwrap().1)
}

/// Opens the dataset of `root/store` on a node without space for a copy. Its store answers 503 to the requests whose
/// index satisfies `is_refused`.
async fn open_with_store(root: &Path, is_refused: fn(usize) -> bool) -> (Arc<VerifiedReader>, Replication) {
    open_from_store(root, start_store(root, move |index| is_refused(index).then_some(503)), u64::MAX).await
}

/// The outputs of a running `Replication::maintain_copy`.
struct ReplicationOutputs {
    is_source: watch::Receiver<bool>,
    corruption_reasons: mpsc::UnboundedReceiver<String>,
}

fn start_replication(replication: Replication) -> ReplicationOutputs {
    let (is_source, (sender, corruption_reasons)) = (replication.is_source.subscribe(), mpsc::unbounded_channel());
    tokio::spawn(replication.maintain_copy(move |reason| drop(sender.send(reason))));
    ReplicationOutputs { is_source, corruption_reasons }
}

async fn wait_for_value(receiver: &mut watch::Receiver<bool>, expected: bool) {
    let result = tokio::time::timeout(LISTING_TIMEOUT, receiver.wait_for(|value| *value == expected)).await;
    assert!(result.is_ok_and(|result| result.is_ok()), "the value has not become {expected}");
}

impl ReplicationOutputs {
    /// Returns the first reported corruption, or `None` if the node becomes a source before it.
    async fn wait_for_corruption(&mut self) -> Option<String> {
        tokio::select! {
            biased;
            () = wait_for_value(&mut self.is_source, true) => None,
            reason = self.corruption_reasons.recv() => Some(reason.unwrap()),
        }
    }
}

/// Repeats the first shard of the dataset in `directory` until it exceeds `MAX_EAGER_BYTES`.
fn enlarge_dataset(directory: &Path) -> DatasetManifest {
    let mut manifest = DatasetManifest::read(directory).unwrap();
    let shard_count = 2 * MAX_EAGER_BYTES / manifest.get_shard_file(&manifest.training[0]).byte_count;
    manifest.training.resize(shard_count as usize, manifest.training[0].clone());
    manifest.write(directory).unwrap();
    manifest
}

#[tokio::test]
async fn store_that_refuses_a_part_of_every_batch_is_a_source() {
    let root = tempfile::tempdir().unwrap();
    prepare_dataset(&PrepareOptions::default(), &root.path().join("store")).unwrap();
    let (_, replication) = open_with_store(root.path(), |index| index % 2 == 1).await;
    wait_for_value(&mut start_replication(replication).is_source, true).await;
}

#[tokio::test]
async fn store_with_wrong_bytes_is_no_source_until_it_is_repaired() {
    let root = tempfile::tempdir().unwrap();
    let (path, intact_bytes) = prepare_corrupt_dataset(&root.path().join("store"));
    let mut outputs = start_replication(open_with_store(root.path(), |_| false).await.1);
    let reason = outputs.wait_for_corruption().await.expect("the corrupt store counts as a source");
    assert!(reason.contains(path.file_name().unwrap().to_str().unwrap()) && !*outputs.is_source.borrow(), "{reason}");
    std::fs::write(path, intact_bytes).unwrap();
    wait_for_value(&mut outputs.is_source, true).await;
}

#[tokio::test]
async fn store_of_a_large_dataset_is_no_source_once_a_read_has_found_wrong_bytes() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("store");
    prepare_dataset(&PrepareOptions::default(), &directory).unwrap();
    let file = enlarge_dataset(&directory).iterate_files().next().unwrap();
    let (reader, replication) = open_with_store(root.path(), |_| false).await;
    let (mut outputs, path) = (start_replication(replication), directory.join(&file.name));
    wait_for_value(&mut outputs.is_source, true).await;
    std::fs::write(&path, vec![0; file.byte_count as usize]).unwrap();
    let intact_bytes = run_blocking(move || reader.read_file(&file)).await.unwrap();
    wait_for_value(&mut outputs.is_source, false).await;
    std::fs::write(path, intact_bytes).unwrap();
    wait_for_value(&mut outputs.is_source, true).await;
}

#[tokio::test]
async fn store_with_wrong_bytes_in_an_unread_shard_of_a_large_dataset_is_no_source() {
    let root = tempfile::tempdir().unwrap();
    prepare_corrupt_dataset(&root.path().join("store"));
    enlarge_dataset(&root.path().join("store"));
    let mut outputs = start_replication(open_with_store(root.path(), |_| false).await.1);
    assert!(
        outputs.wait_for_corruption().await.is_some(),
        "only the sizes of a large dataset's unread shards are checked"
    );
}

/// Returns a store of a large dataset, and the flag that makes it deny every request.
fn start_denying_store(root: &Path) -> (Arc<HttpSource>, Arc<AtomicBool>) {
    prepare_dataset(&PrepareOptions::default(), &root.join("store")).unwrap();
    enlarge_dataset(&root.join("store"));
    let is_denied = Arc::new(AtomicBool::new(false));
    let server_flag = is_denied.clone();
    (start_store(root, move |_| server_flag.load(Ordering::Relaxed).then_some(403)), is_denied)
}

#[tokio::test]
async fn denial_by_a_store_that_has_served_the_dataset_starts_a_copy_only_after_a_timeout() {
    let root = tempfile::tempdir().unwrap();
    let (store, is_denied) = start_denying_store(root.path());
    let mut replication = open_from_store(root.path(), store.clone(), 0).await.1;
    assert!(replication.check_object_store(&store).await.0);
    is_denied.store(true, Ordering::Relaxed);
    let mut restarted = open_from_store(root.path(), store.clone(), 0).await.1;
    for replication in [&mut replication, &mut restarted] {
        assert!(!replication.check_object_store(&store).await.0);
        assert!(!replication.keeps_whole_copy, "a denial has started a copy");
    }
    tokio::time::pause();
    tokio::time::advance(replication::DENIAL_TIMEOUT).await;
    tokio::time::resume();
    replication.check_object_store(&store).await;
    assert!(replication.keeps_whole_copy);
}

#[tokio::test]
async fn copy_ends_once_the_store_serves_the_dataset() {
    let root = tempfile::tempdir().unwrap();
    let (store, is_denied) = start_denying_store(root.path());
    let mut replication = open_from_store(root.path(), store.clone(), 0).await.1;
    let spare_bytes = *replication.locations.copy_budget.spare_bytes.lock();
    for expected in [true, false] {
        is_denied.store(expected, Ordering::Relaxed);
        replication.check_object_store(&store).await;
        assert_eq!(replication.keeps_whole_copy, expected);
    }
    assert_eq!(*replication.locations.copy_budget.spare_bytes.lock(), spare_bytes);
}

#[tokio::test]
async fn restart_does_not_make_a_source_of_a_verified_store_that_has_served_wrong_bytes() {
    let root = tempfile::tempdir().unwrap();
    let (store, directory) = (start_denying_store(root.path()).0, root.path().join("store"));
    let (reader, replication) = open_from_store(root.path(), store.clone(), u64::MAX).await;
    let mut outputs = start_replication(replication);
    wait_for_value(&mut outputs.is_source, true).await;
    let file = DatasetManifest::read(&directory).unwrap().iterate_files().next().unwrap();
    std::fs::write(directory.join(&file.name), vec![0; file.byte_count as usize]).unwrap();
    run_blocking(move || reader.read_file(&file)).await.unwrap();
    wait_for_value(&mut outputs.is_source, false).await;
    let mut restarted = start_replication(open_from_store(root.path(), store, u64::MAX).await.1);
    assert!(restarted.wait_for_corruption().await.is_some(), "the corrupt store counts as a source");
}

#[test]
fn shards_stem_from_a_store_only_if_each_was_copied_from_one() {
    // `None` is a shard that an operator has added.
    for (origins, expected) in
        [([Some(true); 2], true), ([Some(false), Some(true)], false), ([Some(true), None], false)]
    {
        let root = tempfile::tempdir().unwrap();
        let read_record = || store_record::StoreRecord::read(root.path(), None);
        for (index, origin) in origins.into_iter().enumerate() {
            let shard = shapeshift_data::DatasetFile { name: format!("{index}.tokens"), hash: [0; 32], byte_count: 0 };
            origin.into_iter().for_each(|is_from_store| read_record().record_copy(root.path(), &shard, is_from_store));
            std::fs::write(root.path().join(shard.name), []).unwrap();
        }
        assert_eq!(read_record().copied_shard_count.is_some(), expected, "origins={origins:?}");
    }
}

#[tokio::test]
async fn store_that_lacks_some_shards_still_holds_the_others() {
    for missing_shard_count in [1, 40] {
        let root = tempfile::tempdir().unwrap();
        let mut manifest = prepare_dataset(&PrepareOptions::default(), &root.path().join("store")).unwrap();
        let create_shard = |index| shapeshift_data::Shard { hash: [index; 32], token_count: 1000 };
        manifest.training.splice(0..0, (0..missing_shard_count).map(create_shard));
        manifest.write(&root.path().join("store")).unwrap();
        let (_, replication) = open_with_store(root.path(), |_| false).await;
        let mut has_shard_in_store = replication.has_shard_in_store.subscribe();
        let outputs = start_replication(replication);
        tokio::time::timeout(LISTING_TIMEOUT, has_shard_in_store.changed()).await.unwrap().unwrap();
        assert!(
            *has_shard_in_store.borrow() && !*outputs.is_source.borrow(),
            "missing_shard_count={missing_shard_count}"
        );
    }
}

/// Returns the replication of a whole copy in `root/client` that no peer can repair, and the path of its first shard.
async fn open_only_copy(root: &Path) -> (Replication, PathBuf) {
    let manifest = prepare_dataset(&PrepareOptions::default(), &root.join("client")).unwrap();
    let (_, replication) = connect_to_server(root, false).await.open_dataset(drop).await.unwrap();
    let file = manifest.get_shard_file(&manifest.training[0]);
    (replication, root.join("client").join(file.name))
}

#[tokio::test(start_paused = true)]
async fn shard_that_is_overwritten_after_it_was_hashed_is_found_without_a_read() {
    let root = tempfile::tempdir().unwrap();
    let (replication, path) = open_only_copy(root.path()).await;
    let (mut outputs, intact_bytes) = (start_replication(replication), std::fs::read(&path).unwrap());
    wait_for_value(&mut outputs.is_source, true).await;
    let start_time = tokio::time::Instant::now();
    std::fs::write(&path, vec![0; intact_bytes.len()]).unwrap();
    // Two writes within the file system's timestamp resolution would have the same modification time.
    std::fs::File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    wait_for_value(&mut outputs.is_source, false).await;
    assert!(start_time.elapsed() < replication::SCRUB_INTERVAL / 2, "the listing has not detected the write");
    std::fs::write(path, intact_bytes).unwrap();
    wait_for_value(&mut outputs.is_source, true).await;
}

#[tokio::test(start_paused = true)]
async fn scrub_finds_a_corrupt_shard_whose_timestamps_are_unchanged() {
    let root = tempfile::tempdir().unwrap();
    let (mut replication, path) = open_only_copy(root.path()).await;
    replication.read_timestamps = |_| None;
    let mut outputs = start_replication(replication);
    wait_for_value(&mut outputs.is_source, true).await;
    std::fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
    wait_for_value(&mut outputs.is_source, false).await;
}

#[tokio::test(start_paused = true)]
async fn check_for_a_departure_passes_only_once_every_shard_is_intact() {
    let root = tempfile::tempdir().unwrap();
    let (mut replication, path) = open_only_copy(root.path()).await;
    replication.read_timestamps = |_| None;
    let (requirements, intact_bytes) = (replication.requirements.clone(), std::fs::read(&path).unwrap());
    let mut outputs = start_replication(replication);
    wait_for_value(&mut outputs.is_source, true).await;
    std::fs::write(&path, vec![0; intact_bytes.len()]).unwrap();
    let (sender, mut has_passed) = watch::channel(false);
    requirements.check_requests.lock().push((false, Box::new(move || _ = sender.send_replace(true))));
    wait_for_value(&mut outputs.is_source, false).await;
    assert!(tokio::time::timeout(LISTING_TIMEOUT, has_passed.changed()).await.is_err());
    std::fs::write(path, intact_bytes).unwrap();
    wait_for_value(&mut has_passed, true).await;
}

#[tokio::test(start_paused = true)]
async fn corrupt_shard_of_the_given_directory_is_replaced_only_within_the_disk_limits() {
    for (max_byte_count, min_free_bytes, has_space) in [(None, 0, true), (Some(0), 0, false), (None, u64::MAX, false)] {
        let root = tempfile::tempdir().unwrap();
        let (mut client, directory) = (connect_to_server(root.path(), true).await, root.path().join("given"));
        let (path, intact_bytes) = prepare_corrupt_dataset(&directory);
        client.locations.digest = enlarge_dataset(&directory).get_digest();
        client.locations.given_directory = Some(directory);
        client.locations.copy_budget = CopyBudget::new(root.path(), max_byte_count).with_min_free_bytes(min_free_bytes);
        let mut outputs = start_replication(client.open_dataset(drop).await.unwrap().1);
        let is_source = tokio::time::timeout(LISTING_TIMEOUT, outputs.is_source.changed()).await.is_ok();
        assert_eq!(is_source, has_space, "max_byte_count={max_byte_count:?} min_free_bytes={min_free_bytes}");
        std::fs::write(&path, intact_bytes).unwrap();
        wait_for_value(&mut outputs.is_source, true).await;
        assert_eq!(root.path().join("client").join(path.file_name().unwrap()).exists(), has_space);
    }
}

#[tokio::test(start_paused = true)]
async fn shard_that_is_absent_when_it_is_hashed_is_not_copied_beyond_the_disk_limit() {
    let root = tempfile::tempdir().unwrap();
    let (mut client, directory) = (connect_to_server(root.path(), true).await, root.path().join("given"));
    prepare_dataset(&PrepareOptions::default(), &directory).unwrap();
    let manifest = enlarge_dataset(&directory);
    let file_name = manifest.get_shard_file(&manifest.training[0]).name;
    client.locations.digest = manifest.get_digest();
    client.locations.given_directory = Some(directory.clone());
    client.locations.copy_budget = CopyBudget::new(root.path(), Some(0));
    let (_, replication) = client.open_dataset(drop).await.unwrap();
    std::fs::rename(&directory, root.path().join("unmounted")).unwrap();
    let mut outputs = start_replication(replication);
    let reason = outputs.wait_for_corruption().await.expect("the absent dataset counts as a source");
    assert!(reason.contains("has been deleted or resized"), "{reason}");
    assert!(tokio::time::timeout(LISTING_TIMEOUT, outputs.is_source.changed()).await.is_err());
    std::fs::rename(root.path().join("unmounted"), &directory).unwrap();
    wait_for_value(&mut outputs.is_source, true).await;
    assert!(!root.path().join("client").join(file_name).exists());
}

#[tokio::test]
async fn cancelled_copy_of_a_small_dataset_does_not_raise_the_disk_limit() {
    let root = tempfile::tempdir().unwrap();
    let DatasetLoader { mut locations, reader, sources, status, .. } = connect_to_server(root.path(), true).await;
    locations.copy_budget = CopyBudget::new(root.path(), Some(0));
    let manifest = Arc::new(DatasetManifest::read(&root.path().join("server")).unwrap());
    let served_files = Arc::new(ServedFiles::new(manifest.clone(), reader.clone(), Box::new(Vec::new)));
    let mut replication = Replication::plan(locations.clone(), manifest, reader, sources, status, served_files).await;
    replication.locations.copy_budget = locations.copy_budget.clone().with_min_free_bytes(u64::MAX);
    replication.copy_pending_files().await;
    assert!(!replication.is_complete());
    assert_eq!(replication::list_files_to_copy(&locations, &enlarge_dataset(&root.path().join("server"))), None);
}

#[test]
fn copies_reserve_only_the_unused_working_space() {
    let root = tempfile::tempdir().unwrap();
    let budget = CopyBudget::new(&root.path().join("dataset"), None);
    let budget = budget.with_min_free_bytes(300).with_working_space(root.path(), 1000);
    let archive_name = format!("state/checkpoint{}", shapeshift_storage::ARCHIVE_SUFFIX);
    for (name, expected_bytes) in
        [("dataset/0.tokens", 1000), (archive_name.as_str(), 1000), ("state/ledger.log", 600), ("node.log", 300)]
    {
        let path = root.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, [0; 400]).unwrap();
        assert_eq!(budget.measure_reserved_bytes(), expected_bytes, "after writing {name}");
    }
}

#[tokio::test]
async fn small_dataset_may_take_a_part_of_the_working_space() {
    let root = tempfile::tempdir().unwrap();
    let mut client = connect_to_server(root.path(), true).await;
    client.locations.copy_budget = CopyBudget::new(root.path(), None).with_working_space(root.path(), u64::MAX);
    let (_, replication) = client.open_dataset(drop).await.unwrap();
    assert!(replication.is_complete());
}
