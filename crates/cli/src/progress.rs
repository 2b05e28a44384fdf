//! Training progress: a bar on a terminal, and one line for each saved step elsewhere.

use std::collections::VecDeque;
use std::io::{IsTerminal, Write};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};
use shapeshift_node::{BackgroundWriter, QueuedItem};
use shapeshift_testbed::cluster::ProgressObserver;
use shapeshift_testbed::report::StepRecord;

/// The displayed throughput is the mean over this many steps.
const THROUGHPUT_STEP_COUNT: usize = 10;
/// The shortest time between two plain lines about waiting.
const WAIT_LINE_INTERVAL: Duration = Duration::from_secs(2);
/// How long a node waits for one write to its terminal.
const OUTPUT_TIMEOUT: Duration = Duration::from_secs(3);

/// The threads of standard output and standard error, after [`start_output_threads`].
static OUTPUT_WRITER: OnceLock<OutputWriter> = OnceLock::new();
static ERROR_WRITER: OnceLock<OutputWriter> = OnceLock::new();

type OutputWriter = BackgroundWriter<Box<dyn FnOnce() + Send>>;

pub struct ProgressDisplay {
    bar: Option<ProgressBar>,
    total_steps: u64,
    batch_tokens: usize,
    recent_intervals: VecDeque<f64>,
    last_wait_line: Option<(String, Instant)>,
}

/// Moves all later output of this module to threads of its own, so that a blocked stream cannot delay a signal.
pub fn start_output_threads() -> std::io::Result<()> {
    for (writer, thread_name) in [(&OUTPUT_WRITER, "stdout"), (&ERROR_WRITER, "stderr")] {
        let write_batch = move |batch: Vec<QueuedItem<Box<dyn FnOnce() + Send>>>| {
            for QueuedItem { dropped_count, item: write_output } in batch {
                if dropped_count > 0 {
                    let _ = writeln!(
                        std::io::stderr(),
                        "warning: dropped {dropped_count} writes to a blocked {thread_name}"
                    );
                }
                write_output();
            }
        };
        let _ = writer.set(BackgroundWriter::start_thread(thread_name, write_batch)?);
    }
    Ok(())
}

/// Waits until the queued standard output is written, which a slow reader can delay without limit.
pub async fn wait_for_queued_output() {
    let _ = tokio::task::spawn_blocking(|| OUTPUT_WRITER.get().map(|it| it.wait_for_queued_items(Duration::MAX))).await;
}

fn submit_write(writer: &OnceLock<OutputWriter>, write_output: impl FnOnce() + Send + 'static) {
    match writer.get() {
        Some(writer) => writer.queue_item(Box::new(write_output)),
        None => write_output(),
    }
}

/// A closed pipe must not end a run, so errors are ignored.
fn write_line(mut stream: impl Write, line: &str) {
    let _ = writeln!(stream, "{line}");
}

/// Writes `line` to standard output. Unlike `println!`, it does not panic if the write fails.
pub fn print_line(line: &str) {
    let line = line.to_owned();
    submit_write(&OUTPUT_WRITER, move || write_line(std::io::stdout(), &line));
}

/// Like [`print_line`], for standard error.
pub fn print_error_line(line: &str) {
    let line = line.to_owned();
    submit_write(&ERROR_WRITER, move || write_line(std::io::stderr(), &line));
}

/// Every change of a bar can draw it.
fn update_bar(bar: &ProgressBar, update: impl FnOnce(ProgressBar) + Send + 'static) {
    let bar = bar.clone();
    submit_write(&OUTPUT_WRITER, move || update(bar));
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
        display.bar.iter().for_each(|bar| update_bar(bar, move |bar| bar.set_position(saved_step)));
        display
    }
}

impl ProgressObserver for ProgressDisplay {
    fn set_total_steps(&mut self, total_steps: u64) {
        self.total_steps = total_steps;
        self.bar.iter().for_each(|bar| update_bar(bar, move |bar| bar.set_length(total_steps)));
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
                let step = record.step;
                update_bar(bar, move |bar| {
                    bar.set_position(step);
                    bar.set_message(details);
                });
            }
            // The total is polled, so it can lag behind the first steps of an extension.
            None if record.step > self.total_steps => print_line(&format!("saved step {}/?  {details}", record.step)),
            None => print_line(&format!("saved step {}/{}  {details}", record.step, self.total_steps)),
        }
    }

    fn show_wait(&mut self, reason: &str) {
        if let Some(bar) = &self.bar {
            let reason = reason.to_owned();
            return update_bar(bar, move |bar| bar.set_message(reason));
        }
        if self.last_wait_line.as_ref().is_none_or(|(line, time)| line != reason && time.elapsed() > WAIT_LINE_INTERVAL)
        {
            print_line(&format!("waiting: {reason}"));
            self.last_wait_line = Some((reason.to_owned(), Instant::now()));
        }
    }

    fn show_message(&self, line: &str) {
        match &self.bar {
            Some(bar) => {
                let line = line.to_owned();
                update_bar(bar, move |bar| bar.suspend(|| write_line(std::io::stdout(), &line)));
            }
            None => print_line(line),
        }
    }

    fn finish_bar(&mut self) {
        if let Some(bar) = self.bar.take() {
            submit_write(&OUTPUT_WRITER, move || bar.abandon());
            print_line("");
        }
    }
}

impl Drop for ProgressDisplay {
    fn drop(&mut self) {
        self.finish_bar();
    }
}
