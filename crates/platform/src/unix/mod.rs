//! Linux, and as far as possible other Unix systems.

pub mod files;
pub mod local_socket;
pub mod process;
pub mod readiness;
pub mod resources;
