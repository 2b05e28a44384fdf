//! Run-time selection of the instruction set, and the threshold for using threads.

use std::cell::Cell;

/// The number of multiply-adds from which a kernel uses the rayon pool: about 0.7 ms on one AVX-512 core.
/// Smaller calls never touch the pool, so a process that trains a small stage starts no threads.
pub(crate) const MIN_PARALLEL_WORK: usize = 1 << 26;

/// A family of kernels. Each variant implies the CPU features of the previous ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum InstructionSet {
    /// Plain Rust.
    Portable,
    /// AVX2 and FMA.
    Avx2,
    /// AVX-512 F, BW, DQ and VL.
    Avx512,
    /// AVX-512 with bf16 and int8 dot products.
    Avx512Bf16,
    /// Intel's matrix unit, which the fused bf16 passes use. Only Linux is asked for its registers.
    Amx,
}

thread_local! {
    static CURRENT_INSTRUCTION_SET: Cell<InstructionSet> = Cell::new(InstructionSet::detect_best());
}

/// Returns whether the CPU has AMX for bf16, and the kernel lets this process use it.
#[cfg(target_arch = "x86_64")]
fn request_amx() -> bool {
    #[cfg(target_os = "linux")]
    {
        const BF16_AND_TILE_BITS: u32 = 1 << 22 | 1 << 24;
        const ARCH_REQ_XCOMP_PERM: libc::c_long = 0x1023;
        const XFEATURE_XTILEDATA: libc::c_long = 18;
        std::arch::x86_64::__cpuid_count(7, 0).edx & BF16_AND_TILE_BITS == BF16_AND_TILE_BITS
            // SAFETY: the request takes no pointer, and may be repeated.
            && unsafe { libc::syscall(libc::SYS_arch_prctl, ARCH_REQ_XCOMP_PERM, XFEATURE_XTILEDATA) } == 0
    }
    #[cfg(not(target_os = "linux"))]
    false
}

impl InstructionSet {
    fn detect_best() -> Self {
        #[cfg(target_arch = "x86_64")]
        {
            use std::arch::is_x86_feature_detected as has_feature;
            if has_feature!("avx2") && has_feature!("fma") {
                let has_avx512 = has_feature!("avx512f")
                    && has_feature!("avx512bw")
                    && has_feature!("avx512dq")
                    && has_feature!("avx512vl");
                return match (has_avx512, has_feature!("avx512bf16") && has_feature!("avx512vnni")) {
                    (true, true) if request_amx() => Self::Amx,
                    (true, true) => Self::Avx512Bf16,
                    (true, false) => Self::Avx512,
                    (false, _) => Self::Avx2,
                };
            }
        }
        Self::Portable
    }

    /// Returns the instruction set that kernels use on this thread. The CPU always supports it.
    #[inline]
    pub fn get_current() -> Self {
        CURRENT_INSTRUCTION_SET.get()
    }

    /// Lists the instruction sets that this CPU supports, slowest first.
    pub fn list_supported() -> Vec<Self> {
        let all = [Self::Portable, Self::Avx2, Self::Avx512, Self::Avx512Bf16, Self::Amx];
        all.into_iter().filter(|&instruction_set| instruction_set <= Self::detect_best()).collect()
    }
}

/// Runs `operation` in a new rayon pool of `thread_count` threads whose kernels use at most `instruction_set`.
/// Tests and benchmarks use it to compare code paths. Panics if the threads cannot be started.
pub fn run_on_instruction_set<R: Send>(
    instruction_set: InstructionSet,
    thread_count: usize,
    operation: impl FnOnce() -> R + Send,
) -> R {
    rayon::ThreadPoolBuilder::new()
        .num_threads(thread_count)
        .start_handler(move |_| CURRENT_INSTRUCTION_SET.set(instruction_set.min(InstructionSet::detect_best())))
        .build()
        .unwrap_or_else(|error| panic!("cannot start a pool with thread_count {thread_count}: {error}"))
        .install(operation)
}

/// Runs `operation` compiled for the current instruction set, so that its loops vectorize and `mul_add` is one
/// instruction. Mark the closure, and every function that it calls in a hot loop, `#[inline(always)]`.
#[inline]
pub fn run_vectorized<R>(operation: impl FnOnce() -> R) -> R {
    #[cfg(target_arch = "x86_64")]
    match InstructionSet::get_current() {
        InstructionSet::Avx512 | InstructionSet::Avx512Bf16 | InstructionSet::Amx => {
            // SAFETY: the CPU supports the current instruction set.
            return unsafe { run_with_avx512(operation) };
        }
        // SAFETY: as above.
        InstructionSet::Avx2 => return unsafe { run_with_avx2(operation) },
        InstructionSet::Portable => {}
    }
    operation()
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx2,fma")]
pub(crate) fn run_with_avx512<R>(operation: impl FnOnce() -> R) -> R {
    operation()
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,fma")]
pub(crate) fn run_with_avx2<R>(operation: impl FnOnce() -> R) -> R {
    operation()
}

/// Calls `operation` on each task, in the rayon pool if `work` multiply-adds in total justify it.
pub(crate) fn run_tasks<T: Send>(tasks: Vec<T>, work: usize, operation: impl Fn(T) + Send + Sync) {
    use rayon::iter::{IntoParallelIterator, ParallelIterator};
    if work >= MIN_PARALLEL_WORK {
        tasks.into_par_iter().for_each(operation);
    } else {
        tasks.into_iter().for_each(operation);
    }
}
