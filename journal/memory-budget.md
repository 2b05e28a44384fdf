# The memory budget

Admission allowed 44 bytes a parameter, and `--max-memory` only capped one step's tapes. Two stages of width 512 with
49,152 tokens and overlapped steps were estimated at 1,328 MB, and peaked at 2,818 MB under `--max-memory 1400MB`.

## What was unbounded or uncounted

- A backward pass with a tape was exempt from the limit on weight tapes, although its weight tape is three times as large.
  Up to 512 MiB of deferred operands came on top, and both applied to each step in flight.
- Up to four unsaved versions, four pinned ones, and the packed weights of each.
- mimalloc kept freed memory for 10 s, and every compute thread pooled 64 MiB.

## Options

| Option | Verdict |
| --- | --- |
| A larger constant | The worst case of a 222M-parameter stage is 25 GB, over twice what it uses |
| Pause when the resident size nears the limit | Not built. A version is one allocation of gigabytes, so a sample comes too late |
| Count bytes in the backend, and evict tapes | Not built. Tapes are the smaller part of a large stage, and the backend cannot delay an update |
| **One model of the peak as a function of the limits** | Admission evaluates it at the lowest limits, and the node inverts it for its budget. The simulator gives a fifth of its machines the lowest limits |

Only updates wait for the save, not passes. A stale stage therefore keeps its overlap with a single unsaved version.

The allocator purges before an allocation that could exceed the budget. A first version, while every fold still rewrote
the stage, peaked at 2,335 MB of 2,154, and at 2,022 MB with `MIMALLOC_PURGE_DELAY=0` (one run each, on a loaded machine).
Purges now take a lock, on the guess that one was skipped while another ran. Boundary folds arrived at the same time, so the
lock's own gain is unmeasured.

## Results

That model with batches of 8,192 tokens, five nodes on each of three idle VMs with four vCPUs, and
`benchmarks/measure_memory.py` for 14 steps. The requirement has since grown by 12 bytes a parameter, for checkpoint transfers.

| Node | Budget, MB | Peak, MB |
| --- | --- | --- |
| Stage 0, lowest accepted budget | 1,787 | 1,180, 1,272, 1,313 |
| Stage 1, lowest accepted budget | 1,928 | 1,107, 1,116, 1,125 |
| Stage 1, no option | 6,802 | 1,830, 1,861, 1,881 |

Without the option, the largest node of an 8-step `local` run fell from 4,918, 4,426 and 5,927 MB in 0.2.0 to 1,754, 1,779 and
1,758 MB. That includes boundary folds, and a last stage that is no longer stale. `cluster/memory.rs` measures 421 MB against a
budget of 202 MB on 0.2.0.

The requirement is 1.4 to 1.7 times these peaks. It reserves a pinned version, which these runs hardly used.

## Not bounded

Retained activations follow the plan, which now [respects a node's memory](bugs/share-exceeds-memory.md). The first rotation of a run still copies the
stage, and the model counts only one such copy.
