//! Deterministic SIMD kernels.
