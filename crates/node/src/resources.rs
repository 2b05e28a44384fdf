//! Measurements of this machine and this process.

use std::path::Path;

/// Returns the largest resident set size that this process has had, or `None` without `/proc`.
pub fn get_peak_memory_bytes() -> Option<u64> {
    read_kibibyte_field("/proc/self/status", "VmHWM:")
}

/// Returns the memory that new allocations can use without swapping, or `None` without `/proc`.
pub fn get_available_memory_bytes() -> Option<u64> {
    read_kibibyte_field("/proc/meminfo", "MemAvailable:")
}

/// Returns the free space, for an unprivileged user, of the file system that holds `directory`.
pub fn get_available_disk_bytes(directory: &Path) -> Option<u64> {
    let statistics = rustix::fs::statvfs(directory).ok()?;
    Some(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

fn read_kibibyte_field(path: &str, field_name: &str) -> Option<u64> {
    let text = std::fs::read_to_string(path).ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix(field_name))?;
    Some(value.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
}
