//! `model.document_separator = "auto"`, which takes the token from the dataset's tokenizer.

use serde_json::{Value, json};

use crate::harness::Workspace;

const BOS_TOKEN: u32 = 26;
const EOS_TOKEN: u32 = 27;
const MISSING_SEPARATOR_ERROR: &str = "the tokenizer has no token that occurs only between documents";

/// Writes short documents, and a tokenizer of letters that puts `<s>` before each text if `adds_bos_token`.
pub fn write_documents(workspace: &Workspace, adds_bos_token: bool) {
    let names = ('a'..='z').map(String::from).chain(["<s>".into(), "</s>".into()]);
    let vocabulary = serde_json::Map::from_iter(names.zip((0..).map(Value::from)));
    let added_tokens = [("<s>", BOS_TOKEN), ("</s>", EOS_TOKEN)].map(|(content, id)| {
        json!({"id": id, "content": content, "special": true, "single_word": false, "lstrip": false, "rstrip": false,
               "normalized": false})
    });
    let [first, second] = ["A", "B"].map(|id| json!({"Sequence": {"id": id, "type_id": 0}}));
    let template = json!([{"SpecialToken": {"id": "<s>", "type_id": 0}}, first]);
    let post_processor = json!({"type": "TemplateProcessing", "single": template, "pair": [first, second],
        "special_tokens": {"<s>": {"id": "<s>", "ids": [BOS_TOKEN], "tokens": ["<s>"]}}});
    let tokenizer = json!({"version": "1.0", "model": {"type": "BPE", "vocab": vocabulary, "merges": []},
        "added_tokens": added_tokens, "post_processor": adds_bos_token.then_some(post_processor)});
    workspace.write_file("tokenizer.json", &tokenizer.to_string());
    workspace.write_file("tokenizer_config.json", &json!({"eos_token": "</s>"}).to_string());
    let lines = (0..20_000).map(|index| format!("{}\n", json!({"text": "bcdefghij"[index % 7..]})));
    workspace.write_file("documents.jsonl", &String::from_iter(lines));
}

/// Returns an `init` command without `--dataset` and `--output`.
fn create_init_command(workspace: &Workspace) -> String {
    let options = (1..=3).map(|index| {
        let key = workspace.run_successfully(&format!("keygen --output {index}.key"));
        format!(" --founder {key} --voter {}@127.0.0.1:{index}", key.trim())
    });
    format!("init --config config.toml{}", String::from_iter(options))
}

fn write_separator_config(workspace: &Workspace, original_config: &str, separator: &str) {
    let settings = format!("[model]\ndocument_separator = {separator}");
    workspace.write_file("config.toml", &original_config.replace("[model]", &settings));
}

#[test]
fn shipped_configurations_take_the_separator_from_the_tokenizer() {
    let workspace = Workspace::new();
    let command = create_init_command(&workspace);
    write_documents(&workspace, false);
    workspace.run_successfully("prepare --corpus documents.jsonl --tokenizer tokenizer.json --output dataset");
    workspace.run_successfully("prepare --corpus documents.jsonl --output bytes");
    for (name, config) in [
        ("1b.json", include_str!("../../../../configs/dorado-1b.toml")),
        ("3b.json", include_str!("../../../../configs/dorado-3b.toml")),
        ("8b.json", include_str!("../../../../configs/dorado-8b.toml")),
    ] {
        workspace.write_file("config.toml", config);
        workspace.assert_failure(&format!("{command} --dataset bytes --output {name}"), MISSING_SEPARATOR_ERROR);
        workspace.run_successfully(&format!("{command} --dataset dataset --output {name}"));
        assert_eq!(workspace.read_json(name)["config"]["model"]["document_separator"], EOS_TOKEN, "{name}");
    }
}

#[test]
fn the_separator_does_not_split_conversations() {
    let workspace = Workspace::new();
    let command = create_init_command(&workspace);
    workspace.write_file("chat.jinja", "{% for message in messages %}{{ message.content }}</s>{% endfor %}");
    let record = json!({"messages": [{"role": "user", "content": "a"}, {"role": "assistant", "content": "gh"}]});
    workspace.write_file("chat.jsonl", &format!("{record}\n").repeat(2000));
    for (name, adds_bos_token) in [("with-bos", true), ("without-bos", false)] {
        write_documents(&workspace, adds_bos_token);
        let options = "--corpus chat.jsonl --tokenizer tokenizer.json --chat-template chat.jinja";
        workspace.run_successfully(&format!("prepare {options} --output {name}"));
    }
    let has_warning = |output_name| {
        let output = workspace.run_command(&format!("{command} --dataset with-bos --output {output_name}"));
        assert!(output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains("between messages")
    };
    workspace.write_file("config.toml", "model.document_separator = 'auto'");
    workspace.assert_failure(&format!("{command} --dataset without-bos --output auto.json"), MISSING_SEPARATOR_ERROR);
    assert!(!has_warning("auto.json"));
    assert_eq!(workspace.read_json("auto.json")["config"]["model"]["document_separator"], BOS_TOKEN);
    workspace.write_file("config.toml", &format!("model.document_separator = {EOS_TOKEN}"));
    assert!(has_warning("explicit.json"));
}

#[test]
fn reference_and_local_train_with_the_separator_of_the_tokenizer() {
    let workspace = Workspace::new();
    write_documents(&workspace, false);
    let config = std::fs::read_to_string(workspace.get_path("config.toml")).unwrap();
    let options = "--steps 3 --seed 1 --corpus documents.jsonl --tokenizer tokenizer.json";
    let [other_loss, expected_loss, auto_loss] = ["0", &EOS_TOKEN.to_string(), "'auto'"].map(|separator| {
        write_separator_config(&workspace, &config, separator);
        workspace.run_successfully(&format!("reference --config config.toml {options} --report reference.json"));
        workspace.read_json("reference.json")["validation_loss"].as_f64().unwrap()
    });
    assert!(auto_loss == expected_loss && auto_loss != other_loss, "{auto_loss}, {expected_loss}, {other_loss}");
    // The second command resumes the run, which compares the file with the genesis.
    for _ in 0..2 {
        workspace.spawn_local(options).wait_for_success();
        assert_eq!(workspace.read_json("cluster/genesis.json")["config"]["model"]["document_separator"], EOS_TOKEN);
    }
}
