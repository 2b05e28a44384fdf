//! An open bug of published models, and a control without its trigger.

use serde_json::json;
use shapeshift_data::ChatMessage;

use super::*;

/// Publishes a model under the template `first`, and then continues the run with `later_template`.
async fn assert_published_prompt_is_unchanged(later_template: &str) {
    let inference = Inference::new(NodeHandle(mpsc::unbounded_channel().0));
    let publication = json!({"checkpoint": {"step": 1, "epoch": 1}, "context_length": 64});
    let publications = json!({"by_name": {"chat": publication}, "pending": {}, "checks_names": true});
    let publications: Publications = serde_json::from_value(publications).unwrap();
    let mut prompts = Vec::new();
    for template in ["first", later_template] {
        let mut config = RunConfig::default();
        config.serving.chat_template = Some(format!("{template}: {{{{ messages[0].content }}}}"));
        config.serving.validation_interval = Duration::ZERO;
        inference.clone().serve_run(config, Dataset::from_tokens(vec![0; 8], vec![0; 8]).into()).await;
        let model = inference.describe_model(&publications, Some("chat")).unwrap();
        assert!(model.is_published);
        prompts.push(model.tokenizer.encode_chat(&[ChatMessage::from_text("user", "hello")]).unwrap());
    }
    assert_eq!(prompts[0], prompts[1], "known issue: a published model uses the run's present chat template");
}

#[tokio::test]
async fn published_model_keeps_its_prompt_while_the_chat_template_is_unchanged() {
    assert_published_prompt_is_unchanged("first").await;
}

#[tokio::test]
#[should_panic(expected = "known issue: a published model uses the run's present chat template")]
async fn known_issue_published_model_keeps_its_chat_template() {
    assert_published_prompt_is_unchanged("second").await;
}
