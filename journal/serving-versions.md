# Pinned versions, routes and metering

An answer outlasts an epoch, and during training even a probe outlasts a step, yet each must come from one saved version.
Replicas drop a version as soon as the next is saved.

## Who keeps a version

These options were weighed on paper; only the last was built.

| Option | Problem |
| --- | --- |
| Keep the last few versions everywhere | No number is enough for both 0.1 s steps and minute-long answers, and old epochs stay in memory with nobody asking. |
| The first chunk pins as it passes | It reaches stage 31 after 1.3 s, when that stage may have moved on. |
| The ledger pins the saved version | One consensus round before the first token. |

The round is free for metered requests, which need one anyway to reserve their quota. It also makes a probe
linearizable: the version is chosen when the entry applies, not from a gateway's possibly stale copy.

The design allows two serving versions. With only those, two long answers would keep `probe` from the newest version, so
scoring has two pins of its own. One would let a dead gateway block all probes until its lease expired.

## One lease for everything

Pins, reservations and settlements travel in one numbered update per gateway, with one update in flight. I first
sketched separate reserve and settle commands. Proposals are retried, and the order reserve, settle, late reserve, late
settle charges twice. The number makes every update apply exactly once, and batching follows from it. The unit tests
apply every proposal twice.

The ledger has no clock. Any other gateway expires a lease whose number has not changed for 40 s, and names that number,
so a stale observation does nothing.

Charging only the first attempt under an `Idempotency-Key` would let a client disconnect after one token and retry for
free. A receipt therefore stores the tokens paid, and a retry pays the excess. That also lets attempts run concurrently,
so a retry need not wait for a dead gateway's reservation.

## Routes

A gateway knows nothing about the link from stage 17 to stage 18, so each node picks its own next hop. Replicas do not
copy caches: after a failure the gateway replays the sequence, which takes one traversal and no extra state.

The virtual-time tests found two faults in the first version:

- With two silent replicas in every stage, no answer ever started. Each node spent 1.9 s on each silent replica, the
  gateway timed out meanwhile, and the nodes forgot the failure after 5 s. Now a node polls its alternatives with empty
  batches, so they time out together; silence lasts until a receipt; and a reroute restarts the gateway's timer.
- A restarted gateway's caches stayed for 90 s. A chunk now names the ledger index of its pin, and a node drops the
  stream once its ledger is past that index and the pin is gone.

Polling every replica of the next stage would add up to 40 connections a node at 20 replicas a stage, kept open by the
periodic validation. Each node now has four candidates.

After 150 s of idleness the first probe took 3.28 s instead of 1.7 s, because closed connections were reopened one stage
after another. Nodes now connect to their candidates when a pin appears in the ledger, all stages at once, and the first
probe took 1.80 s (one run each, on a shared machine).

## A wrong test

The fault test compared an answer of its first step with stages of another epoch, but did not wait for such an answer
before it trained the next step. One run had none and failed. It now waits for ten answers first; no check changed.
