# Some settings have a higher or unmeasured loss (open)

**Found by** the project's own measurements.

| Setting | State |
| --- | --- |
| The whitened reduction in a short run | Fixed. It cost up to 8.6% below 300 steps, where the default step is now 0.2 ([whitened-reduction.md](../whitened-reduction.md)) |
| Overlap with a large batch | Fixed. Two steps in flight cost **+2.5%** (0.9212 against 0.8991) over 1,000 steps of 131,072 tokens; synchronous steps, now the default there, gave 0.8991. Each is one emulated run on GCIDE with 8 stages of width 64. The step counts for overlap now grow in proportion to a batch above 32,768 tokens, as [the cost does](../pipeline-depth.md#the-first-guess-was-wrong). The scaled thresholds themselves were not run |
| Eight steps in flight, the deepest default | +1.0% (0.9033 against 0.8940): one emulated run on GCIDE with 8 stages of width 64, and 11,200 steps of 8,192 tokens |
| `boundary_kind = "trained"` | Rotation changes the loss curve by some percent, in either direction, because orthogonalization amplifies the bf16 rounding of the momentum ([optimizer.md](../optimizer.md)) |
| [int8 passes](../int8-passes.md) with stale weights and whitening | +0.7% (1.0119 against 1.0045): one emulated run on GCIDE with the defaults for 8 stages of width and FFN width 1,024, and 1,000 steps of 2,048 tokens |
| Six steps in flight at the `peer` shape | Unmeasured |

**Not fixed.** An f32 momentum would remove the effect of a trained boundary, but changes every stored snapshot and makes it a third larger.
No attempt was made.

**Test.** `whitening::default_whitening_costs_at_most_two_percent_while_the_loss_falls_steeply`,
`run_config::tests::defaults_follow_the_length_of_a_new_run_only`, and the expected failure
`training::known_issue_trained_boundary_follows_same_curve_with_rotation`.
