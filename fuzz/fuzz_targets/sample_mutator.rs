//! Now and then replaces the input with a valid sample, so that an empty corpus reaches past every header.

libfuzzer_sys::fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, seed: u32| {
    if !seed.is_multiple_of(16) {
        return libfuzzer_sys::fuzzer_mutate(data, size, max_size);
    }
    let sample = shapeshift_simulator::draw_mutated_sample(u64::from(seed / 16));
    let size = sample.len().min(max_size);
    data[..size].copy_from_slice(&sample[..size]);
    size
});
