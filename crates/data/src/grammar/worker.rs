//! The child process that runs grammars. It exits if one exceeds a limit.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shapeshift_platform::process::{disable_core_dumps, get_process_cpu_time, lower_thread_priority};
use shapeshift_platform::resources::read_resident_bytes;

use super::engine::{CompiledGrammar, IndexedVocabulary, Query};
use super::memory::{MAX_GRAMMAR_BYTES, MIN_GRAMMAR_BYTES};
use super::{GrammarError, GrammarVocabulary, TokenMask};

/// The argument for which the executable must call [`run_grammar_worker`].
pub const GRAMMAR_WORKER_COMMAND: &str = "grammar-worker";
pub(super) const TIME_LIMIT_EXIT_CODE: i32 = 71;
pub(super) const MEMORY_LIMIT_EXIT_CODE: i32 = 72;
/// llguidance recurses for each reference and each property. The used part counts as memory.
const STACK_BYTES: usize = 2 * MAX_GRAMMAR_BYTES as usize;
const LIMIT_CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// During an operation, a worker sends `None` instead of a [`WorkerResponse`] at this interval.
pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// That of a training pass.
const NICE_INCREMENT: i32 = 5;

#[derive(Serialize, Deserialize)]
pub(super) enum Operation {
    /// Applies to the grammars that are compiled later. It has no limits.
    SetVocabulary(GrammarVocabulary),
    Compile {
        grammar_id: u64,
        source: String,
    },
    Query {
        grammar_id: u64,
        query: Query,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) struct WorkerRequest {
    pub(super) released_grammar_ids: Vec<u64>,
    pub(super) max_cpu_time: Duration,
    pub(super) max_resident_bytes: u64,
    pub(super) operation: Operation,
}

#[derive(Serialize, Deserialize)]
pub(super) struct WorkerResponse {
    pub(super) result: Result<Option<TokenMask>, GrammarError>,
    pub(super) cpu_time: Duration,
    /// What the grammars add to the resident memory, and what they may add.
    pub(super) memory_bytes: u64,
    pub(super) max_memory_bytes: u64,
}

pub(super) fn write_message(output: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut frame = postcard::to_extend(message, vec![0; 4]).map_err(io::Error::other)?;
    let byte_count = frame.len() as u32 - 4;
    frame[..4].copy_from_slice(&byte_count.to_le_bytes());
    output.write_all(&frame).and_then(|()| output.flush())
}

pub(super) fn read_message<T: DeserializeOwned>(input: &mut impl Read) -> io::Result<T> {
    let (mut header, mut bytes) = ([0; 4], Vec::new());
    input.read_exact(&mut header)?;
    input.take(u32::from_le_bytes(header).into()).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}

/// The values of the process's CPU time and resident memory at which it exits.
#[derive(Clone, Copy)]
struct Limits {
    cpu_time: Duration,
    resident_bytes: u64,
}

/// The limits of the operation in progress.
#[derive(Default)]
struct Watchdog {
    limits: Mutex<Option<Limits>>,
    has_limits: Condvar,
}

impl Watchdog {
    fn set_limits(&self, limits: Option<Limits>) {
        *self.limits.lock() = limits;
        if limits.is_some() {
            self.has_limits.notify_one();
        }
    }

    fn enforce_limits(&self) -> ! {
        let mut heartbeat_time = Instant::now();
        loop {
            std::thread::sleep(LIMIT_CHECK_INTERVAL);
            let mut limits = self.limits.lock();
            match *limits {
                None => self.has_limits.wait(&mut limits),
                Some(it) if get_process_cpu_time() > it.cpu_time => std::process::exit(TIME_LIMIT_EXIT_CODE),
                Some(it) if read_resident_bytes() > Some(it.resident_bytes) => {
                    std::process::exit(MEMORY_LIMIT_EXIT_CODE)
                }
                Some(_) if heartbeat_time.elapsed() >= HEARTBEAT_INTERVAL => {
                    // The other thread exits if the pipe is closed.
                    let _ = write_message(&mut io::stdout().lock(), &None::<WorkerResponse>);
                    heartbeat_time = Instant::now();
                }
                Some(_) => {}
            }
        }
    }
}

#[derive(Default)]
struct WorkerState {
    vocabulary: Option<Arc<IndexedVocabulary>>,
    grammars: HashMap<u64, CompiledGrammar>,
}

impl WorkerState {
    fn run_operation(&mut self, operation: Operation) -> Result<Option<TokenMask>, GrammarError> {
        let describe_absence = |name: &str| GrammarError::Unavailable(format!("the worker has no {name}"));
        match operation {
            Operation::SetVocabulary(vocabulary) => self.vocabulary = Some(IndexedVocabulary::new(&vocabulary)?.into()),
            Operation::Compile { grammar_id, source } => {
                let vocabulary = self.vocabulary.clone().ok_or_else(|| describe_absence("vocabulary"))?;
                self.grammars.insert(grammar_id, CompiledGrammar::compile(vocabulary, &source)?);
            }
            Operation::Query { grammar_id, query } => {
                return self
                    .grammars
                    .get_mut(&grammar_id)
                    .ok_or_else(|| describe_absence("grammar"))?
                    .run_query(&query);
            }
        }
        Ok(None)
    }
}

fn serve_requests(watchdog: &Watchdog) -> io::Result<()> {
    lower_thread_priority(NICE_INCREMENT);
    let mut input = io::stdin().lock();
    let (mut state, mut base_bytes) = (WorkerState::default(), None);
    let (mut memory_bytes, mut unmeasured_time) = (0, Duration::ZERO);
    loop {
        let WorkerRequest { released_grammar_ids, max_cpu_time, max_resident_bytes, operation } =
            read_message(&mut input)?;
        let get_max_bytes = |base_bytes: Option<u64>| {
            max_resident_bytes.saturating_sub(base_bytes.unwrap_or(0)).clamp(MIN_GRAMMAR_BYTES, MAX_GRAMMAR_BYTES)
        };
        released_grammar_ids.iter().for_each(|grammar_id| drop(state.grammars.remove(grammar_id)));
        let start_time = get_process_cpu_time();
        watchdog.set_limits(Some(match operation {
            Operation::SetVocabulary(_) => Limits { cpu_time: Duration::MAX, resident_bytes: u64::MAX },
            _ => Limits {
                cpu_time: start_time + max_cpu_time,
                resident_bytes: base_bytes.unwrap_or(0) + get_max_bytes(base_bytes),
            },
        }));
        let result = state.run_operation(operation);
        watchdog.set_limits(None);
        let cpu_time = get_process_cpu_time().saturating_sub(start_time);
        // A measurement takes longer than most masks.
        unmeasured_time += cpu_time;
        if base_bytes.is_none() || unmeasured_time >= LIMIT_CHECK_INTERVAL {
            let resident_bytes = read_resident_bytes().unwrap_or(0);
            memory_bytes = resident_bytes.saturating_sub(*base_bytes.get_or_insert(resident_bytes));
            unmeasured_time = Duration::ZERO;
        }
        let max_memory_bytes = get_max_bytes(base_bytes);
        // The watchdog can miss every one of many short operations.
        if memory_bytes > max_memory_bytes {
            std::process::exit(MEMORY_LIMIT_EXIT_CODE);
        }
        write_message(
            &mut io::stdout().lock(),
            &Some(WorkerResponse { result, cpu_time, memory_bytes, max_memory_bytes }),
        )?;
    }
}

/// Serves the parent's [`super::GrammarWorkers`] on standard input and output, and exits when it closes them.
pub fn run_grammar_worker() -> io::Result<()> {
    disable_core_dumps();
    let watchdog = Arc::new(Watchdog::default());
    let thread_watchdog = Arc::clone(&watchdog);
    std::thread::Builder::new().stack_size(STACK_BYTES).spawn(move || {
        let has_panicked = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| serve_requests(&thread_watchdog)));
        std::process::exit(has_panicked.is_err().into())
    })?;
    watchdog.enforce_limits()
}
