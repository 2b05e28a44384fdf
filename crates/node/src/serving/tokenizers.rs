//! The tokenizers of the served models, which differ only in their chat templates.

use std::collections::BTreeMap;
use std::sync::Arc;

use shapeshift_data::{Dataset, Tokenizer};
use shapeshift_protocol::inference::ServingError;
use shapeshift_protocol::ledger::checkpoints::{ChatTemplate, Publications};
use shapeshift_protocol::version::Digest;

#[derive(Default)]
pub(crate) struct Tokenizers {
    /// The default model's tokenizer, and the `serving.chat_template` that it has.
    present: Option<(Arc<Tokenizer>, Option<String>)>,
    published: BTreeMap<ChatTemplate, Arc<Tokenizer>>,
}

impl Tokenizers {
    pub(super) fn set_present(&mut self, dataset: &Dataset, setting: Option<String>) {
        let tokenizer = dataset.get_tokenizer();
        let tokenizer = setting.as_ref().map_or(tokenizer.clone(), |text| tokenizer.with_chat_template(text).into());
        self.present = Some((tokenizer, setting));
    }

    /// Keeps the tokenizers of `publications`. `find_dataset` returns a dataset if it is open.
    pub fn follow_publications(
        &mut self,
        publications: &Publications,
        find_dataset: impl Fn(Digest) -> Option<Arc<Dataset>>,
    ) {
        self.published
            .retain(|template, _| publications.iter().any(|(_, it)| it.chat_template.as_ref() == Some(template)));
        for digest in publications.list_template_datasets() {
            self.published.extend(find_dataset(digest).map(|it| (ChatTemplate::Dataset(digest), it.get_tokenizer())));
        }
    }

    /// Returns the tokenizer with the `template` of a published model, or that of the default model.
    pub(super) fn get_tokenizer(&mut self, template: Option<&ChatTemplate>) -> Result<Arc<Tokenizer>, ServingError> {
        let (present, setting) = self.present.as_ref().ok_or(ServingError::NotGateway)?;
        match template {
            Some(template @ ChatTemplate::Setting(text)) if setting.as_deref() != Some(text) => {
                let create_tokenizer = || present.with_chat_template(text).into();
                Ok(self.published.entry(template.clone()).or_insert_with(create_tokenizer).clone())
            }
            // A dataset with another template sets `serving.chat_template`.
            Some(template @ ChatTemplate::Dataset(digest)) => (self.published.get(template))
                .or(setting.is_none().then_some(present))
                .cloned()
                .ok_or_else(|| ServingError::MissingChatTemplate { dataset_digest: hex::encode(digest.0) }),
            _ => Ok(present.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use shapeshift_data::ChatMessage;

    use super::*;

    fn format_template(prefix: &str) -> String {
        format!("{prefix}: {{{{ messages[0].content }}}}")
    }

    fn create_dataset() -> Arc<Dataset> {
        Dataset::from_tokens(vec![0; 8], vec![0; 8]).into()
    }

    fn encode_chat(tokenizers: &mut Tokenizers, template: Option<&ChatTemplate>) -> Result<Vec<u32>, ServingError> {
        Ok(tokenizers.get_tokenizer(template)?.encode_chat(&[ChatMessage::from_text("user", "hello")]).unwrap())
    }

    #[test]
    fn published_model_keeps_its_chat_template() {
        let (mut tokenizers, template) =
            (Tokenizers::default(), ChatTemplate::Setting(format_template("first").into()));
        tokenizers.set_present(&create_dataset(), Some(format_template("first")));
        let expected = encode_chat(&mut tokenizers, None);
        for setting in [Some(format_template("first")), Some(format_template("second")), None] {
            tokenizers.set_present(&create_dataset(), setting);
            assert_eq!(encode_chat(&mut tokenizers, Some(&template)), expected);
        }
        assert_ne!(encode_chat(&mut tokenizers, None), expected);
    }

    #[test]
    fn published_model_waits_for_the_template_of_a_replaced_dataset() {
        let (mut tokenizers, template) = (Tokenizers::default(), ChatTemplate::Dataset(Digest([1; 32])));
        let publication =
            json!({"checkpoint": {"step": 1, "epoch": 1}, "context_length": 64, "chat_template": template});
        let publications = json!({"by_name": {"chat": publication}, "pending": {}, "checks_names": true});
        tokenizers.set_present(&create_dataset(), None);
        let expected = encode_chat(&mut tokenizers, Some(&template)).unwrap();
        tokenizers.set_present(&create_dataset(), Some(format_template("second")));
        assert!(matches!(encode_chat(&mut tokenizers, Some(&template)), Err(ServingError::MissingChatTemplate { .. })));
        tokenizers.follow_publications(&serde_json::from_value(publications).unwrap(), |_| Some(create_dataset()));
        assert_eq!(encode_chat(&mut tokenizers, Some(&template)), Ok(expected));
    }
}
