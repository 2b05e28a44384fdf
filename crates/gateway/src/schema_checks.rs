//! The calls to grammar workers that the HTTP layer awaits: the compilation, and the validation of strict answers.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use shapeshift_data::{CancellationCheck, Grammar, GrammarError, GrammarWorkers, Tokenizer};
use tokio::sync::Semaphore;

use crate::backend::Refusal;
use crate::error::ApiError;
use crate::output_format::GrammarSource;

/// Further compilations of an account wait without a thread.
const MAX_ACCOUNT_COMPILATION_COUNT: usize = 2;

/// Runs `call` on a blocking thread with a permit of `permits`. Dropping the future ends its wait for a worker.
async fn call_worker<T: Send + 'static>(
    permits: Arc<Semaphore>,
    call: impl FnOnce(CancellationCheck) -> Result<T, GrammarError> + Send + 'static,
    describe_rejection: impl FnOnce(GrammarError) -> ApiError,
) -> Result<T, ApiError> {
    let (permit, caller) = (permits.acquire_owned().await.map_err(ApiError::from_internal)?, Arc::new(()));
    let weak_caller = Arc::downgrade(&caller);
    let task = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        call(&|| weak_caller.strong_count() == 0)
    });
    task.await.map_err(ApiError::from_internal)?.map_err(|error| match error {
        GrammarError::Rejected(_) => describe_rejection(error),
        GrammarError::Unavailable(_) => ApiError::from_unavailable(error),
    })
}

#[derive(Default)]
pub(crate) struct GrammarCompiler {
    workers: Arc<GrammarWorkers>,
    /// The permits of the accounts that have compilations in progress.
    account_permits: Mutex<HashMap<String, Weak<Semaphore>>>,
}

impl GrammarCompiler {
    pub(crate) async fn compile_grammar(
        &self,
        source: GrammarSource,
        tokenizer: Arc<Tokenizer>,
        account_id: String,
    ) -> Result<RequestGrammar, ApiError> {
        let permits =
            crate::body::get_keyed_semaphore(&self.account_permits, &account_id, MAX_ACCOUNT_COMPILATION_COUNT);
        let (workers, text) = (Arc::clone(&self.workers), source.text.clone());
        let compile_source = move |is_cancelled: CancellationCheck| {
            workers.compile_grammar(&tokenizer, &text, &account_id, is_cancelled)
        };
        let describe_rejection = |error| {
            let message = format!("a schema is invalid, unsupported or too complex: {error}");
            ApiError::for_invalid_value(source.parameter_name, message)
        };
        let grammar = call_worker(permits, compile_source, describe_rejection).await?;
        Ok(RequestGrammar { grammar, source, validation_permit: Arc::new(Semaphore::new(1)) })
    }
}

/// The compiled grammar of a request's choices.
pub(crate) struct RequestGrammar {
    pub(crate) grammar: Grammar,
    pub(crate) source: GrammarSource,
    validation_permit: Arc<Semaphore>,
}

impl RequestGrammar {
    /// Checks the arguments of the tool `function_name`, or else the content of a complete answer, if their schema is strict.
    pub(crate) async fn validate_json(&self, function_name: Option<&str>, text: &str) -> Result<(), ApiError> {
        let rule = self.source.strict_rules.iter().find(|(name, _)| name.as_deref() == function_name);
        let Some((_, rule_name)) = rule.cloned() else { return Ok(()) };
        let (grammar, text) = (self.grammar.clone(), text.to_owned());
        let validate_text =
            move |is_cancelled: CancellationCheck| grammar.validate_json(&rule_name, &text, is_cancelled);
        let describe_rejection = |error| {
            let schema_name = function_name.unwrap_or("response_format");
            Refusal::InvalidRequest(format!("the answer fails the strict schema of {schema_name}: {error}")).into()
        };
        call_worker(Arc::clone(&self.validation_permit), validate_text, describe_rejection).await
    }
}
