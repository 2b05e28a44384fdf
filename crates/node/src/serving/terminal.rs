//! Generation for the node's own operator, through the control socket. It needs no API key and is not metered.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shapeshift_data::{ChatMessage, StreamDecoder};
use shapeshift_gateway::{ServedModel, StopMatcher};
use shapeshift_protocol::inference::{GenerationRequest, SampledToken, Sampling, ServingRequest, ServingResponse};

use super::{Inference, PendingRequest};
use crate::control::{Connection, write_reply};
use crate::error::NodeError;

/// The text to continue.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Prompt {
    /// Continued as it is.
    Text(String),
    /// A user's message, formatted with the tokenizer's chat template.
    Chat(String),
    /// Token IDs.
    Tokens(Vec<u32>),
}

/// A request of `shapeshift generate`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PromptRequest {
    /// The text to continue.
    pub prompt: Prompt,
    /// The name of a published model.
    #[serde(default)]
    pub model: Option<String>,
    /// The limit on generated tokens. It is lowered to what fits into the context.
    pub max_token_count: usize,
    /// The sampling parameters.
    pub sampling: Sampling,
    /// Lowers the run's limit on the draft tree.
    pub max_draft_tokens: Option<u8>,
}

/// The tokens of one traversal of the pipeline.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnswerPart {
    /// The saved step of the answer's version.
    pub step: u64,
    /// The epoch of that version.
    pub epoch: u64,
    /// The characters that these tokens complete.
    pub text: String,
    /// The tokens with their log-probabilities.
    pub tokens: Vec<SampledToken>,
    /// Whether the answer ends here.
    pub is_final: bool,
}

struct Answer {
    pending: PendingRequest,
    decoder: StreamDecoder,
    stop_tokens: Vec<u32>,
    stop_matcher: StopMatcher,
}

impl Inference {
    /// Writes the parts of one answer to `connection`.
    pub async fn stream_answer(
        self: &Arc<Self>,
        connection: &mut Connection,
        request: PromptRequest,
    ) -> io::Result<()> {
        let mut answer = match self.start_answer(request).await {
            Ok(answer) => answer,
            Err(error) => return write_reply::<()>(connection, Err(error)).await,
        };
        loop {
            let part = answer.receive_part().await;
            let has_more = part.as_ref().is_ok_and(|part| !part.is_final);
            write_reply(connection, part).await?;
            if !has_more {
                return Ok(());
            }
        }
    }

    async fn start_answer(self: &Arc<Self>, request: PromptRequest) -> Result<Answer, NodeError> {
        let run = self.get_run()?;
        let ServedModel { name, context_length, template_digests, tokenizer, .. } =
            self.describe_model(&self.publications.lock(), request.model.as_deref())?;
        if let Some(model) = request.model.as_ref().filter(|model| **model != name) {
            return Err(NodeError::Refused(format!("the model {model:?} does not exist; this run serves {name:?}")));
        }
        let is_chat = matches!(request.prompt, Prompt::Chat(_));
        let prompt = match request.prompt {
            Prompt::Text(text) => tokenizer.encode(&text)?,
            Prompt::Tokens(tokens) => tokens,
            Prompt::Chat(content) => tokenizer.encode_chat(&[ChatMessage::from_text("user", content)])?,
        };
        let free_token_count = context_length.saturating_sub(prompt.len()).max(1);
        let context = if is_chat { &[] } else { &prompt[..] };
        let stop_string = tokenizer.get_chat_stop_string().filter(|_| is_chat);
        let stop_matcher = StopMatcher::new(Vec::from_iter(stop_string.map(str::to_owned)));
        let (stop_tokens, decoder) = (tokenizer.get_stop_tokens(), StreamDecoder::new(tokenizer, context));
        let pending = self.submit_request(ServingRequest::Generate(GenerationRequest {
            model: request.model,
            template_digests,
            prompt,
            max_token_count: request.max_token_count.min(free_token_count),
            stop_tokens: stop_tokens.clone(),
            sampling: request.sampling,
            max_draft_tokens: request.max_draft_tokens,
            ngrams: run.get_ngrams(*self.memory_fraction.lock()),
            draft_model: self.draft_model.get().cloned(),
            options: Default::default(),
            uses_prefix_cache: false,
            grammar: None,
            payer: None,
        }));
        Ok(Answer { pending, decoder, stop_tokens, stop_matcher })
    }
}

impl Answer {
    async fn receive_part(&mut self) -> Result<AnswerPart, NodeError> {
        loop {
            let ServingResponse::Tokens { position, mut tokens, is_final, .. } =
                self.pending.receive_response().await?
            else {
                continue;
            };
            let mut text = String::new();
            let mut append_text = |new_text: String, is_last| {
                let (safe_text, is_stopped) = self.stop_matcher.push_token(&new_text, None, is_last);
                text += &safe_text;
                is_stopped
            };
            let mut stop_index = None;
            for (index, sample) in tokens.iter().enumerate() {
                if !self.stop_tokens.contains(&sample.token)
                    && append_text(self.decoder.push_token(sample.token)?, false)
                {
                    stop_index = Some(index);
                    break;
                }
            }
            match stop_index {
                Some(index) => tokens.truncate(index + 1),
                None if is_final => _ = append_text(self.decoder.flush_text()?, true),
                None => {}
            }
            let is_final = is_final || stop_index.is_some();
            return Ok(AnswerPart { step: position.step, epoch: position.epoch, text, tokens, is_final });
        }
    }
}
