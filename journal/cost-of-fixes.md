# What the fixes after 0.3.0 cost

## Speed

Three alternating runs of release builds on an idle machine with 32 AMD EPYC cores:

```sh
shapeshift local --stages 32 --replicas 4 --steps 8000 --batch-tokens 32768 --link 100mbit,80ms --time-limit 70s
```

| Commit | Saved tokens/s | Median | CPU seconds |
| --- | --- | --- | --- |
| 61933e7 (0.3.0) | 17,223, 19,578, 22,805 | 19,578 | 2,336, 2,320, 2,350 |
| 8c069d8 (0.4.0) | 20,360, 20,909, 23,353 | 20,909 | 2,351, 2,350, 2,344 |

The rates overlap, and the median CPU time is 0.6% higher. The higher median rate is no gain: both builds got faster from run to run,
and the first two runs of 0.3.0 waited longest for the host's CPUs. An earlier, steadier comparison gave medians of 20,489 for 0.3.0 and
20,609 for 33e58c5. The cores limit this benchmark, so it would hide a small added latency.

## Formats and protocol

Protocol versions 34 to 37 change ledger rules and add commands and messages. A data directory gains
[`state/promise.log`, `state/confirmation.log`](../docs/design/consensus.md) and [`state/charges.log`](bugs/charge-lost-with-gateway.md) with a copy.
An update's signed record gains the plan's `revision`.
The [changelog](../CHANGELOG.md) has the upgrade steps.

## Availability and defaults

These are the largest costs. Each file in [bugs/](bugs) states its own.

| Fix | Cost |
| --- | --- |
| [A restarted witness may have lost a promise](bugs/ended-generation-confirms-after-disk-loss.md) | Some runs with bare majorities confirm nothing |
| [Leavers wait for their retirement](bugs/leaver-exits-before-retirement.md) and [for copies of a dataset](bugs/last-dataset-source-leaves.md) | A departure takes longer, and can end with exit code 1 |
| [Removals wait for copies of a checkpoint](bugs/revocations-take-checkpoints.md) | Up to `membership.eviction_timeout` |
| [Checkpoints leave working space](bugs/checkpoints-fill-disk.md) | A nearly full disk holds fewer |
| [Balances are confirmed](bugs/unconfirmed-balance.md) | A round trip, or a 503 in a run that cannot confirm |
| [No ACK frequency extension](bugs/ack-frequency-panic.md) | More acknowledgements |
| [Finer whitening and less overlap](bugs/loss-of-approximations.md) | About twice the reduction's bytes below 300 steps; fewer steps in flight above 32,768 tokens a step |
| [Finer whitening in long runs](bugs/long-run-whitening-misses-loss-bound.md) | 2.42 instead of 1.87 bits a value without overlap |
| A replayed answer checks its key in the current ledger | About 250 instead of 6 ms for consecutive replays, and a 503 in an outage |
| [A dataset's source proves its shards](bugs/corrupt-shard-counts-as-source.md) | After each start, one read of a local dataset, or one request for each 8 MiB at a URL |
| [Local shards are scrubbed](bugs/corrupt-shard-counts-as-source.md) | Up to 128 MiB of reads a minute for each dataset |
| A 401 or `insufficient_quota` is confirmed | A round trip, or a 503 after 10 s in a run that cannot confirm |
| [A stalled dial adds a relayed handshake](bugs/udp-handshake-prevents-relay.md) | Two handshakes after 500 ms |
| A late charge deducts its retry's payment | One pass over the unsettled reservations for each command that charges an idempotency key; not measured |
