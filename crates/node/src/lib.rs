//! Runs the protocol's state machine on sockets, disks and threads. It contains no policy.
//!
//! [`StartedNode`] is one node. Its event loop shares a thread with the network, and hands blocking work to one thread
//! per job lane and one storage thread. [`NodeHandle`] reaches it from the same process, and [`control`] from another.

mod applications;
mod backend;
mod background_writer;
mod breakpoint;
mod capacity;
mod compute;
mod contact_client;
mod contacts;
pub mod control;
mod controls;
mod dataset;
mod directory;
mod disk;
mod driver;
mod error;
mod file_transfer;
mod handle;
mod history;
mod import;
mod inspection;
mod job_queue;
mod machine_claim;
mod memory;
mod overview;
mod recording;
mod rolling_file;
mod run_log;
mod serving;
mod settings;
mod spool;
mod stage_zero;
mod start;
mod stopped;
mod tensorboard;
mod transport;
mod work_summary;

pub use applications::{
    Application, ApplicationState, Decision, Neighbors, ReviewSession, validate_applicant_name, wait_for_approval,
};
pub use background_writer::{BackgroundWriter, QueuedItem, flush_background_writers};
pub use breakpoint::{BreakpointHit, Breakpoints, EventFilter, InvalidFilterError};
pub use capacity::estimate_disk_bytes;
pub use controls::{ControlChange, ControlMonitor, ControlState, Controls, DailySchedule, ManualPause, Standby};
pub use dataset::{HttpSource, locate_dataset};
pub use directory::{NodeDirectory, create_private_directory, read_json, write_json, write_private_file};
pub use error::NodeError;
pub use handle::{NodeHandle, NodeMetrics, NodeStatus};
pub use history::{HISTORY_FORMAT_VERSION, HistoryOwner, HistoryReader, HistoryRecord, get_unix_seconds};
pub use import::get_stage_file_name;
pub use inspection::{MachineAssessment, Reachability, RunInspection, assess_machine, inspect_run};
pub use memory::{MemoryModel, Processor, check_replica_memory, get_memory_budget_bytes};
pub use recording::{Record, read_recording};
pub use rolling_file::RollingFile;
pub use serving::{AnswerPart, Prompt, PromptRequest};
pub use settings::{Limits, NodeSettings, Supervision};
pub use shapeshift_backend_gpu::{DeviceSelection, GpuProfile};
pub use shapeshift_model::compute::ArithmeticFault;
use shapeshift_platform::resources;
pub use shapeshift_platform::resources::{
    get_available_disk_bytes, get_available_memory_bytes, get_peak_memory_bytes, get_total_memory_bytes,
    read_resident_bytes,
};
pub use start::{StartOptions, StartedNode};
pub use stopped::StoppedNode;
pub use work_summary::WorkSummary;
