//! Checks the crate's source against the layers that `lib.rs` lists.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

const SOURCE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src");

/// A source file without its unit tests.
struct SourceFile {
    /// Relative to `SOURCE_DIRECTORY`.
    path: String,
    /// The top-level module.
    module: String,
    text: String,
}

fn list_files(path: PathBuf) -> Vec<PathBuf> {
    if path.is_file() {
        return vec![path];
    }
    fs::read_dir(path).unwrap().flat_map(|entry| list_files(entry.unwrap().path())).collect()
}

fn read_source_file(full_path: &Path) -> SourceFile {
    let path = full_path.strip_prefix(SOURCE_DIRECTORY).unwrap().display().to_string();
    let text = fs::read_to_string(full_path).unwrap();
    let text = text.split("#[cfg(test)]\nmod tests {").next().unwrap().to_owned();
    SourceFile { module: get_first_identifier(&path).to_owned(), path, text }
}

fn read_source_files() -> impl Iterator<Item = SourceFile> {
    let files = list_files(SOURCE_DIRECTORY.into()).into_iter().map(|path| read_source_file(&path));
    files.filter(|file| file.path != "lib.rs" && !file.path.contains("tests"))
}

fn get_first_identifier(text: &str) -> &str {
    text.split(|character: char| !character.is_alphanumeric() && character != '_').next().unwrap()
}

/// Returns the layer of each module. The modules that `lib.rs` re-exports from other crates are layer 0.
fn read_layers() -> BTreeMap<&'static str, usize> {
    let mut layers = BTreeMap::new();
    for line in include_str!("../src/lib.rs").lines() {
        if let Some((number, names)) = line.trim_start_matches("//! ").split_once(". ")
            && let Ok(layer) = number.parse::<usize>()
        {
            layers.extend(names.split('`').skip(1).step_by(2).map(|module| (module, layer)));
        } else if line.contains("use shapeshift_") {
            layers.extend(line.split([' ', '{', ':']).map(get_first_identifier).map(|module| (module, 0)));
        }
    }
    layers.remove("");
    layers
}

#[test]
fn import_only_from_earlier_layers() {
    let layers = read_layers();
    for SourceFile { path, module, text } in read_source_files() {
        let layer = layers.get(module.as_str()).unwrap_or_else(|| panic!("lib.rs lists no layer for `{module}`"));
        let root_prefix = "super::".repeat(path.trim_end_matches("/mod.rs").split('/').count());
        for imported in text.replace(&root_prefix, "crate::").split("crate::").skip(1).map(get_first_identifier) {
            let is_earlier = layers.get(imported).is_some_and(|imported_layer| imported_layer < layer);
            assert!(
                imported == module || is_earlier,
                "{path} imports `crate::{imported}`, which is not below layer {layer}"
            );
        }
    }
}

#[test]
fn keep_the_secret_key_and_the_send_output_from_the_roles() {
    for SourceFile { path, module, text } in read_source_files() {
        for name in ["SecretKey", "secret_key", "Output::Send "] {
            assert!(["io", "context"].contains(&module.as_str()) || !text.contains(name), "{path} uses `{name}`");
        }
    }
}
