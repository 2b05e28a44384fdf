# The coordinator's control traffic

## Problem

On 640 nodes with two steps in flight and 100 paying clients, the coordinator must send at most 5 Mbit/s. It sent 27 in 0.5.0, and 7.4 with
[relays for blocks](block-relays.md), both on separate machines. Nobody knew which messages that was.

## Measurements

`cargo run -p shapeshift-simulator --example measure_control_traffic`: real nodes in simulated time, hops of 40 ms, no CPU or disk time, and 70 bytes of
headers a packet. It commits 4.2 entries a second and a step every 1.3 s, where the machines had 3.2 and 2.2 s, so its rates are higher than theirs.
Each column is one deterministic run of 16 s.

| Mbit/s | Before | After | Change |
| --- | --- | --- | --- |
| Coordinator: entries to the leads | 5.17 | 0.99 | Entries with only leases share one endorsement for up to 1 s, and pass through five of the 28 leads |
| Proposals | 3.18 | 1.72 | Six relays instead of eight, which gives 2.39. They already have the parent certificate |
| Quorums | 2.01 | 1.55 | Six relays |
| Heartbeats, replies and votes | 0.40 | 0.40 | |
| **Coordinator, all** | **10.76** | **4.66** | It receives 3.3, of which reports are 1.5 and votes 1.3 |
| A validator, mean | 0.63 | 0.64 | |
| The busiest lead | 3.73 | 2.08 | Batches |
| A node beyond stage 3 receives | 0.21 | 0.11 | Batches. It verifies about one certificate a second instead of four |
| From the last stage's quorum of acknowledgements to the save on a node, mean | 425 ms | 431 ms | The leads' relays add a hop |

## Decisions

- **Leases wait.** A pin only retains a version that the workers hold already, and a save carries all earlier entries with it. The coordinator's replies
  name the index that it has pushed, so that the leads do not request the rest. Gateways validate, or follow the lead of stage 0, and see no delay.
- **`√q` relays.** A quorum has a message after `r + q / r` uploads. Relays change with each block, whereas the coordinator uploads every one.
- **A relay forwards first.** It used to verify the evidence, apply the entry and sync its prevote before that. The coordinator also verified a save's
  signatures twice. Each verification is 352 signatures on 640 nodes and 1,056 on 2,048, so a save now waits for one of them instead of three.
  The simulation above has no CPU time, and does not show this.

| Rejected | Why |
| --- | --- |
| Every relay collects the votes | It saves a hop and both quorums, but a block then takes `2n√n` messages, and CPU time binds at 2,048 nodes |
| No parent certificate for any validator | A validator whose relay has dropped the precommits recovers from that copy |
| Validators push the entries to the leads | They decide one or two hops after the coordinator |
| Fewer entries | Each answer waits for two of them |
| Cached verification keys | Half of the decompression, and so a fifth of a verification, for a batch verifier of our own |

## Remaining

A save takes nine hops from a lead's report to a replica, six of them in consensus, and on average waits for half of the block in progress.
Signatures are most of a proposal and of a quorum, and only an aggregating scheme would shrink them.

With 256 validators (`--stage-count 6 --replica-count 64 --seconds 6`), the coordinator sends 16.9 Mbit/s instead of 29.4, and receives 2,700 messages a
second. That short pipeline saves in every entry, and its two builds also differ in other changes.
