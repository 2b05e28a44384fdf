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
    /// Those of the published models and of the open datasets.
    by_template: BTreeMap<ChatTemplate, Arc<Tokenizer>>,
}

impl Tokenizers {
    pub(super) fn set_present(&mut self, dataset: &Dataset, setting: Option<String>) {
        // Stored answers keep their tokenizers, so each further copy would stay in memory.
        if setting.is_some() && self.present.as_ref().is_some_and(|(_, present_setting)| *present_setting == setting) {
            return;
        }
        let tokenizer = dataset.get_tokenizer();
        let tokenizer = setting.as_ref().map_or(tokenizer.clone(), |text| tokenizer.with_chat_template(text).into());
        self.present = Some((tokenizer, setting));
    }

    /// Keeps the tokenizers of `publications` and of `open_datasets`.
    pub fn follow_publications<'a>(
        &mut self,
        publications: &Publications,
        open_datasets: impl Iterator<Item = (&'a Digest, &'a Arc<Dataset>)>,
    ) {
        self.by_template
            .retain(|template, _| publications.iter().any(|(_, it)| it.chat_template.as_ref() == Some(template)));
        self.by_template.extend(open_datasets.map(|(digest, it)| (ChatTemplate::Dataset(*digest), it.get_tokenizer())));
    }

    /// Returns an error if `template` is that of a dataset whose manifest this node lacks. Without
    /// `serving.chat_template` the present one replaces it, because a dataset with another template sets that.
    pub(super) fn find_missing_template(&self, template: &ChatTemplate) -> Option<ServingError> {
        let (ChatTemplate::Dataset(digest), Some((_, Some(_)))) = (template, &self.present) else { return None };
        let error = ServingError::MissingChatTemplate { dataset_digest: hex::encode(digest.0) };
        (!self.by_template.contains_key(template)).then_some(error)
    }

    /// Returns the tokenizer with the `template` of a published model, or that of the default model.
    pub(super) fn get_tokenizer(&mut self, template: Option<&ChatTemplate>) -> Result<Arc<Tokenizer>, ServingError> {
        let (present, setting) = self.present.as_ref().ok_or(ServingError::NotGateway)?;
        match template {
            Some(template @ ChatTemplate::Setting(text)) if setting.as_deref() != Some(text) => {
                let create_tokenizer = || present.with_chat_template(text).into();
                Ok(self.by_template.entry(template.clone()).or_insert_with(create_tokenizer).clone())
            }
            Some(template @ ChatTemplate::Dataset(_)) => match self.find_missing_template(template) {
                Some(error) => Err(error),
                None => Ok(self.by_template.get(template).unwrap_or(present).clone()),
            },
            _ => Ok(present.clone()),
        }
    }

    /// Returns the digests of all known templates that have the text of `tokenizer`, which `template` has selected.
    pub(super) fn list_template_digests(
        &self,
        tokenizer: &Tokenizer,
        template: Option<&ChatTemplate>,
    ) -> Vec<[u8; 32]> {
        let text = &tokenizer.get_config().chat_template;
        let setting = text.as_deref().map(|text| ChatTemplate::Setting(text.into()));
        let equal = self.by_template.iter().filter(|(_, other)| other.get_config().chat_template == *text);
        equal.map(|(other, _)| other).chain(&setting).chain(template).map(ChatTemplate::compute_digest).collect()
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
    fn datasets_with_equal_templates_are_interchangeable() {
        let mut tokenizers = Tokenizers::default();
        let digests = [Digest([1; 32]), Digest([2; 32])];
        tokenizers.set_present(&create_dataset(), Some(format_template("other")));
        let open_datasets = BTreeMap::from(digests.map(|digest| (digest, create_dataset())));
        tokenizers.follow_publications(&Publications::default(), open_datasets.iter());
        for (template, expected) in [(Some(&ChatTemplate::Dataset(digests[0])), true), (None, false)] {
            let tokenizer = tokenizers.get_tokenizer(template).unwrap();
            assert_eq!(tokenizers.list_template_digests(&tokenizer, template).contains(&digests[1].0), expected);
        }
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
        assert!(tokenizers.find_missing_template(&template).is_some());
        let open_datasets = BTreeMap::from([(Digest([1; 32]), create_dataset())]);
        tokenizers.follow_publications(&serde_json::from_value(publications).unwrap(), open_datasets.iter());
        assert_eq!(encode_chat(&mut tokenizers, Some(&template)), Ok(expected));
    }
}
