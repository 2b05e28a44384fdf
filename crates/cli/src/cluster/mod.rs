//! Creates and reopens the local cluster that the options of `local` and `audit` describe.

mod applied_options;
mod host;
mod setup;

pub use self::applied_options::AppliedOptions;
pub use self::host::CommandLineHost;
pub use self::setup::{ClusterOptions, open_cluster};
