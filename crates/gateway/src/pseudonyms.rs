//! Hides identities from clients without an API key: a list of each stage's holders tells an attacker whom to approach.

use std::collections::HashMap;

use serde_json::Value;

use crate::overview::Overview;

/// The length to which messages abbreviate an identity.
const ABBREVIATION_LENGTH: usize = 8;

/// The pseudonym of each identity of one overview, and of its abbreviation.
pub(crate) struct Pseudonyms<'a>(HashMap<&'a str, String>);

fn list_identities(overview: &Overview) -> impl Iterator<Item = &String> {
    let members = overview.stages.iter().flat_map(|stage| &stage.members).map(|it| (&it.identity, &it.operator));
    members
        .chain(overview.former_members.iter().map(|it| (&it.identity, &it.operator)))
        .flat_map(|(identity, operator)| operator.iter().chain([identity]))
        .chain(overview.join_queue.iter().map(|joiner| &joiner.identity))
        .chain(overview.contributors.iter().map(|contributor| &contributor.identity))
        .chain([&overview.identity])
        .filter(|identity| !identity.is_empty())
}

impl<'a> Pseudonyms<'a> {
    /// Without `secret`, a pseudonym cannot be matched with a known identity.
    pub(crate) fn new(overview: &'a Overview, secret: &[u8; 32]) -> Self {
        let mut pseudonyms = HashMap::new();
        for identity in list_identities(overview) {
            let pseudonym = format!("~{:.15}", blake3::keyed_hash(secret, identity.as_bytes()).to_hex().as_str());
            let abbreviation = identity.get(..ABBREVIATION_LENGTH).unwrap_or(identity);
            pseudonyms.insert(abbreviation, pseudonym[..ABBREVIATION_LENGTH].to_owned());
            pseudonyms.insert(identity, pseudonym);
        }
        Self(pseudonyms)
    }

    pub(crate) fn find_identity(&self, pseudonym: &str) -> Option<&'a str> {
        self.0.iter().find(|(_, other)| *other == pseudonym).map(|(identity, _)| *identity)
    }

    /// Covers every string in `value`, including messages.
    pub(crate) fn replace_identities(&self, value: &mut Value) {
        match value {
            Value::Array(items) => items.iter_mut().for_each(|item| self.replace_identities(item)),
            Value::Object(fields) => fields.values_mut().for_each(|field| self.replace_identities(field)),
            Value::String(text) => {
                let is_separator = |character: char| !character.is_ascii_alphanumeric();
                let parts = text.split_inclusive(is_separator).flat_map(|part| {
                    let (word, separator) = part.split_at(part.trim_end_matches(is_separator).len());
                    [self.0.get(word).map_or(word, String::as_str), separator]
                });
                *text = parts.collect();
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_keep_neither_an_identity_nor_its_abbreviation() {
        let overview = Overview { identity: "ab".repeat(32), ..Overview::default() };
        let mut value = serde_json::json!([overview.identity, {"reason": "“abababab”: step 12345678"}]);
        Pseudonyms::new(&overview, &[0; 32]).replace_identities(&mut value);
        let pseudonym = value[0].as_str().unwrap();
        assert!(pseudonym.starts_with('~'));
        assert_eq!(value[1]["reason"], format!("“{pseudonym:.8}”: step 12345678"));
    }
}
