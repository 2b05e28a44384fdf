//! A validator's part in ratifications: it signs the statement of its own ledger, once that ledger is durable.

use std::time::{Duration, Instant};

use super::role::{RETRY_INTERVAL, take_timeout};
use crate::context::{Context, Environment};
use crate::ledger::Ledger;

const MAX_LISTED_KEY_COUNT: usize = 6;

/// All validators repeat their votes to the coordinator, so they do that less often while its commits are slow.
pub(super) fn get_vote_retry_interval(environment: &Environment) -> Duration {
    RETRY_INTERVAL + environment.timeout_margin.max(environment.commit_pace.block_duration)
}

#[derive(Default)]
pub(super) struct Ratifier {
    /// The ledger index of the pending statement.
    pending_index: Option<u64>,
    proposal_time: Option<Instant>,
}

impl Ratifier {
    pub fn sign_pending_statement(&mut self, context: &mut Context) {
        let (ratifications, environment) = (&context.ledger.ratifications, &mut *context.environment);
        let is_awaited = ratifications.list_missing_signers().any(|signer| signer == environment.public_key);
        let Some(index) = ratifications.get_pending_index().filter(|_| is_awaited) else { return };
        if self.pending_index.replace(index) != Some(index) {
            self.proposal_time = None;
        }
        environment.ledger_log.required_index = environment.ledger_log.required_index.max(index);
        if environment.ledger_log.durable_index >= index
            && take_timeout(&mut self.proposal_time, context.now, get_vote_retry_interval(environment))
            && let Some(command) = context.ledger.sign_ratification(&environment.signer)
        {
            context.propose(command.into());
        }
    }
}

/// Says why no newcomer receives its stage, if too few validators of the last ratified committee are reachable.
pub(super) fn describe_ratification_wait(ledger: &Ledger) -> Option<String> {
    let committee = ledger.ratifications.get_committee();
    let is_absent = |key: &_| ledger.find_member_id(key).is_none_or(|member_id| !ledger.is_live(member_id));
    let absent_keys = Vec::from_iter(ledger.ratifications.list_missing_signers().filter(is_absent));
    let (validator_count, required_count) = (committee.get_validators().len(), committee.get_supermajority());
    (validator_count - absent_keys.len() < required_count).then(|| {
        let mut names = Vec::from_iter(absent_keys.iter().take(MAX_LISTED_KEY_COUNT).map(ToString::to_string));
        let omitted_count = absent_keys.len() - names.len();
        names.extend((omitted_count > 0).then(|| format!("and {omitted_count} more")));
        format!(
            "newcomers wait, because their admission needs {required_count} of the last {validator_count} ratified \
             validators, and these are absent: {}; start some of them, or use `shapeshift propose recover`",
            names.join(", ")
        )
    })
}
