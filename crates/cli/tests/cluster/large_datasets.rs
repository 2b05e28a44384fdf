//! A corpus that no node copies, read in verified ranges from an HTTP server.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::sync::mpsc;

use shapeshift_data::DatasetManifest;

use crate::founders::{generate_genesis_keys, spawn_vetted_node};
use crate::harness::Workspace;

/// Answers one range request, and returns the file's name and the range's length. With `is_corrupt`, tokens are altered.
fn serve_range(mut stream: TcpStream, directory: &Path, is_corrupt: bool) -> Option<(String, usize)> {
    let lines =
        Vec::from_iter(BufReader::new(&stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
    let name = lines.first()?.split(' ').nth(1)?.strip_prefix("/corpus/")?.strip_suffix("?signature=1")?;
    let (start, last) = lines.iter().find_map(|line| line.strip_prefix("range: bytes="))?.split_once('-')?;
    let (path, range) = (directory.join(name), start.parse().ok()?..last.parse::<usize>().ok()? + 1);
    let mut bytes = shapeshift_storage::read_file_range(&path, range).ok()?.to_vec();
    if is_corrupt && name.ends_with(".tokens") {
        bytes.fill_with(rand::random);
    }
    let header =
        format!("HTTP/1.0 206 OK\r\nContent-Range: bytes {start}-{last}/{}\r\n\r\n", path.metadata().ok()?.len());
    stream.write_all(&[header.as_bytes(), &bytes].concat()).ok()?;
    Some((name.to_owned(), bytes.len()))
}

#[test]
fn trains_on_ranges_from_an_unreliable_http_server_without_copying_shards() {
    let workspace = Workspace::new();
    workspace.write_file("corpus.txt", &"abcdefg\n".repeat(500_000));
    workspace.run_successfully("prepare --corpus corpus.txt --output dataset");
    let directory = workspace.get_path("dataset");
    let mut manifest = DatasetManifest::read(&directory).unwrap();
    manifest.training.resize(25_000, manifest.training[0].clone());
    manifest.write(&directory).unwrap();

    let (listener, (request_sender, requests)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let url_option = format!("--dataset-url http://{}/corpus/?signature=1", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let streams = listener.incoming().flatten().enumerate();
        let mut served = streams.filter_map(|(index, stream)| serve_range(stream, &directory, index % 10 == 0));
        served.try_for_each(|request| request_sender.send(request))
    });

    let (options, voters) = generate_genesis_keys(&workspace);
    workspace.run_successfully(&format!(
        "init --config config.toml --dataset dataset --stages 2 --replicas 2 --steps 40 {options}"
    ));
    workspace.assert_failure(
        "node --data-dir other --genesis genesis.json --key voter-0.key --dataset-url ftp://bucket",
        "https://",
    );
    let _voters = [0, 1, 2].map(|index| {
        let options = format!("--genesis genesis.json --listen {} {url_option}", voters[index].1);
        workspace.spawn_process(&format!("node --data-dir voter-{index} --key voter-{index}.key {options}"))
    });
    let _volunteers = ["vetted-0", "vetted-1"].map(|name| spawn_vetted_node(&workspace, name, ""));
    let status = workspace.wait_for_status("voter-2", |status| status["saved_step"] == 40);

    // Random tokens in a tenth of the sequences would keep the loss above 0.5.
    assert!(status["training_loss"].as_f64().unwrap() < 0.05, "{status}");
    let lengths =
        Vec::from_iter(requests.try_iter().filter(|(name, _)| name.ends_with(".tokens")).map(|(_, length)| length));
    assert!(lengths.len() >= 40 * 16 && lengths.iter().all(|length| *length <= 32 << 10), "{lengths:?}");
    for index in 0..3 {
        let directory = workspace.get_path(&format!("voter-{index}/dataset"));
        assert_eq!(manifest.find_missing_files(&directory), manifest.list_files());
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
