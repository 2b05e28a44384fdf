//! What consensus knows of its own voters. They follow the ledger's only after a change that needs a majority of both.

use std::time::{Duration, Instant};

use crate::context::Context;
use crate::io::{ConsensusRequest, SettledVoters};
use crate::ledger::admission::get_majority_size;
use crate::ledger::{Ledger, MemberId};

const REQUEST_INTERVAL: Duration = Duration::from_millis(200);
const MAX_RESULT_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct VoterSurvey {
    request_time: Option<Instant>,
    /// The last result, and when it expires.
    result: Option<(SettledVoters, Instant)>,
}

impl VoterSurvey {
    pub fn send_due_request(&mut self, context: &mut Context) {
        let Context { ledger, now, .. } = *context;
        if self.request_time.is_none_or(|time| now - time >= REQUEST_INTERVAL) {
            self.request_time = Some(now);
            let voters = ledger.get_voter_ids().map(|voter| ledger.members[&voter].public_key).collect();
            context.environment.outbox.request_consensus(ConsensusRequest::SurveyVoters(voters));
        }
    }

    pub fn record_result(&mut self, context: &Context, result: Option<SettledVoters>) {
        self.result = result.map(|result| (result, context.now + MAX_RESULT_AGE + context.environment.timeout_margin));
    }

    pub fn get_result(&self, now: Instant) -> Option<&SettledVoters> {
        self.result.as_ref().filter(|(_, deadline)| now < *deadline).map(|(result, _)| result)
    }
}

impl SettledVoters {
    /// Returns the number of responders that satisfy `remains`, and the size of a majority.
    pub(crate) fn count_remaining_votes(&self, ledger: &Ledger, remains: impl Fn(MemberId) -> bool) -> (usize, usize) {
        let responders = self.responders.iter().filter_map(|key| ledger.find_member_id(key));
        (responders.filter(|id| remains(*id)).count(), get_majority_size(self.voters.len()))
    }

    pub(crate) fn contains_member(&self, ledger: &Ledger, member_id: MemberId) -> bool {
        ledger.members.get(&member_id).is_some_and(|member| self.voters.contains(&member.public_key))
    }
}
