# Serving only checked versions

**Problem.** A version answered as soon as it was saved. With `n` steps in flight its loss is known `n` steps later, and that
of the last version never. Checkpoints expired regardless of their loss.

**Options.** They were compared by reasoning; none was measured.

| Option | Assessment |
| --- | --- |
| Serve step `t - n` | Every stage holds `n` more versions |
| Score each version before it answers | No memory, but a request during training waits for a scoring traversal |
| Serve only checkpoints | Up to 500 steps old, and only vetted members hold them |
| Compare the validation loss with the training loss | An overfitted run would count as diverged |
| One served version and one candidate (chosen) | At most two more versions, fewer than `2n` steps old |

Later losses pass the candidate. When training has stopped, or restarts have lost the served version, a gateway scores random
training sequences with the saved version. `divergence_step_count` failed checks of a stopped run report a divergence. The best
checkpoint never expires, and counts toward `periodic_count`.

**Wrong guess.** `precedes_saved_position` excludes the saved position itself, so the first implementation ignored every check
of that position.

**Limits.** A change of datasets resets the baseline, which hides a divergence in the `n` steps before it. A node whose memory
allows one superseded version cannot hold both versions, and depends on the gateways' checks.
