//! Bounds the memory for the tokens of unfinished answers.
//!
//! A request reserves the memory of its longest answers before it starts, because an answer that fails later is free.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use shapeshift_gateway::{GenerationRequest, Refusal};

use crate::memory::estimate_answer_bytes;

struct Usage {
    max_bytes: u64,
    total_bytes: u64,
    /// By account ID, for the accounts that have a reservation.
    account_bytes: HashMap<String, u64>,
}

pub(crate) struct AnswerMemory(Arc<Mutex<Usage>>);

/// Dropping it releases the memory.
pub(super) struct AnswerReservation {
    usage: Arc<Mutex<Usage>>,
    account_id: String,
    byte_count: u64,
}

impl Default for AnswerMemory {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Usage { max_bytes: u64::MAX, total_bytes: 0, account_bytes: HashMap::new() })))
    }
}

pub(super) fn estimate_choice_bytes(request: &GenerationRequest) -> u64 {
    let scored_count = if request.options.scores_prompt { request.prompt.len() } else { 0 };
    estimate_answer_bytes(scored_count + request.max_token_count, request.options.top_count)
}

impl AnswerMemory {
    pub fn set_limit(&self, max_bytes: u64) {
        self.0.lock().max_bytes = max_bytes;
    }

    /// One account can take three quarters of the memory.
    pub(super) fn reserve_bytes(&self, account_id: String, byte_count: u64) -> Result<AnswerReservation, Refusal> {
        let mut usage = self.0.lock();
        let (max_account_bytes, account_bytes) = (usage.max_bytes / 4 * 3, usage.account_bytes.get(&account_id));
        if byte_count > max_account_bytes {
            let [required, max] = [byte_count, max_account_bytes].map(|byte_count| byte_count / 1000);
            return Err(Refusal::InvalidRequest(format!(
                "the answers can need {required} kB of memory, but this gateway has {max} kB for a request; lower n, \
                 max_tokens or the number of top log-probabilities"
            )));
        } else if account_bytes.unwrap_or(&0) + byte_count > max_account_bytes {
            return Err(Refusal::RateLimited("this account's answers fill its part of the gateway's memory".into()));
        } else if usage.total_bytes + byte_count > usage.max_bytes {
            return Err(Refusal::Unavailable("the answers in progress fill the gateway's memory".into()));
        }
        usage.total_bytes += byte_count;
        *usage.account_bytes.entry(account_id.clone()).or_default() += byte_count;
        Ok(AnswerReservation { usage: Arc::clone(&self.0), account_id, byte_count })
    }
}

impl Drop for AnswerReservation {
    fn drop(&mut self) {
        let mut usage = self.usage.lock();
        usage.total_bytes -= self.byte_count;
        let remaining_bytes = usage.account_bytes.remove(&self.account_id).unwrap_or(0) - self.byte_count;
        usage.account_bytes.extend((remaining_bytes > 0).then(|| (self.account_id.clone(), remaining_bytes)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservations_stay_within_the_limit_and_leave_memory_to_other_accounts() {
        let memory = AnswerMemory::default();
        memory.set_limit(100);
        let reserve_bytes = |account_id: &str, byte_count| memory.reserve_bytes(account_id.into(), byte_count);
        assert!(matches!(reserve_bytes("alice", 76), Err(Refusal::InvalidRequest(_))));
        let reservations = [50, 25].map(|byte_count| reserve_bytes("alice", byte_count).ok().unwrap());
        assert!(matches!(reserve_bytes("alice", 1), Err(Refusal::RateLimited(_))));
        assert!(matches!(reserve_bytes("bob", 26), Err(Refusal::Unavailable(_))));
        assert!(reserve_bytes("bob", 25).is_ok());
        drop(reservations);
        assert!(reserve_bytes("bob", 75).is_ok() && memory.0.lock().account_bytes.is_empty());
    }
}
