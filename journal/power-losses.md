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
runs](promise-check.md) met the same limit. That run's last three minutes are no evidence that each microbatch counted once.

## The fit was wrong

Two runs of 12 nodes on four cores of one machine tested that cause. They had the same configuration, with the depth fixed at four steps, 2 MB of
ASCII text, and no requests, deposits or rollback. Each node's directory was an ext4 image on a loop device. A power loss killed the process
and kept only the blocks that had reached the image, which changed `ledger.log` in 30 of 39 losses. Half of the losses hit 11 or all 12 nodes.

The table counts stage gradients with a multiplicity more than 0.15 from 1, and gives the largest error.

| Run | Steps | Power losses | Fit on the weights after the step | Fit on the true stale weights |
| --- | --- | --- | --- | --- |
| 1 | To 3,000 | No fault | 0 of 468; 0.03 | |
| 1 | To 5,250 | No fault | 0 of 412; 0.14 | |
| 1 | To 6,750 | No fault | **37** of 336; 0.30 | |
| 1 | To 9,000 | No fault | **185** of 376; 0.44 | |
| 2 | To 1,232 | 20 | 0 of 2,340; 0.02 | |
| 2 | 9,001 to 9,060 | None | **60** of 76; 0.69 | 0 of 76; 0.04 |
| 2 | To 9,251 | 19 | **416** of 668; 1.01 | 0 of 668; 0.06 |

So the fit fails at the same learning rates without any fault, and the very gradients that it rejects hold each microbatch once. That does not
check the 30 gradients of the run on separate machines, whose exports were not refitted.

The stale weights need the six preceding versions. For the last two rows, the nodes were therefore restarted on links of 1 Mbit/s and 100 ms; with
a delay alone, saves came in bursts, and a third of the versions could not be exported. The smallest residual chose among the possible restarts of the pipeline,
and 37 of the last row's 167 steps followed one. Its 24 other steps lacked an export.

**The check now skips** and counts the steps above a Muon rate of 0.0004, which is step 3,000 here, and fails if none remains. The limit
follows from the genesis alone, because a rule on the fit's residual could also skip a really wrong gradient.

**What remains.** Even a valid fit missed a microbatch that was planted as lost from one shard in 5 of 3,120 gradients, and the fit on the stale
weights in 1 of 744. The check reports such a miss as a violation, so it can still exit with 1 for a correct run.
