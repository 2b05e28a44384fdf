//! The HTTP gateway's view of the cluster.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use shapeshift_gateway::overview::Overview;
use shapeshift_gateway::{Backend, GatewayConfig, GeneratedToken, GenerationRequest, Outcome, Refusal, ServedModel};
use shapeshift_protocol::metering::{Idempotency, KeyHash, MeteringError};
use shapeshift_protocol::serving::{self, Payer, Sampling, ServingError, ServingRequest, ServingResponse};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::{mpsc, oneshot, watch};

use super::Inference;
use crate::driver::Driver;
use crate::error::NodeError;
use crate::overview::create_overview;

/// The name under which the run's model is listed.
const MODEL_NAME: &str = "shapeshift";
/// A burst of connections beyond the backlog would wait a second for retransmission.
const LISTEN_BACKLOG: u32 = 4096;
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(250);
/// How long the end of an answer waits for its charge, for example while stage 0 has no majority.
const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(60);

type TokenSender = mpsc::UnboundedSender<Result<GeneratedToken, Refusal>>;
/// How the HTTP layer ended a generation, and where it awaits the settlement.
type Ending = (Outcome, oneshot::Sender<Result<(), Refusal>>);

struct ClusterBackend {
    inference: Arc<Inference>,
    /// Until the ledger names this process, it may be too old to hold a valid key.
    is_registered: AtomicBool,
    endings: Mutex<HashMap<u64, oneshot::Sender<Ending>>>,
}

impl Inference {
    /// Serves the API and the dashboard until the node stops, on a thread of their own, so that clients cannot delay
    /// the network thread.
    pub fn start_http(self: &Arc<Self>, address: SocketAddr) -> Result<(), NodeError> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(NodeError::Thread)?;
        let bind_listener = || {
            let _guard = runtime.enter();
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(LISTEN_BACKLOG)
        };
        let (listener, inference) = (bind_listener(), self.clone());
        let serve_requests = move || match listener {
            Ok(listener) => runtime.block_on(inference.serve_http(listener)),
            Err(error) => inference
                .handle
                .post_call(move |driver| driver.state.failure = Some(NodeError::Http { address, error })),
        };
        std::thread::Builder::new().name("http".into()).spawn(serve_requests).map(drop).map_err(NodeError::Thread)
    }

    async fn serve_http(self: Arc<Self>, listener: TcpListener) {
        let (sender, overview) = watch::channel(Overview::default());
        let backend = Arc::new(ClusterBackend {
            inference: self.clone(),
            is_registered: AtomicBool::new(false),
            endings: Mutex::default(),
        });
        let read_state = |driver: &mut Driver| {
            let status = driver.get_status();
            (status.status.is_registered, create_overview(status, driver.node.get_ledger()))
        };
        let refresh_snapshot = async {
            while let Ok((is_registered, overview)) = self.handle.call_driver(read_state).await {
                backend.is_registered.store(is_registered, Ordering::Relaxed);
                sender.send_replace(overview);
                tokio::time::sleep(SNAPSHOT_INTERVAL).await;
            }
        };
        tokio::select! {
            () = shapeshift_gateway::serve(listener, backend.clone(), overview, GatewayConfig::default()) => {}
            () = refresh_snapshot => {}
        }
    }

    /// Runs one generation from its submission to its settlement.
    async fn run_generation(
        self: Arc<Self>,
        request: GenerationRequest,
        tokens: TokenSender,
        mut ending: oneshot::Receiver<Ending>,
    ) -> Result<(), ServingError> {
        let idempotency =
            request.has_idempotency_key.then(|| Idempotency::new(&request.request_id, &request.request_digest));
        let mut pending = self.submit_request(ServingRequest::Generate(serving::GenerationRequest {
            prompt: request.prompt,
            max_token_count: request.max_token_count,
            stop_tokens: request.stop_tokens,
            sampling: Sampling { temperature: request.temperature, top_p: request.top_p, seed: request.seed },
            max_draft_tokens: None,
            ngrams: self.get_run()?.get_ngrams().await,
            payer: Some(Payer { key_hash: KeyHash::from_api_key(&request.api_key), idempotency }),
        }));
        let forward_tokens = async {
            loop {
                match pending.receive_response().await {
                    Ok(ServingResponse::Tokens { position, tokens: samples, .. }) => {
                        for serving::SampledToken { token, log_probability } in samples {
                            let (step, epoch) = (position.step, position.epoch);
                            let _ = tokens.send(Ok(GeneratedToken { token, log_probability, step, epoch }));
                        }
                    }
                    Ok(_) => {}
                    Err(error) => return drop(tokens.send(Err(convert_error(error)))),
                }
            }
        };
        let ending = tokio::select! {
            result = &mut ending => result,
            () = forward_tokens => ending.await,
        };
        let Ok((outcome, confirmation)) = ending else { return Ok(()) };
        let delivered_tokens = match outcome {
            Outcome::Completed { token_count } | Outcome::Cancelled { token_count } => token_count,
            Outcome::Failed { .. } => 0,
        };
        let _ = confirmation.send(match tokio::time::timeout(SETTLEMENT_TIMEOUT, pending.settle_charge(delivered_tokens)).await {
            Ok(result) => result.map_err(convert_error),
            Err(_) => Err(Refusal::Unavailable(format!(
                "the ledger did not confirm the charge within {SETTLEMENT_TIMEOUT:?} and may still commit it; a retry \
                 with the same Idempotency-Key is not charged again"
            ))),
        });
        Ok(())
    }
}

impl Backend for ClusterBackend {
    fn get_model(&self) -> Result<ServedModel, Refusal> {
        let run = self.inference.get_run().map_err(convert_error)?;
        let context_length = run.config.model.sequence_length;
        Ok(ServedModel { name: MODEL_NAME.to_owned(), context_length, tokenizer: run.dataset.get_tokenizer() })
    }

    fn authenticate(&self, api_key: &str) -> Result<(), Refusal> {
        match self.inference.keys.lock().contains_key(&KeyHash::from_api_key(api_key)) {
            true => Ok(()),
            false if self.is_registered.load(Ordering::Relaxed) => Err(Refusal::InvalidApiKey),
            false => Err(convert_error(ServingError::NotGateway)),
        }
    }

    fn start_generation(&self, request: GenerationRequest) -> mpsc::UnboundedReceiver<Result<GeneratedToken, Refusal>> {
        let ((token_sender, tokens), (ending_sender, ending)) = (mpsc::unbounded_channel(), oneshot::channel());
        self.endings.lock().insert(request.generation_id, ending_sender);
        tokio::spawn(self.inference.clone().run_generation(request, token_sender, ending));
        tokens
    }

    fn finish_generation(&self, generation_id: u64, outcome: Outcome) -> oneshot::Receiver<Result<(), Refusal>> {
        let (sender, confirmation) = oneshot::channel();
        if let Some(ending) = self.endings.lock().remove(&generation_id) {
            let _ = ending.send((outcome, sender));
        }
        confirmation
    }
}

fn convert_error(error: ServingError) -> Refusal {
    let message = error.to_string();
    match error {
        ServingError::InvalidRequest(_) => Refusal::InvalidRequest(message),
        ServingError::Metering(MeteringError::UnknownKey) => Refusal::InvalidApiKey,
        ServingError::Metering(MeteringError::IdempotencyKeyReused) => Refusal::IdempotencyConflict(message),
        ServingError::Metering(_) => Refusal::InsufficientQuota(message),
        ServingError::MemberLimit { .. } => Refusal::RateLimited(message),
        _ => Refusal::Unavailable(message),
    }
}
