//! Inference and accounts through a running node, for `probe`, `generate`, `propose` and `local`.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use shapeshift_node::control::ControlRequest;
use shapeshift_node::{AnswerPart, NodeError, PromptRequest, write_private_file};
use shapeshift_protocol::inference::Scores;
use shapeshift_protocol::metering::KeyHash;

use crate::founder::generate_random_bytes;
use crate::target::send_request;

/// A running node ends a request without progress much sooner, so this only bounds the wait for a frozen process.
const REPLY_TIMEOUT: Duration = Duration::from_secs(900);
/// How many nodes are tried when the one that took the request exits.
const MAX_ATTEMPT_COUNT: usize = 3;
/// Every node can read the hashes, so a short key could be found by search.
const MIN_API_KEY_LENGTH: usize = 32;

/// Sends a `Probe` or `Validate` request to a node in `directory`.
pub async fn request_scores(directory: &Path, request: &ControlRequest) -> anyhow::Result<Scores> {
    let mut attempt_count = 1;
    loop {
        match send_request(directory, request).await?.read_reply(REPLY_TIMEOUT).await {
            Err(NodeError::Io { .. }) if attempt_count < MAX_ATTEMPT_COUNT => attempt_count += 1,
            result => return Ok(result?),
        }
    }
}

/// Passes each part of an answer to `handle_part`, and fails unless the last one is final.
pub async fn request_answer(
    directory: &Path,
    request: PromptRequest,
    mut handle_part: impl FnMut(AnswerPart) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut client = send_request(directory, &ControlRequest::Generate(request)).await?;
    loop {
        let part: AnswerPart = client.read_reply(REPLY_TIMEOUT).await?;
        let is_final = part.is_final;
        handle_part(part)?;
        if is_final {
            return Ok(());
        }
    }
}

/// Makes generated text safe for a terminal, which would interpret escape sequences.
pub fn escape_control_characters(text: &str) -> String {
    let is_printable = |character: char| !character.is_control() || matches!(character, '\n' | '\t');
    let escape = |character: char| {
        if is_printable(character) { character.into() } else { character.escape_default().to_string() }
    };
    text.chars().map(escape).collect()
}

/// Returns the hash of the API key in `path`, after writing a new key there if the file does not exist.
pub fn ensure_api_key(path: &Path) -> anyhow::Result<KeyHash> {
    if !path.exists() {
        write_private_file(path, format!("sk-{}\n", hex::encode(generate_random_bytes::<32>()?)).as_bytes())?;
    }
    let text =
        shapeshift_data::read_text_file(path).with_context(|| format!("cannot read API key {}", path.display()))?;
    let api_key = text.trim();
    ensure!(
        api_key.len() >= MIN_API_KEY_LENGTH && api_key.bytes().all(|byte| byte.is_ascii_graphic()),
        "the API key in {} must be one word of at least {MIN_API_KEY_LENGTH} ASCII characters",
        path.display()
    );
    Ok(KeyHash::from_api_key(api_key))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escape_terminal_sequences_but_keep_line_breaks() {
        assert_eq!(escape_control_characters("é\u{1b}[2J\r\n\t"), "é\\u{1b}[2J\\r\n\t");
    }
}
