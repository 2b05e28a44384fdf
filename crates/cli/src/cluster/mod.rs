//! A cluster of node processes on one machine.

mod applied_options;
mod coalition;
mod directory;
mod disruption;
mod faults;
mod node;
mod process;
mod save_log;
mod setup;
mod supervisor;

pub use self::applied_options::AppliedOptions;
pub use self::coalition::{Coalition, Recording, StoppedCluster, Strategy};
pub use self::directory::{ClusterDirectory, DEFAULT_DATA_DIRECTORY};
pub use self::disruption::Disruption;
pub use self::process::{exit_with_supervisor, is_supervised_child};
pub use self::setup::{Cluster, ClusterOptions};
pub use self::supervisor::Supervisor;
