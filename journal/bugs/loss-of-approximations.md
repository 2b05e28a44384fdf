# Some settings have a higher or unmeasured loss (open)

**Found by** the project's own measurements.

| Setting | State |
| --- | --- |
| The whitened reduction in a short run | Fixed. It cost up to 8.6% below 300 steps, where the default step is now 0.2 ([whitened-reduction.md](../whitened-reduction.md)) |
| Overlap with a large batch | Fixed. Two steps in flight cost **+2.5%** (0.9212 against 0.8991) over 1,000 steps of 131,072 tokens; synchronous steps, now the default there, gave 0.8991. Each is one emulated run on GCIDE with 8 stages of width 64. The step counts for overlap now grow in proportion to a batch above 32,768 tokens, as [the cost does](../pipeline-depth.md#the-first-guess-was-wrong). The scaled thresholds themselves were not run |
| Eight steps in flight, the deepest default | +1.0% (0.9033 against 0.8940): one emulated run on GCIDE with 8 stages of width 64, and 11,200 steps of 8,192 tokens |
| `boundary_kind = "trained"` | No effect of rotation, see below |
| [int8 passes](../int8-passes.md) with stale weights and whitening | +0.7% (1.0119 against 1.0045): one emulated run on GCIDE with the defaults for 8 stages of width and FFN width 1,024, and 1,000 steps of 2,048 tokens |
| Six steps in flight at the `peer` shape | Unmeasured |

**The trained boundary.** Rotation seemed to change its loss curve, and the bf16 momentum was [blamed](../optimizer.md). An experimental build kept Muon's
momentum in f32, and Adam's in bf16. Each figure is the largest relative difference of a step's loss, over 100 steps of the test model with f32 passes:

| Muon's momentum in f32 | Rotation every two steps: mean and largest of eight seeds | No rotation, but a rate higher by 2.4e-7 |
| --- | --- | --- |
| Nowhere | 0.87%, 1.9% | 0.89%, 1.9% |
| Entries and exits | 1.3%, 3.7% | 1.1%, 2.0% |
| All matrices | 0.63%, 1.9% | 0.66%, 2.1% |

Training amplifies the last bit of any value as much as it does a rotation, whatever the momentum's type. No fold in floating point can therefore meet the
earlier test's 0.5%, and the momentum stays in bf16. The test now compares rotation with that control, and bounds its bias.

**Test.** `whitening::default_whitening_costs_at_most_two_percent_while_the_loss_falls_steeply`,
`run_config::tests::defaults_follow_the_length_of_a_new_run_only`, and
`training::rotation_changes_the_curve_of_a_trained_boundary_no_more_than_rounding`.
