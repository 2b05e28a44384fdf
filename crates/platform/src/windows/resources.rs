//! Measurements of this machine and this process.

use std::path::Path;

use super::win32;

pub fn get_peak_memory_bytes() -> Option<u64> {
    Some(win32::read_process_memory().ok()?.PeakWorkingSetSize as u64)
}

pub fn read_resident_bytes() -> Option<u64> {
    Some(win32::read_process_memory().ok()?.WorkingSetSize as u64)
}

pub fn get_available_memory_bytes() -> Option<u64> {
    Some(win32::read_system_memory().ok()?.ullAvailPhys)
}

pub fn get_total_memory_bytes() -> Option<u64> {
    Some(win32::read_system_memory().ok()?.ullTotalPhys)
}

/// Windows has no cgroups.
pub fn get_cgroup_memory_limit() -> Option<u64> {
    None
}

pub fn get_available_disk_bytes(directory: &Path) -> Option<u64> {
    win32::read_available_disk_bytes(directory).ok()
}
