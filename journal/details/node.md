# Details of a volunteer's node

The exact rules behind the [volunteer's guide](../../docs/guide/volunteer.md), as of 0.5.0.

## `doctor`

It takes the node's limits, and exits with 1 on a problem. It tests the relay, but not the firewall.

## Platforms

| Archive | Needs | Tested |
| --- | --- | --- |
| x86-64 Linux | The builder's glibc or a later one | On hardware |
| ARM Linux | The same | Only under qemu |
| Windows | Windows 10, AVX2, and `--data-dir` on NTFS | Only under Wine, without a GPU or a power loss |

Every start compares a few milliseconds of training with fixed digests, and fails if the machine computes other bits. On Windows,
`audit` and a scenario's faults are unavailable, no service is provided, and a copied key file's permissions are not checked.

## Pausing

The node hands its work over, frees its memory and its GPU, and sends nothing. A pause survives a restart.

A pause, a schedule and the monthly cap follow the [rule for leaving](#leaving-and-returning). While the run needs the node, it
keeps working and repeats the handover. A gateway closes its API only during each handover. `pause` exits with 1 after 30 s, and stays
stored. A node that is started during its pause without having handed over, for example after a crash, first works until it can.

In three cases a node pauses without a confirmed handover. It then warns in `status`, and exits with 1.

- Its monthly cap is wholly spent.
- It has reached no coordinator for 20 s, and its last ledger does not show that the run needs it.
- After 20 s, it waits only for an admission that lacks two thirds of the validators with this node too.

## Limits

Pass these to `node`, or to `shapeshift limit --data-dir DIR` at any time; `none` removes one. A new `--threads`, `--max-memory` or
`--max-disk` restarts the node. An option of `node` replaces the stored limit at every start, also in a service.

| Option | Default | Effect |
| --- | --- | --- |
| `--threads N` | All cores | The threads of one computation. An optimizer update or a rotation can briefly overlap a forward pass. Computation runs at a lower priority than the node's networking. |
| `--device DEVICE` | `auto` | `cpu`, `gpu` or `gpu:INDEX`. By default a large stage runs on a GPU if there is one. |
| `--max-upload RATE` | Unlimited | A rate such as `20mbit`, including packet headers. The node gets less work to match. |
| `--max-memory SIZE` | What the stage can use of the available memory | A budget such as `8GB`. The node recomputes and waits to stay within it. |
| `--max-disk SIZE` | What is free | The node draws only stages that fit, and treats the limit as a full disk. In stage 0, it copies a large dataset only if that fits too, and a small one regardless. |
| `--max-monthly-traffic SIZE` | Unlimited | Upload plus download between nodes in a calendar month, and the response bodies of `--dataset-url`. `--http` does not count, because any client could then pause a gateway. At 99% the node pauses until the next month. |
| `--schedule INTERVALS` | All day | Local times such as `22:00-07:00,12:00-13:00`. At all others the node pauses. |

The check comes before the invitation is spent, so you can use the same token on a larger machine. An
operator's further machine learns its stage, and so whether it fits, only afterward. The check needs a stage's
required memory, its GPU memory, and 62 bytes of disk for each parameter plus 64 MiB, or about 31 if the stage is rounded. A later start checks only
that the stage can be loaded within `--max-memory` and the limit of the node's cgroup, such as a container's.

## Placement

A CPU needs `--allow-slow` to join if an equal share of a step would take it over 60 s, at under a fifth of the tokens/s that
100 Mbit/s carry. It would hold its stage for life and get little work.

Pass `--region NAME`, with one of the names that the founders have chosen, and `--uplink RATE` when you first join. The
draw then prefers a stage that lacks your region or your capacity, which makes the whole run faster. Your work
is planned for at most that rate. The draw leaves out the largest stages if your machine cannot hold them, but the smaller half of the stages must fit.

## Memory

`shapeshift estimate` prints each stage's *required* and *preferred* memory, and `status` shows
the node's budget and peak. A node spends a budget between the two on these items, in proportion:

| Item | Required | Preferred | Beyond the limit, the node |
| --- | --- | --- | --- |
| Tapes of a step | None | 1 GiB, and half of any larger `--max-memory` | Repeats the forward pass |
| Microbatches whose weight gradients are not yet summed | One | 1.5 GiB | Delays backward passes |
| Unsaved updates | What the steps in flight need | `training.max_unsaved_steps` | Waits for the save |
| Old versions that requests have pinned | One | Four | Declines requests on the newer ones |
| Key-value caches | Two full sequences | `serving.cache_bytes` | Declines requests |

Freed memory returns to the operating system after five minutes, or at once near the budget, near a peak above 2 GiB, or on a nearly full machine ([journal](../memory-budget.md)).

`estimate` and the check before joining assume an equal share of the stage's microbatches and a small dataset manifest. The requirement grows
with a larger share, with a large manifest in stage 0, and when a GPU fails and the CPU takes over. The node then lowers the limits above. Only a budget
below the requirement can be exceeded, and `status` then says so. systemd's `MemoryMax` is a hard limit, and the node takes it as its budget.
The nodes of `local` keep their tapes within half of the machine's memory together.

## Disk writes

A replica writes one update for each step, a snapshot after 8 updates (3 to 64 above 1.4M parameters), and the boundary bases for each
rotation. Joining writes two snapshots. Keeping a checkpoint writes one, and so does supplying a joiner with a large stage that is not rounded.
`shapeshift estimate` projects a run's daily total. For `configs/dorado-8b.toml` it is 104 GB in every stage,
from updates of 52 MB, snapshots of 0.42 GB and bases of 2 MB. A [rehearsal](../rehearsal.md) wrote 50 MB a step between snapshots.
A run that only serves writes the bases: 6 GB a day with that
configuration, and 97 GB with full-width boundaries of 4,096.

## The status line

One line always says what the node is doing or waiting for, with a download's progress, and its work and earnings or the reason for none. Without a
terminal it is printed when it changes. While the output blocks, as after Ctrl-S, the node keeps working and drops the
lines.
`status --json` also lists the members. It omits departed ones that are not among the 1,024 newest.

## Leaving and returning

Ctrl-C or SIGTERM hands the node's work to the other replicas and then exits, within 30 s. A second signal skips the handover;
a gateway still stores its charges first, for up to 30 s more.
It exits with 0 once the run no longer needs it, also while the run forms. Only members that answer it after the signal count, and only
with a disk that has synced the ledger of that time.

| The node has | It waits until |
| --- | --- |
| The saved step, and is vetted | A quorum of other vetted replicas holds that step |
| A pinned checkpoint | Two other operators hold it |
| Another listed checkpoint | One other operator holds it |
| Any shard or a working `--dataset-url` of a dataset that a later step, an extension or a rollback needs | Another member of stage 0 has a whole copy, or a URL that serves it |
| A vote as a validator | It has signed the pending ratification, and the others are more than two thirds of every committee that still counts on it |
| A stored stage, checkpoint or dataset, and has lost `state/ledger.log` | It has rejoined, and the other rows permit it |
| Uncommitted charges | The ledger has committed them |

Meanwhile it offers its copies to newcomers, and `status` says what is missing. After 30 s it exits with 1 and says why.
Keep its directory and start it again, because the run may need it.

A crash or a power loss is safe too, and only delays one step. A node that returns catches up and continues in the same
stage. After sleep or an address change it rejoins by itself.

A directory serves one process at a time. If you start a copy of it elsewhere, the newer process replaces the older,
which exits.

## Networking

| Option | Use |
| --- | --- |
| `--listen ADDR` | A fixed UDP port, such as `[::]:7000` for IPv4 and IPv6, or `0.0.0.0:7000` for IPv4. The default is a port on both that follows from your identity. |
| `--advertise HOST:PORT` | The public address of a forwarded port. |
| `--relay URL` | The collective's relay, for NAT traversal and as a fallback. The default is the relay in the invitation. |
| `--allow-relay URL` | Another relay through which the node may dial peers. A relay sees your IP address, so the node ignores any that only a peer names. |
| `--relay-only` | Sends everything through the relay, which hides your IP address from other nodes. |
| `--http ADDR` | Serves the dashboard and `/metrics`. |

The collective hosts the relay, which sees only encrypted traffic. A node uses it by itself when no direct path works.

## The directory

A node finds the run through its invitation's contacts, `contacts.json`, or any member that dials it. If all of those
fail, it needs a new invitation for the same key. A crash loses at most a minute of `traffic.json`. Every start deletes
`transfer/`. `log.jsonl` records starts, downloads, waits of more than 4 s with their reasons, and the stage's replicas that
fail, are evicted or return; at stage 0 it covers all stages. With their `.1` files, it takes at most 8 MiB and `events.jsonl` 16 MiB.
