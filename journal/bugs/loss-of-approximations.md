# Some settings have a higher or unmeasured loss (open)

**Found by** the project's own measurements.

| Setting | State |
| --- | --- |
| `boundary_kind = "trained"` | Rotation changes the loss curve by some percent, in either direction, because orthogonalization amplifies the bf16 rounding of the momentum ([optimizer.md](../optimizer.md)) |
| The whitened reduction | +5% to +7% after 40 steps on the built-in sample, and at most +1% on GCIDE ([whitened-reduction.md](../whitened-reduction.md)) |
| int8 passes with stale weights; six steps in flight at the `peer` shape | Unmeasured ([int8-passes.md](../int8-passes.md)) |

**Not fixed.** An f32 momentum would remove the first, but changes every stored snapshot and makes it a third larger. The others are the price of
defaults that can be turned off. No attempt was made.

**Test.** `training::known_issue_trained_boundary_follows_same_curve_with_rotation`. The other rows have none: each needs training runs at width 256 or more against a reference.
