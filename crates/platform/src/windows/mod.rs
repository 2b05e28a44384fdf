//! Windows 10 and later.

pub mod files;
pub mod local_socket;
pub mod process;
pub mod readiness;
pub mod resources;
mod win32;
