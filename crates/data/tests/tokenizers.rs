//! Hugging Face tokenizers, chat templates and streaming decoding.

mod common;

use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use common::Fixture;
use serde_json::{Value, json};
use shapeshift_data::{
    ChatMessage, ChatPrompt, PrepareOptions, StreamDecoder, Tokenizer, prepare_dataset, prepare_dataset_with_progress,
};

const BOS_TOKEN: u32 = 256;
const EOS_TOKEN: u32 = 257;
const TEMPLATE: &str = "{{ bos_token }}{% for message in messages %}
    {% if message.role == 'system' %}{{ raise_exception('no system role') }}{% endif %}
{{ message['role'].upper() }}:{{ message.content.strip() }}{{ eos_token }}{% endfor %}
{% if add_generation_prompt %}ASSISTANT:{% endif %}";

/// Writes a tokenizer in Llama 2's style: a space marker, byte fallback and a beginning-of-sequence token.
fn write_tokenizer(fixture: &Fixture) -> PathBuf {
    let names =
        (0..=255).map(|byte| format!("<0x{byte:02X}>")).chain(["<s>", "</s>", "▁", "a", "▁a"].map(String::from));
    let vocabulary: Value = names.zip(0..).collect();
    let describe_special = |id, content| {
        json!({
            "id": id, "content": content, "special": true, "single_word": false, "lstrip": false, "rstrip": false, "normalized": false
        })
    };
    let pieces = json!([{"SpecialToken": {"id": "<s>", "type_id": 0}}, {"Sequence": {"id": "A", "type_id": 0}}]);
    let tokenizer = json!({
        "version": "1.0",
        "truncation": {"direction": "Right", "max_length": 4, "strategy": "LongestFirst", "stride": 0},
        "added_tokens": [describe_special(BOS_TOKEN, "<s>"), describe_special(EOS_TOKEN, "</s>")],
        "pre_tokenizer": {"type": "Metaspace", "replacement": "▁", "prepend_scheme": "first", "split": false},
        "post_processor": {"type": "TemplateProcessing", "single": pieces,
            "pair": [pieces[0], pieces[1], {"Sequence": {"id": "B", "type_id": 1}}],
            "special_tokens": {"<s>": {"id": "<s>", "ids": [BOS_TOKEN], "tokens": ["<s>"]}}},
        "decoder": {"type": "Sequence", "decoders": [
            {"type": "Replace", "pattern": {"String": "▁"}, "content": " "}, {"type": "ByteFallback"}, {"type": "Fuse"},
            {"type": "Strip", "content": " ", "start": 1, "stop": 0}]},
        "model": {"type": "BPE", "byte_fallback": true, "vocab": vocabulary, "merges": ["▁ a"]},
    });
    let config = json!({"bos_token": "<s>", "eos_token": {"content": "</s>"}, "chat_template": TEMPLATE});
    fixture.write_file("model/tokenizer.json", tokenizer.to_string());
    fixture.write_file("model/tokenizer_config.json", config.to_string());
    fixture.write_file("model/generation_config.json", r#"{"eos_token_id": [10, 257]}"#);
    fixture.get_path("model")
}

fn decode_stream(tokenizer: &Arc<Tokenizer>, prompt: &[u32], tokens: &[u32]) -> String {
    let mut decoder = StreamDecoder::new(Arc::clone(tokenizer), prompt);
    let text: String = tokens.iter().map(|&token| decoder.push_token(token).unwrap()).collect();
    text + &decoder.flush_text().unwrap()
}

#[test]
fn documents_are_delimited_by_special_tokens_and_never_truncated() {
    let fixture = Fixture::new();
    let options = PrepareOptions { tokenizer: Some(write_tokenizer(&fixture)), ..Default::default() };
    let corpus = fixture.write_file("corpus.jsonl", "{\"text\": \"a a a a a\"}\n{\"text\": \"\"}\n{\"text\": \"ab\"}");
    let expected = [BOS_TOKEN, 260, 260, 260, 260, 260, EOS_TOKEN, BOS_TOKEN, 260, 98, EOS_TOKEN];
    assert_eq!(fixture.read_tokens(&corpus, options.clone()).unwrap(), expected);

    std::fs::remove_dir_all(fixture.get_path("dataset")).unwrap();
    let long_document = fixture.write_file("corpus.txt", ["a"; 50_000].join(" "));
    let expected = [&[BOS_TOKEN][..], &[260; 50_000], &[10, EOS_TOKEN]].concat();
    assert!(fixture.read_tokens(&long_document, options).unwrap() == expected);
}

#[test]
fn replaced_invalid_utf8_is_reported() {
    let fixture = Fixture::new();
    let path = fixture.write_file("latin1.txt", b"caf\xe9 ".repeat(20));
    let options =
        PrepareOptions { corpus: vec![path.clone()], tokenizer: Some(write_tokenizer(&fixture)), ..Default::default() };
    let reported_path = Mutex::new(None);
    prepare_dataset_with_progress(&options, &fixture.get_path("dataset"), &|progress| {
        *reported_path.lock().unwrap() = progress.invalid_utf8_path.map(PathBuf::from);
    })
    .unwrap();
    assert_eq!(reported_path.into_inner().unwrap(), Some(path));
}

#[test]
fn dataset_carries_the_chat_template_and_stop_tokens() {
    let fixture = Fixture::new();
    let corpus = vec![fixture.write_file("corpus.txt", "a b ".repeat(20))];
    let options = PrepareOptions { corpus, tokenizer: Some(write_tokenizer(&fixture)), ..Default::default() };
    let tokenizer = fixture.open_prepared(&options).unwrap().get_tokenizer();
    assert_eq!((tokenizer.get_vocabulary_size(), tokenizer.get_stop_tokens()), (261, vec![10, EOS_TOKEN]));
    let tokens = tokenizer.encode_chat(&[ChatMessage::from_text("user", " hi ")]).unwrap();
    let bytes: Vec<u8> = tokens.iter().flat_map(|&token| tokenizer.get_token_bytes(token)).collect();
    assert_eq!(String::from_utf8(bytes).unwrap(), "<s>USER:hi</s>ASSISTANT:");
    let error = tokenizer.encode_chat(&[ChatMessage::from_text("system", "x")]).unwrap_err();
    assert!(error.to_string().contains("no system role"), "{error}");
}

#[test]
fn stream_keeps_leading_spaces_and_fallback_characters() {
    let fixture = Fixture::new();
    let tokenizer = Arc::new(Tokenizer::load(&write_tokenizer(&fixture)).unwrap());
    let text = "a a日本語🙂 é  a";
    let tokens = tokenizer.encode(text).unwrap();
    assert_eq!(decode_stream(&tokenizer, &[], &tokens), text);
    assert_eq!(decode_stream(&tokenizer, &tokens[..2], &tokens[2..]), text[1..]);
}

#[test]
fn stream_withholds_bounded_text_in_runs_of_replacement_characters() {
    let fixture = Fixture::new();
    for tokenizer in [Tokenizer::for_bytes(), Tokenizer::load(&write_tokenizer(&fixture)).unwrap()].map(Arc::new) {
        for bytes in ["\u{fffd}".repeat(100).into_bytes(), vec![0xff; 100], vec![0xe2; 100]] {
            let mut decoder = StreamDecoder::new(Arc::clone(&tokenizer), &[]);
            let text: String = bytes.iter().map(|&byte| decoder.push_token(byte.into()).unwrap()).collect();
            assert!(text.chars().count() > 90, "first_byte={}, text={text:?}", bytes[0]);
            assert_eq!(text + &decoder.flush_text().unwrap(), "\u{fffd}".repeat(100));
        }
    }
}

#[test]
fn stream_includes_special_tokens_only_on_request() {
    let fixture = Fixture::new();
    let tokenizer = Arc::new(Tokenizer::load(&write_tokenizer(&fixture)).unwrap());
    let tokens = [BOS_TOKEN, 260, EOS_TOKEN];
    assert_eq!(decode_stream(&tokenizer, &[], &tokens), "a");
    let special_texts = tokens.map(|token| tokenizer.get_special_token_text(token).unwrap());
    assert_eq!(special_texts, [Some("<s>".into()), None, Some("</s>".into())]);
    let mut decoder = StreamDecoder::with_special_tokens(tokenizer);
    assert_eq!(tokens.map(|token| decoder.push_token(token).unwrap()), ["<s>", " a", "</s>"]);
}

proptest::proptest! {
    #[test]
    fn run_of_incomplete_characters_equals_lossy_decoding(indices in proptest::collection::vec(0..4usize, 0..60)) {
        let bytes = Vec::from_iter(indices.into_iter().map(|index| [0xe2, 0xf0, 0xf0, 0x9f][index]));
        let tokens: Vec<u32> = bytes.iter().map(|&byte| byte.into()).collect();
        let streamed = decode_stream(&Arc::new(Tokenizer::for_bytes()), &[], &tokens);
        proptest::prop_assert_eq!(streamed, String::from_utf8_lossy(&bytes));
    }

    #[test]
    fn byte_stream_equals_lossy_decoding(text in ".{0,12}", noise: Vec<u8>, prompt in ".{0,3}") {
        let tokenizer = Arc::new(Tokenizer::for_bytes());
        let bytes = [text.as_bytes(), &noise, text.as_bytes()].concat();
        let tokens: Vec<u32> = bytes.iter().map(|&byte| byte.into()).collect();
        let streamed = decode_stream(&tokenizer, &tokenizer.encode(&prompt).unwrap(), &tokens);
        proptest::prop_assert_eq!(streamed, String::from_utf8_lossy(&bytes));
    }
}

#[test]
fn special_call_tag_is_text_and_keeps_its_encoding() {
    const TAG_TOKEN: u32 = 261;
    for split_special_tokens in [false, true] {
        let fixture = Fixture::new();
        let directory = write_tokenizer(&fixture);
        let settings = json!({"split_special_tokens": split_special_tokens, "added_tokens_decoder": {
            TAG_TOKEN.to_string(): {"content": "<tool_call>", "special": true, "normalized": false},
        }});
        fixture.write_file("model/tokenizer_config.json", settings.to_string());
        let tokenizer = Arc::new(Tokenizer::load(&directory).unwrap());
        assert_eq!(tokenizer.encode("<tool_call>").unwrap().contains(&TAG_TOKEN), !split_special_tokens);
        assert_eq!(decode_stream(&tokenizer, &[], &[BOS_TOKEN, TAG_TOKEN, u32::from(b'b')]), "<tool_call>b");
        assert_eq!(tokenizer.list_hidden_tokens(), [BOS_TOKEN]);
    }
}

#[test]
fn prompt_omits_a_space_that_is_part_of_the_first_forced_token() {
    let template = "{% for message in messages %}{{ message.role }}: {{ message.content }};{% endfor %}\
        {% if add_generation_prompt %}assistant:{% endif %}";
    let fixture = Fixture::new();
    let tokenizer = Tokenizer::load(&write_tokenizer(&fixture)).unwrap().with_chat_template(template);
    let prompt = ChatPrompt::new(&tokenizer, &[ChatMessage::from_text("user", "1")], None).ok().unwrap();
    for (forced_start, expected) in [("a", "user: 1;assistant:"), ("b", "user: 1;assistant: ")] {
        assert_eq!(tokenizer.decode(&prompt.encode_tokens(Some(forced_start)).unwrap()).unwrap(), expected);
    }
}

#[test]
fn dataset_of_byte_tokens_is_accepted_as_a_tokenizer() {
    let root = tempfile::tempdir().unwrap();
    let expected = prepare_dataset(&PrepareOptions::default(), &root.path().join("first")).unwrap();
    let options = PrepareOptions { tokenizer: Some(root.path().join("first")), ..PrepareOptions::default() };
    assert_eq!(prepare_dataset(&options, &root.path().join("second")).unwrap(), expected);
    let options = PrepareOptions { tokenizer: Some(root.path().to_owned()), ..options };
    assert!(prepare_dataset(&options, &root.path().join("third")).is_err());
}

#[test]
fn byte_level_token_outside_the_alphabet_is_refused_unless_it_is_added() {
    let fixture = Fixture::new();
    let byte_level = json!({"type": "ByteLevel", "add_prefix_space": false, "trim_offsets": true});
    for pre_tokenizer in [json!({"type": "Sequence", "pretokenizers": [byte_level]}), byte_level] {
        for (text, is_added, is_refused) in [("Ċ", false, false), ("\n", false, true), ("  ", true, false)] {
            let definition = json!({
                "added_tokens": Vec::from_iter(is_added.then(|| json!({"id": 1, "content": text}))),
                "pre_tokenizer": pre_tokenizer,
                "model": {"type": "BPE", "vocab": {"a": 0, text: 1}, "merges": []},
            });
            let result = Tokenizer::check_settings(&fixture.write_file("tokenizer.json", definition.to_string()));
            let names_token = result.err().map(|error| error.to_string().contains(&format!("token {text:?}")));
            assert_eq!(names_token, is_refused.then_some(true), "text={text:?}");
        }
    }
}

#[test]
fn byte_level_decoder_inside_a_sequence_gives_the_same_bytes() {
    let fixture = Fixture::new();
    let step = json!({"type": "ByteLevel", "add_prefix_space": false, "trim_offsets": false, "use_regex": false});
    let model = json!({"type": "BPE", "vocab": {"ä": 0, "¸": 1, "Ń": 2}, "merges": []});
    let definition = json!({"version": "1.0", "model": model, "decoder": {"type": "Sequence", "decoders": [step]}});
    let tokenizer = Arc::new(Tokenizer::load(&fixture.write_file("tokenizer.json", definition.to_string())).unwrap());
    assert_eq!([0, 1, 2].map(|token| tokenizer.get_token_bytes(token)).concat(), "中".as_bytes());
    assert_eq!(decode_stream(&tokenizer, &[], &[0, 1, 2]), "中");
}
