# Details of monitoring

The exact rules and measurements behind [monitoring](../../docs/reference/monitoring.md), as of 0.5.0. Measurements are of earlier builds.

A node that runs with `--http ADDR` serves the dashboard at `/`, its data at `/overview.json`, and Prometheus metrics
at `/metrics`. They need no API key, and show no network addresses, account names, prompts or secrets. Identities are
pseudonyms that start with `~` and change when the node restarts. To see public keys or to search for one, enter an API key,
or send it to `/overview.json` as a bearer token. The page is built into the binary and loads nothing from other hosts.

The manual's screenshot is of `shapeshift local` with 32 stages of 20 replicas, at width 32 on the built-in sample.

| Panel | Shows |
| --- | --- |
| Header | Forming, Training, Serving, Paused, Waiting, Paused and waiting, or Disconnected, with every reason for a wait. A rollback or its undoing is announced for an hour, with its age. |
| Curves | Training loss, periodic validation loss and saved tokens per second, by step, in at most 512 points. Steps that this node has missed are a gap. A validation on other tokens, such as the final one of `local`, is a separate circle. The node writes new points to `curves.json` in its directory every 2 s, so they survive a restart. |
| Tokens per second | A 10-second average that includes stalls, and starts again after a pause, a change of the batch or a wait in which it fell to zero. The time estimate is to the last step or, on the page of `local --http`, to an earlier `--time-limit`. |
| Stages and replicas | One column a stage, one cell a member, and the number of available replicas. An outlined cell is an open member, which has no vote. A column's tooltip has its votes and gradient norm. A red column has too few votes for a save. An amber one has no spare replica. Without a coordinator no failure is recorded, so every state is unknown, as in `shapeshift status`. |
| Volunteer | An identity's whole key, stage, state and credit, and why it gets no training work. For the last 1,000 members that left, it says whether they can return. It shows this node until you search for a key's prefix, or select a cell or a table's key. |
| Bottleneck | Stage 0 if no coordinator is reachable, or else the most depleted stage that cannot save, or else the stage and the resource that take the longest part of a step: `compute`, `uplink`, `downlink`, `disk` or `latency`. Replicas measure these over 3 s or one step ([journal](../bottleneck.md)). `status` shows the same. |
| Join queue | Identities that wait for their stage, next first. |
| Credit | Tokens trained and served, for the top 1,000 identities. A founder's `shapeshift usage` lists all of them. |
| Prompt | Streams an answer through the [API](api.md). The key is not stored. Only a replica of stage 0 offers the form. |

The grid and each table are one Tab stop; the arrow keys move within them.

## Metrics

| Metric | Meaning |
| --- | --- |
| `learning_rate` | The next step's rate for `muon`, `boundary`, `embedding` and `head`, with the schedule and the founders' changes. |
| `saved_step`, `saved_tokens_total` | Those of the saved step. They are absent after a start until the run has registered the node. |
| `stage_gradient_norm` | The L2 norm of a saved step's reduced gradient, before clipping. |
| `stage_step_progress` | The fraction of the oldest unsaved step's microbatches whose `forward` or `backward` pass has finished. It is 0 for a step's first 2 s in that stage. At 1, the stage reduces, updates or writes. |

A node of stage 0 fetches norms and progress from the coordinator once a second, and any other node every 10 s. They
rest on the word of each stage's lead.

## TensorBoard

```sh
shapeshift local --data-dir run --tensorboard logs/run    # or: shapeshift node ... --tensorboard logs/run
tensorboard --logdir logs
```

| Tag | Written for |
| --- | --- |
| `train/loss`, `learning_rate/GROUP` | Every step whose save this node sees |
| `gradient_norm/stage_N` | The steps that it fetches, as above |
| `train/tokens_per_second` | A step every 10 s |
| `validation/loss_on_N_tokens` | Every validation. `/dataset_I` follows for each dataset of a mixture |

Any node can write the log, without `--http`. Each start adds a file to the directory, so give each node its own.
TensorBoard drops the steps that a rollback has undone. A scalar takes about 60 bytes, and the log is outside
`--max-disk`. If a write fails, the node logs a warning, keeps working, and starts a new file a minute later.
