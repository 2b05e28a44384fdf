//! Selects the progress that the dashboard and `/metrics` call saved: that of a step whose entry is confirmed.

use shapeshift_protocol::status::Status;

/// What a status says about one saved step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Progress {
    pub step: u64,
    pub token_count: u64,
    pub training_loss: Option<f32>,
}

/// A confirmation takes a round trip, in which a training run saves further steps, so earlier samples are kept.
#[derive(Default)]
pub(crate) struct ConfirmedProgress {
    history_id: u32,
    confirmed: Option<Progress>,
    /// The oldest sample after `confirmed`.
    pending: Option<Progress>,
}

impl ConfirmedProgress {
    /// Returns the newest confirmed sample and true. After a start or a rollback there is none, and it returns the
    /// sample that will be confirmed next and false.
    pub fn record_status(&mut self, status: &Status) -> (Progress, bool) {
        if self.history_id != status.history_id {
            *self = Self { history_id: status.history_id, ..Self::default() };
        }
        let present =
            Progress { step: status.saved_step, token_count: status.saved_tokens, training_loss: status.training_loss };
        let is_confirmed = |sample: &Progress| sample.step <= status.confirmed_step.unwrap_or(0);
        if self.confirmed.take_if(|sample| sample.step > present.step || !is_confirmed(sample)).is_some() {
            self.pending = None;
        }
        self.pending.take_if(|sample| sample.step > present.step);
        let confirmed_sample = self.pending.take_if(|sample| is_confirmed(sample));
        self.confirmed = Some(present).filter(is_confirmed).or(confirmed_sample).or(self.confirmed);
        let pending = *self.pending.get_or_insert(present);
        (self.confirmed.unwrap_or(pending), self.confirmed.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_only_confirmed_steps_across_an_outage_and_a_rollback() {
        let mut progress = ConfirmedProgress::default();
        for (saved_step, confirmed_step, expected) in [
            (10, None, (10, false)),
            (12, None, (10, false)),
            (14, Some(12), (10, true)),
            (16, Some(15), (14, true)),
            (18, Some(15), (14, true)),
            (18, Some(15), (14, true)),
            (18, Some(18), (18, true)),
            (5, None, (5, false)),
            (7, Some(6), (5, true)),
        ] {
            let status = Status { saved_step, saved_tokens: 100 * saved_step, confirmed_step, ..Status::default() };
            let (sample, is_confirmed) = progress.record_status(&status);
            assert_eq!((sample.step, is_confirmed), expected, "saved_step = {saved_step}");
            assert_eq!(sample.token_count, 100 * sample.step);
        }
    }

    #[test]
    fn report_no_sample_of_a_replaced_history_as_confirmed() {
        let mut progress = ConfirmedProgress::default();
        progress.record_status(&Status { saved_step: 10, ..Status::default() });
        let status = Status { saved_step: 14, confirmed_step: Some(12), history_id: 1, ..Status::default() };
        let (sample, is_confirmed) = progress.record_status(&status);
        assert_eq!((sample.step, is_confirmed), (14, false));
    }
}
