# Power losses under Tendermint

## Question that one machine cannot answer

A killed process keeps its page cache, so no test on one machine shows that `votes.log` and `ledger.log` are synced before a vote or a
report leaves the node. The simulator models that with an in-memory disk, which the real `Store` could contradict. Do saves, deposits and
answers survive real losses of unsynced writes, on single machines, on a quorum, and on all at once?

The smallest cluster that answers it has 12 machines: four validating stages of three replicas.

## Method

One run of b950e4f3, as in [scripts/machines](../scripts/machines/README.md#checking-the-promises), with 16 clients and a deposit every half second. In eight minutes
there were 16 power losses: six of all machines at once, one of all but the clients' machine, and nine of single machines. After three of
those six, two validators returned 12 s after the others. The last one followed a rollback.

## Result

`check-history` passed. **`check_machines.py` exited with 1,** because of its gradient fit.

| Check | Violations |
| --- | --- |
| A probe is at least as new as every earlier report; all versions form one history | 0 of 6,842; 0 of 8,042 |
| Replicas export the same bytes | 0 of 13,675 |
| An answer equals PyTorch on the exported step; is whole and names one version | 0 of 1,684; 0 of 11,744 |
| Every deposit counts once; charges, deposits and revenue never go back | 0 of 720; 0 of 725 |
| A stage applies each microbatch once | **30 of 128** |
| That fit detects a planted loss | **5 of 128** |

The longest time without a rotation was 9.8 s. Of 88,359 delivered tokens, 169 were not charged, and none was charged twice.

The fit uses the weights after a step in place of the stale ones, which holds only while the learning rate is tiny. Its largest error grew with
the warm-up: 0.01 at step 900, 0.03 at 2,500, 0.14 at 4,200, and up to 0.87 from step 6,819, where all its violations lie. [Earlier
runs](promise-check.md) met the same limit. I did not prove that cause here, so the last three minutes are no evidence that each microbatch counted once.
