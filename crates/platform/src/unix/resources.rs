//! Measurements of this machine and this process.

use std::fs::File;
use std::io::Read;
use std::path::Path;

/// Returns the largest resident set size that this process has had, or `None` without `/proc`.
pub fn get_peak_memory_bytes() -> Option<u64> {
    read_kibibyte_field("/proc/self/status", "VmHWM:")
}

/// Returns the resident set size, or `None` without `/proc`. It does not allocate, so an allocator may call it.
pub fn read_resident_bytes() -> Option<u64> {
    let mut buffer = [0; 128];
    let length = File::open("/proc/self/statm").ok()?.read(&mut buffer).ok()?;
    let page_count: u64 = str::from_utf8(&buffer[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * rustix::param::page_size() as u64)
}

/// Returns the memory that new allocations can use without swapping, or `None` without `/proc`.
pub fn get_available_memory_bytes() -> Option<u64> {
    read_kibibyte_field("/proc/meminfo", "MemAvailable:")
}

/// Returns the machine's memory, or `None` without `/proc`.
pub fn get_total_memory_bytes() -> Option<u64> {
    read_kibibyte_field("/proc/meminfo", "MemTotal:")
}

/// Returns the lowest memory limit of this process's cgroup and its ancestors, in cgroup version 1 or 2.
pub fn get_cgroup_memory_limit() -> Option<u64> {
    let read_limit = |membership: &str| {
        let (controllers, path) = membership.split_once(':')?.1.split_once(":/")?;
        let (mount_point, file_name) = match controllers {
            "" => ("/sys/fs/cgroup", "memory.max"),
            "memory" => ("/sys/fs/cgroup/memory", "memory.limit_in_bytes"),
            _ => return None,
        };
        let paths = Path::new(path).ancestors().map(|group| Path::new(mount_point).join(group).join(file_name));
        paths.filter_map(|path| std::fs::read_to_string(path).ok()?.trim().parse::<u64>().ok()).min()
    };
    std::fs::read_to_string("/proc/self/cgroup").ok()?.lines().filter_map(read_limit).min()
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
