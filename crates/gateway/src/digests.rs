//! Identifies a request's body for its retries. No change of the run's models or templates may change the result.

use crate::backend::ServedModel;

pub(crate) struct RequestDigests {
    pub(crate) digest: [u8; 32],
    /// That of an earlier release, if it differs.
    pub(crate) released_digest: Option<[u8; 32]>,
}

impl RequestDigests {
    /// Covers `model_name` even while it selects the default model, because a publication can take it later.
    pub(crate) fn new(parameter_digest: [u8; 32], model_name: Option<&str>, model: &ServedModel) -> Self {
        match model_name.filter(|name| model.is_published || *name != model.name) {
            Some(name) => Self {
                digest: blake3::keyed_hash(&parameter_digest, name.as_bytes()).into(),
                released_digest: (!model.is_published).then_some(parameter_digest),
            },
            None => Self { digest: parameter_digest, released_digest: None },
        }
    }

    pub(crate) fn append_bytes(&mut self, bytes: &[u8]) {
        for digest in self.released_digest.iter_mut().chain([&mut self.digest]) {
            *digest = blake3::keyed_hash(digest, bytes).into();
        }
    }

    /// Release 0.3.0 omits them. If the digest of 0.5.0 differs too, that one is kept.
    pub(crate) fn append_tool_calls(&mut self, json: &[u8]) {
        let previous_digest = self.digest;
        self.append_bytes(json);
        self.released_digest.get_or_insert(previous_digest);
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use shapeshift_data::Tokenizer;

    use super::*;
    use crate::request::{CompletionRequest, Endpoint};

    fn parse_request(model_name: Option<&str>, is_published: bool, tokenizer: Tokenizer) -> CompletionRequest {
        let name = model_name.filter(|_| is_published).unwrap_or("shapeshift").to_owned();
        let (template_digests, tokenizer) = (Vec::new(), tokenizer.into());
        let model = ServedModel { name, is_published, context_length: 4096, template_digests, tokenizer };
        let tools = json!([{"type": "function", "function": {"name": "f"}}]);
        let body = json!({"messages": [{"role": "user", "content": "a"}], "tools": tools, "tool_choice": "required"});
        let result =
            CompletionRequest::parse_body(Endpoint::Chat, body.to_string().as_bytes(), (model_name, &model), |_| false);
        result.ok().unwrap()
    }

    #[test]
    fn digest_depends_on_neither_publications_nor_templates() {
        let template = "{% for message in messages %}<{{ message.role }}>{{ message.content }}{% endfor %}";
        let first = parse_request(Some("chat"), false, Tokenizer::for_bytes());
        let later = parse_request(Some("chat"), true, Tokenizer::for_bytes().with_chat_template(template));
        assert_eq!((later.digest, later.released_digest), (first.digest, None));
        for model_name in [None, Some("shapeshift")] {
            let unnamed = parse_request(model_name, false, Tokenizer::for_bytes());
            assert!(unnamed.digest != first.digest && Some(unnamed.digest) == first.released_digest);
        }
    }
}
