//! `messages` records, of which only the assistant's replies are targets.

mod common;

use common::Fixture;
use serde_json::{Value, json};
use shapeshift_data::{ChatMessage, Dataset, PrepareOptions, Sequences, Tokenizer};
use shapeshift_kernels::IGNORED_TARGET;

fn create_record(turns: &[(&str, &str)]) -> Value {
    json!({"messages": Vec::from_iter(turns.iter().map(|(role, content)| json!({"role": role, "content": content})))})
}

fn prepare_records(fixture: &Fixture, records: &[Value], options: PrepareOptions) -> Dataset {
    let corpus =
        vec![fixture.write_file("chat", String::from_iter(records.iter().map(|record| format!("{record}\n"))))];
    fixture.open_prepared(&PrepareOptions { validation_corpus: corpus.clone(), corpus, ..options }).unwrap()
}

/// Shows each byte token as its character, and an ignored one as `_`.
fn format_tokens(tokens: &[u32]) -> String {
    tokens.iter().map(|token| if *token == IGNORED_TARGET { '_' } else { char::from_u32(*token).unwrap() }).collect()
}

#[test]
fn targets_are_the_replies_and_their_stop_string() {
    let fixture = Fixture::new();
    let mut record = create_record(&[
        ("developer", "s"),
        ("user", "a"),
        ("assistant", "b"),
        ("user", "c"),
        ("assistant", "d"),
        ("user", "e"),
        ("assistant", "f"),
        ("user", "g"),
    ]);
    record["messages"][4]["weight"] = json!(0);
    let dataset =
        prepare_records(&fixture, &[create_record(&[("user", "no reply")]), record], PrepareOptions::default());
    let expected_inputs = "System: s\nUser: a\nAssistant: b\nUser: c\nAssistant: d\nUser: e\nAssistant: f\nUser:";
    let Sequences { inputs, targets } = dataset.read_validation_sequences(1, expected_inputs.len()).unwrap();
    assert_eq!(format_tokens(&inputs), expected_inputs);
    assert_eq!(format_tokens(&targets), format!("{} b\nUser:{} f\nUser:_", "_".repeat(27), "_".repeat(34)));
    let prompt = [ChatMessage::from_text("system", "s"), ChatMessage::from_text("user", "a")];
    assert_eq!(inputs[..28], Tokenizer::for_bytes().encode_chat(&prompt).unwrap());
}

#[test]
fn template_that_rewrites_earlier_replies_gives_each_reply_its_own_prompt() {
    let fixture = Fixture::new();
    let vocabulary: Value = (0..128_u8).map(|byte| (char::from(byte).to_string(), byte)).collect();
    let tokenizer = json!({"version": "1.0", "model": {"type": "BPE", "vocab": vocabulary, "merges": []}});
    let template = "{% for message in messages %}{{ message.role[0] }}:\
        {{ message.content if loop.last else message.content.split('|')[-1] }};{% endfor %}\
        {% if add_generation_prompt %}a:{% endif %}";
    fixture.write_file("model/tokenizer.json", tokenizer.to_string());
    fixture.write_file("model/tokenizer_config.json", json!({"chat_template": template}).to_string());
    let record = create_record(&[("user", "1"), ("assistant", "x|2"), ("user", "3"), ("assistant", "y|4")]);
    let options = PrepareOptions { tokenizer: Some(fixture.get_path("model")), ..PrepareOptions::default() };
    let sequences = prepare_records(&fixture, &[record], options).read_validation_sequences(1, 28).unwrap();
    assert_eq!(format_tokens(&sequences.inputs), "u:1;a:x|2;u:1;a:2;u:3;a:y|4;");
    assert_eq!(format_tokens(&sequences.targets), "_____x|2;______________y|4;_");
}

#[test]
fn sequences_start_with_a_conversation_and_a_pass_begins_every_one() {
    let fixture = Fixture::new();
    let records =
        Vec::from_iter((100..300).map(|index| create_record(&[("user", &index.to_string()), ("assistant", "ok")])));
    let dataset = prepare_records(&fixture, &records, PrepareOptions::default());
    // A conversation has 29 tokens.
    let sequences = dataset.read_training_sequences(&[1; 32], 0..99, 58).unwrap();
    assert!(sequences.inputs.chunks(58).all(|inputs| format_tokens(inputs).starts_with("User: ")));
    let text = format_tokens(&sequences.inputs);
    assert_eq!((100..300).filter(|index| text.contains(&format!("User: {index}\nAssistant: ok"))).count(), 198);
}

#[test]
fn malformed_conversations_are_refused_with_their_line() {
    let first_record = create_record(&[("user", "a"), ("assistant", "b")]);
    for (record, expected_error) in [
        (create_record(&[("user", "a"), ("gpt", "b")]), "messages[1]: role is \"gpt\""),
        (json!({"messages": [{"from": "human", "value": "a"}]}), "messages[0]: missing field `role`"),
        (json!({"messages": [{"role": "user", "text": "a"}]}), "content is missing"),
        (json!({"messages": [{"role": "user", "content": [{"type": "image_url"}]}]}), "list of text parts"),
        (json!({"messages": [{"role": "assistant", "content": "a", "weight": 0.5}]}), "weight is 0.5"),
        (create_record(&[("assistant", "a"); 1025]), "1025 messages"),
        (json!({"text": "a document"}), "both text and messages"),
    ] {
        let fixture = Fixture::new();
        let path = fixture.write_file("chat.jsonl", format!("{first_record}\n{record}\n"));
        let error = fixture.read_tokens(&path, PrepareOptions::default()).unwrap_err().to_string();
        assert!(error.contains("chat.jsonl:2: ") && error.contains(expected_error), "{error}");
    }
}
