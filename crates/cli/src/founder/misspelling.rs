//! Distinguishes the name of a new account from a misspelling of an existing one.

use anyhow::ensure;
use shapeshift_protocol::metering::normalize_name;

/// Names of at least this many characters are similar at an edit distance of two, and shorter ones at one.
const LONG_NAME_LENGTH: usize = 8;

/// Removes a final number or a single letter after a separator, as in `team7` or `team-b`.
fn strip_numbering(name: &str) -> &str {
    match name.rsplit_once(['-', '_', '.', ' ']) {
        Some((stem, suffix)) if suffix.chars().count() == 1 || suffix.parse::<u64>().is_ok() => stem,
        _ => name.trim_end_matches(|character: char| character.is_ascii_digit()),
    }
}

fn is_misspelling(name: &str, existing_name: &str) -> bool {
    let [name, existing_name] = [name, existing_name].map(normalize_name);
    let max_distance = if existing_name.chars().count() < LONG_NAME_LENGTH { 1 } else { 2 };
    strip_numbering(&name) != strip_numbering(&existing_name)
        && strsim::osa_distance(&name, &existing_name) <= max_distance
}

/// Fails if `name` is none of `existing_names`, but close to one.
pub fn refuse_misspelled_name(name: &str, mut existing_names: Vec<String>) -> anyhow::Result<()> {
    let exists = existing_names.iter().any(|existing_name| existing_name == name);
    existing_names.retain(|existing_name| !exists && is_misspelling(name, existing_name));
    ensure!(
        existing_names.is_empty(),
        "no account is named {name:?}, which resembles {existing_names:?}; pass --create if it is a new member"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distinguish_misspellings_from_numbered_and_unrelated_names() {
        for (name, existing_name) in
            [("alcie", "alice"), ("Alic", "alice"), ("bbo", "bob"), ("acme-lbas-2", "acme-labs-1")]
        {
            assert!(is_misspelling(name, existing_name), "{name}");
        }
        for (name, existing_name) in
            [("user2", "user1"), ("team-b", "team-a"), ("team-10", "team-1"), ("carol", "carla")]
        {
            assert!(!is_misspelling(name, existing_name), "{name}");
        }
    }
}
