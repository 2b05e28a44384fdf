//! Runs customers' grammars in a few child processes, each grammar within its own budget of CPU time.
//!
//! A query carries all of its answer's tokens. If a worker exits, the other grammars in it are therefore only compiled
//! again.

mod process;
mod scheduler;
mod supervisor;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use self::process::{WorkerFailure, WorkerProcess};
use self::scheduler::{Scheduler, WorkerLease};
use super::engine::Query;
use super::worker::Operation;
use super::{CancellationCheck, Grammar, GrammarError, GrammarLocation, GrammarVocabulary, TokenMask};
use crate::tokenizer::Tokenizer;

/// The CPU time for a compilation, and the most that a grammar's budget for queries holds.
const MAX_CPU_TIME: Duration = Duration::from_secs(5);
/// What each query other than a draft adds to that budget.
const QUERY_CPU_TIME: Duration = Duration::from_millis(50);
/// The limit for one draft's mask. Drafts run only while the budget lacks less than this.
const MAX_DRAFT_CPU_TIME: Duration = Duration::from_secs(1);
/// How long a draft waits for a worker.
const DRAFT_TIMEOUT: Duration = Duration::from_millis(20);

/// The worker processes of one gateway. They start on demand.
#[derive(Default)]
pub struct GrammarWorkers {
    scheduler: Arc<Scheduler>,
    next_grammar_id: AtomicU64,
}

impl GrammarWorkers {
    /// Like [`Grammar::compile`], for a `source` from the account `account_id`.
    pub fn compile_grammar(
        &self,
        tokenizer: &Tokenizer,
        source: &str,
        account_id: &str,
        is_cancelled: CancellationCheck,
    ) -> Result<Grammar, GrammarError> {
        let id = self.next_grammar_id.fetch_add(1, Ordering::Relaxed);
        let grammar = PooledGrammar {
            definition: Arc::new(GrammarDefinition {
                id,
                account_id: account_id.into(),
                source: source.into(),
                vocabulary: tokenizer.get_grammar_vocabulary()?,
            }),
            cpu_budget: MAX_CPU_TIME.into(),
            has_failed_draft: false.into(),
            limit_error: None.into(),
            scheduler: SchedulerHandle(Arc::clone(&self.scheduler)),
        };
        grammar.run_with_retry(&mut self.scheduler.lease_worker(&grammar.definition, true, is_cancelled)?, None)?;
        let source = Arc::clone(&grammar.definition.source);
        Ok(Grammar { source, location: GrammarLocation::Pooled(Arc::new(grammar)) })
    }
}

/// What a worker needs to compile a grammar.
struct GrammarDefinition {
    id: u64,
    account_id: Arc<str>,
    source: Arc<str>,
    vocabulary: Arc<GrammarVocabulary>,
}

/// A grammar that a worker holds. It is released once no request has its definition.
type GrammarReference = Weak<GrammarDefinition>;

/// Lets the scheduler free the memory of a dropped grammar.
struct SchedulerHandle(Arc<Scheduler>);

impl Drop for SchedulerHandle {
    fn drop(&mut self) {
        self.0.stop_large_unused_workers();
    }
}

pub(super) struct PooledGrammar {
    definition: Arc<GrammarDefinition>,
    cpu_budget: Mutex<Duration>,
    has_failed_draft: AtomicBool,
    /// Once one answer has exceeded a limit, the request's other answers fail without repeating that.
    limit_error: Mutex<Option<GrammarError>>,
    /// It is dropped after `definition`.
    scheduler: SchedulerHandle,
}

fn is_draft(query: &Query) -> bool {
    matches!(query, Query::Mask { draft_tokens, .. } if !draft_tokens.is_empty())
}

impl PooledGrammar {
    pub(super) fn run_query(
        &self,
        query: Query,
        is_cancelled: CancellationCheck,
    ) -> Result<Option<TokenMask>, GrammarError> {
        let (is_draft, start_time) = (is_draft(&query), Instant::now());
        let is_cancelled = || {
            let is_costly = || *self.cpu_budget.lock() + MAX_DRAFT_CPU_TIME < MAX_CPU_TIME;
            let is_late = || start_time.elapsed() >= DRAFT_TIMEOUT;
            is_cancelled() || (is_draft && (self.has_failed_draft.load(Ordering::Relaxed) || is_costly() || is_late()))
        };
        let mut lease = self.scheduler.0.lease_worker(&self.definition, false, &is_cancelled)?;
        self.limit_error.lock().clone().map_or(Ok(()), Err)?;
        if !is_draft {
            let mut cpu_budget = self.cpu_budget.lock();
            *cpu_budget = MAX_CPU_TIME.min(*cpu_budget + QUERY_CPU_TIME);
        } else if !lease.worker.as_ref().is_some_and(|worker| worker.has_grammar(self.definition.id)) {
            return Err(GrammarError::Unavailable("a draft does not wait for a compilation".into()));
        }
        self.run_with_retry(&mut lease, Some(&query))
    }

    /// Blames the grammar for a worker's exit only if it has used up its time, or was alone in a new worker.
    fn run_with_retry(
        &self,
        lease: &mut WorkerLease,
        query: Option<&Query>,
    ) -> Result<Option<TokenMask>, GrammarError> {
        let (is_draft, is_worker_new) = (query.is_some_and(is_draft), lease.worker.is_none());
        let mut result = self.run_once(&mut lease.worker, query, false);
        if !is_draft && !is_worker_new && result.as_ref().is_err_and(|failure| *failure != WorkerFailure::TimeLimit) {
            result = self.run_once(&mut lease.worker, query, true);
        }
        let reason = match result {
            Ok(result) => return result,
            Err(WorkerFailure::Unavailable(reason)) => return Err(GrammarError::Unavailable(reason)),
            Err(WorkerFailure::TimeLimit) if query.is_none() => {
                format!("its compilation needs more than {MAX_CPU_TIME:?} of CPU time")
            }
            Err(WorkerFailure::TimeLimit) => {
                format!("it needs more CPU time than {MAX_CPU_TIME:?} plus {QUERY_CPU_TIME:?} for each token")
            }
            Err(WorkerFailure::MemoryLimit(max_bytes)) => {
                format!("it needs more than {} MiB of memory", max_bytes >> 20)
            }
            Err(WorkerFailure::Crash(status)) => format!("its parser has failed with {status}"),
        };
        let error = GrammarError::Rejected(reason);
        match is_draft {
            true => self.has_failed_draft.store(true, Ordering::Relaxed),
            false => *self.limit_error.lock() = Some(error.clone()),
        }
        self.scheduler.0.record_violation(&self.definition.account_id);
        Err(error)
    }

    /// Compiles the grammar if `worker` lacks it, and runs `query`. A failure leaves `worker` empty.
    fn run_once(
        &self,
        worker: &mut Option<WorkerProcess>,
        query: Option<&Query>,
        is_retry: bool,
    ) -> Result<Result<Option<TokenMask>, GrammarError>, WorkerFailure> {
        let mut process = worker.take().map_or_else(WorkerProcess::start_process, Ok)?;
        let record_time = |cpu_time| {
            let mut cpu_budget = self.cpu_budget.lock();
            *cpu_budget = cpu_budget.saturating_sub(cpu_time);
        };
        let mut result = Ok(None);
        if !process.has_grammar(self.definition.id) {
            let response = process.compile_grammar(&self.definition, MAX_CPU_TIME)?;
            // Grammars that fit a worker only one at a time would otherwise evict each other forever.
            record_time(if is_retry { response.cpu_time } else { Duration::ZERO });
            result = response.result;
        }
        if let Some(query) = query.filter(|_| result.is_ok()) {
            let max_cpu_time = if is_draft(query) { MAX_DRAFT_CPU_TIME } else { *self.cpu_budget.lock() };
            let operation = Operation::Query { grammar_id: self.definition.id, query: query.clone() };
            let response = process.run_operation(operation, max_cpu_time)?;
            record_time(response.cpu_time);
            result = response.result;
        }
        *worker = Some(process);
        Ok(result)
    }
}
