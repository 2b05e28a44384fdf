//! Each reply that `prepare` teaches follows the API's prompt, passes its grammar, parses back and stops.
//!
//! The gateway starts this executable as its grammar workers, so it has a `main` of its own.

#[allow(dead_code)]
mod common;

use std::path::Path;
use std::sync::Arc;

use common::{ScriptedBackend, Server};
use futures_util::FutureExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use shapeshift_data::{
    Dataset, GRAMMAR_WORKER_COMMAND, Grammar, PrepareOptions, Tokenizer, format_call, prepare_dataset,
    run_grammar_worker,
};
use shapeshift_gateway::{GatewayConfig, GeneratedToken};

const SEED_COUNT: u64 = 120;
const CONTEXT_FLAG: u32 = 1 << 31;
const START_FLAG: u32 = 1 << 30;
const SHARD_HEADER_BYTES: usize = 12;
/// A special token that is part of a reply's text.
const REASONING_TAG: &str = "<think>";

/// Writes the tools and the calls itself, with `SPACE` inside the tags.
const NATIVE_TEMPLATE: &str = "{% if tools %}<start>{{ tools | tojson }}<end>{% endif %}{% for message in messages %}\
    <start>{{ message.role }}:PREFIX{{ message.content }}{% for call in message.tool_calls %}\
    {{ '\\n' if message.content or not loop.first }}<tool_call>SPACE{\"name\": \"{{ call.function.name }}\", \
    \"arguments\": {{ call.function.arguments | tojson }}}SPACE</tool_call>{% endfor %}END{% endfor %}\
    {% if add_generation_prompt %}<start>assistant:{% endif %}";
/// Has another format of calls, and skips every role but these two.
const FOREIGN_TEMPLATE: &str = "{% for message in messages %}{% if message.role in ['user', 'assistant'] %}\
    [{{ message.role }}] {{ message.content }}{% for call in message.tool_calls %}[CALL]{{ call | tojson }}{% endfor %}\
    END{% endif %}{% endfor %}{% if add_generation_prompt %}[assistant]{% endif %}";
const GENERIC_TEMPLATE: &str = "{% for message in messages %}<start>{{ message.role }}\nPREFIX{{ message.content }}END\
    {% endfor %}{% if add_generation_prompt %}<start>assistant\n{% endif %}";

/// What a template writes before the content of the last reply, as those of Qwen3 do.
const REPLY_PREFIX: &str = "<think>\n\n</think>\n\n";

/// Writes a random tokenizer of single characters. Returns whether its template renders a system message.
fn write_tokenizer(directory: &Path, rng: &mut StdRng) -> bool {
    let mut names = Vec::from_iter(('\0'..'\x7f').chain(['é']).map(String::from));
    let vocabulary: Value = names.iter().cloned().zip(0..).collect();
    let first_added_index = names.len();
    names.extend(["<eos>", "<start>", "<end>", REASONING_TAG].map(String::from));
    let special_count = names.len() + 2 * usize::from(rng.random_bool(0.5));
    if rng.random_bool(0.7) {
        names.extend(["<tool_call>", "</tool_call>"].map(String::from));
    }
    let added_tokens = Vec::from_iter(names.iter().enumerate().skip(first_added_index).map(|(id, name)| {
        json!({"id": id, "content": name, "special": id < special_count, "single_word": false, "lstrip": false,
               "rstrip": false, "normalized": false})
    }));
    let model = json!({"type": "BPE", "vocab": vocabulary, "merges": []});
    let definition =
        json!({"version": "1.0", "model": model, "added_tokens": added_tokens, "decoder": {"type": "Fuse"}});
    let template =
        *[None, Some(NATIVE_TEMPLATE), Some(NATIVE_TEMPLATE), Some(FOREIGN_TEMPLATE), Some(GENERIC_TEMPLATE)]
            .choose(rng)
            .unwrap();
    let end = *["<eos>", "<end>", "<end>{{ '\\n' }}", "{{ '\\n' }}<end>", ";;", ""].choose(rng).unwrap();
    let text = template.map(|it| it.replace("END", end).replace("SPACE", ["\n", ""].choose(rng).unwrap()));
    let has_eos_token = (template.is_some() && !end.contains("<end>")) || rng.random_bool(0.5);
    let prefix = format!("{{{{ {REPLY_PREFIX:?} if loop.last and message.role == 'assistant' }}}}");
    let text = text.map(|it| it.replace("PREFIX", if rng.random_bool(0.3) { &prefix } else { "" }));
    let settings = json!({"eos_token": has_eos_token.then_some("<eos>"), "chat_template": text});
    std::fs::write(directory.join("tokenizer.json"), definition.to_string()).unwrap();
    std::fs::write(directory.join("tokenizer_config.json"), settings.to_string()).unwrap();
    template != Some(FOREIGN_TEMPLATE)
}

fn create_tools() -> Value {
    let location = json!({"type": "object", "properties": {"x": {"type": "number"}, "name": {"type": "string"}}});
    let parameters = json!({"type": "object", "required": ["to"], "$defs": {"location": location}, "properties": {
        "to": {"anyOf": [{"type": "null"}, {"$ref": "#/$defs/location"}]},
        "stops": {"type": "array", "items": {"$ref": "#/$defs/location"}},
        "count": {"type": "integer"},
    }});
    json!([{"type": "function", "function": {"name": "travel", "parameters": parameters}},
           {"type": "function", "function": {"name": "get_time"}}])
}

fn shuffle_fields(object: Value, rng: &mut StdRng) -> Value {
    let mut fields = Vec::from_iter(object.as_object().unwrap().clone());
    fields.shuffle(rng);
    fields.into_iter().collect()
}

/// Returns a call whose arguments are an object, or JSON text with any spacing, escapes and key order.
fn create_call(index: usize, rng: &mut StdRng) -> Value {
    let [to, stop] = [(); 2].map(|()| {
        let name = ["é", "a\n\"b\"", "}\n</tool_call>"].choose(rng).unwrap();
        shuffle_fields(json!({"x": f64::from(rng.random_range(-9..9)) / 4.0, "name": name}), rng)
    });
    let (name, arguments) = match rng.random_bool(0.7) {
        true => ("travel", shuffle_fields(json!({"to": to, "stops": [stop], "count": index}), rng)),
        false => ("get_time", json!({})),
    };
    let forms = [json!(arguments.to_string().replace('é', "\\u00e9")), json!(format!("{arguments:#}")), arguments];
    json!({"id": format!("call_{index}"), "type": "function", "function": {"name": name, "arguments": forms.choose(rng)}})
}

fn create_messages(has_system_role: bool, rng: &mut StdRng) -> Vec<Value> {
    let mut messages = Vec::from_iter(has_system_role.then(|| json!({"role": "system", "content": "Be brief."})));
    messages.push(json!({"role": "user", "content": "Go."}));
    for turn_index in 0..rng.random_range(1..4) {
        let mut calls =
            Vec::from_iter((0..rng.random_range(0..3)).map(|index| create_call(3 * turn_index + index, rng)));
        let text = ["Yes.", "a < b\né", "<think>Hm."].choose(rng).filter(|_| calls.is_empty() || rng.random_bool(0.3));
        messages.push(json!({"role": "assistant", "content": text, "tool_calls": calls}));
        calls.shuffle(rng);
        let create_result = |call: &Value| json!({"role": "tool", "tool_call_id": call["id"], "content": call["id"]});
        messages.extend(calls.iter().map(create_result));
        messages.extend(calls.is_empty().then(|| json!({"role": "user", "content": "And?"})));
    }
    messages
}

/// Prepares `record`. Returns the dataset's tokenizer, and for each reply the tokens before it and its targets.
fn prepare_replies(directory: &Path, record: &Value, uses_bytes: bool) -> (Arc<Tokenizer>, Vec<[Vec<u32>; 2]>) {
    let (corpus, output_directory) = (vec![directory.join("chat.jsonl")], directory.join("dataset"));
    std::fs::write(&corpus[0], record.to_string()).unwrap();
    let tokenizer = (!uses_bytes).then(|| directory.to_owned());
    let options = PrepareOptions { validation_corpus: corpus.clone(), corpus, tokenizer, ..Default::default() };
    let manifest = prepare_dataset(&options, &output_directory).unwrap();
    let shard = std::fs::read(output_directory.join(manifest.get_shard_file(&manifest.training[0]).name)).unwrap();
    let flagged = Vec::from_iter(shard[SHARD_HEADER_BYTES..].as_chunks().0.iter().map(|it| u32::from_le_bytes(*it)));
    let (mut replies, mut context) = (Vec::new(), Vec::new());
    for part in flagged.chunk_by(|left, right| (left ^ right) & CONTEXT_FLAG == 0) {
        if part[0] & CONTEXT_FLAG == 0 {
            replies.push([context.clone(), part.to_vec()]);
        }
        for token in part {
            context.truncate(if token & START_FLAG == 0 { usize::MAX } else { 0 });
            context.push(token & !(CONTEXT_FLAG | START_FLAG));
        }
    }
    (Dataset::open(&output_directory).unwrap().get_tokenizer(), replies)
}

/// Returns the index of the first of `tokens` that `grammar` forbids before the answer ends.
fn find_masked_token(grammar: &Grammar, tokens: &[u32], stop_tokens: &[u32]) -> Option<usize> {
    let length = tokens.iter().position(|token| stop_tokens.contains(token)).map_or(tokens.len(), |index| index + 1);
    (0..length).find(|index| {
        let (mask, token) = (grammar.compute_mask(0, &tokens[..*index], &[], &|| false).unwrap(), tokens[*index]);
        mask.is_none_or(|mask| mask.bytes[token as usize / 8] & 1 << (token % 8) == 0)
    })
}

/// Returns the text, and each call's name and parsed arguments.
fn summarize_message(message: &Value) -> (String, Vec<[Value; 2]>) {
    let summarize_call = |call: &Value| {
        let arguments = &call["function"]["arguments"];
        let arguments = arguments.as_str().map_or(arguments.clone(), |text| serde_json::from_str(text).unwrap());
        [call["function"]["name"].clone(), arguments]
    };
    let text = message["content"].as_str().unwrap_or_default().replace(REASONING_TAG, "").replace("</think>", "");
    (text.trim().to_owned(), message["tool_calls"].as_array().into_iter().flatten().map(summarize_call).collect())
}

async fn check_conversation(seed: u64) {
    let (rng, directory) = (&mut StdRng::seed_from_u64(seed), tempfile::tempdir().unwrap());
    let has_system_role = write_tokenizer(directory.path(), rng) && rng.random_bool(0.5);
    let mut messages = create_messages(has_system_role, rng);
    let record = json!({"messages": messages, "tools": create_tools()});
    let (tokenizer, replies) = prepare_replies(directory.path(), &record, rng.random_bool(0.1));
    let reply_indices = Vec::from_iter((0..messages.len()).filter(|index| messages[*index]["role"] == "assistant"));
    assert_eq!(replies.len(), reply_indices.len(), "seed={seed}");
    let prefix_tokens = tokenizer.encode(REPLY_PREFIX).unwrap();
    for (index, [mut prompt, mut targets]) in reply_indices.into_iter().zip(replies) {
        let requires_call = messages[index]["content"].is_null() && rng.random_bool(0.5);
        for prefix in [&prefix_tokens[..], &[u32::from(b' ')]] {
            if requires_call && targets.starts_with(prefix) {
                prompt.extend(targets.drain(..prefix.len()));
            }
        }
        let has_content = !messages[index]["content"].is_null() || targets.starts_with(&prefix_tokens);
        let description = format!("seed={seed}, index={index}, targets={:?}", tokenizer.decode(&targets).unwrap());
        // The model continues with text that was never taught.
        let script = targets.iter().copied().chain([u32::from(b'?'); 4]);
        let script = script.map(|token| Ok(GeneratedToken { token, ..Default::default() })).collect();
        let backend = ScriptedBackend {
            script,
            tokenizer: Some(tokenizer.clone()),
            context_length: Some(8192),
            ..Default::default()
        };
        let server = Server::start_gateway(backend, GatewayConfig::default()).await;
        let tool_choice = if requires_call { "required" } else { "auto" };
        let body = json!({"messages": messages[..index], "tools": record["tools"], "tool_choice": tool_choice});
        let response = server.post_json("/v1/chat/completions", body).await;
        assert_eq!(response.status, 200, "{description}: {}", response.body);
        server.shutdown.notify_one();

        let request = server.backend.requests.lock().unwrap().remove(0);
        assert_eq!(tokenizer.decode(&prompt).unwrap(), tokenizer.decode(&request.prompt).unwrap(), "{description}");
        assert_eq!(prompt, request.prompt, "{description}");
        assert_eq!(find_masked_token(&request.grammar.unwrap(), &targets, &request.stop_tokens), None, "{description}");
        let choice = response.parse_json()["choices"][0].take();
        let expected = summarize_message(&messages[index]);
        assert_eq!(summarize_message(&choice["message"]), expected, "{description}");
        assert_eq!(choice["finish_reason"], if expected.1.is_empty() { "stop" } else { "tool_calls" }, "{description}");
        assert_eq!(choice["message"]["content"].is_null(), !has_content, "{description}");
        // A client sends back the calls that the API has returned.
        for (call_index, call) in choice["message"]["tool_calls"].as_array().into_iter().flatten().enumerate() {
            messages[index]["tool_calls"][call_index]["function"] = call["function"].clone();
        }
    }
}

async fn every_taught_reply_is_returned_by_the_api() {
    for seed in 0..SEED_COUNT {
        check_conversation(seed).await;
    }
}

/// Returns the decoded prompt of a chat under `template`, or the parameter that the API refuses.
async fn request_prompt(template: &str, mut body: Value) -> Result<String, String> {
    let tokenizer = Arc::new(Tokenizer::for_bytes().with_chat_template(template));
    let backend = ScriptedBackend::from_text("a");
    let backend = ScriptedBackend { tokenizer: Some(tokenizer.clone()), context_length: Some(8192), ..backend };
    let server = Server::start_gateway(backend, GatewayConfig::default()).await;
    body["max_tokens"] = 1.into();
    let response = server.post_json("/v1/chat/completions", body).await;
    match server.backend.requests.lock().unwrap().first() {
        Some(request) => Ok(tokenizer.decode(&request.prompt).unwrap()),
        None => Err(response.parse_json()["error"]["param"].as_str().unwrap().to_owned()),
    }
}

async fn results_follow_the_order_of_their_calls() {
    let create_body = |result_ids: &[&str]| {
        let calls = ["a", "b"].map(|id| json!({"id": id, "function": {"name": id, "arguments": "{}"}}));
        let results =
            result_ids.iter().map(|id| json!({"role": "tool", "tool_call_id": id, "content": format!("={id}")}));
        json!({"messages": Vec::from_iter([json!({"role": "assistant", "tool_calls": calls})].into_iter().chain(results)), "tools": create_tools()})
    };
    for template in [NATIVE_TEMPLATE, GENERIC_TEMPLATE] {
        let expected = request_prompt(template, create_body(&["a", "b"])).await.unwrap();
        assert!(expected.find("=a").unwrap() < expected.find("=b").unwrap(), "{expected}");
        assert_eq!(request_prompt(template, create_body(&["b", "a"])).await, Ok(expected));
        for (result_ids, index) in [(&["b"][..], 1), (&["a", "c"], 2), (&["a", "b", "b"], 3)] {
            let result = request_prompt(template, create_body(result_ids)).await;
            assert_eq!(result, Err(format!("messages[{index}].tool_call_id")));
        }
    }
}

async fn what_the_template_skips_is_converted_or_refused() {
    let [system, user, tool] =
        ["system", "user", "tool"].map(|role| json!({"role": role, "content": format!("={role}")}));
    let result = request_prompt(FOREIGN_TEMPLATE, json!({"messages": [user, system]})).await;
    assert_eq!(result, Err("messages[1].content".into()));
    let prompt =
        request_prompt(FOREIGN_TEMPLATE, json!({"messages": [user, tool], "tools": create_tools()})).await.unwrap();
    assert!(prompt.contains("=tool") && prompt.contains("get_time"), "{prompt}");
    let template = NATIVE_TEMPLATE.replace("if tools", "if false");
    assert_eq!(
        request_prompt(&template, json!({"messages": [user], "tools": create_tools()})).await,
        Err("tools".into())
    );
}

async fn blank_line_after_a_required_call_ends_the_answer() {
    let backend = ScriptedBackend { context_length: Some(8192), ..ScriptedBackend::from_text("a") };
    let server = Server::start_gateway(backend, GatewayConfig::default()).await;
    let body =
        json!({"messages": [{"role": "user", "content": "Go."}], "tools": create_tools(), "tool_choice": "required"});
    server.post_json("/v1/chat/completions", body).await;
    let grammar = server.backend.requests.lock().unwrap().remove(0).grammar.unwrap();
    let tokens = Vec::from_iter(format!("{}\n\n", format_call("get_time", "{}")).bytes().map(u32::from));
    assert!(grammar.compute_mask(0, &tokens, &[], &|| false).unwrap().is_none());
}

async fn prompt_has_the_reply_prefix_only_if_the_grammar_would_mask_it() {
    for (prefix, parameters, expected_end) in [
        ("<a/>", json!({}), "assistant\n"),
        ("<a/>", json!({"tools": create_tools()}), "assistant\n"),
        ("<a/>", json!({"tools": create_tools(), "tool_choice": "required"}), "assistant\n<a/>"),
        ("<a/>", json!({"response_format": {"type": "json_object"}}), "assistant\n<a/>"),
        ("<a/>", json!({"tools": create_tools(), "response_format": {"type": "json_object"}}), "assistant\n<a/>"),
        (" ", json!({"response_format": {"type": "json_object"}}), "assistant\n "),
    ] {
        let mut body = parameters.clone();
        body["messages"] = json!([{"role": "user", "content": "Go."}]);
        let prompt = request_prompt(&GENERIC_TEMPLATE.replace("PREFIX", prefix), body).await.unwrap();
        assert!(prompt.ends_with(expected_end), "{parameters}: {prompt}");
    }
}

async fn parsed_answer_can_be_sent_back() {
    let create_body = |parsed| json!({"messages": [{"role": "assistant", "content": "{\"a\": 1}", "parsed": parsed}]});
    let expected = request_prompt(GENERIC_TEMPLATE, create_body(Value::Null)).await.unwrap();
    assert_eq!(request_prompt(GENERIC_TEMPLATE, create_body(json!({"a": 1}))).await, Ok(expected));
}

fn main() -> std::io::Result<()> {
    let filter = std::env::args().nth(1).filter(|argument| !argument.starts_with('-')).unwrap_or_default();
    if filter == GRAMMAR_WORKER_COMMAND {
        return run_grammar_worker();
    }
    let tests = [
        ("results_follow_the_order_of_their_calls", results_follow_the_order_of_their_calls().boxed_local()),
        (
            "what_the_template_skips_is_converted_or_refused",
            what_the_template_skips_is_converted_or_refused().boxed_local(),
        ),
        (
            "blank_line_after_a_required_call_ends_the_answer",
            blank_line_after_a_required_call_ends_the_answer().boxed_local(),
        ),
        (
            "prompt_has_the_reply_prefix_only_if_the_grammar_would_mask_it",
            prompt_has_the_reply_prefix_only_if_the_grammar_would_mask_it().boxed_local(),
        ),
        ("parsed_answer_can_be_sent_back", parsed_answer_can_be_sent_back().boxed_local()),
        ("every_taught_reply_is_returned_by_the_api", every_taught_reply_is_returned_by_the_api().boxed_local()),
    ];
    for (name, test) in tests.into_iter().filter(|(name, _)| name.contains(&filter)) {
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(test);
        println!("test {name} ... ok");
    }
    Ok(())
}
