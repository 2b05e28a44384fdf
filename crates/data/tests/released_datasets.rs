//! A dataset that an earlier release has prepared is recognized, repaired and read.

use std::fs;
use std::path::Path;

use shapeshift_data::{Dataset, DatasetManifest, PrepareOptions, Tokenizer, is_prepared_from, prepare_dataset};
use shapeshift_kernels::IGNORED_TARGET;

/// The fixture's `manifest.json` is the output of `prepare --corpus chat.jsonl chat.jsonl --tokenizer model`. Its inputs
/// have unknown fields, unsorted arguments, an ASCII separator, and a tokenizer whose class follows from `model_type`.
#[test]
fn dataset_of_conversations_keeps_its_tokens() {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/fixtures/v33/conversations");
    let (directory, new_directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let directory = directory.path();
    fs::copy(fixture.join(DatasetManifest::FILE_NAME), directory.join(DatasetManifest::FILE_NAME)).unwrap();
    let corpus = vec![fixture.join("chat.jsonl"); 2];
    let options = PrepareOptions { corpus, tokenizer: Some(fixture.join("model")), ..Default::default() };
    assert!(prepare_dataset(&options, new_directory.path()).is_err());
    assert!(is_prepared_from(directory, &options, &|_| {}).unwrap());
    let stored = DatasetManifest::read(&fixture).unwrap();
    assert_eq!(prepare_dataset(&options, directory).unwrap(), stored);
    // `local` compares with the dataset's own tokenizer once the import's directory has been deleted.
    let stored_options = PrepareOptions { tokenizer: Some(directory.join("tokenizer.json")), ..options.clone() };
    assert!(is_prepared_from(directory, &stored_options, &|_| {}).unwrap());

    let sequences = Dataset::open(directory).unwrap().read_training_sequences(&[1; 32], 0..200, 40).unwrap();
    assert!(sequences.targets.iter().filter(|target| **target != IGNORED_TARGET).count() > 200);

    // The dataset gives its tokenizer to another one, although its original files now give other settings.
    let stored_tokenizer = stored.tokenizer.unwrap();
    assert_ne!(*Tokenizer::load(&fixture.join("model")).unwrap().get_config(), stored_tokenizer.config);
    let options =
        PrepareOptions { corpus: vec![fixture.join("model/config.json")], format: "text".parse().ok(), ..options };
    let options = PrepareOptions { tokenizer: Some(directory.into()), ..options };
    assert_eq!(prepare_dataset(&options, new_directory.path()).unwrap().tokenizer, Some(stored_tokenizer));
}

/// The fixture's `manifest.json` is the output of `prepare --corpus chat.jsonl --tokenizer model` of release 0.5.0. Its
/// conversations have tool calls, results out of order, ignored fields, and a template that ends no reply.
#[test]
fn dataset_with_tool_calls_keeps_its_tokens() {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/fixtures/v38/conversations");
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let corpus = vec![fixture.join("chat.jsonl")];
    let options = PrepareOptions { corpus, tokenizer: Some(fixture.join("model")), ..Default::default() };
    assert!(prepare_dataset(&options, directory).is_err());
    fs::copy(fixture.join(DatasetManifest::FILE_NAME), directory.join(DatasetManifest::FILE_NAME)).unwrap();
    assert_eq!(prepare_dataset(&options, directory).unwrap(), DatasetManifest::read(&fixture).unwrap());
    assert!(Dataset::open(directory).unwrap().read_training_sequences(&[1; 32], 0..8, 40).unwrap().has_targets());
}

#[test]
fn dataset_without_its_manifest_keeps_its_digest() {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/fixtures/v38/conversations");
    let directory = tempfile::tempdir().unwrap();
    let (directory, manifest_path) = (directory.path(), directory.path().join(DatasetManifest::FILE_NAME));
    let corpus = vec![fixture.join("chat.jsonl")];
    let options = PrepareOptions { corpus, tokenizer: Some(fixture.join("model")), ..Default::default() };
    fs::copy(fixture.join(DatasetManifest::FILE_NAME), &manifest_path).unwrap();
    let stored = prepare_dataset(&options, directory).unwrap();
    fs::remove_file(&manifest_path).unwrap();
    assert_eq!(prepare_dataset(&options, directory).unwrap(), stored);

    // Earlier rules never create a dataset, and the current ones refuse this corpus.
    fs::remove_file(&manifest_path).unwrap();
    let corpus_directory = tempfile::tempdir().unwrap();
    let corpus_path = corpus_directory.path().join("chat.jsonl");
    fs::write(&corpus_path, fs::read(&options.corpus[0]).unwrap().repeat(2)).unwrap();
    assert!(prepare_dataset(&PrepareOptions { corpus: vec![corpus_path], ..options }, directory).is_err());
}
