//! The outcome of an answer equals what a client can read of it.

#[allow(dead_code)]
mod common;

use std::time::Duration;

use common::{AUTHORIZATION, ScriptedBackend, Server, read_response};
use serde_json::{Value, json};
use shapeshift_gateway::{GatewayConfig, Outcome, ScoredToken};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpSocket};

/// The answers consist of this character, which occurs nowhere else in a response without log-probabilities.
const CHARACTER: &str = "~";

/// A small send buffer keeps a connection from holding a whole response.
fn bind_listener() -> TcpListener {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_send_buffer_size(4096).unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    socket.listen(1).unwrap()
}

/// Reads `read_bytes` of a response, stalls until the gateway closes the connection, and then reads what remains in the
/// sockets. Returns all that it has read, and the number of charged tokens.
async fn read_partially(backend: ScriptedBackend, body: Value, read_bytes: usize) -> (String, usize) {
    let config = GatewayConfig { client_timeout: Duration::from_secs(1), ..Default::default() };
    let backend = ScriptedBackend { context_length: Some(1 << 20), ..backend };
    let server = Server::start_on_listener(bind_listener(), backend, config);
    let mut connection = server.send_request("POST /v1/completions", AUTHORIZATION, &body.to_string()).await;
    let mut bytes = Vec::new();
    (&mut connection).take(read_bytes as u64).read_to_end(&mut bytes).await.unwrap();
    let (choice_count, mut outcomes) = (body["n"].as_u64().unwrap_or(1) as usize, server.backend.outcomes.subscribe());
    let outcomes = outcomes.wait_for(|outcomes| outcomes.len() == choice_count).await.unwrap().clone();
    connection.read_to_end(&mut bytes).await.unwrap();
    let count_tokens = |outcome| match outcome {
        Outcome::Completed { token_count } | Outcome::Cancelled { token_count } => token_count,
        Outcome::Failed { .. } => panic!("outcome={outcome:?}"),
    };
    (String::from_utf8(bytes).unwrap(), outcomes.into_iter().map(count_tokens).sum())
}

#[tokio::test]
async fn partly_read_plain_response_is_charged_for_its_written_tokens() {
    let body = json!({"prompt": "a", "n": 64, "max_tokens": 8000});
    let (text, charged_count) = read_partially(ScriptedBackend::from_text(&CHARACTER.repeat(8000)), body, 20_000).await;
    assert!(!text.ends_with("]}"), "the sockets held the whole response");
    assert_eq!(charged_count, text.matches(CHARACTER).count());
}

#[tokio::test]
async fn plain_response_that_shutdown_cuts_is_free() {
    let backend =
        ScriptedBackend { context_length: Some(1 << 20), ..ScriptedBackend::from_text(&CHARACTER.repeat(8000)) };
    let server = Server::start_on_listener(bind_listener(), backend, GatewayConfig::default());
    let body = json!({"prompt": "a", "n": 64, "max_tokens": 8000});
    let mut connection = server.send_request("POST /v1/completions", AUTHORIZATION, &body.to_string()).await;
    connection.read_exact(&mut [0; 20_000]).await.unwrap();
    server.shutdown.notify_one();
    let outcomes = server.backend.outcomes.subscribe().wait_for(|outcomes| outcomes.len() == 64).await.unwrap().clone();
    assert_eq!(outcomes, [Outcome::Failed { token_count: 0 }; 64]);
}

#[tokio::test]
async fn partly_read_stream_is_charged_for_its_written_chunks() {
    let body = json!({"prompt": "a", "stream": true, "max_tokens": 20_000});
    let backend = ScriptedBackend::from_text(&CHARACTER.repeat(20_000));
    let (text, charged_count) = read_partially(backend, body, 100_000).await;
    assert!(!text.contains("[DONE]"), "the sockets held the whole response");
    assert_eq!(charged_count, text.matches("\n\n").count());
}

#[tokio::test]
async fn partly_read_prompt_scores_are_charged() {
    for is_streaming in [false, true] {
        let mut backend = ScriptedBackend::from_text(CHARACTER);
        let score = ScoredToken { log_probability: -0.123, alternatives: Vec::new() };
        backend.script[0].as_mut().unwrap().prompt_scores = vec![score; 39_999];
        let prompt = "a".repeat(40_000);
        let body = json!({"prompt": prompt, "echo": true, "logprobs": 0, "max_tokens": 1, "stream": is_streaming});
        let (text, charged_count) = read_partially(backend, body, 500_000).await;
        assert!(text.contains("-0.123") && !text.contains("top_logprobs"), "is_streaming={is_streaming}");
        assert_eq!(charged_count, 1);
    }
}

#[tokio::test]
async fn plain_response_has_its_declared_length() {
    let server = Server::start_gateway(ScriptedBackend::from_text("\"é\n\\"), GatewayConfig::default()).await;
    let body = json!({"messages": [{"role": "user", "content": "a"}], "n": 3, "max_tokens": 5, "logprobs": true});
    let request = server.send_request("POST /v1/chat/completions", AUTHORIZATION, &body.to_string()).await;
    let response = read_response(request).await;
    assert!(response.headers.contains(&format!("content-length: {}\r\n", response.body.len())), "{}", response.headers);
    assert_eq!(response.parse_json()["choices"][2]["message"]["content"], "\"é\n\\");
}
