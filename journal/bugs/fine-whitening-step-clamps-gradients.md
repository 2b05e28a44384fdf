# The finest whitening step gave the largest error

- **Found by:** an independent tester of training.
- **Symptom:** `codec.whitening_step = 0.01` gave a gradient error of 32%, against 3.7% at 0.1, and honest replicas were quarantined.
- **Cause:** A remainder's code was clamped to 127 steps, which is 1.27 times the RMS at that setting.
- **Fix:** Unless the codes are packed into four bits, a unit's step grows until 127 steps cover its largest value. Decoding is unchanged.
- **Cost:** One more pass over a unit whose norm exceeds 127 steps. Steps below about 0.03 gain little further precision.
- **Test:** `finer_step_never_gives_a_larger_error`. Before the fix, its error rose from 0.9% at 0.02 to 15% at 0.01.
