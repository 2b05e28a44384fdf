# Where routing and repair are decided

## Problem

With the real model a step takes minutes and some replica leaves during most steps, so a failure must cost only that
replica's microbatches. At the same time each microbatch must enter the stage's sum exactly once, although a suspected
replica may still be alive and may already have added it.

## Options

These were compared on paper. Only the last was built, so the others have estimates, not measurements.

| Option | Estimated delay after detection, at 80 ms | Why not |
| --- | --- | --- |
| The sender picks another receiver on a timeout | 40 ms | Two replicas can hold the same microbatch in sums that cannot be split. Each repair needs its own sum: 250 MB in `wide` |
| The stage lead publishes exclusions, and new owners claim microbatches from both neighboring stages | 120 ms | Views need their own ordering across changes of lead. Claims go to 40 peers from 19 replicas, about 760 handshakes |
| Exclusions are ledger entries, and routes are a function of the ledger | 200 ms | Repair needs the coordinator |

The third was chosen. Training stops within two steps without a coordinator anyway, and 80 ms more is small beside the
detection timeout of about 1 s. It removed a whole agreement protocol: the reduction's manifest is just the ledger index
at which the stage's plan last changed.

Two details carry the design.

- Orphaned microbatches are spread by rendezvous hashing, so a second failure only adds to the survivors' sets. A set
  shrinks only when a plan replaces the running one; the sum is then rebuilt from the retained tensors.
- A manifest was first going to be named by a hash of its owners. That fails when a plan changes from A to B and back:
  a rebuilt sum has another summation order, so one name would cover two different shards. An index never repeats.

## Restarts withdraw votes

The first plan was to restore unsaved versions after a restart and to acknowledge them again, because an
acknowledgement is a promise to keep the version. Signing the process's incarnation into the acknowledgement made that
unnecessary: the ledger refuses a holder that has registered since, so a restarted node restores only the saved version.
The same rule covers wiped and old disks, and two processes with one key.

## Wrong guesses

- A broken link was reported after 5 s of undeliverable messages, on the assumption that a crash is always noticed
  sooner. When a whole stage dies nobody reports it for 10 s, so the healthy ends were blamed: on 32 x 6 processes,
  killing one stage took three live replicas of its neighbor out of the plan. A link now counts only while a lead hears
  the peer.
- Promotion required a learner to hold the newest saved version. With short steps a learner is always one update behind,
  and was never promoted. It is now promoted once it keeps up, as long as the holders remain a majority.
