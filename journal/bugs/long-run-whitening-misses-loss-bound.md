# The default whitening of long runs missed the 2% bound

**Found by** independent testing of 967a107 (training).

**Symptom.** A default run of 600 steps at width 320 ended 2.4% and 1.6% above `reference` on two seeds.

**Cause.** From 600 steps, `whitening_step` defaulted to 1.5, on the evidence of one run at +0.8%. A later +2.7% on the built-in
sample was wrongly taken for noise.

**Fix.** New runs keep the step of 1.0, still with full feedback. These are emulated runs with two stages of width 256 and FFN width 1,024,
three replicas and 1,024 tokens a step, against the same seed without compression:

| Corpus | Steps | Step of 1.5, by seed | Step of 1.0, by seed |
| --- | --- | --- | --- |
| GCIDE | 600 | +1.9%, **+2.4%**, +1.0% | +1.5%, +1.4%, +0.5% |
| The project's Rust sources | 600 | **+2.6%**, +1.9%, **+2.4%** | +1.6%, +0.9%, +1.4% |
| GCIDE | 1,500 | **+2.1%**, +1.5%, +1.3% | +1.5%, +0.7%, -0.2% |
| The project's Rust sources | 1,500 | +1.4%, +1.4%, +1.6% | +0.6%, +0.6%, +1.1% |

**Cost.** A synchronous run's reduction sends 2.42 instead of 1.87 bits a value. Overlapped and stored runs keep their steps.

**Test.** `run_config::tests::overlap_lowers_the_default_whitening_step` pins the default. The runs above take too long for CI.
