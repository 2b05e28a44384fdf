//! `messages` records, of which only the assistant's replies are targets.

mod common;

use std::collections::BTreeSet;

use common::Fixture;
use serde_json::{Value, json};
use shapeshift_data::{ChatMessage, Dataset, PrepareOptions, Sequences, Tokenizer, format_call};
use shapeshift_kernels::IGNORED_TARGET;

const SIMPLE_TEMPLATE: &str = "{% for message in messages %}{{ message.role[0] }}:{{ message.content }};{% endfor %}\
    {% if add_generation_prompt %}a:{% endif %}";

fn create_record(turns: &[(&str, &str)]) -> Value {
    json!({"messages": Vec::from_iter(turns.iter().map(|(role, content)| json!({"role": role, "content": content})))})
}

fn prepare_records(fixture: &Fixture, records: &[Value], options: PrepareOptions) -> Dataset {
    let corpus =
        vec![fixture.write_file("chat", String::from_iter(records.iter().map(|record| format!("{record}\n"))))];
    fixture.open_prepared(&PrepareOptions { validation_corpus: corpus.clone(), corpus, ..options }).unwrap()
}

/// Writes a tokenizer whose tokens are ASCII codes, and `:!` as U+0080. Returns the options that select it.
fn write_tokenizer(fixture: &Fixture, template: &str) -> PrepareOptions {
    let names = (0..128_u8).map(|byte| char::from(byte).to_string()).chain([":!".to_owned()]);
    let vocabulary: Value = names.zip(0..).collect();
    let tokenizer = json!({"version": "1.0", "model": {"type": "BPE", "vocab": vocabulary, "merges": [": !"]}});
    fixture.write_file("model/tokenizer.json", tokenizer.to_string());
    fixture.write_file("model/tokenizer_config.json", json!({"chat_template": template}).to_string());
    PrepareOptions { tokenizer: Some(fixture.get_path("model")), ..PrepareOptions::default() }
}

/// Returns the inputs and the targets of the conversation in `line`.
fn encode_line(template: &str, line: impl ToString) -> Result<[String; 2], String> {
    let fixture = Fixture::new();
    let (options, path) = (write_tokenizer(&fixture, template), fixture.write_file("chat.jsonl", line.to_string()));
    let token_count = fixture.read_tokens(&path, options).map_err(|error| error.to_string())?.len();
    let dataset = Dataset::open(&fixture.get_path("dataset")).unwrap();
    let Sequences { inputs, targets } = dataset.read_validation_sequences(1, token_count).unwrap();
    Ok([format_tokens(&inputs), format_tokens(&targets)])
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
    let template = "{% for message in messages %}{{ message.role[0] }}:\
        {{ message.content if loop.last else message.content.split('|')[-1] }};{% endfor %}\
        {% if add_generation_prompt %}a:{% endif %}";
    let record = create_record(&[("user", "1"), ("assistant", "x|2"), ("user", "3"), ("assistant", "y|4")]);
    let options = write_tokenizer(&fixture, template);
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
        (
            json!({"messages": [{"role": "assistant", "content": "", "function_call": {"name": "f"}}]}),
            "function_call is not",
        ),
        (
            json!({"messages": [{"role": "assistant", "content": "a", "reasoning_content": "b"}]}),
            "reasoning_content is not",
        ),
        (json!({"messages": first_record["messages"], "tools": [{"type": "function"}]}), "tools[0] is invalid"),
        (json!({"text": "a document"}), "both text and messages"),
    ] {
        let fixture = Fixture::new();
        let path = fixture.write_file("chat.jsonl", format!("{first_record}\n{record}\n"));
        let error = fixture.read_tokens(&path, PrepareOptions::default()).unwrap_err().to_string();
        assert!(error.contains("chat.jsonl:2: ") && error.contains(expected_error), "{error}");
    }
}

#[test]
fn reply_follows_the_prompt_of_the_api() {
    let template = "{% for message in messages[1:] %}{% if message.role == 'user' %}\
        [{{ messages[0].content if loop.last }}{{ message.content }}]{% else %}{{ message.content }};{% endif %}{% endfor %}";
    let record =
        create_record(&[("system", "s"), ("user", "1"), ("assistant", "2"), ("user", "3"), ("assistant", "4")]);
    assert_eq!(encode_line(template, record).unwrap(), ["[s1]2;[1]2;[s3]4;", "___2;_________4;_"]);
    let record = create_record(&[("user", "1"), ("assistant", "!:!")]);
    assert_eq!(encode_line(SIMPLE_TEMPLATE, record).unwrap(), ["u:1;a:!\u{80};", "_____!\u{80};_"]);
}

#[test]
fn template_whose_reply_does_not_continue_the_generation_prompt_is_refused() {
    let record = create_record(&[("user", "1"), ("assistant", "2")]);
    let error = encode_line(&SIMPLE_TEMPLATE.replace("%}a:", "%}a:<think>"), record).unwrap_err();
    assert!(error.contains("messages[1] does not continue its prompt, which ends with \";a:<think>\""), "{error}");
}

#[test]
fn reply_that_opens_the_block_of_the_generation_prompt_is_accepted() {
    let record = create_record(&[("user", "1"), ("assistant", "<think></think>2")]);
    let encoded = encode_line(&SIMPLE_TEMPLATE.replace("%}a:", "%}a:<think>"), record).unwrap();
    assert_eq!(encoded, ["u:1;a:<think></think>2;", "____________</think>2;_"]);
}

#[test]
fn tool_calls_keep_their_key_order_and_digits_or_are_refused() {
    let function = r#"{"arguments": {"path": 12345678901234567890123, "content": [0.1]}, "name": "f"}"#;
    let line = format!(
        r#"{{"messages": [{{"role": "user", "content": "1"}}, {{"role": "assistant", "tool_calls": [{{"function": {function}}}]}}]}}"#
    );
    let call = "<tool_call>\n{\"name\": \"f\", \"arguments\": {\"path\": 12345678901234567890123, \"content\": [0.1]}}\n</tool_call>";
    assert_eq!(encode_line(SIMPLE_TEMPLATE, &line).unwrap()[0], format!("u:1;a:{call};"));

    // A call that is no target reaches the template, as in a chat without tools.
    let template =
        SIMPLE_TEMPLATE.replace(";", "{% for call in message.tool_calls %}{{ call.function | tojson }}{% endfor %};");
    let line = line.replace("}]}]}", r#"}], "weight": 0}, {"role": "assistant", "content": "2"}]}"#);
    assert_eq!(encode_line(&template, &line).unwrap()[0], format!("u:1;a:{function};a:2;"));
    let error = encode_line(SIMPLE_TEMPLATE, &line).unwrap_err();
    assert!(error.contains("chat.jsonl:1: messages[1]: tool_calls would be ignored"), "{error}");
}

#[test]
fn holdout_takes_whole_conversations() {
    // A conversation has 1,027 tokens, so 252 fill the training part of a period.
    for (record_count, expected_count) in [(2, 1), (25, 2), (252, 25), (253, 1), (600, 8)] {
        let fixture = Fixture::new();
        let record = create_record(&[("user", &"q".repeat(900)), ("assistant", &"a".repeat(103))]);
        let corpus = vec![fixture.write_file("chat.jsonl", format!("{record}\n").repeat(record_count))];
        let dataset = fixture.open_prepared(&PrepareOptions { corpus, ..Default::default() }).unwrap();
        let manifest = dataset.get_manifest().unwrap();
        assert_eq!(manifest.get_validation_token_count(), expected_count * 1027, "record_count={record_count}");
        assert_eq!(manifest.get_training_token_count(), (record_count as u64 - expected_count) * 1027);
        // The first window lies within a prompt.
        assert!(dataset.read_validation_sequences(1, 64).unwrap().has_targets());
    }
}

#[test]
fn spliced_holdout_gives_no_target_after_another_prompt() {
    for record_count in [25, 700] {
        let fixture = Fixture::new();
        let letters = ('A'..='Z').cycle().take(record_count).map(String::from);
        let records = letters.map(|letter| create_record(&[("user", &letter), ("assistant", &letter.repeat(1000))]));
        let options = write_tokenizer(&fixture, SIMPLE_TEMPLATE);
        let mut manifest = prepare_records(&fixture, &Vec::from_iter(records), options).get_manifest().unwrap().clone();

        // Divides the tokens as release 0.3.0 does.
        manifest.format_version = 2;
        let (directory, shard) = (fixture.get_path("dataset"), manifest.training[0].clone());
        let contents = std::fs::read(directory.join(manifest.get_shard_file(&shard).name)).unwrap();
        let (header, tokens) = contents.split_at(12);
        let is_held_out = |index| match shard.token_count {
            count @ ..262_144 => index >= count - count / 10,
            _ => index / 4096 % 64 == 63,
        };
        [manifest.training, manifest.validation] = [false, true].map(|is_validation| {
            let selected = tokens.chunks(4).zip(0..).filter(|(_, index)| is_held_out(*index) == is_validation);
            let selected = Vec::from_iter(selected.map(|(token, _)| token));
            let (contents, mut shard) = ([header, &selected.concat()].concat(), shard.clone());
            (shard.hash, shard.token_count) = (blake3::hash(&contents).into(), selected.len() as u64);
            std::fs::write(directory.join(manifest.get_shard_file(&shard).name), contents).unwrap();
            vec![shard]
        });
        manifest.write(&directory).unwrap();

        let count_spliced_targets =
            |dataset: &Dataset| {
                [dataset.read_training_sequences(&[1; 32], 0..1000, 1500), dataset.read_validation_sequences(1, 5000)]
                    .map(|sequences| {
                        let Sequences { inputs, targets } = sequences.unwrap();
                        let pairs =
                            Vec::from_iter(inputs.into_iter().zip(targets).filter(|(input, target)| {
                                [input, target].iter().all(|token| (65..91).contains(*token))
                            }));
                        assert!(pairs.len() > 1000, "record_count={record_count}");
                        pairs.iter().filter(|(input, target)| input != target).count()
                    })
            };
        let dataset = Dataset::open(&directory).unwrap();
        assert_eq!(count_spliced_targets(&dataset), [0, 0]);
        // The validation split starts within a reply.
        assert_eq!(dataset.read_validation_sequences(usize::MAX >> 32, 16).unwrap().targets[0], IGNORED_TARGET);

        // Version 3 has no splices, so its reader excludes none. With `record_count=25` the holdout is a suffix.
        manifest.format_version = 3;
        manifest.write(&directory).unwrap();
        let control_counts = count_spliced_targets(&Dataset::open(&directory).unwrap());
        assert_eq!(control_counts.contains(&0), record_count == 25, "control_counts={control_counts:?}");
    }
}

#[test]
fn no_target_repeats_within_a_pass() {
    [2, 3].into_iter().for_each(check_unique_targets);
}

fn check_unique_targets(format_version: u32) {
    const SEQUENCE_LENGTH: usize = 16;
    let fixture = Fixture::new();
    // Each character of a reply is a token of its own, which occurs once in the corpus.
    let mut characters = '\u{100}'..;
    let replies =
        [3, 9, 1, 14, 40, 2, 20, 5, 70, 11, 7, 13].map(|length| String::from_iter(characters.by_ref().take(length)));
    let vocabulary: Value = ('\0'..'\u{200}').map(|character| (character.to_string(), u32::from(character))).collect();
    let options = write_tokenizer(&fixture, SIMPLE_TEMPLATE);
    let tokenizer = json!({"version": "1.0", "model": {"type": "BPE", "vocab": vocabulary, "merges": []}});
    fixture.write_file("model/tokenizer.json", tokenizer.to_string());
    let records = replies.each_ref().map(|reply| create_record(&[("user", "q"), ("assistant", reply)]));
    let mut manifest = prepare_records(&fixture, &records, options).get_manifest().unwrap().clone();
    manifest.format_version = format_version;
    manifest.write(&fixture.get_path("dataset")).unwrap();
    let dataset = Dataset::open(&fixture.get_path("dataset")).unwrap();
    let pass_length = (dataset.get_manifest().unwrap().get_training_token_count() - 1) / SEQUENCE_LENGTH as u64;
    let read_pass = |index| {
        dataset.read_training_sequences(&[1; 32], index * pass_length..(index + 1) * pass_length, SEQUENCE_LENGTH)
    };
    let mut all_targets = BTreeSet::new();
    for sequences in (0..100).map(read_pass).chain([dataset.read_validation_sequences(100, SEQUENCE_LENGTH)]) {
        let targets =
            Vec::from_iter(sequences.unwrap().targets.into_iter().filter(|token| (0x100..0x200).contains(token)));
        assert_eq!(BTreeSet::from_iter(&targets).len(), targets.len());
        all_targets.extend(targets);
    }
    assert_eq!(all_targets.len(), replies.concat().chars().count());
}

#[test]
fn call_that_the_api_cannot_return_is_refused() {
    let parameters = json!({"type": "object", "properties": {"a": {"type": "integer"}}, "required": ["a"]});
    let tools = json!([{"type": "function", "function": {"name": "f", "parameters": parameters}}]);
    for (name, arguments, tools, expected_error) in [
        ("f", "[1]", &Value::Null, "the arguments of f are [1], expected a JSON object"),
        ("f g", "{}", &Value::Null, "the name \"f g\" must have"),
        ("g", "{}", &tools, "tools has no function g"),
        ("f", "{}", &tools, "the arguments {} do not match the parameters of f"),
        ("f", r#"{"a":"1"}"#, &tools, "do not match the parameters of f"),
    ] {
        let reply = json!({"role": "assistant", "tool_calls": [{"function": {"name": name, "arguments": arguments}}]});
        let record = json!({"messages": [{"role": "user", "content": "1"}, reply], "tools": tools});
        let error = encode_line(SIMPLE_TEMPLATE, record).unwrap_err();
        assert!(error.contains("messages[1]: tool_calls[0]: ") && error.contains(expected_error), "{error}");
    }
}

#[test]
fn valid_call_is_taught_as_the_grammar_allows_it() {
    let create_member = |kind: Value, keys: [&str; 3]| {
        let properties = keys.map(|key| (key, if key == "kind" { kind.clone() } else { json!({"type": "integer"}) }));
        json!({"type": "object", "properties": Value::from_iter(properties), "required": keys})
    };
    let create_union = |keyword: &str, kinds: [Value; 2]| {
        let members = kinds.into_iter().zip([["kind", "a", "b"], ["b", "a", "kind"]]);
        json!({keyword: Vec::from_iter(members.map(|(kind, keys)| create_member(kind, keys)))})
    };
    let literals = [json!({"const": "x"}), json!({"const": "y"})];
    let patterns = ["^x$", "^y$"].map(|pattern| json!({"type": "string", "pattern": pattern}));
    let [first, second] = ["a", "b"].map(|key| json!({"type": "object", "properties": {key: {}}}));
    let (member, ordered_member) = (r#"{"a":1,"kind":"y","b":2}"#, r#"{"b": 2, "a": 1, "kind": "y"}"#);
    for (schema, value, expected) in [
        (create_union("anyOf", literals.clone()), member, ordered_member),
        (create_union("oneOf", literals.clone()), member, ordered_member),
        (create_union("anyOf", patterns), member, ordered_member),
        (json!({"$ref": "#/$defs/union"}), member, ordered_member),
        (json!({"$ref": "#/$defs/union"}), r#"{"a":1,"kind":"x","b":2}"#, r#"{"kind": "x", "a": 1, "b": 2}"#),
        (json!({"allOf": [first], "properties": second["properties"]}), r#"{"b":2,"a":1}"#, r#"{"a": 1, "b": 2}"#),
        (json!({"properties": second["properties"], "allOf": [first]}), r#"{"a":1,"b":2}"#, r#"{"b": 2, "a": 1}"#),
        (json!({"type": "object", "required": ["a", "b"]}), r#"{"c":3,"b":2,"a":1}"#, r#"{"a": 1, "b": 2, "c": 3}"#),
        (json!({"enum": [1, {"b": 2, "a": 1}]}), r#"{"a":1,"b":2}"#, r#"{"b": 2, "a": 1}"#),
        (json!({"patternProperties": {"^k": second}}), r#"{"k":{"a":1,"b":2}}"#, r#"{"k": {"b": 2, "a": 1}}"#),
        (json!({"type": "number", "minimum": 0}), "0.00001", "0.00001"),
        (json!({"type": "number", "minimum": 0}), "1e16", "10000000000000000"),
        (json!({"type": "integer", "minimum": 0}), "-0.0", "0"),
        (json!({"type": "number"}), "0.00001", "1e-05"),
        (json!({"type": "integer"}), "5.0", "5"),
        (json!({"type": "string"}), r#""\u007f""#, r#""\u007f""#),
    ] {
        let definitions = json!({"union": create_union("oneOf", literals.clone())});
        let parameters = json!({"type": "object", "properties": {"v/ %41#": schema}, "$defs": definitions});
        let tools = json!([{"type": "function", "function": {"name": "f", "parameters": parameters}}]);
        let call = json!({"function": {"name": "f", "arguments": format!(r#"{{"v/ %41#":{value}}}"#)}});
        let messages = json!([{"role": "user", "content": "1"}, {"role": "assistant", "tool_calls": [call]}]);
        let result = encode_line(SIMPLE_TEMPLATE, json!({"messages": messages, "tools": tools}));
        let expected_call = format_call("f", &format!(r#"{{"v/ %41#": {expected}}}"#));
        assert!(result.as_ref().is_ok_and(|it| it[1].contains(&expected_call)), "{schema}, {value}: {result:?}");
    }
}

#[test]
fn every_conversation_is_one_document_with_unchanged_targets() {
    let fixture = Fixture::new();
    let records = (1..40).map(|length| create_record(&[("user", "1"), ("assistant", &"2".repeat(length % 13))]));
    let mut dataset = prepare_records(&fixture, &Vec::from_iter(records), write_tokenizer(&fixture, SIMPLE_TEMPLATE));
    for (separator, sequence_length) in [(b'|', 7), (b'|', 32), (b'|', 61), (b'u', 32)] {
        let [unmasked, masked] = [None, Some(separator.into())].map(|token| {
            dataset.set_document_separator(token);
            dataset.read_training_sequences(&[1; 32], 0..100, sequence_length).unwrap()
        });
        assert_eq!(masked.targets, unmasked.targets);
        for (inputs, original) in masked.inputs.chunks(sequence_length).zip(unmasked.inputs.chunks(sequence_length)) {
            // A conversation starts with `u`, which needs no second separator.
            let expected = format_tokens(original).replace(";u", if separator == b'u' { ";u" } else { "|u" });
            assert_eq!(format_tokens(inputs)[..sequence_length - 1], expected[..sequence_length - 1]);
        }
    }
}
