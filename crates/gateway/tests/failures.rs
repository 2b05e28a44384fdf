//! Refusals, interrupted answers, and clients that stall or disconnect.

mod common;

use std::time::Duration;

use common::{AUTHORIZATION, ScriptedBackend, Server, read_response};
use serde_json::json;
use shapeshift_gateway::{GatewayConfig, GeneratedToken, Outcome, Refusal};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const SHORT_TIMEOUT: Duration = Duration::from_millis(200);

fn create_stalled_backend(text: &str) -> ScriptedBackend {
    ScriptedBackend { open_channels: Some(Default::default()), ..ScriptedBackend::from_text(text) }
}

impl Server {
    async fn wait_for_request(&self) {
        while self.backend.requests.lock().unwrap().is_empty() {
            tokio::task::yield_now().await;
        }
    }
}

/// Returns the text that names the cause of `error`. The message of a 503 must not, because it is for customers.
fn get_cause(error: &serde_json::Value) -> &str {
    let is_unavailable = error["code"] == "service_unavailable";
    assert_eq!(error["message"] == "the model is temporarily unavailable; try again later", is_unavailable);
    error[if is_unavailable { "detail" } else { "message" }].as_str().unwrap()
}

#[tokio::test]
async fn refusal_is_an_http_error_even_for_a_stream() {
    for (refusal, expected_status, expected_header) in [
        (Refusal::Unavailable("reason".into()), 503, "retry-after: "),
        (Refusal::RateLimited("reason".into()), 429, "retry-after: "),
        (Refusal::InsufficientQuota("reason".into()), 429, "x-should-retry: false"),
        (Refusal::IdempotencyConflict("reason".into()), 409, "x-should-retry: false"),
    ] {
        let backend = ScriptedBackend { script: vec![Err(refusal)], ..Default::default() };
        let server = Server::start_gateway(backend, GatewayConfig::default()).await;
        let response = server.post_json("/v1/completions", json!({"prompt": "a", "stream": true})).await;
        assert_eq!((response.status, get_cause(&response.parse_json()["error"])), (expected_status, "reason"));
        assert!(response.headers.contains(expected_header), "{}", response.headers);
        assert_eq!(server.wait_for_outcomes().await, [Outcome::Failed { token_count: 0 }]);
    }
}

async fn start_with_short_timeout(backend: ScriptedBackend) -> Server {
    let backend = ScriptedBackend { progress_timeout: Some(SHORT_TIMEOUT), ..backend };
    Server::start_gateway(backend, GatewayConfig::default()).await
}

#[tokio::test]
async fn progress_timeout_covers_the_waits_before_a_generation() {
    let server = start_with_short_timeout(ScriptedBackend::from_text("a")).await;
    for route in ["POST /v1/completions", "GET /v1/balance"] {
        let response = read_response(server.send_request(route, "Authorization: Bearer stalled\r\n", "").await).await;
        assert!(response.status == 503 && response.body.contains("no progress for"), "{}", response.body);
    }
}

#[tokio::test]
async fn interrupted_answer_is_never_reported_as_complete() {
    let append_result = |result| {
        let mut backend = ScriptedBackend::from_text("ab");
        backend.script.push(result);
        backend
    };
    let refusal = Refusal::Unavailable("stage 5 is missing".into());
    let failed = Outcome::Failed { token_count: 2 };
    for (backend, expected_message, expected_outcome) in [
        (ScriptedBackend::from_text("ab"), "interrupted after 2 tokens", failed),
        (create_stalled_backend("ab"), "no progress for", failed),
        (append_result(Err(refusal)), "stage 5 is missing", failed),
        (
            append_result(Ok(GeneratedToken {
                token: 99,
                log_probability: 0.0,
                step: 7,
                epoch: 4,
                ..Default::default()
            })),
            "(7, 4), expected (7, 3)",
            failed,
        ),
    ] {
        let server = start_with_short_timeout(backend).await;
        let response = server.post_json("/v1/completions", json!({"prompt": "a", "max_tokens": 3})).await;
        assert!(response.status >= 500 && response.body.contains(expected_message), "{}", response.body);
        let response =
            server.post_json("/v1/completions", json!({"prompt": "a", "max_tokens": 3, "stream": true})).await;
        let (events, is_done) = response.parse_events();
        assert_eq!((events.len(), is_done), (3, false));
        assert!(events.iter().all(|event| event["choices"][0]["finish_reason"].is_null()));
        assert!(get_cause(&events[2]["error"]).contains(expected_message));
        assert_eq!(server.wait_for_outcomes().await, [expected_outcome; 2]);
    }
}

#[tokio::test]
async fn disconnect_cancels_the_generation_and_counts_only_written_tokens() {
    for (text, body, token_count) in [
        ("ab", json!({"prompt": "a"}), 0),
        ("ab", json!({"prompt": "a", "stream": true}), 2),
        ("aEN", json!({"prompt": "a", "stream": true, "stop": "END"}), 1),
        ("aEN", json!({"prompt": "a", "stream": true, "stop": "END", "logprobs": 0}), 3),
        ("EEE", json!({"prompt": "a", "stream": true, "stop": "END"}), 2),
    ] {
        let server = Server::start_gateway(create_stalled_backend(text), GatewayConfig::default()).await;
        let connection = server.send_request("POST /v1/completions", AUTHORIZATION, &body.to_string()).await;
        server.wait_for_request().await;
        drop(connection);
        assert_eq!(server.wait_for_outcomes().await, [Outcome::Cancelled { token_count }], "{body}");
    }
}

#[tokio::test]
async fn answer_that_completes_just_after_the_disconnect_is_not_counted() {
    for is_streaming in [false, true] {
        let server = Server::start_gateway(create_stalled_backend(""), GatewayConfig::default()).await;
        let body = json!({"prompt": "a", "max_tokens": 1, "stream": is_streaming}).to_string();
        let connection = server.send_request("POST /v1/completions", AUTHORIZATION, &body).await;
        server.wait_for_request().await;
        drop(connection);
        let token = ScriptedBackend::from_text("a").script.remove(0);
        server.backend.open_channels.as_ref().unwrap().lock().unwrap()[0].send(token).unwrap();
        assert_eq!(server.wait_for_outcomes().await, [Outcome::Cancelled { token_count: 0 }]);
    }
}

#[tokio::test]
async fn one_account_leaves_connections_of_its_address_to_the_others() {
    let config = GatewayConfig { max_connection_count: 16, ..Default::default() };
    let server = Server::start_gateway(create_stalled_backend("a"), config).await;
    let body = json!({"prompt": "a", "max_tokens": 2}).to_string();
    let requests = (0..6).map(|_| server.send_request("POST /v1/completions", AUTHORIZATION, &body));
    let _open_requests = futures_util::future::join_all(requests).await;
    while server.backend.requests.lock().unwrap().len() < 6 {
        tokio::task::yield_now().await;
    }
    let body = json!({"prompt": "a", "max_tokens": 1});
    assert_eq!(server.post_json("/v1/completions", body.clone()).await.status, 429);
    let other_request =
        server.send_request("POST /v1/completions", "Authorization: Bearer key2\r\n", &body.to_string()).await;
    assert_eq!(read_response(other_request).await.status, 200);
}

#[tokio::test]
async fn burst_beyond_the_refused_connections_gets_responses() {
    let config = GatewayConfig { max_connection_count: 4, ..Default::default() };
    let server = Server::start_gateway(ScriptedBackend::default(), config).await;
    // These calls block, so the server finds all requests waiting.
    let streams = Vec::from_iter((0..32).map(|_| {
        let mut stream = std::net::TcpStream::connect(server.address).unwrap();
        std::io::Write::write_all(&mut stream, b"GET /v1/models HTTP/1.0\r\n\r\n").unwrap();
        stream.set_nonblocking(true).unwrap();
        tokio::net::TcpStream::from_std(stream).unwrap()
    }));
    for stream in streams.into_iter().skip(2) {
        let response = read_response(stream).await;
        assert_eq!(
            (response.status, response.parse_json()["error"]["code"].as_str()),
            (503, Some("service_unavailable"))
        );
    }
}

#[tokio::test]
async fn burst_whose_requests_follow_the_accept_gets_responses_with_little_memory() {
    let config = GatewayConfig { max_connection_count: 64, ..Default::default() };
    let backend = ScriptedBackend { memory_fraction: Some(1.0 / 16.0), ..Default::default() };
    let server = Server::start_gateway(backend, config).await;
    let mut streams = Vec::new();
    for _ in 0..32 {
        streams.push(server.send_raw("").await);
    }
    // The server accepts in order, so it has accepted the others once this connection ends.
    let _ = server.send_raw("GET /v1/models HTTP/1.0\r\n\r\n").await.read_to_end(&mut Vec::new()).await;
    for mut stream in streams.split_off(2) {
        stream.write_all(b"POST /v1/completions HTTP/1.1\r\nContent-Length: 100000\r\n\r\n").await.unwrap();
        stream.readable().await.unwrap();
        stream.write_all(&[b' '; 100_000]).await.unwrap();
        let response = read_response(stream).await;
        assert!(response.status == 503 && response.headers.contains("retry-after"), "{}", response.headers);
    }
}

#[tokio::test]
async fn stalled_uploads_do_not_delay_small_requests() {
    let config = GatewayConfig::default();
    let server = Server::start_gateway(ScriptedBackend::from_text("a"), config).await;
    let head =
        format!("POST /v1/completions HTTP/1.0\r\n{AUTHORIZATION}Content-Length: {}\r\n\r\n", config.max_request_bytes);
    let uploads = futures_util::future::join_all((0..20).map(|_| server.send_raw(&head))).await;
    assert_eq!(server.post_json("/v1/completions", json!({"prompt": "a", "max_tokens": 1})).await.status, 200);
    assert!(uploads.iter().all(|upload| upload.try_read(&mut [0]).is_err()));
}

#[tokio::test]
async fn client_that_stops_reading_is_disconnected() {
    // The stream is about 60 MB, far more than the socket buffers hold.
    let token_count = 250_000;
    let backend =
        ScriptedBackend { context_length: Some(1 << 20), ..ScriptedBackend::from_text(&"a".repeat(token_count)) };
    let server =
        Server::start_gateway(backend, GatewayConfig { client_timeout: SHORT_TIMEOUT, ..Default::default() }).await;
    let body = json!({"prompt": "a", "stream": true, "max_tokens": token_count}).to_string();
    let _connection = server.send_request("POST /v1/completions", AUTHORIZATION, &body).await;
    assert!(matches!(server.wait_for_outcomes().await[..], [Outcome::Cancelled { .. }]));
}

#[tokio::test]
async fn incomplete_request_times_out() {
    let config = GatewayConfig { client_timeout: SHORT_TIMEOUT, ..Default::default() };
    let server = Server::start_gateway(ScriptedBackend::default(), config).await;
    let head = format!("POST /v1/completions HTTP/1.0\r\n{AUTHORIZATION}");
    assert_eq!(read_response(server.send_raw(&format!("{head}Content-Length: 9\r\n\r\n{{")).await).await.status, 408);
    assert_eq!(server.send_raw(&head).await.read(&mut [0; 1]).await.unwrap(), 0);
}

#[tokio::test]
async fn oversized_body_is_refused_while_the_client_is_still_sending() {
    let server = Server::start_gateway(ScriptedBackend::default(), GatewayConfig::default()).await;
    assert_eq!(server.post_json("/v1/completions", json!({"prompt": "a".repeat(32 << 20)})).await.status, 413);
}

#[tokio::test]
async fn one_address_may_hold_only_half_of_the_connections() {
    let config = GatewayConfig { max_connection_count: 4, ..Default::default() };
    let server = Server::start_gateway(ScriptedBackend::default(), config).await;
    let _idle_connections = [server.send_raw("").await, server.send_raw("").await];
    let response = server.post_json("/v1/completions", json!({"prompt": "a"})).await;
    assert!(response.status == 503 && response.body.contains("too many connections"), "{}", response.body);
}

#[tokio::test]
async fn stalled_uploads_do_not_delay_other_keys() {
    let config = GatewayConfig::default();
    let server = Server::start_gateway(ScriptedBackend::from_text("a"), config).await;
    let head =
        format!("POST /v1/completions HTTP/1.0\r\n{AUTHORIZATION}Content-Length: {}\r\n\r\n", config.max_request_bytes);
    let uploads = futures_util::future::join_all((0..20).map(|_| server.send_raw(&head))).await;
    let body = json!({"prompt": "a", "max_tokens": 1, "user": "a".repeat(9000)}).to_string();
    for index in 0..256 {
        let headers = format!("Authorization: Bearer key{index}\r\n");
        assert_eq!(read_response(server.send_request("POST /v1/completions", &headers, &body).await).await.status, 200);
    }
    let is_waiting = |upload: &tokio::net::TcpStream| upload.try_read(&mut [0]).is_err();
    assert!(uploads.iter().all(is_waiting));
}

#[tokio::test]
async fn choice_that_matches_a_stop_string_is_stopped_while_others_continue() {
    let server = Server::start_gateway(create_stalled_backend("a"), GatewayConfig::default()).await;
    let body = json!({"prompt": "a", "n": 2, "stop": "b"}).to_string();
    let _connection = server.send_request("POST /v1/completions", AUTHORIZATION, &body).await;
    server.wait_for_request().await;
    let token = ScriptedBackend::from_text("b").script.remove(0);
    server.backend.open_channels.as_ref().unwrap().lock().unwrap()[1].send(token).unwrap();
    let mut stopped_generations = server.backend.stopped_generations.subscribe();
    assert_eq!(*stopped_generations.wait_for(|ids| !ids.is_empty()).await.unwrap(), [1]);
    assert_eq!(*server.backend.outcomes.borrow(), []);
}

#[tokio::test]
async fn progress_restarts_the_timeout() {
    let backend = ScriptedBackend { progress_delays: vec![SHORT_TIMEOUT / 8; 16], ..ScriptedBackend::from_text("a") };
    let server = start_with_short_timeout(backend).await;
    assert_eq!(server.post_json("/v1/completions", json!({"prompt": "a", "max_tokens": 1})).await.status, 200);
}
