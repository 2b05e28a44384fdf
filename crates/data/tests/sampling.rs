//! Sequence order, the validation split, and verification of a prepared dataset.

mod common;

use std::collections::HashSet;
use std::fs;

use common::Fixture;
use shapeshift_data::{Dataset, DatasetManifest, PrepareOptions, prepare_dataset};

#[test]
fn each_pass_covers_the_corpus_once_in_a_new_order() {
    let dataset = Dataset::from_tokens((0..1001).collect(), vec![0, 1]);
    let passes = [0..100, 100..200].map(|indices| dataset.read_training_sequences(&[1; 32], indices, 10).unwrap());
    for pass in &passes {
        assert_eq!(pass.inputs.iter().collect::<HashSet<_>>().len(), 1000);
        assert!(pass.inputs.iter().zip(&pass.targets).all(|(input, target)| (input + 1) % 1001 == *target));
        assert!(!pass.inputs.is_sorted());
    }
    assert_ne!(passes[0], passes[1]);
}

#[test]
fn sequence_depends_only_on_the_seed_and_its_index() {
    let dataset = Dataset::from_tokens((0..500).collect(), vec![0, 1]);
    let read_inputs = |seed, indices| dataset.read_training_sequences(&[seed; 32], indices, 8).unwrap().inputs;
    assert_eq!(read_inputs(1, 50..80), [read_inputs(1, 50..63), read_inputs(1, 63..80)].concat());
    assert_ne!(read_inputs(1, 50..80), read_inputs(2, 50..80));
}

#[test]
fn short_split_repeats_and_invalid_arguments_are_errors() {
    let dataset = Dataset::from_tokens(vec![7], vec![1, 2, 3]);
    assert_eq!(dataset.read_validation_sequences(4, 5).unwrap().targets, [2, 3, 1, 2, 3]);
    assert!(dataset.read_validation_sequences(4, 0).unwrap_err().to_string().contains("sequence_length is 0"));
    assert!(dataset.read_training_sequences(&[0; 32], 0..1, 4).unwrap_err().to_string().contains("has 1 tokens"));
}

#[test]
fn validation_lines_never_appear_in_training() {
    for (line_count, expected_validation_count) in [(1000, 800), (100_000, 3 * 4096)] {
        let fixture = Fixture::new();
        let text: String = (0..line_count).map(|index| format!("{index:07}\n")).collect();
        let options = PrepareOptions { corpus: vec![fixture.write_file("corpus.txt", &text)], ..Default::default() };
        let dataset = fixture.open_prepared(&options).unwrap();
        let manifest = dataset.get_manifest().unwrap();
        assert_eq!(manifest.get_validation_token_count(), expected_validation_count);
        assert_eq!(manifest.get_training_token_count() + expected_validation_count, text.len() as u64);
        let validation = dataset.read_validation_sequences(usize::MAX, 8).unwrap().inputs;
        let validation_lines: HashSet<_> = validation.chunks(8).collect();
        let training = dataset.read_training_sequences(&[3; 32], 0..2000, 512).unwrap().inputs;
        assert!(
            !training.chunks(512).flat_map(|sequence| sequence.windows(8)).any(|line| validation_lines.contains(line))
        );
    }
}

/// The digest is pinned because every figure measured on the sample depends on its text.
#[test]
fn sample_is_the_same_for_every_thread_count() {
    for thread_count in [1, 3] {
        let fixture = Fixture::new();
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        let dataset = pool.install(|| fixture.open_prepared(&PrepareOptions::default())).unwrap();
        assert_eq!(
            hex::encode(dataset.get_manifest().unwrap().get_digest()),
            "da2bdc039df091bcfd26256ad7b525310f08917bc2240c130a2b822e3ad04a3e"
        );
    }
}

#[test]
fn corrupt_shard_is_detected_and_replaced_only_by_the_right_bytes() {
    let fixture = Fixture::new();
    fixture.read_tokens(&fixture.write_file("corpus.txt", "some text"), PrepareOptions::default()).unwrap();
    let directory = fixture.get_path("dataset");
    let manifest = DatasetManifest::read(&directory).unwrap();
    let file = manifest.list_files().remove(0);
    let original = fs::read(directory.join(&file.name)).unwrap();
    let corrupt = original.to_ascii_uppercase();
    fs::write(directory.join(&file.name), &corrupt).unwrap();
    assert!(Dataset::open(&directory).err().unwrap().to_string().contains(&file.name));
    assert_eq!(manifest.find_missing_files(&directory), std::slice::from_ref(&file));
    assert!(file.store(&directory, &corrupt).is_err());
    file.store(&directory, &original).unwrap();
    assert!(Dataset::open(&directory).is_ok());
}

#[test]
fn output_directory_inside_the_corpus_is_refused() {
    let fixture = Fixture::new();
    fixture.write_file("corpus/a.txt", "some text ".repeat(10));
    let options = PrepareOptions { corpus: vec![fixture.get_path("corpus")], ..Default::default() };
    let error = prepare_dataset(&options, &fixture.get_path("corpus/new/dataset")).unwrap_err();
    assert!(error.to_string().contains("inside the corpus"), "{error}");
}
