//! The routes, and the handlers of the OpenAI API.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::SystemTime;

use axum::body::Body;
use axum::extract::{FromRequestParts, Path, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode, Uri, header};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Extension, Json, Router, middleware};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::answer::Answer;
use crate::backend::{AccountStatus, Backend, GenerationRequest, ReadConsistency, Refusal, ServedModel};
use crate::body::{BodyReader, get_keyed_semaphore};
use crate::cors::allow_api_origins;
use crate::deadline::{Deadline, enforce_deadline};
use crate::delivery::{Delivery, UnflushedFrames};
use crate::error::ApiError;
use crate::metrics::Metrics;
use crate::parameters::read_model_name;
use crate::request::{Choice, CompletionRequest, Endpoint};
use crate::response::Responder;
use crate::schema_checks::GrammarCompiler;
use crate::server::GatewayConfig;

/// Bounds the CPU time and memory that prompts take from training.
const MAX_CONCURRENT_TOKENIZATIONS: usize = 2;

struct ApiState {
    backend: Arc<dyn Backend>,
    metrics: Arc<Metrics>,
    config: GatewayConfig,
    /// By account ID. Each open request holds one of `Semaphore::MAX_PERMITS`.
    open_requests: Mutex<HashMap<String, Weak<Semaphore>>>,
    body_reader: BodyReader,
    start_time: u64,
    next_generation_id: AtomicU64,
    tokenization_permits: Arc<Semaphore>,
    grammar_compiler: GrammarCompiler,
    is_server_aborting: Arc<AtomicBool>,
}

impl ApiState {
    /// Counts a request toward its account's share of the connections, until the result is dropped.
    fn open_request(&self, api_key: &str) -> Result<OwnedSemaphorePermit, ApiError> {
        let account_id = self.backend.find_account_id(api_key).ok_or(Refusal::InvalidApiKey)?;
        let semaphore = get_keyed_semaphore(&self.open_requests, &account_id, Semaphore::MAX_PERMITS);
        let request_count = Semaphore::MAX_PERMITS - semaphore.available_permits();
        if request_count >= self.config.compute_account_limit(self.backend.get_memory_fraction()) {
            let message =
                format!("the account has {request_count} open requests, which is its share of the connections");
            return Err(Refusal::RateLimited(message).into());
        }
        semaphore.try_acquire_owned().map_err(ApiError::from_internal)
    }
}

type SharedState = State<Arc<ApiState>>;

pub(crate) fn create_router(
    backend: Arc<dyn Backend>,
    metrics: Arc<Metrics>,
    config: GatewayConfig,
    dashboard_router: Router,
    is_server_aborting: Arc<AtomicBool>,
) -> Router {
    let state = ApiState {
        backend: Arc::clone(&backend),
        metrics: Arc::clone(&metrics),
        config,
        open_requests: Mutex::default(),
        body_reader: BodyReader::new(config),
        start_time: get_unix_time(),
        next_generation_id: AtomicU64::new(0),
        tokenization_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_TOKENIZATIONS)),
        grammar_compiler: GrammarCompiler::default(),
        is_server_aborting,
    };
    let route_completions = |endpoint| {
        post(move |state, api_key, frames, deadline, headers, body| {
            create_completion(endpoint, state, api_key, frames, deadline, headers, body)
        })
    };
    Router::new()
        .route("/v1/completions", route_completions(Endpoint::Completion))
        .route("/v1/chat/completions", route_completions(Endpoint::Chat))
        .route("/v1/balance", get(get_balance))
        .route("/v1/models", get(list_models))
        .route("/v1/models/{*name}", get(get_model))
        .route_layer(middleware::from_fn_with_state(backend, enforce_deadline))
        .route_layer(middleware::map_response_with_state(metrics, count_response))
        .with_state(Arc::new(state))
        .merge(dashboard_router)
        .fallback(async |uri: Uri| {
            ApiError::new(StatusCode::NOT_FOUND, "unknown_url", format!("unknown path {}", uri.path()))
        })
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            let message = format!("method {method} is not allowed on {}", uri.path());
            ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", message)
        })
        .layer(middleware::from_fn(allow_api_origins))
}

async fn count_response(State(metrics): State<Arc<Metrics>>, response: Response) -> Response {
    metrics.responses.with_label_values(&[response.status().as_str()]).inc();
    response
}

pub(crate) fn get_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

/// A bearer token that the backend knows.
struct ApiKey(String);

impl FromRequestParts<Arc<ApiState>> for ApiKey {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<ApiState>) -> Result<Self, ApiError> {
        let Some(api_key) = get_bearer_token(&parts.headers) else {
            let message = "the API key is missing, expected the header \"Authorization: Bearer KEY\"";
            return Err(ApiError::new(StatusCode::UNAUTHORIZED, "invalid_api_key", message));
        };
        state.backend.authenticate(api_key).await?;
        Ok(Self(api_key.to_owned()))
    }
}

/// An [`ApiKey`] that the current ledger has not revoked, for the requests that make no reservation.
struct CurrentApiKey;

impl FromRequestParts<Arc<ApiState>> for CurrentApiKey {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<ApiState>) -> Result<Self, ApiError> {
        let ApiKey(api_key) = ApiKey::from_request_parts(parts, state).await?;
        state.backend.get_account(&api_key, ReadConsistency::Current).await?;
        Ok(Self)
    }
}

async fn list_models(State(state): SharedState, _: CurrentApiKey) -> Result<Json<Value>, ApiError> {
    let models = Vec::from_iter(state.backend.list_models()?.iter().map(|model| format_model(model, state.start_time)));
    Ok(Json(json!({"object": "list", "data": models})))
}

async fn get_model(
    State(state): SharedState,
    _: CurrentApiKey,
    Path(name): Path<String>,
) -> Result<Json<Value>, ApiError> {
    let model = state.backend.find_model(Some(&name)).await?;
    if name != model.name {
        let message = format!("the model {name:?} does not exist; this run serves {:?}", model.name);
        return Err(Refusal::UnknownModel(message).into());
    }
    Ok(Json(format_model(&model, state.start_time)))
}

fn format_model(model: &ServedModel, created: u64) -> Value {
    json!({"id": model.name, "object": "model", "created": created, "owned_by": "shapeshift", "context_length": model.context_length})
}

async fn get_balance(State(state): SharedState, ApiKey(api_key): ApiKey) -> Result<Json<AccountStatus>, ApiError> {
    Ok(Json(state.backend.get_account(&api_key, ReadConsistency::Current).await?))
}

/// Refuses more top log-probabilities than the founders have granted the account. The backend checks the grant again
/// in the current ledger.
async fn authorize_top_count(
    backend: &dyn Backend,
    api_key: &str,
    request: &mut CompletionRequest,
) -> Result<(), ApiError> {
    let top_count = request.options.top_count;
    if top_count == 0 || top_count <= backend.get_account(api_key, ReadConsistency::Local).await?.max_top_logprobs {
        return Ok(());
    }
    // Many clients send `logprobs: 1` for the log-probabilities of the chosen tokens alone.
    if top_count == 1 && request.endpoint == Endpoint::Completion && !request.echoes_prompt {
        request.options.top_count = 0;
        return Ok(());
    }
    let limit = backend.get_account(api_key, ReadConsistency::Current).await?.max_top_logprobs;
    let message = format!(
        "the request asks for {top_count} top log-probabilities, but the account's limit is {limit}; the founders can \
         raise it with `shapeshift propose top-logprobs`"
    );
    (top_count <= limit).then_some(()).ok_or_else(|| Refusal::PermissionDenied(message).into())
}

async fn create_completion(
    endpoint: Endpoint,
    State(state): SharedState,
    ApiKey(api_key): ApiKey,
    Extension(unflushed_frames): Extension<UnflushedFrames>,
    Extension(deadline): Extension<Deadline>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    let request_permit = Arc::new(state.open_request(&api_key)?);
    let read_body = state.body_reader.read_body(body, &api_key, state.backend.get_memory_fraction());
    let body = deadline.suspend_during(read_body).await?;
    let model_name = read_model_name(body.get_bytes());
    let present_model = state.backend.find_model(model_name.as_deref()).await.map(Arc::new);
    let permit = Arc::clone(&state.tokenization_permits).acquire_owned().await.map_err(ApiError::from_internal)?;
    let idempotent_request_id = derive_request_id(&api_key, &headers);
    let (name, backend) = (model_name.clone(), Arc::clone(&state.backend));
    let parser = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        let has_answer = |choice_index, digest: &_| {
            idempotent_request_id.is_some_and(|id| backend.has_answer(&derive_choice_id(id, choice_index), digest))
        };
        let parse_request = |model: Arc<ServedModel>| {
            let named_model = (name.as_deref(), &*model);
            let request =
                CompletionRequest::parse_body(endpoint, body.get_bytes(), named_model, |it| has_answer(0, it))?;
            Ok::<_, ApiError>((request, model))
        };
        // A replay needs the prompt and the stop strings of its first attempt, although the model may have changed.
        let answered_model = idempotent_request_id.and_then(|id| backend.find_answered_model(&id));
        let replay = answered_model.and_then(|model| parse_request(model).ok());
        let replay =
            replay.filter(|(request, _)| (0..request.choices.len()).all(|index| has_answer(index, &request.digest)));
        replay.map_or_else(|| parse_request(present_model?), Ok).map(|parsed| (parsed, body))
    });
    let ((mut request, model), body) = parser.await.map_err(ApiError::from_internal)??;
    let mut grammar = None;
    if let Some(source) = request.grammar_source.take() {
        let account_id = state.backend.find_account_id(&api_key).ok_or(Refusal::InvalidApiKey)?;
        let compilation = state.grammar_compiler.compile_grammar(source, Arc::clone(&model.tokenizer), account_id);
        grammar = Some(Arc::new(compilation.await?));
    }
    // The body's budget has bounded the requests that wait for a compilation.
    drop(body);
    authorize_top_count(&*state.backend, &api_key, &mut request).await?;
    let request_id = idempotent_request_id.unwrap_or_else(rand::random);
    let seed = request.seed.unwrap_or_else(|| u64::from_le_bytes(std::array::from_fn(|index| request_id[index])));
    let create_generation = |(choice_index, choice): (usize, &Choice)| GenerationRequest {
        generation_id: state.next_generation_id.fetch_add(1, Ordering::Relaxed),
        api_key: api_key.clone(),
        request_id: derive_choice_id(request_id, choice_index),
        options: request.options,
        grammar: grammar.as_ref().map(|it| it.grammar.clone()),
        has_idempotency_key: idempotent_request_id.is_some(),
        request_digest: request.digest,
        released_digest: request.released_digest,
        model_name: model_name.clone(),
        template_digests: model.template_digests.clone(),
        prompt: choice.prompt.tokens.clone(),
        max_token_count: choice.max_token_count,
        temperature: request.temperature,
        top_p: request.top_p,
        seed: seed.wrapping_add(request.seed.map_or(choice_index as u64, |_| choice.seed_offset)),
        stop_tokens: model.tokenizer.get_stop_tokens(),
    };
    let generations: Vec<_> = request.choices.iter().enumerate().map(create_generation).collect();
    let create_delivery = |generation: &GenerationRequest| {
        let (backend, is_server_aborting) = (Arc::clone(&state.backend), Arc::clone(&state.is_server_aborting));
        Delivery::new(
            backend,
            generation.generation_id,
            unflushed_frames.clone(),
            is_server_aborting,
            Arc::clone(&request_permit),
        )
    };
    let deliveries: Vec<_> = generations.iter().map(create_delivery).collect();
    let create_answer = |(choice_index, (delivery, source))| {
        let (metrics, tokenizer) = (Arc::clone(&state.metrics), Arc::clone(&model.tokenizer));
        Answer::new(delivery, source, metrics, (&request, choice_index), tokenizer, grammar.clone(), deadline.clone())
    };
    let sources = state.backend.start_generations(generations, Arc::clone(&model));
    let answers = deliveries.into_iter().zip(sources).enumerate().map(create_answer).collect();
    Responder { request, request_id, model, created: get_unix_time() }.create_response(answers).await
}

/// Scopes `Idempotency-Key` to the API key, so that members cannot collide with each other.
fn derive_request_id(api_key: &str, headers: &HeaderMap) -> Option<[u8; 32]> {
    let key = headers.get("idempotency-key").filter(|key| !key.is_empty())?;
    Some(blake3::keyed_hash(&blake3::derive_key("shapeshift request ID", api_key.as_bytes()), key.as_bytes()).into())
}

/// Each choice is charged by itself.
fn derive_choice_id(request_id: [u8; 32], choice_index: usize) -> [u8; 32] {
    if choice_index == 0 {
        request_id
    } else {
        blake3::keyed_hash(&request_id, &(choice_index as u64).to_le_bytes()).into()
    }
}

fn get_unix_time() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
