//! Training progress: a bar on a terminal, and one line for each saved step elsewhere.

use std::collections::VecDeque;
use std::io::{IsTerminal, Write};
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};
use shapeshift_testbed::cluster::ProgressObserver;
use shapeshift_testbed::report::StepRecord;

/// The displayed throughput is the mean over this many steps.
const THROUGHPUT_STEP_COUNT: usize = 10;
/// The shortest time between two plain lines about waiting.
const WAIT_LINE_INTERVAL: Duration = Duration::from_secs(2);
/// How long a node waits for one write to its terminal.
const OUTPUT_TIMEOUT: Duration = Duration::from_secs(3);

pub struct ProgressDisplay {
    bar: Option<ProgressBar>,
    total_steps: u64,
    batch_tokens: usize,
    recent_intervals: VecDeque<f64>,
    last_wait_line: Option<(String, Instant)>,
}

/// Prints a line. A closed pipe must not end a run, so errors are ignored.
pub fn print_line(line: &str) {
    let _ = writeln!(std::io::stdout(), "{line}");
}

/// Writes `line` to standard error. Unlike `eprintln!`, it does not panic if the write fails.
pub fn print_error_line(line: &str) {
    let _ = writeln!(std::io::stderr(), "{line}");
}

/// Runs `write_output` on another thread and waits for at most `OUTPUT_TIMEOUT`, so that a blocked terminal stops
/// neither the runtime nor an exit.
pub async fn write_with_timeout(write_output: impl FnOnce() + Send + 'static) {
    let _ = tokio::time::timeout(OUTPUT_TIMEOUT, tokio::task::spawn_blocking(write_output)).await;
}

/// Returns a one-line display, or `None` if standard output is not a terminal that can redraw it.
pub fn create_terminal_bar(template: &str) -> Option<ProgressBar> {
    let style = ProgressStyle::with_template(template).ok()?.progress_chars("=> ");
    let bar = ProgressBar::with_draw_target(None, ProgressDrawTarget::stdout()).with_style(style);
    (std::io::stdout().is_terminal() && !bar.is_hidden()).then_some(bar)
}

impl ProgressDisplay {
    pub fn new(saved_step: u64, total_steps: u64, batch_tokens: usize) -> Self {
        let bar = create_terminal_bar("[{bar:24}] step {pos}/{len} {wide_msg}");
        let mut display =
            Self { bar, total_steps, batch_tokens, recent_intervals: VecDeque::new(), last_wait_line: None };
        display.set_total_steps(total_steps);
        display.bar.iter().for_each(|bar| bar.set_position(saved_step));
        display
    }
}

impl ProgressObserver for ProgressDisplay {
    fn set_total_steps(&mut self, total_steps: u64) {
        self.total_steps = total_steps;
        self.bar.iter().for_each(|bar| bar.set_length(total_steps));
    }

    fn set_batch_tokens(&mut self, batch_tokens: usize) {
        self.batch_tokens = batch_tokens;
    }

    fn show_step(&mut self, record: &StepRecord) {
        if self.recent_intervals.len() == THROUGHPUT_STEP_COUNT {
            self.recent_intervals.pop_front();
        }
        self.recent_intervals.push_back(record.interval_seconds);
        let step_seconds = self.recent_intervals.iter().sum::<f64>() / self.recent_intervals.len() as f64;
        let loss = record.loss.map_or("unknown".to_owned(), |loss| format!("{loss:.4}"));
        let throughput = self.batch_tokens as f64 / step_seconds.max(1e-6);
        let details = format!("loss {loss}  epoch {}  {throughput:.0} tokens/s", record.epoch);
        self.last_wait_line = None;
        match &self.bar {
            Some(bar) => {
                bar.set_position(record.step);
                bar.set_message(details);
            }
            // The total is polled, so it can lag behind the first steps of an extension.
            None if record.step > self.total_steps => print_line(&format!("saved step {}/?  {details}", record.step)),
            None => print_line(&format!("saved step {}/{}  {details}", record.step, self.total_steps)),
        }
    }

    fn show_wait(&mut self, reason: &str) {
        if let Some(bar) = &self.bar {
            return bar.set_message(reason.to_owned());
        }
        if self.last_wait_line.as_ref().is_none_or(|(line, time)| line != reason && time.elapsed() > WAIT_LINE_INTERVAL)
        {
            print_line(&format!("waiting: {reason}"));
            self.last_wait_line = Some((reason.to_owned(), Instant::now()));
        }
    }

    fn show_message(&self, line: &str) {
        match &self.bar {
            Some(bar) => bar.suspend(|| print_line(line)),
            None => print_line(line),
        }
    }

    fn finish_bar(&mut self) {
        if let Some(bar) = self.bar.take() {
            bar.abandon();
            drop(bar);
            print_line("");
        }
    }
}

impl Drop for ProgressDisplay {
    fn drop(&mut self) {
        self.finish_bar();
    }
}
