//! `founder-changes.txt`: the executed replacements of founders, which let a command sign without a running node.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::Context;
use shapeshift_protocol::genesis::Genesis;
use shapeshift_protocol::ledger::Ledger;

const FILE_NAME: &str = "founder-changes.txt";

/// Returns `genesis`, as its file has it, with the founders that follow from the changes in `directory`.
pub fn apply_founder_changes(genesis: &Genesis, directory: &Path) -> anyhow::Result<Genesis> {
    let path = directory.join(FILE_NAME);
    let text = match std::fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let apply_line = |genesis: Genesis, line: &str| anyhow::Ok(genesis.apply_founder_change(&line.parse()?)?);
    text.split_whitespace().try_fold(genesis.clone(), apply_line).with_context(|| format!("invalid {}", path.display()))
}

pub(super) fn write_founder_changes(ledger: &Ledger, directory: &Path) -> anyhow::Result<()> {
    let (path, changes) = (directory.join(FILE_NAME), &ledger.amendments.founder_changes);
    let (text, temporary_path) = (
        String::from_iter(changes.iter().map(|proposal| format!("{proposal}\n"))),
        path.with_added_extension("partial"),
    );
    std::fs::write(&temporary_path, text)
        .and_then(|()| std::fs::rename(&temporary_path, &path))
        .with_context(|| format!("cannot write {}", path.display()))?;
    eprintln!("Whoever signs with --genesis needs a copy of {} beside that file.", path.display());
    Ok(())
}
