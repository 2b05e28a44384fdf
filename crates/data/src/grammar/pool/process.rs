//! The parent's end of one worker process.

use std::collections::HashMap;
use std::io::{self, BufReader};
use std::process::{ChildStdin, ChildStdout, ExitStatus, Stdio};
use std::sync::Arc;
use std::time::Duration;

use shapeshift_platform::process::{create_own_command, detach_from_terminal, was_killed};

use super::supervisor::Supervisor;
use super::{GrammarDefinition, GrammarReference};
use crate::grammar::worker::{
    GRAMMAR_WORKER_COMMAND, MEMORY_LIMIT_EXIT_CODE, Operation, TIME_LIMIT_EXIT_CODE, WorkerRequest, WorkerResponse,
    read_message, write_message,
};
use crate::grammar::{GrammarLimits, GrammarVocabulary};

/// A worker without grammars is stopped if it retains more memory than this.
const MAX_UNUSED_BYTES: u64 = 64 << 20;

/// Why a worker has sent no response.
#[derive(PartialEq)]
pub(super) enum WorkerFailure {
    TimeLimit,
    /// With the number of bytes that its grammars were allowed.
    MemoryLimit(u64),
    Crash(ExitStatus),
    /// It could not start, or it was killed or has stopped responding.
    Unavailable(String),
}

impl From<io::Error> for WorkerFailure {
    fn from(error: io::Error) -> Self {
        Self::Unavailable(error.to_string())
    }
}

/// Dropping it kills the process.
pub(super) struct WorkerProcess {
    supervisor: Supervisor,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
    vocabulary: Option<Arc<GrammarVocabulary>>,
    grammars: HashMap<u64, GrammarReference>,
    memory_bytes: u64,
    max_memory_bytes: u64,
}

impl WorkerProcess {
    pub(super) fn start_process() -> Result<Self, WorkerFailure> {
        let mut command = create_own_command()?;
        detach_from_terminal(&mut command);
        command.arg(GRAMMAR_WORKER_COMMAND).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        // Huge pages would double the resident memory of an ordinary worker.
        let mut child = command.env("MIMALLOC_ALLOW_THP", "0").spawn()?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both streams are piped");
        let (vocabulary, grammars, memory_bytes, max_memory_bytes) = Default::default();
        Ok(Self {
            supervisor: Supervisor::start_thread(child)?,
            input,
            output: BufReader::new(output),
            vocabulary,
            grammars,
            memory_bytes,
            max_memory_bytes,
        })
    }

    pub(super) fn has_grammar(&self, grammar_id: u64) -> bool {
        self.grammars.contains_key(&grammar_id)
    }

    pub(super) fn serves_other_account(&self, account_id: &str) -> bool {
        self.grammars.values().filter_map(GrammarReference::upgrade).any(|grammar| *grammar.account_id != *account_id)
    }

    pub(super) fn is_large_and_unused(&self) -> bool {
        self.memory_bytes > MAX_UNUSED_BYTES && self.grammars.values().all(|grammar| grammar.strong_count() == 0)
    }

    pub(super) fn compile_grammar(
        &mut self,
        grammar: &Arc<GrammarDefinition>,
        max_cpu_time: Duration,
    ) -> Result<WorkerResponse, WorkerFailure> {
        if !self.vocabulary.as_ref().is_some_and(|vocabulary| Arc::ptr_eq(vocabulary, &grammar.vocabulary)) {
            let response = self.run_operation(Operation::SetVocabulary((*grammar.vocabulary).clone()), max_cpu_time);
            let result = response.map_err(|_| io::Error::other("the worker exited before it had a vocabulary"))?.result;
            result.map_err(io::Error::other)?;
            self.vocabulary = Some(Arc::clone(&grammar.vocabulary));
        }
        let operation = Operation::Compile { grammar_id: grammar.id, source: grammar.source.to_string() };
        let response = self.run_operation(operation, max_cpu_time)?;
        self.grammars.extend(response.result.is_ok().then(|| (grammar.id, Arc::downgrade(grammar))));
        Ok(response)
    }

    pub(super) fn run_operation(
        &mut self,
        operation: Operation,
        max_cpu_time: Duration,
    ) -> Result<WorkerResponse, WorkerFailure> {
        let released_grammars = self.grammars.extract_if(|_, grammar| grammar.strong_count() == 0);
        let released_grammar_ids = released_grammars.map(|(grammar_id, _)| grammar_id).collect();
        let max_resident_bytes = GrammarLimits::get_limits().resident_bytes;
        let request = WorkerRequest { released_grammar_ids, max_cpu_time, max_resident_bytes, operation };
        let response = self.exchange_messages(&request).map_err(|_| self.read_failure())?;
        (self.memory_bytes, self.max_memory_bytes) = (response.memory_bytes, response.max_memory_bytes);
        Ok(response)
    }

    fn exchange_messages(&mut self, request: &WorkerRequest) -> io::Result<WorkerResponse> {
        self.supervisor.restart_timeout();
        write_message(&mut self.input, request)?;
        loop {
            match read_message(&mut self.output)? {
                Some(response) => {
                    self.supervisor.cancel_timeout();
                    return Ok(response);
                }
                None => self.supervisor.restart_timeout(),
            }
        }
    }

    /// A process whose exit has closed the pipes keeps its exit code through the kill.
    fn read_failure(&mut self) -> WorkerFailure {
        match self.supervisor.kill_process() {
            Some(status) if status.code() == Some(TIME_LIMIT_EXIT_CODE) => WorkerFailure::TimeLimit,
            Some(status) if status.code() == Some(MEMORY_LIMIT_EXIT_CODE) => {
                WorkerFailure::MemoryLimit(self.max_memory_bytes)
            }
            Some(status) if !was_killed(status) => WorkerFailure::Crash(status),
            _ => WorkerFailure::Unavailable("the worker was killed or has stopped responding".into()),
        }
    }
}
