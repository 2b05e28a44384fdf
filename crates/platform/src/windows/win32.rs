//! Safe wrappers of the Win32 functions that the standard library lacks.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::windows::ffi::OsStrExt;
use std::os::windows::io::{AsRawHandle, FromRawHandle, OwnedHandle};
use std::path::Path;
use std::ptr::{null, null_mut};

use windows_sys::Win32::Foundation::{FILETIME, HANDLE, LocalFree};
use windows_sys::Win32::Media::timeBeginPeriod;
use windows_sys::Win32::Security::Authorization::{
    ConvertSidToStringSidW, ConvertStringSecurityDescriptorToSecurityDescriptorW, SDDL_REVISION_1,
};
use windows_sys::Win32::Security::{
    DACL_SECURITY_INFORMATION, GetTokenInformation, PROTECTED_DACL_SECURITY_INFORMATION, SetFileSecurityW, TOKEN_QUERY,
    TOKEN_USER, TokenUser,
};
use windows_sys::Win32::Storage::FileSystem::{
    BY_HANDLE_FILE_INFORMATION, GetDiskFreeSpaceExW, GetFileInformationByHandle, GetVolumeInformationByHandleW,
};
use windows_sys::Win32::System::JobObjects::{
    AssignProcessToJobObject, CreateJobObjectW, JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE,
    JOBOBJECT_EXTENDED_LIMIT_INFORMATION, JobObjectExtendedLimitInformation, SetInformationJobObject,
};
use windows_sys::Win32::System::ProcessStatus::{K32GetProcessMemoryInfo, PROCESS_MEMORY_COUNTERS};
use windows_sys::Win32::System::SystemInformation::{GlobalMemoryStatusEx, MEMORYSTATUSEX};
use windows_sys::Win32::System::Threading::{
    GetCurrentProcess, GetCurrentThread, GetProcessTimes, GetThreadTimes, OpenProcess, OpenProcessToken,
    PROCESS_TERMINATE, SetThreadPriority, THREAD_PRIORITY, TerminateProcess,
};

fn check_result(result: i32) -> io::Result<()> {
    if result == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// # Safety
/// `handle` must be null, or open and without another owner.
unsafe fn take_handle(handle: HANDLE) -> io::Result<OwnedHandle> {
    if handle.is_null() { Err(io::Error::last_os_error()) } else { Ok(unsafe { OwnedHandle::from_raw_handle(handle) }) }
}

fn encode_text(text: impl AsRef<std::ffi::OsStr>) -> Vec<u16> {
    text.as_ref().encode_wide().chain([0]).collect()
}

/// A canonical path has the prefix that lifts the limit of 260 characters.
fn encode_path(path: &Path) -> io::Result<Vec<u16>> {
    path.canonicalize().map(encode_text)
}

/// Returns the security identifier of this process's user, in its text form.
fn read_user_id() -> io::Result<String> {
    let (mut token, mut buffer, mut length, mut text) = (null_mut(), [0_u64; 32], 0, null_mut());
    // SAFETY: every pointer is to a local value. `buffer` is aligned for `TOKEN_USER`, and holds it with the largest
    // identifier, of 68 bytes. `text` ends with a zero, and is freed after its last use.
    unsafe {
        check_result(OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &mut token))?;
        let (token, byte_count) = (take_handle(token)?, size_of_val(&buffer) as u32);
        let pointer = buffer.as_mut_ptr().cast();
        check_result(GetTokenInformation(token.as_raw_handle(), TokenUser, pointer, byte_count, &mut length))?;
        check_result(ConvertSidToStringSidW((*pointer.cast::<TOKEN_USER>()).User.Sid, &mut text))?;
        let units = Vec::from_iter((0..).map(|index| *text.add(index)).take_while(|unit| *unit != 0));
        LocalFree(text.cast());
        Ok(String::from_utf16_lossy(&units))
    }
}

/// Gives only this user, the administrators and the system access to `path` and to what is later created in it.
pub fn restrict_to_owner(path: &Path) -> io::Result<()> {
    let entries = [&read_user_id()?, "BA", "SY"].map(|trustee| format!("(A;OICI;FA;;;{trustee})"));
    let (text, path, mut descriptor) =
        (encode_text(format!("D:P{}", entries.concat())), encode_path(path)?, null_mut());
    // SAFETY: both strings end with a zero, and `descriptor` is freed after its last use.
    unsafe {
        let convert_text = ConvertStringSecurityDescriptorToSecurityDescriptorW;
        check_result(convert_text(text.as_ptr(), SDDL_REVISION_1, &mut descriptor, null_mut()))?;
        let information = DACL_SECURITY_INFORMATION | PROTECTED_DACL_SECURITY_INFORMATION;
        let result = check_result(SetFileSecurityW(path.as_ptr(), information, descriptor));
        LocalFree(descriptor);
        result
    }
}

pub fn read_file_system_name(file: &File) -> io::Result<String> {
    let (handle, mut name, unused) = (file.as_raw_handle(), [0; 64], null_mut());
    let (output, length) = (name.as_mut_ptr(), name.len() as u32);
    // SAFETY: the handle is open, `name` has the stated length, and the other outputs are optional.
    check_result(unsafe {
        GetVolumeInformationByHandleW(handle, null_mut(), 0, unused, unused, unused, output, length)
    })?;
    Ok(String::from_utf16_lossy(&name).trim_end_matches('\0').to_owned())
}

pub fn read_file_information(file: &File) -> io::Result<BY_HANDLE_FILE_INFORMATION> {
    let mut information = BY_HANDLE_FILE_INFORMATION::default();
    // SAFETY: the handle is open, and the output is a local value.
    check_result(unsafe { GetFileInformationByHandle(file.as_raw_handle(), &mut information) }).map(|()| information)
}

pub fn read_available_disk_bytes(directory: &Path) -> io::Result<u64> {
    let (path, mut byte_count) = (encode_path(directory)?, 0);
    // SAFETY: `path` ends with a zero, and the other outputs are optional.
    check_result(unsafe { GetDiskFreeSpaceExW(path.as_ptr(), &mut byte_count, null_mut(), null_mut()) })?;
    Ok(byte_count)
}

pub fn read_process_memory() -> io::Result<PROCESS_MEMORY_COUNTERS> {
    let (mut counters, byte_count) = (PROCESS_MEMORY_COUNTERS::default(), size_of::<PROCESS_MEMORY_COUNTERS>() as u32);
    // SAFETY: the output is a local value of the stated size.
    check_result(unsafe { K32GetProcessMemoryInfo(GetCurrentProcess(), &mut counters, byte_count) }).map(|()| counters)
}

pub fn read_system_memory() -> io::Result<MEMORYSTATUSEX> {
    let mut status = MEMORYSTATUSEX { dwLength: size_of::<MEMORYSTATUSEX>() as u32, ..Default::default() };
    // SAFETY: the output is a local value of the stated size.
    check_result(unsafe { GlobalMemoryStatusEx(&mut status) }).map(|()| status)
}

/// Returns the calling thread's time in the kernel and in user mode, in units of 100 ns.
pub fn read_thread_ticks() -> io::Result<u64> {
    let [mut creation, mut exit, mut kernel, mut user] = [FILETIME::default(); 4];
    // SAFETY: the outputs are local values.
    check_result(unsafe { GetThreadTimes(GetCurrentThread(), &mut creation, &mut exit, &mut kernel, &mut user) })?;
    Ok(sum_ticks([kernel, user]))
}

/// Like [`read_thread_ticks`], for all threads of this process.
pub fn read_process_ticks() -> io::Result<u64> {
    let [mut creation, mut exit, mut kernel, mut user] = [FILETIME::default(); 4];
    // SAFETY: the outputs are local values.
    check_result(unsafe { GetProcessTimes(GetCurrentProcess(), &mut creation, &mut exit, &mut kernel, &mut user) })?;
    Ok(sum_ticks([kernel, user]))
}

fn sum_ticks(times: [FILETIME; 2]) -> u64 {
    times.iter().map(|time| u64::from(time.dwHighDateTime) << 32 | u64::from(time.dwLowDateTime)).sum()
}

pub fn set_thread_priority(priority: THREAD_PRIORITY) -> io::Result<()> {
    // SAFETY: the pseudo-handle of the calling thread is always valid.
    check_result(unsafe { SetThreadPriority(GetCurrentThread(), priority) })
}

pub fn set_timer_resolution(milliseconds: u32) {
    // SAFETY: the function has no precondition, and its effect ends with the process.
    unsafe { timeBeginPeriod(milliseconds) };
}

pub fn terminate_process(process_id: u32, exit_code: u32) -> io::Result<()> {
    // SAFETY: `OpenProcess` returns a new handle or null.
    unsafe {
        let process = take_handle(OpenProcess(PROCESS_TERMINATE, 0, process_id))?;
        check_result(TerminateProcess(process.as_raw_handle(), exit_code))
    }
}

/// Makes the system end this process's later children when the returned handle closes, as it does on a kill.
pub fn enter_job() -> io::Result<OwnedHandle> {
    let mut limits = JOBOBJECT_EXTENDED_LIMIT_INFORMATION::default();
    limits.BasicLimitInformation.LimitFlags = JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE;
    let (pointer, byte_count) = ((&raw const limits).cast(), size_of_val(&limits) as u32);
    // SAFETY: `CreateJobObjectW` returns a new handle or null, and `limits` has the stated class and size.
    unsafe {
        let job = take_handle(CreateJobObjectW(null(), null()))?;
        let class = JobObjectExtendedLimitInformation;
        check_result(SetInformationJobObject(job.as_raw_handle(), class, pointer, byte_count))?;
        check_result(AssignProcessToJobObject(job.as_raw_handle(), GetCurrentProcess()))?;
        Ok(job)
    }
}
