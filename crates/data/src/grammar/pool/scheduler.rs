//! Divides the workers among the accounts, one operation at a time.

use std::collections::HashMap;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::GrammarDefinition;
use super::process::WorkerProcess;
use crate::grammar::{CancellationCheck, GrammarError, GrammarLimits};

const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// For this long after a grammar has exceeded a limit, its account's compilations count as those of `Client::Violators`.
const VIOLATION_DURATION: Duration = Duration::from_secs(60);

/// A client gets a further worker only while more are free than it uses, which leaves it two of four.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Client {
    Account(Arc<str>),
    Violators,
}

struct Waiter {
    id: u64,
    client: Client,
    grammar: Arc<GrammarDefinition>,
    sender: mpsc::SyncSender<Option<WorkerProcess>>,
}

#[derive(Default)]
struct SchedulerState {
    idle_workers: Vec<WorkerProcess>,
    /// The client of each operation in progress, by grammar. A grammar has one at a time.
    leases: HashMap<u64, Client>,
    waiters: Vec<Waiter>,
    /// For each client that waits or has a lease, `event_count` at its last lease.
    last_lease_numbers: HashMap<Client, u64>,
    /// The number of waits and leases so far.
    event_count: u64,
    violation_times: HashMap<Arc<str>, Instant>,
}

#[derive(Default)]
pub(super) struct Scheduler(Mutex<SchedulerState>);

/// The right to use one worker.
pub(super) struct WorkerLease<'a> {
    /// `None` lets the holder start one.
    pub(super) worker: Option<WorkerProcess>,
    grammar_id: u64,
    scheduler: &'a Scheduler,
}

impl Scheduler {
    pub(super) fn lease_worker(
        &self,
        grammar: &Arc<GrammarDefinition>,
        is_compilation: bool,
        is_cancelled: CancellationCheck,
    ) -> Result<WorkerLease<'_>, GrammarError> {
        let create_error = || GrammarError::Unavailable("the operation was cancelled".into());
        if is_cancelled() {
            return Err(create_error());
        }
        let ((sender, receiver), mut state) = (mpsc::sync_channel(1), self.0.lock());
        state.violation_times.retain(|_, time| time.elapsed() < VIOLATION_DURATION);
        let client = match is_compilation && state.violation_times.contains_key(&grammar.account_id) {
            true => Client::Violators,
            false => Client::Account(Arc::clone(&grammar.account_id)),
        };
        state.event_count += 1;
        let id = state.event_count;
        state.waiters.push(Waiter { id, client, grammar: Arc::clone(grammar), sender });
        state.assign_workers();
        drop(state);
        loop {
            match receiver.recv_timeout(CANCELLATION_CHECK_INTERVAL) {
                Ok(worker) => return Ok(WorkerLease { worker, grammar_id: grammar.id, scheduler: self }),
                Err(mpsc::RecvTimeoutError::Disconnected) => return Err(create_error()),
                // A worker that was assigned meanwhile is still received.
                Err(_) if is_cancelled() => self.0.lock().waiters.retain(|waiter| waiter.id != id),
                Err(_) => {}
            }
        }
    }

    pub(super) fn record_violation(&self, account_id: &Arc<str>) {
        self.0.lock().violation_times.insert(Arc::clone(account_id), Instant::now());
    }

    pub(super) fn stop_large_unused_workers(&self) {
        self.0.lock().idle_workers.retain(|worker| !worker.is_large_and_unused());
    }
}

impl SchedulerState {
    fn count_leases(&self, client: &Client) -> usize {
        self.leases.values().filter(|other| *other == client).count()
    }

    /// Serves the client with the fewest leases, then the least recently served one, and its oldest waiter.
    fn find_next_waiter(&self, worker_count: usize) -> Option<usize> {
        let free_count = worker_count.saturating_sub(self.leases.len());
        let is_ready = |waiter: &Waiter| {
            !self.leases.contains_key(&waiter.grammar.id) && self.count_leases(&waiter.client) < free_count
        };
        let waiters = self.waiters.iter().enumerate().filter(|(_, waiter)| is_ready(waiter));
        let waiter =
            waiters.min_by_key(|(_, it)| (self.count_leases(&it.client), self.last_lease_numbers.get(&it.client)));
        waiter.map(|(index, _)| index)
    }

    /// Prefers a worker that holds `grammar`, and then one whose exit would delay no other account.
    fn take_worker(&mut self, grammar: &GrammarDefinition, worker_count: usize) -> Option<WorkerProcess> {
        let (workers, can_start) = (&self.idle_workers, self.idle_workers.len() + self.leases.len() < worker_count);
        let index = (workers.iter().position(|worker| worker.has_grammar(grammar.id)))
            .or_else(|| workers.iter().rposition(|worker| !worker.serves_other_account(&grammar.account_id)))
            .or((!can_start).then_some(0));
        index.map(|index| self.idle_workers.remove(index))
    }

    fn assign_workers(&mut self) {
        let worker_count = GrammarLimits::get_limits().worker_count;
        self.idle_workers.truncate(worker_count.saturating_sub(self.leases.len()));
        while let Some(index) = self.find_next_waiter(worker_count) {
            let Waiter { client, grammar, sender, .. } = self.waiters.remove(index);
            // The waiter keeps its receiver until it has left `waiters`.
            let _ = sender.send(self.take_worker(&grammar, worker_count));
            self.event_count += 1;
            self.last_lease_numbers.insert(client.clone(), self.event_count);
            self.leases.insert(grammar.id, client);
        }
        let Self { leases, waiters, last_lease_numbers, .. } = self;
        let clients = leases.values().chain(waiters.iter().map(|waiter| &waiter.client));
        last_lease_numbers.retain(|client, _| clients.clone().any(|other| other == client));
    }
}

impl Drop for WorkerLease<'_> {
    fn drop(&mut self) {
        let mut state = self.scheduler.0.lock();
        state.leases.remove(&self.grammar_id);
        state.idle_workers.extend(self.worker.take().filter(|worker| !worker.is_large_and_unused()));
        state.assign_workers();
    }
}
