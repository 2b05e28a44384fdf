# Windows and ARM

## Problem

Most home GPUs are in Windows machines, and a volunteer needed Linux and a Rust compiler. 31 files used Unix interfaces.
Neither Windows nor an ARM machine was available, so everything below ran under Wine 8 and qemu-user.

## One crate

`crates/platform` has one module for each system, with the same items. The Windows one uses Tokio and `windows-sys`, with all
`unsafe` calls in one file. Safe wrappers would have added about six small crates for a dozen calls. Optimizations that are
merely absent elsewhere, such as huge pages and `timerfd`, stay beside their users behind `cfg`.

| Unix | Windows |
| --- | --- |
| A socket in the directory | A named pipe, whose random name is in the directory |
| `flock` of the directory | A lock file |
| Modes 0700 and 0600 | An access control list for the user, the administrators and the system |
| `exec` for a pause | The first process only starts workers, inside a job that ends them with it |
| A timer reads a busy socket | The socket stays registered |

## Durability without a directory sync

| Option | Outcome |
| --- | --- |
| Omit the sync | A power loss could undo the rename of an acknowledged snapshot |
| `MOVEFILE_WRITE_THROUGH` | Covers renames, but neither a new log nor the deletion of an old epoch's bases |
| Flush a handle of the directory | Not relied on: nothing here could check what it does on hardware |
| One preallocated file with its own index | Needs no directory operation, but is a second store with its own crash tests |
| Create and flush a barrier file | Chosen |

NTFS writes all metadata changes of a volume to one ordered log, and a file's flush forces that log up to the file's last
record. A barrier file thus commits every earlier creation, rename and removal. The store's logic and its simulated power losses
stay the same on both systems. Other file systems are refused. **This is an argument from the design of NTFS, not a measurement:**
Wine cannot show it. If it is false, a node returns with an old disk, of which a run tolerates one a stage. The first test on
hardware should cut the power during saves.

## Fixed digests

MinGW's software `fma` rounds wrongly, so the Windows build requires AVX2 and FMA. A replica with wrong arithmetic would lose
every vote on a digest and download its stage again, without a reason. Each start therefore trains two tiny models, with a
small and a large stage's arithmetic, and compares the digests with constants. It leaves out the bf16 and int8 passes and the
whitened rows, on which replicas need not agree.

| A Windows build without `+avx2,+fma`, under Wine | Result |
| --- | --- |
| `mul_add` against the instruction, on 100,000 random inputs | 27% differ in f32, and 23% in f64 |
| The self-test, with the kernels that this CPU selects | Passes, because they use the instruction |
| The self-test, with the portable kernels of an older CPU forced | Fails, as it should |

## What the emulators showed

- Rust's standard library imports `ProcessPrng`, which Wine 8 lacks. The test builds a stand-in; the archive has none.
- `GetVolumePathNameW` failed on a canonical path, so the file system's name is read through a handle.
- On a loopback address other than 127.0.0.1, no handshake completed. The first guess, a broken socket, was wrong.
- `local` ignored a worker's status because its process ID was not the child's. A worker now reports the first process's.

With their dependencies cached, the three builds took 17 minutes at low priority on a loaded machine, and the five tests 160 s. That would take
CI past 30 minutes, so `scripts/check-platforms.sh` is separate. Only `--profile dev` has been built; the default, `release`, has not.

With the grammar workers, the Windows archive compiled without warnings, and ran under Wine beside Linux. ARM was not built again. Each of
the six tests passed at least once, but two complete runs each had one failure:

- Five nodes with a relay took 10.0 s to start in both runs, and in the first `status` timed out meanwhile. When the tests that kill nodes had not run
  before, they took 0.2 s. The cause is unknown. The first guess, a lookup of the host name, was wrong.
- A second `local` could not bind its ports, because `wineserver` alone still held the sockets of the first one's killed nodes.
