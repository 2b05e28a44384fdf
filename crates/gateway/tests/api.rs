//! The OpenAI API's requests and responses.

mod common;

use common::{AUTHORIZATION, ScriptedBackend, Server, read_response};
use serde_json::{Value, json};
use shapeshift_gateway::{GatewayConfig, Outcome};

async fn start_server(text: &str) -> Server {
    Server::start_gateway(ScriptedBackend::from_text(text), GatewayConfig::default()).await
}

#[tokio::test]
async fn completion_reports_text_usage_log_probabilities_and_version() {
    let server = start_server("aé and more").await;
    let request = json!({
        "model": "any", "prompt": "hi", "max_tokens": 4, "logprobs": 0, "temperature": 0.5, "top_p": 0.25, "seed": -1,
        "n": 1, "presence_penalty": 0.0, "stop": null,
    });
    let body = server.post_json("/v1/completions", request).await.parse_json();
    assert_eq!((&body["object"], &body["step"], &body["epoch"]), (&json!("text_completion"), &json!(7), &json!(3)));
    assert_eq!(
        body["usage"],
        json!({"prompt_tokens": 2, "completion_tokens": 4, "total_tokens": 6, "prompt_tokens_details": {"cached_tokens": 0}})
    );
    let log_probabilities = json!({
        "tokens": ["a", "bytes:\\xc3", "bytes:\\xa9", " "], "token_ids": [97, 195, 169, 32],
        "token_logprobs": [-0.5, -0.5, -0.5, -0.5], "text_offset": [0, 1, 1, 2], "top_logprobs": null,
    });
    assert_eq!(
        body["choices"],
        json!([{"index": 0, "text": "aé ", "finish_reason": "length", "logprobs": log_probabilities}])
    );
    let sent = server.backend.requests.lock().unwrap().remove(0);
    assert_eq!((sent.prompt, sent.temperature, sent.top_p, sent.seed), (vec![104, 105], 0.5, 0.25, u64::MAX));
    assert_eq!(server.wait_for_outcomes().await, [Outcome::Completed { token_count: 4 }]);
}

#[tokio::test]
async fn stream_keeps_characters_whole_and_withholds_stop_strings() {
    let server = start_server("日本E!END after").await;
    let request =
        json!({"prompt": [[1, 2]], "stop": ["END"], "stream": true, "stream_options": {"include_usage": true}});
    let (mut events, is_done) = server.post_json("/v1/completions", request).await.parse_events();
    assert!(is_done);
    assert_eq!(events.pop().unwrap()["usage"]["completion_tokens"], 11);
    let get_column = |name: &str| events.iter().map(|event| event["choices"][0][name].clone()).collect::<Vec<_>>();
    assert_eq!(get_column("text"), ["", "", "日", "", "", "本", "", "E!", "", "", ""]);
    assert_eq!(get_column("finish_reason"), [vec![Value::Null; 10], vec![json!("stop")]].concat());
    assert_eq!(server.wait_for_outcomes().await, [Outcome::Completed { token_count: 11 }]);
}

#[tokio::test]
async fn chat_uses_the_plain_template_and_ends_at_the_next_turn() {
    let server = start_server("Hello\nUser: more").await;
    let mut request = json!({"logprobs": true, "messages": [
        {"role": "developer", "content": "Be brief"}, {"role": "user", "content": [{"type": "text", "text": "Hi"}]},
    ]});
    let body = server.post_json("/v1/chat/completions", request.clone()).await.parse_json();
    let choice = &body["choices"][0];
    assert_eq!((&choice["message"]["content"], &choice["finish_reason"]), (&json!("Hello"), &json!("stop")));
    let expected = json!({"token": "H", "token_id": 72, "logprob": -0.5, "bytes": [72], "top_logprobs": []});
    assert_eq!(choice["logprobs"]["content"][0], expected);
    let sent = server.backend.requests.lock().unwrap().remove(0);
    assert_eq!(sent.prompt, b"System: Be brief\nUser: Hi\nAssistant:".map(u32::from));
    assert_eq!(sent.max_token_count, 64 - sent.prompt.len());

    request["stream"] = json!(true);
    let (events, _) = server.post_json("/v1/chat/completions", request.clone()).await.parse_events();
    assert_eq!(events[0]["object"], "chat.completion.chunk");
    assert_eq!(events[0]["choices"][0]["delta"], json!({"role": "assistant", "content": ""}));
    assert_eq!(events[1]["choices"][0]["delta"], json!({"content": "H"}));
    assert_eq!(events[2]["choices"][0]["delta"], json!({"content": "e"}));

    request["logprobs"] = json!(false);
    let (events, _) = server.post_json("/v1/chat/completions", request).await.parse_events();
    assert_eq!(events[0]["choices"][0]["delta"], json!({"role": "assistant", "content": "H"}));
    assert_eq!(events[1]["choices"][0]["delta"], json!({"content": "e"}));
}

#[tokio::test]
async fn invalid_parameter_is_named_and_never_reaches_the_backend() {
    let server = start_server("text").await;
    for (name, value, expected_code) in [
        ("prompt", json!(null), "missing_required_parameter"),
        ("prompt", json!(""), "invalid_value"),
        ("prompt", json!([256]), "invalid_value"),
        ("prompt", json!(vec!["a"; 129]), "invalid_value"),
        ("prompt", json!("a".repeat(64)), "context_length_exceeded"),
        ("max_tokens", json!(64), "context_length_exceeded"),
        ("max_tokens", json!(0), "invalid_value"),
        ("temperature", json!(2.5), "invalid_value"),
        ("temperature", json!(1e300), "invalid_value"),
        ("top_p", json!("high"), "invalid_value"),
        ("stop", json!("a".repeat(257)), "invalid_value"),
        ("logprobs", json!(21), "invalid_value"),
        ("n", json!(129), "invalid_value"),
        ("presence_penalty", json!(3), "invalid_value"),
        ("best_of", json!(2), "unsupported_parameter"),
        ("min_p", json!(0.1), "unsupported_parameter"),
        ("messages", json!([]), "invalid_value"),
        ("messages", json!([{"role": "critic", "content": "a"}]), "invalid_value"),
        ("messages", json!([{"role": "assistant", "audio": {"id": "a"}}]), "unsupported_parameter"),
        ("messages", json!([{"role": "user", "content": [{"type": "image_url"}]}]), "invalid_value"),
    ] {
        let (path, mut request) = if name == "messages" {
            ("/v1/chat/completions", json!({}))
        } else {
            ("/v1/completions", json!({"prompt": "a"}))
        };
        request[name] = value;
        let response = server.post_json(path, request).await;
        let error = &response.parse_json()["error"];
        assert_eq!((response.status, &error["code"]), (400, &json!(expected_code)), "{error}");
        assert!(error["param"].as_str().unwrap().starts_with(name), "{error}");
        assert!(response.headers.contains("x-should-retry: false"), "{}", response.headers);
    }
    assert!(server.backend.requests.lock().unwrap().is_empty());
}

#[tokio::test]
async fn every_route_answers_in_openai_format() {
    let server = start_server("text").await;
    for (request_line, headers, expected_status, pointer, expected) in [
        ("GET /v1/models", AUTHORIZATION, 200, "/data/0/id", "org/model"),
        ("GET /v1/models/org/model", AUTHORIZATION, 200, "/id", "org/model"),
        ("GET /v1/models/other", AUTHORIZATION, 404, "/error/code", "model_not_found"),
        ("GET /v1/models", "", 401, "/error/code", "invalid_api_key"),
        ("POST /v1/completions", "Authorization: Bearer wrong\r\n", 401, "/error/code", "invalid_api_key"),
        ("POST /v1/completions", AUTHORIZATION, 400, "/error/code", "invalid_json"),
        ("GET /v1/completions", AUTHORIZATION, 405, "/error/code", "method_not_allowed"),
        ("POST /v1/embeddings", AUTHORIZATION, 404, "/error/code", "unknown_url"),
    ] {
        let response = read_response(server.send_request(request_line, headers, "").await).await;
        assert_eq!(
            (response.status, response.parse_json().pointer(pointer)),
            (expected_status, Some(&json!(expected)))
        );
        assert!(response.headers.contains("content-type: application/json"));
    }
}

#[tokio::test]
async fn idempotency_key_fixes_the_request_id_and_seed_for_one_member() {
    let server = start_server("text").await;
    for (headers, body) in [
        ("Authorization: Bearer key1\r\nIdempotency-Key: a\r\n", r#"{"prompt": "a", "max_tokens": 1}"#),
        ("Authorization: Bearer key1\r\nIdempotency-Key: a\r\n", r#"{"max_tokens":1,"prompt":"a","stream":true}"#),
        ("Authorization: Bearer key2\r\nIdempotency-Key: a\r\n", r#"{"prompt": "b", "max_tokens": 1}"#),
        (AUTHORIZATION, r#"{"prompt": "a", "max_tokens": 1}"#),
        (AUTHORIZATION, r#"{"prompt": "a", "max_tokens": 1}"#),
    ] {
        assert_eq!(read_response(server.send_request("POST /v1/completions", headers, body).await).await.status, 200);
    }
    let requests = server.backend.requests.lock().unwrap();
    let compare_requests = |first: usize, second: usize| {
        let (first, second) = (&requests[first], &requests[second]);
        [
            first.request_id == second.request_id,
            first.seed == second.seed,
            first.request_digest == second.request_digest,
        ]
    };
    assert_eq!(compare_requests(0, 1), [true, true, true]);
    assert_eq!(compare_requests(0, 2), [false, false, false]);
    assert_eq!(compare_requests(3, 4), [false, false, true]);
}

#[tokio::test]
async fn digest_covers_key_order_and_digits_of_tool_calls() {
    let server = start_server("text").await;
    let arguments = [r#"{"a":1,"b":2}"#, r#"{"a": 1, "b": 2}"#, r#"{"b":2,"a":1}"#].map(str::to_owned);
    for arguments in
        arguments.into_iter().chain([0, 1].map(|digit| format!(r#"{{"a":10000000000000000000000{digit}}}"#)))
    {
        let call = format!(r#"{{"function": {{"arguments": {arguments}, "name": "f"}}}}"#);
        let body = format!(r#"{{"max_tokens": 1, "messages": [{{"role": "assistant", "tool_calls": [{call}]}}]}}"#);
        let response =
            read_response(server.send_request("POST /v1/chat/completions", AUTHORIZATION, &body).await).await;
        assert_eq!(response.status, 200, "{}", response.body);
    }
    let requests = server.backend.requests.lock().unwrap();
    let has_equal_digest = |index: usize| requests[index].request_digest == requests[index + 1].request_digest;
    assert_eq!([0, 1, 3].map(has_equal_digest), [true, false, false]);
    let released_json = r#"[["max_tokens",1],["messages",[{"role":"assistant","tool_calls":[{"function":{"arguments":{"a":1,"b":2},"name":"f"}}]}]]]"#;
    assert_eq!(
        requests[2].released_digest,
        Some(blake3::derive_key("shapeshift request body", released_json.as_bytes()))
    );
}

#[tokio::test]
async fn metrics_and_dashboard_data_need_no_key() {
    let server = start_server("text").await;
    server.post_json("/v1/completions", json!({"prompt": "a", "max_tokens": 3})).await;
    server.post_json("/v1/completions", json!({"prompt": "a", "max_tokens": 5})).await;
    let metrics = read_response(server.send_request("GET /metrics", "", "").await).await.body;
    for expected in [
        "shapeshift_saved_step 7",
        "shapeshift_training_loss 1.5",
        r#"shapeshift_stage_members{stage="0",state="learner"} 1"#,
        r#"shapeshift_api_responses_total{status="200"} 1"#,
        r#"shapeshift_api_responses_total{status="503"} 1"#,
        "shapeshift_interrupted_answers_total 1",
        "shapeshift_first_token_seconds_count 2",
        "shapeshift_next_token_seconds_count 5",
    ] {
        assert!(metrics.lines().any(|line| line == expected), "{expected:?} is missing from:\n{metrics}");
    }
    let overview = read_response(server.send_request("GET /overview.json", "", "").await).await.parse_json();
    assert_eq!((&overview["saved_step"], &overview["history"]["training_loss"]), (&json!(7), &json!([[7, 1.5]])));
}

#[tokio::test]
async fn each_choice_has_its_own_index_seed_and_request_id() {
    let server = start_server("text").await;
    let mut request = json!({"prompt": ["a", "bc"], "n": 2, "max_tokens": 3, "seed": 5, "echo": true});
    let body = server.post_json("/v1/completions", request.clone()).await.parse_json();
    let expected_texts = ["atex", "atex", "bctex", "bctex"];
    assert_eq!(Vec::from_iter((0..4).map(|index| body["choices"][index]["text"].clone())), expected_texts);
    assert_eq!(
        body["usage"],
        json!({"prompt_tokens": 6, "completion_tokens": 12, "total_tokens": 18, "prompt_tokens_details": {"cached_tokens": 0}})
    );
    let sent = server.backend.requests.lock().unwrap().clone();
    assert_eq!(Vec::from_iter(sent.iter().map(|request| request.seed)), [5, 6, 5, 6]);
    assert_eq!(std::collections::BTreeSet::from_iter(sent.iter().map(|request| request.request_id)).len(), 4);

    (request["stream"], request["stream_options"]) = (json!(true), json!({"include_usage": true}));
    let (mut events, is_done) = server.post_json("/v1/completions", request.clone()).await.parse_events();
    assert!(is_done && events.pop().unwrap()["usage"] == body["usage"]);
    let mut texts = [const { String::new() }; 4];
    for choice in events.iter().map(|event| &event["choices"][0]) {
        texts[choice["index"].as_u64().unwrap() as usize] += choice["text"].as_str().unwrap();
    }
    assert_eq!(texts, expected_texts);
}

#[tokio::test]
async fn prompts_of_one_request_share_a_seed_only_if_it_has_one() {
    for (seed, expected_count) in [(Value::Null, 4), (json!(1), 2)] {
        let server = start_server("a").await;
        server.post_json("/v1/completions", json!({"prompt": ["a", "a"], "n": 2, "max_tokens": 1, "seed": seed})).await;
        let requests = server.backend.requests.lock().unwrap();
        assert_eq!(std::collections::BTreeSet::from_iter(requests.iter().map(|it| it.seed)).len(), expected_count);
    }
}

#[tokio::test]
async fn first_chunk_of_each_chat_choice_has_no_log_probability() {
    let server = start_server("ab").await;
    let messages = json!([{"role": "user", "content": "a"}]);
    let request = json!({"messages": messages, "n": 2, "max_tokens": 2, "logprobs": true, "stream": true});
    let (events, _) = server.post_json("/v1/chat/completions", request).await.parse_events();
    for index in 0..2 {
        let choices = events.iter().map(|event| &event["choices"][0]).filter(|choice| choice["index"] == index);
        let describe_choice = |choice: &Value| {
            (choice["delta"]["role"].is_string(), choice["logprobs"]["content"].as_array().map(Vec::len))
        };
        assert_eq!(Vec::from_iter(choices.map(describe_choice)), [(true, Some(0)), (false, Some(1)), (false, Some(1))]);
    }
    assert_eq!(server.wait_for_outcomes().await, [Outcome::Completed { token_count: 2 }; 2]);
}

#[tokio::test]
async fn failure_of_one_choice_makes_unfinished_choices_free() {
    let server = start_server("text").await;
    let request = json!({"prompt": "a", "n": 3, "max_tokens": 5, "stream": true});
    let (events, is_done) = server.post_json("/v1/completions", request).await.parse_events();
    assert!(!is_done && events.last().unwrap()["error"].is_object());
    let outcomes = server.backend.outcomes.subscribe().wait_for(|outcomes| outcomes.len() == 3).await.unwrap().clone();
    assert!(outcomes.iter().all(|outcome| matches!(outcome, Outcome::Failed { .. })), "{outcomes:?}");
}

#[tokio::test]
async fn error_status_fails_all_choices() {
    for (text, is_streaming) in [("", true), ("", false), ("text", false)] {
        let server = start_server(text).await;
        let request = json!({"prompt": "a", "n": 3, "max_tokens": 5, "stream": is_streaming});
        assert_eq!(server.post_json("/v1/completions", request).await.status, 503);
        let mut receiver = server.backend.outcomes.subscribe();
        let outcomes = receiver.wait_for(|outcomes| outcomes.len() == 3).await.unwrap().clone();
        assert!(outcomes.iter().all(|outcome| matches!(outcome, Outcome::Failed { .. })), "{outcomes:?}");
    }
}

#[tokio::test]
async fn only_the_api_allows_other_origins() {
    let server = start_server("text").await;
    for (request_line, expected) in [
        ("OPTIONS /v1/completions", (204, true)),
        ("GET /v1/models", (401, true)),
        ("GET /overview.json", (200, false)),
    ] {
        let response = read_response(server.send_request(request_line, "", "").await).await;
        assert_eq!((response.status, response.headers.contains("access-control-allow-origin: *")), expected);
    }
}
