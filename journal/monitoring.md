# Gradient norms, step progress and TensorBoard

A founder saw only the loss. Each stage's gradient norm exists only on that stage's replicas, and a step of minutes
showed nothing until its save. The node with `--http` is in one stage, and need not be the coordinator.

## Carrying the figures

These options were weighed on paper; only the last was built.

| Option | Problem |
| --- | --- |
| Each node exports its own stage | Founders cannot scrape volunteers behind NAT. |
| The norms are part of the commit record | Exact for every step, but all 640 nodes would receive them, and progress within a step has no commit. |
| Leads add them to their reports, and exporting nodes poll the coordinator | Steps shorter than a poll are sampled, and a lead can misreport. |

The norm is the one that clipping computes anyway, so it costs no pass over the gradient on either backend. Updates are
bit-identical, so the lead reports its own and heartbeats carry none. Pass counts do need heartbeats, and are sent only
once a step is 2 s old.

TensorBoard's losses come from the node's save events instead of the polled overview, which would skip the steps that
share a ledger entry. The file format is four small messages and a checksum, so it uses `prost` and `crc32c` directly.

## Checks

Every query of the Grafana dashboard returned data from a real Prometheus that scraped a training cluster, and TensorBoard
2.22 served all 954 steps of a run that had been restarted once. The dashboard has not been opened in Grafana itself.
