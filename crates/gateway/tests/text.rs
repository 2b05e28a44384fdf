//! Echoed prompts and stop strings with a tokenizer that has special tokens and adds a leading space.

#[allow(dead_code)]
mod common;

use std::sync::Arc;

use common::{ScriptedBackend, Server};
use serde_json::{Value, json};
use shapeshift_data::Tokenizer;
use shapeshift_gateway::{GatewayConfig, GeneratedToken, Outcome};

const VOCABULARY: [&str; 5] = ["<s>", "<|turn|>", "▁", "a", "b"];

async fn start_server(answer: &[u32]) -> Server {
    let describe_special = |id: usize| {
        json!({
            "id": id, "content": VOCABULARY[id], "special": true, "single_word": false, "lstrip": false, "rstrip": false,
            "normalized": false
        })
    };
    let metaspace = json!({"type": "Metaspace", "replacement": "▁", "prepend_scheme": "first", "split": false});
    let pieces = json!([{"SpecialToken": {"id": "<s>", "type_id": 0}}, {"Sequence": {"id": "A", "type_id": 0}}]);
    let pair = json!([pieces[1], {"Sequence": {"id": "B", "type_id": 1}}]);
    let definition = json!({
        "version": "1.0", "added_tokens": [describe_special(0), describe_special(1)],
        "pre_tokenizer": metaspace, "decoder": metaspace,
        "post_processor": {"type": "TemplateProcessing", "single": pieces, "pair": pair,
            "special_tokens": {"<s>": {"id": "<s>", "ids": [0], "tokens": ["<s>"]}}},
        "model": {"type": "BPE", "vocab": VOCABULARY.into_iter().zip(0..).collect::<Value>(), "merges": []},
    });
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("tokenizer.json"), definition.to_string()).unwrap();
    let tokenizer = Some(Arc::new(Tokenizer::load(directory.path()).unwrap()));
    let script = answer.iter().map(|&token| Ok(GeneratedToken { token, ..Default::default() })).collect();
    Server::start_gateway(ScriptedBackend { script, tokenizer, ..Default::default() }, GatewayConfig::default()).await
}

#[tokio::test]
async fn echo_starts_with_the_prompt_verbatim() {
    let server = start_server(&[2, 4]).await;
    for (prompt, expected_text, expected_offsets) in [
        (json!("a"), "a b", json!([0, 0, 0, 1, 2])),
        (json!(" a"), " a b", json!([0, 0, 1, 2, 3])),
        (json!("<|turn|>a"), "<|turn|>a b", json!([0, 0, 8, 9, 10])),
        (json!([3, 1, 1, 1, 1]), "a<|turn|><|turn|><|turn|><|turn|> b", json!([0, 1, 9, 17, 25, 33, 34])),
    ] {
        let request = json!({"prompt": prompt, "echo": true, "logprobs": 0, "max_tokens": 2});
        let choice = &server.post_json("/v1/completions", request).await.parse_json()["choices"][0];
        assert_eq!((&choice["text"], &choice["logprobs"]["text_offset"]), (&json!(expected_text), &expected_offsets));
    }
}

#[tokio::test]
async fn stop_string_with_a_special_token_ends_the_answer_and_its_computation() {
    for (stop, expected_text, token_count) in [("<|turn|>", "ab", 3), ("b<|turn|>a", "a", 4)] {
        let server = start_server(&[3, 4, 1, 3, 3, 3]).await;
        let request = json!({"prompt": "a", "stop": stop, "max_tokens": 6});
        let choice = &server.post_json("/v1/completions", request).await.parse_json()["choices"][0];
        assert_eq!((&choice["text"], &choice["finish_reason"]), (&json!(expected_text), &json!("stop")));
        assert_eq!(server.wait_for_outcomes().await, [Outcome::Completed { token_count }]);
        assert_eq!(*server.backend.stopped_generations.borrow(), [0]);
    }
}
