//! P4: clients send requests throughout a run, and every answer is that of the one saved version which it names.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use shapeshift_model::compute_log_probabilities;
use shapeshift_protocol::Input;
use shapeshift_protocol::inference::{
    GenerationRequest, NgramModel, Sampling, ScoringRequest, ServingRequest, ServingResponse,
};
use shapeshift_protocol::version::Position;

use super::Promise;
use super::consistency::{PROBE_TOLERANCE, compute_max_difference};
use crate::machine::MachineIndex;
use crate::scenario::{SEQUENCE_LENGTH, VOCABULARY_SIZE};
use crate::world::World;

/// Per world tick and if the drawn machine is a gateway, which makes about one request a second.
const REQUEST_PROBABILITY: f64 = 0.06;
const PROMPT_LENGTH: usize = 2;

struct Request {
    /// The prompt, then the tokens that were scored or generated.
    tokens: Vec<u32>,
    log_probabilities: Vec<f32>,
    position: Option<Position>,
    expected_token_count: usize,
}

#[derive(Default)]
pub(super) struct Clients {
    requests: BTreeMap<u64, Request>,
    request_count: u64,
}

impl World {
    pub(super) fn send_random_request(&mut self) {
        let index = self.rng.random_range(0..self.machines.len());
        if self.machines[index].stage_index != Some(0) || !self.rng.random_bool(REQUEST_PROBABILITY) {
            return;
        }
        let expected_token_count = self.rng.random_range(1..=SEQUENCE_LENGTH - PROMPT_LENGTH);
        let is_scoring = self.rng.random_bool(0.3);
        let token_count = PROMPT_LENGTH + usize::from(is_scoring);
        let tokens: Vec<_> = (0..token_count).map(|_| self.rng.random_range(0..VOCABULARY_SIZE)).collect();
        let request = if is_scoring {
            let (inputs, targets) = (tokens[..PROMPT_LENGTH].to_vec(), tokens[1..].to_vec());
            ServingRequest::Score(ScoringRequest {
                inputs,
                targets,
                sequence_length: PROMPT_LENGTH,
                validation_parts: Vec::new(),
            })
        } else {
            ServingRequest::Generate(GenerationRequest {
                model: None,
                prompt: tokens.clone(),
                max_token_count: expected_token_count,
                stop_tokens: Vec::new(),
                sampling: Sampling { temperature: 1.0, top_p: 1.0, seed: self.rng.random() },
                max_draft_tokens: Some(self.rng.random_range(0..6)),
                ngrams: Arc::new(NgramModel::default()),
                draft_model: None,
                options: Default::default(),
                uses_prefix_cache: false,
                template_digests: Vec::new(),
                grammar: None,
                payer: None,
            })
        };
        let clients = &mut self.checkers.clients;
        clients.request_count += 1;
        let request_id = clients.request_count;
        clients.requests.insert(
            request_id,
            Request { tokens, log_probabilities: Vec::new(), position: None, expected_token_count },
        );
        self.handle_input(index, Input::Serving { request_id, request });
    }

    pub(crate) fn check_response(&mut self, index: MachineIndex, request_id: u64, response: ServingResponse) {
        let Some(mut request) = self.checkers.clients.requests.remove(&request_id) else { return };
        let is_final = match response {
            ServingResponse::Scores(scores) => {
                request.position = Some(Position { step: scores.step, epoch: scores.epoch });
                (request.log_probabilities, request.expected_token_count) = (scores.log_probabilities, PROMPT_LENGTH);
                true
            }
            ServingResponse::Tokens { position, tokens, is_final, .. } => {
                // A later part is checked against the version of the first, so a change of version is caught.
                request.position.get_or_insert(position);
                request.tokens.extend(tokens.iter().map(|sampled| sampled.token));
                request.log_probabilities.extend(tokens.iter().map(|sampled| sampled.log_probability));
                if is_final {
                    let request = ServingRequest::Finish { delivered_tokens: request.log_probabilities.len() };
                    self.handle_input(index, Input::Serving { request_id, request });
                }
                is_final
            }
            ServingResponse::Progress => return drop(self.checkers.clients.requests.insert(request_id, request)),
            ServingResponse::Settled | ServingResponse::Failed(_) => return,
        };
        if let Err(reason) = self.check_answer(&request, is_final) {
            self.report_violation(
                Promise::Inference,
                format!("request {request_id} at {:?}: {reason}", request.position),
            );
        }
        if is_final {
            self.statistics.answer_count += 1;
        } else {
            self.checkers.clients.requests.insert(request_id, request);
        }
    }

    fn check_answer(&self, request: &Request, is_final: bool) -> Result<(), String> {
        let stages = request.position.and_then(|position| self.checkers.saved_models.get(&position));
        let stages = stages.ok_or("that version was never saved")?;
        let (token_count, expected_count) = (request.log_probabilities.len(), request.expected_token_count);
        if is_final && token_count != expected_count {
            return Err(format!("the answer ends after {token_count} of {expected_count} tokens"));
        }
        // The model is causal, so padding the sequence changes nothing before the padding.
        let input_count = request.tokens.len() - 1;
        let pad = |tokens: &[u32]| {
            tokens.iter().copied().chain(std::iter::repeat(0)).take(SEQUENCE_LENGTH).collect::<Vec<_>>()
        };
        let expected = compute_log_probabilities(stages, &pad(&request.tokens), &pad(&request.tokens[1..]));
        let expected = expected.map_err(|error| error.to_string())?;
        let difference = compute_max_difference(&expected[input_count - token_count..], &request.log_probabilities);
        if difference > PROBE_TOLERANCE { Err(format!("a log-probability is off by {difference}")) } else { Ok(()) }
    }
}
