//! The HTTP gateway's view of the cluster.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shapeshift_gateway::overview::Overview;
use shapeshift_gateway::{
    AccountLookup, AccountStatus, Authentication, Backend, GatewayConfig, GeneratedToken, GenerationRequest,
    ModelLookup, Outcome, ReadConsistency, Refusal, ScoredToken, ServedModel, TokenSource,
};
use shapeshift_protocol::inference::{self};
use shapeshift_protocol::inference::{NgramModel, Payer, SampledToken, Sampling, ServingError, TokenDetails};
use shapeshift_protocol::ledger::checkpoints::Publications;
use shapeshift_protocol::metering::{Idempotency, KeyHash, LaterChoice, MeteringError};
use shapeshift_protocol::serving::PROGRESS_RESPONSE_INTERVAL;
use shapeshift_protocol::version::Position;
use tokio::net::TcpListener;
use tokio::sync::watch;

use super::Inference;
use super::generations::{Generations, NewChoice};
use crate::driver::Driver;

const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(250);

struct ClusterBackend {
    inference: Arc<Inference>,
    generations: Mutex<Generations>,
}

impl Inference {
    pub(super) async fn serve_http(self: Arc<Self>, listener: TcpListener, curves_path: PathBuf) {
        let (sender, overview) = watch::channel(Overview::default());
        let backend = Arc::new(ClusterBackend { inference: self.clone(), generations: Mutex::default() });
        let read_state = |driver: &mut Driver| {
            let status = driver.get_status();
            driver.state.overview.create_overview(status, driver.node.get_ledger())
        };
        let refresh_snapshot = async {
            while let Ok(overview) = self.handle.call_driver(read_state).await {
                let context_length =
                    self.describe_model(&Publications::default(), None).ok().map(|it| it.context_length);
                sender.send_replace(Overview { context_length, ..overview });
                tokio::time::sleep(SNAPSHOT_INTERVAL).await;
            }
        };
        let wait_for_exit = async {
            tokio::select! {
                () = refresh_snapshot => { self.http_shutdown.send_replace(true); }
                () = self.wait_for_http_shutdown() => {}
            }
        };
        let config = GatewayConfig::default();
        shapeshift_gateway::serve(listener, backend.clone(), overview, &curves_path, config, wait_for_exit).await;
    }
}

impl Backend for ClusterBackend {
    fn list_models(&self) -> Result<Vec<ServedModel>, Refusal> {
        let publications = self.inference.publications.lock().clone();
        let names = [None].into_iter().chain(publications.iter().map(|(name, _)| Some(name)));
        let models = names.map(|name| self.inference.describe_model(&publications, name));
        let models = models.filter(|model| !matches!(model, Err(ServingError::MissingChatTemplate { .. })));
        models.map(|model| model.map_err(convert_error)).collect()
    }

    fn find_model<'a>(&'a self, name: Option<&'a str>) -> ModelLookup<'a> {
        let describe_model = move || self.inference.describe_model(&self.inference.publications.lock(), name);
        Box::pin(async move {
            // A name that selects the default model needs no barrier: the reservation checks it in a current ledger.
            if matches!(describe_model(), Err(ServingError::UnknownModel(_))) {
                self.inference.wait_for_current_ledger("the model is not in").await?;
            }
            describe_model().map_err(convert_error)
        })
    }

    /// The margin covers unreported progress, and lets the state machine's error, which names the cause, arrive first.
    fn get_progress_timeout(&self) -> Duration {
        self.inference.progress_timeout.lock().saturating_add(2 * PROGRESS_RESPONSE_INTERVAL)
    }

    fn get_memory_fraction(&self) -> f64 {
        *self.inference.memory_fraction.lock()
    }

    fn authenticate(&self, api_key: &str) -> Authentication<'_> {
        let key_hash = KeyHash::from_api_key(api_key);
        let is_known = move || self.inference.keys.lock().contains_key(&key_hash);
        Box::pin(async move {
            if !is_known() {
                self.inference.wait_for_current_ledger("the API key is not in").await?;
            }
            is_known().then_some(()).ok_or(Refusal::InvalidApiKey)
        })
    }

    fn find_account_id(&self, api_key: &str) -> Option<String> {
        self.inference.keys.lock().get(&KeyHash::from_api_key(api_key)).cloned()
    }

    fn get_account(&self, api_key: &str, consistency: ReadConsistency) -> AccountLookup<'_> {
        let key_hash = KeyHash::from_api_key(api_key);
        let read_account = move |driver: &mut Driver| {
            let ledger = driver.node.get_ledger()?;
            let account = ledger.metering.find_account(&key_hash)?;
            let status = AccountStatus {
                balance: account.balance,
                reserved_amount: account.reserved_amount,
                charged_amount: account.charged_amount,
                used_tokens: account.usage.get_total(),
                cached_tokens: account.cached_tokens,
                token_quota: account.token_quota,
                max_top_logprobs: account.max_top_count,
            };
            Some(status)
        };
        Box::pin(async move {
            if consistency != ReadConsistency::Local {
                self.inference.wait_for_current_ledger("the account may be outdated in").await?;
            }
            let account = self.inference.handle.call_driver(read_account).await;
            account.map_err(|error| Refusal::Unavailable(error.to_string()))?.ok_or(Refusal::InvalidApiKey)
        })
    }

    fn has_answer(&self, request_id: &[u8; 32], request_digest: &[u8; 32]) -> bool {
        self.generations.lock().has_answer(&Idempotency::new(request_id, request_digest))
    }

    fn find_answered_model(&self, request_id: &[u8; 32]) -> Option<Arc<ServedModel>> {
        self.generations.lock().find_model(Idempotency::new(request_id, &[]).key)
    }

    fn start_generations(&self, requests: Vec<GenerationRequest>, model: Arc<ServedModel>) -> Vec<TokenSource> {
        self.generations.lock().start_attempts(&self.inference, requests, &model)
    }

    fn stop_generation(&self, generation_id: u64) {
        self.generations.lock().stop_attempt(generation_id);
    }

    fn finish_generation(&self, generation_id: u64, outcome: Outcome) {
        self.generations.lock().finish_attempt(&self.inference, generation_id, outcome);
    }
}

pub(super) fn convert_requests(
    requests: Vec<NewChoice>,
    ngrams: &Arc<NgramModel>,
    draft_model: Option<&Arc<shapeshift_model::StageWeights>>,
) -> Vec<inference::GenerationRequest> {
    let convert_request = |(request, payer): NewChoice| inference::GenerationRequest {
        payer: Some(payer),
        uses_prefix_cache: true,
        model: request.model_name,
        template_digests: request.template_digests,
        prompt: request.prompt,
        max_token_count: request.max_token_count,
        stop_tokens: request.stop_tokens,
        sampling: Sampling { temperature: request.temperature, top_p: request.top_p, seed: request.seed },
        options: inference::AnswerOptions {
            top_k: request.options.top_k,
            frequency_penalty: request.options.frequency_penalty,
            presence_penalty: request.options.presence_penalty,
            top_count: request.options.top_count,
            scores_prompt: request.options.scores_prompt,
            has_masks: false,
        },
        grammar: request.grammar,
        max_draft_tokens: None,
        ngrams: Arc::clone(ngrams),
        draft_model: draft_model.cloned(),
    };
    requests.into_iter().map(convert_request).collect()
}

pub(super) fn convert_tokens(
    position: Position,
    samples: Vec<SampledToken>,
    mut details: TokenDetails,
    is_final: bool,
) -> Vec<GeneratedToken> {
    let convert_alternatives =
        |samples: &[SampledToken]| samples.iter().map(|sample| (sample.token, sample.log_probability)).collect();
    let convert_score = |row: Vec<SampledToken>| ScoredToken {
        log_probability: row[0].log_probability,
        alternatives: convert_alternatives(&row[1..]),
    };
    let convert_sample = |(sample, alternatives): (SampledToken, Vec<SampledToken>)| GeneratedToken {
        token: sample.token,
        log_probability: sample.log_probability,
        step: position.step,
        epoch: position.epoch,
        checkpoint_epoch: details.checkpoint.map(|checkpoint| checkpoint.epoch),
        is_last: false,
        completes_grammar: false,
        cached_token_count: details.cached_token_count,
        alternatives: convert_alternatives(&alternatives),
        prompt_scores: details.prompt_scores.drain(..).map(convert_score).collect(),
    };
    let mut tokens = Vec::from_iter(samples.into_iter().zip(details.alternatives).map(convert_sample));
    tokens
        .last_mut()
        .into_iter()
        .for_each(|token| (token.is_last, token.completes_grammar) = (is_final, details.completes_grammar));
    tokens
}

/// Returns the payer of each choice of one HTTP request.
pub(super) fn create_payers(requests: &[GenerationRequest]) -> Vec<Payer> {
    let create_payer = |(request, index): (&GenerationRequest, u8)| {
        let compute_idempotencies = |digest: [u8; 32]| {
            let choices = request.has_idempotency_key.then_some([request, &requests[0]]);
            choices.map(|choices| choices.map(|choice| Idempotency::new(&choice.request_id, &digest)))
        };
        let idempotencies = compute_idempotencies(request.request_digest);
        let released_idempotencies = request.released_digest.and_then(compute_idempotencies);
        Payer {
            key_hash: KeyHash::from_api_key(&request.api_key),
            idempotency: idempotencies.map(|[own, _]| own),
            later_choice: idempotencies
                .filter(|_| index > 0)
                .map(|[_, first_choice]| LaterChoice { first_choice, index }),
            released_fingerprints: released_idempotencies.map(|pair| pair.map(|idempotency| idempotency.fingerprint)),
        }
    };
    requests.iter().zip(0..=u8::MAX).map(create_payer).collect()
}

pub(super) fn convert_error(error: ServingError) -> Refusal {
    let message = error.to_string();
    match error {
        ServingError::InvalidRequest(_) => Refusal::InvalidRequest(message),
        ServingError::UnknownModel(_) => Refusal::UnknownModel(message),
        ServingError::TopCountLimit { .. } => Refusal::PermissionDenied(message),
        ServingError::Metering(MeteringError::UnknownKey) => Refusal::InvalidApiKey,
        ServingError::Metering(MeteringError::IdempotencyKeyReused | MeteringError::RetryLimitExceeded) => {
            Refusal::IdempotencyConflict(message)
        }
        ServingError::Metering(error) if error.is_transient() => Refusal::RateLimited(message),
        ServingError::Metering(_) => Refusal::InsufficientQuota(message),
        ServingError::MemberLimit { .. }
        | ServingError::MemberQueueLimit { .. }
        | ServingError::MemberBacklog { .. }
        | ServingError::UnpaidWork { .. } => Refusal::RateLimited(message),
        _ => Refusal::Unavailable(message),
    }
}
