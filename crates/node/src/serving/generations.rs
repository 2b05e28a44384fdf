//! Runs one generation for all the overlapping attempts with one idempotency key, and charges it once.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use futures_util::future::{BoxFuture, Shared, join_all};
use futures_util::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use shapeshift_gateway::{
    GeneratedToken, GenerationEvent, GenerationRequest, Outcome, Refusal, ServedModel, TokenSource,
};
use shapeshift_protocol::inference::{ChargeTemplate, Payer, ServingError, ServingRequest, ServingResponse};
use shapeshift_protocol::metering::{Idempotency, KeyHash};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::answer_memory::{AnswerReservation, estimate_choice_bytes};
use super::backend::{convert_error, convert_requests, convert_tokens, create_payers};
use super::replay::{ReplayCache, StoredAnswer, find_by_key};
use super::{Finisher, Inference, PendingRequest};
use crate::driver::Driver;

/// A part of the gateway's capacity for an attempt that computes nothing, or the refusal of it.
type ReplaySlot = Shared<BoxFuture<'static, Result<Arc<PendingRequest>, Refusal>>>;

/// The current ledger's permission for the attempts of one HTTP request that compute nothing.
type Authorization = Shared<BoxFuture<'static, Result<(), Refusal>>>;

/// A choice that has to be computed.
pub(super) type NewChoice = (GenerationRequest, Payer);

/// The answers that this gateway's clients are reading.
#[derive(Default)]
pub(super) struct Generations {
    /// By `GenerationRequest::generation_id`.
    attempts: HashMap<u64, Attempt>,
    /// The generations that are not settled yet.
    by_idempotency: BTreeMap<Idempotency, Arc<Generation>>,
    replay_cache: ReplayCache,
}

struct Attempt {
    /// `None` for a stored answer.
    generation: Option<Arc<Generation>>,
    /// `None` for the attempt that started the generation, which has a slot of its own.
    _slot: Option<ReplaySlot>,
}

struct Generation {
    account_id: String,
    idempotency: Option<Idempotency>,
    model: Arc<ServedModel>,
    max_token_count: usize,
    output: watch::Receiver<Output>,
    commands: mpsc::UnboundedSender<Command>,
    /// `None` once the generation is settled.
    readers: Mutex<Option<Readers>>,
}

#[derive(Default)]
struct Output {
    tokens: Vec<Arc<GeneratedToken>>,
    /// Covers the `tokens` of all choices of the request.
    reservation: Option<Arc<AnswerReservation>>,
    charge_template: Option<ChargeTemplate>,
    /// Set with the first tokens.
    finisher: Option<Finisher>,
    error: Option<Refusal>,
    /// Whether `error` has released the reservation. Unread tokens could then complete an answer that nothing charges.
    is_released: bool,
}

#[derive(Default)]
struct Readers {
    attempt_count: usize,
    /// The most tokens that were written to an attempt that has ended without an error, if any has.
    delivered_tokens: Option<usize>,
}

enum Command {
    Stop,
    Settle(Delivery),
    Abort,
}

/// What the clients of a generation have received.
#[derive(Clone, Copy)]
struct Delivery {
    delivered_tokens: usize,
    is_complete: bool,
}

impl From<Delivery> for ServingRequest {
    fn from(Delivery { delivered_tokens, is_complete }: Delivery) -> Self {
        if is_complete { Self::Complete { delivered_tokens } } else { Self::Finish { delivered_tokens } }
    }
}

/// The producer's ends of a [`Generation`]'s channels.
type Producer = (watch::Sender<Output>, mpsc::UnboundedReceiver<Command>);

/// Sends the charge that a generation's task has not received when the HTTP server's runtime drops it.
struct SettlementGuard {
    pending: PendingRequest,
    commands: mpsc::UnboundedReceiver<Command>,
}

impl Drop for SettlementGuard {
    fn drop(&mut self) {
        while let Ok(command) = self.commands.try_recv() {
            if let Command::Settle(delivery) = command {
                self.pending.send_last_request(delivery.into());
            }
        }
    }
}

impl Generations {
    pub fn has_answer(&self, idempotency: &Idempotency) -> bool {
        self.replay_cache.get_answer(idempotency).is_some() || self.by_idempotency.contains_key(idempotency)
    }

    /// Returns the model of an answer with the idempotency `key`.
    pub fn find_model(&self, key: [u8; 16]) -> Option<Arc<ServedModel>> {
        let running = find_by_key(&self.by_idempotency, key).map(|generation| &generation.model);
        self.replay_cache.find_model(key).or(running).cloned()
    }

    /// Starts those of `requests` that have neither a stored answer nor a generation in progress.
    pub fn start_attempts(
        &mut self,
        inference: &Arc<Inference>,
        requests: Vec<GenerationRequest>,
        model: &Arc<ServedModel>,
    ) -> Vec<TokenSource> {
        let (mut sources, mut new_requests, mut producers) = (Vec::new(), Vec::new(), Vec::new());
        let mut authorization = None;
        for (payer, request) in create_payers(&requests).into_iter().zip(requests) {
            let (generation_id, idempotency) = (request.generation_id, payer.idempotency);
            let stored_answer = idempotency.and_then(|idempotency| self.replay_cache.get_answer(&idempotency));
            let running = idempotency.and_then(|idempotency| self.by_idempotency.get(&idempotency));
            let running = running.filter(|generation| generation.output.borrow().error.is_none()).cloned();
            let slot = (stored_answer.is_some() || running.is_some()).then(|| {
                let authorization = authorization.get_or_insert_with(|| authorize_replay(inference, &request));
                acquire_slot(inference, &request, authorization.clone())
            });
            let (mut source, generation) = if let Some(answer) = stored_answer {
                (read_stored_answer(answer.clone()), None)
            } else {
                let generation = running.unwrap_or_else(|| {
                    let account_id = inference.keys.lock().get(&payer.key_hash).cloned().unwrap_or_default();
                    let (generation, producer) =
                        Generation::new(account_id, idempotency, Arc::clone(model), request.max_token_count);
                    self.by_idempotency.extend(idempotency.map(|idempotency| (idempotency, Arc::clone(&generation))));
                    new_requests.push((request, payer));
                    producers.push(producer);
                    generation
                });
                (generation.add_reader(), Some(generation))
            };
            if let Some(slot) = slot.clone() {
                let refusal = stream::once(slot).filter_map(async |result| result.err().map(Err));
                source.events = refusal.chain(source.events).boxed();
            }
            self.attempts.insert(generation_id, Attempt { generation, _slot: slot });
            sources.push(source);
        }
        if !new_requests.is_empty() {
            tokio::spawn(Arc::clone(inference).run_generations(new_requests, producers));
        }
        sources
    }

    /// All attempts of a generation have the same stop strings, so none of them needs further tokens.
    pub fn stop_attempt(&self, generation_id: u64) {
        if let Some(generation) = self.attempts.get(&generation_id).and_then(|attempt| attempt.generation.as_ref()) {
            let _ = generation.commands.send(Command::Stop);
        }
    }

    /// Charges for the furthest attempt once one is complete or the last has ended. Only a complete answer is stored,
    /// because a replay is free.
    pub fn finish_attempt(&mut self, inference: &Inference, generation_id: u64, outcome: Outcome) {
        let Some(generation) = self.attempts.remove(&generation_id).and_then(|attempt| attempt.generation) else {
            return;
        };
        let is_complete = matches!(outcome, Outcome::Completed { .. });
        let record_outcome = |readers: &mut Readers| {
            readers.attempt_count -= 1;
            if let Outcome::Completed { token_count } | Outcome::Cancelled { token_count } = outcome {
                readers.delivered_tokens = readers.delivered_tokens.max(Some(token_count));
            }
            is_complete || readers.attempt_count == 0
        };
        let Some(Readers { delivered_tokens, .. }) = generation.readers.lock().take_if(record_outcome) else { return };
        let delivery = delivered_tokens.map(|delivered_tokens| Delivery { delivered_tokens, is_complete });
        delivery.into_iter().for_each(|delivery| generation.record_charge(inference, delivery));
        let _ = generation.commands.send(delivery.map_or(Command::Abort, Command::Settle));
        let Some(idempotency) = generation.idempotency else { return };
        if self.by_idempotency.get(&idempotency).is_some_and(|other| Arc::ptr_eq(other, &generation)) {
            self.by_idempotency.remove(&idempotency);
        }
        if is_complete && let Some(delivered_tokens) = delivered_tokens {
            let tokens = generation.output.borrow().tokens[..delivered_tokens].into();
            let answer = StoredAnswer {
                tokens,
                model: Arc::clone(&generation.model),
                max_token_count: generation.max_token_count,
            };
            self.replay_cache.insert_answer(generation.account_id.clone(), idempotency, answer);
            self.replay_cache.evict_answers(*inference.memory_fraction.lock());
        }
    }
}

impl Generation {
    fn new(
        account_id: String,
        idempotency: Option<Idempotency>,
        model: Arc<ServedModel>,
        max_token_count: usize,
    ) -> (Arc<Self>, Producer) {
        let (output_sender, output) = watch::channel(Output::default());
        let (commands, command_receiver) = mpsc::unbounded_channel();
        let readers = Mutex::new(Some(Readers::default()));
        (
            Arc::new(Self { account_id, idempotency, model, max_token_count, output, commands, readers }),
            (output_sender, command_receiver),
        )
    }

    /// The state machine gets the charge first, so that its replication does not wait for the append.
    fn record_charge(&self, inference: &Inference, delivery @ Delivery { delivered_tokens, is_complete }: Delivery) {
        if let Some(finisher) = &self.output.borrow().finisher {
            finisher.send_last_request(inference, delivery.into());
        }
        let template = self.output.borrow().charge_template.clone().filter(|_| delivered_tokens > 0);
        let has_stopped = is_complete && self.idempotency.is_some() && delivered_tokens < self.max_token_count;
        if let Some((template, writer)) = template.zip(inference.delivery_writer.get()) {
            writer.append_record(template.encode_record(delivered_tokens as u64, has_stopped).to_vec());
        }
    }

    /// Returns the tokens from the first on. A change of `output` without a token or an error is progress.
    fn add_reader(&self) -> TokenSource {
        self.readers.lock().iter_mut().for_each(|readers| readers.attempt_count += 1);
        let events = stream::unfold((self.output.clone(), 0), async |(mut output, index)| {
            let read_event = |output: &Output| match output.tokens.get(index).filter(|_| !output.is_released) {
                Some(token) => Some(Ok(GenerationEvent::Token(Arc::clone(token)))),
                None => output.error.clone().map(Err),
            };
            let event = read_event(&output.borrow_and_update());
            if let Some(event) = event {
                return Some((event, (output, index + 1)));
            }
            output.changed().await.ok()?;
            Some((Ok(GenerationEvent::Progress), (output, index)))
        });
        TokenSource { max_token_count: self.max_token_count, events: events.boxed() }
    }
}

fn read_stored_answer(StoredAnswer { tokens, max_token_count, .. }: StoredAnswer) -> TokenSource {
    let events = (0..tokens.len()).map(move |index| Ok(GenerationEvent::Token(Arc::clone(&tokens[index]))));
    TokenSource { max_token_count, events: stream::iter(events).boxed() }
}

/// Checks the API key and its grant after a read barrier, as the reservation of a computed answer does.
fn authorize_replay(inference: &Arc<Inference>, request: &GenerationRequest) -> Authorization {
    let (key_hash, top_count) = (KeyHash::from_api_key(&request.api_key), request.options.top_count);
    let read_limit =
        move |driver: &mut Driver| Some(driver.node.get_ledger()?.metering.find_account(&key_hash)?.max_top_count);
    // A task releases the shared barrier even if the client's response is not polled. Dropping `tasks` aborts it.
    let (inference, mut tasks) = (Arc::clone(inference), JoinSet::new());
    tasks.spawn(async move {
        inference.wait_for_current_ledger("the API key may be outdated in").await?;
        let result = inference.handle.call_driver(read_limit).await;
        let limit = result.map_err(|error| Refusal::Unavailable(error.to_string()))?.ok_or(Refusal::InvalidApiKey)?;
        if top_count <= limit { Ok(()) } else { Err(convert_error(ServingError::TopCountLimit { top_count, limit })) }
    });
    async move { tasks.join_all().await.remove(0) }.boxed().shared()
}

fn acquire_slot(inference: &Arc<Inference>, request: &GenerationRequest, authorization: Authorization) -> ReplaySlot {
    let mut pending =
        inference.submit_request(ServingRequest::Replay { key_hash: KeyHash::from_api_key(&request.api_key) });
    let wait_for_slot = async move {
        pending.receive_response().await.map_err(convert_error)?;
        authorization.await.map(|()| Arc::new(pending))
    };
    wait_for_slot.boxed().shared()
}

impl Inference {
    /// Submits choices of one HTTP request and runs them until their settlement.
    async fn run_generations(self: Arc<Self>, requests: Vec<NewChoice>, producers: Vec<Producer>) {
        let (Ok(run), Some((_, payer))) = (self.get_run(), requests.first()) else { return };
        let account_id = self.keys.lock().get(&payer.key_hash).cloned().unwrap_or_default();
        let byte_count = requests.iter().map(|(request, _)| estimate_choice_bytes(request)).sum();
        let result = self.answer_memory.reserve_bytes(account_id, byte_count).map(Arc::new);
        for (output, _) in &producers {
            output.send_if_modified(|output| {
                (output.reservation, output.error) = (result.clone().ok(), result.clone().err());
                result.is_err()
            });
        }
        if result.map(drop).is_err() {
            return;
        }
        let requests =
            convert_requests(requests, &run.get_ngrams(*self.memory_fraction.lock()), self.draft_model.get());
        let pending_requests = self.submit_requests(requests.len(), ServingRequest::GenerateChoices(requests));
        let generations = pending_requests.into_iter().zip(producers);
        join_all(generations.map(|(pending, producer)| self.run_generation(pending, producer))).await;
    }

    async fn run_generation(&self, pending: PendingRequest, (output, commands): Producer) {
        let SettlementGuard { pending, commands } = &mut SettlementGuard { pending, commands };
        loop {
            let receive_response = async {
                tokio::select! {
                    response = pending.receive_response() => response.map_err(convert_error),
                    () = self.wait_for_http_shutdown() => Err(Refusal::Unavailable("the gateway is shutting down".into())),
                }
            };
            let has_failed = output.borrow().error.is_some();
            tokio::select! {
                biased;
                command = commands.recv() => match command {
                    Some(Command::Stop) => pending.stop_generation(),
                    Some(Command::Settle(delivery)) => return pending.settle_charge(delivery.into()).await,
                    Some(Command::Abort) => return pending.send_last_request(ServingRequest::Abort),
                    None => return,
                },
                response = receive_response, if !has_failed => match response {
                    Ok(ServingResponse::Tokens { position, tokens, mut details, is_final }) => output.send_modify(|output| {
                        output.charge_template = details.charge_template.take();
                        output.finisher = Some(pending.finisher.clone());
                        output.tokens.extend(convert_tokens(position, tokens, details, is_final).into_iter().map(Arc::new));
                    }),
                    Ok(_) => output.send_modify(|_| {}),
                    Err(error) => {
                        let is_released = pending.error.is_some();
                        output.send_modify(|output| (output.error, output.is_released) = (Some(error), is_released));
                    }
                },
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use shapeshift_protocol::io::Input;

    use super::*;
    use crate::handle::{self, NodeHandle};
    use crate::serving::replay::tests::create_model;

    #[tokio::test]
    async fn withhold_unread_tokens_only_if_their_reservation_is_released() {
        for is_released in [true, false] {
            let inference = Inference::new(NodeHandle(mpsc::unbounded_channel().0));
            let (generation, producer) = Generation::new("alice".into(), None, create_model(), 3);
            producer.0.send_modify(|output| output.tokens.push(Arc::default()));
            let mut task =
                Box::pin(inference.run_generation(inference.submit_request(ServingRequest::Probe), producer));
            match is_released {
                true => inference.deliver_response(0, ServingResponse::Failed(ServingError::LeaseExpired)),
                false => _ = inference.http_shutdown.send_replace(true),
            }
            assert!((&mut task).now_or_never().is_none());
            assert_eq!(generation.add_reader().events.next().await.unwrap().is_err(), is_released);
        }
    }

    #[tokio::test]
    async fn send_charge_once_without_waiting_for_the_task_of_its_generation() {
        let (sender, mut inputs) = mpsc::unbounded_channel();
        let inference = Inference::new(NodeHandle(sender));
        let (generation, producer) = Generation::new("alice".into(), None, create_model(), 3);
        let pending = inference.submit_request(ServingRequest::Probe);
        producer.0.send_modify(|output| output.finisher = Some(pending.finisher.clone()));
        inputs.try_recv().unwrap();
        let (mut generations, _source) = (Generations::default(), generation.add_reader());
        generations.attempts.insert(7, Attempt { generation: Some(generation), _slot: None });
        generations.finish_attempt(&inference, 7, Outcome::Cancelled { token_count: 2 });
        let Ok(handle::Command::Input(Input::Serving { request, .. })) = inputs.try_recv() else {
            panic!("no request")
        };
        assert!(matches!(request, ServingRequest::Finish { delivered_tokens: 2 }));
        assert!(inference.run_generation(pending, producer).now_or_never().is_none());
        assert!(inputs.try_recv().is_err());
    }

    #[tokio::test]
    async fn send_charge_of_generation_whose_runtime_stops_first() {
        let (sender, mut inputs) = mpsc::unbounded_channel();
        let inference = Inference::new(NodeHandle(sender));
        let (generation, producer) = Generation::new("alice".into(), None, create_model(), 3);
        let mut task = Box::pin(inference.run_generation(inference.submit_request(ServingRequest::Probe), producer));
        assert!((&mut task).now_or_never().is_none());
        generation.commands.send(Command::Settle(Delivery { delivered_tokens: 3, is_complete: false })).unwrap();
        drop(task);
        let last_input = std::iter::from_fn(|| inputs.try_recv().ok()).last();
        let Some(handle::Command::Input(Input::Serving { request, .. })) = last_input else { panic!("no request") };
        assert!(matches!(request, ServingRequest::Finish { delivered_tokens: 3 }));
    }
}
