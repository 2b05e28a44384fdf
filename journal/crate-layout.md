# Crate layout and the send path

## Problem

`protocol` held a third of the code, and its modules imported each other in cycles: `Message` named a type of every
role, `io` named their job results, and the ledger named admission and serving state. Every role could reach the secret
key, the output queue and a send without the gate. Three drivers ran nodes on virtual time.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the genesis and the settings go | `ledger` | `formats`: the genesis holds `RunConfig`, whose validation is a ledger rule |
| Where the ledger feed goes | `protocol`, because it sends and stores | `ledger`, which would then need the gate |
| Job results | A boxed marker trait and one downcast in `Participant`. It costs an allocation a job | Moving each role's result types, and the private types in them, below `io` |
| Sending to a peer that is not a member | `PublicMessage`, which only feed and admission messages convert to | A run-time check of the audience |
| The local cluster's keys, display and process settings | One `ClusterHost` trait that `cli` implements | Moving the founders' commands and the progress bar into `testbed` |
| Scripted tests | The simulator's processes, disks and job queues, with a lockstep network and ideal consensus | Its random network and consensus model, which would have changed every test's timing |

Metering, leases, the draw, containment and the voter chain change only their own state. Rules that touch members,
replica sets and admission together remain methods of `Ledger`, inside its crate.

## What the move showed

- The serving tests had driven the role alone, with unrelated weights for each version. On whole nodes a version is a real
  step, so the fixture asserts that two versions' logits differ by 100 times the tolerance of the answer check.
- A restarted gateway that learns of its registration before it knows the coordinator drops its first lease update, and
  frees its old reservations one retry later, after 1.05 s. The scripted consensus delivered events in that order. It
  now names the leader first. Keeping proposals until a coordinator is known would remove the delay in either order.
- The layer test found one upward import that the move had left.

The purge delay and the purge loop remain two mechanisms. A joiner learns its stage's size after its threads have
started, when mimalloc's options can no longer be set safely.
