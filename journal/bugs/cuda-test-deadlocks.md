# The test that compiles the CUDA kernels could deadlock

- **Found by:** a run of the whole suite, which hung once.
- **Symptom:** `compile_every_kernel_for_cuda` used no CPU for minutes. A debugger showed eight Rayon threads waiting for one mutex.
- **Cause:** The self-test of an update holds its context while it applies Adam on the host, which uses Rayon. While that thread waited for a stolen half, it
  took another matrix's task, which waits for the context. A node runs the self-test in a pool of one thread, where nothing is stolen, but this test called it in the global pool.
- **Fix:** The test uses a pool of one thread too. The product is unchanged.
- **Elsewhere:** `BasisBlock::get_packed_matrix` uses Rayon inside a `OnceLock`, for blocks of about 1,450 channels or more. A node's workers each have a pool and run one
  job at a time, so they cannot enter it twice. The evaluation of rotated stages in one process could; that is an [open lead](../open-leads.md).
- **Test:** None forces the theft.
