# A volunteer's controls

## Problem

A volunteer could not pause for a game, had to edit `node.json` to remove a limit, and learned a run's traffic only from
the provider's bill. A node without a GPU took a stage of the 8B model for life, without a warning.

## Pausing

| Option | Frees RAM and the GPU | Traffic while paused | New protocol states | Outcome |
| --- | --- | --- | --- | --- |
| The node stays a replica and declines microbatches | No | Every update, and it still computes them | A flag in reports | Not built: it meets neither a game's needs nor a cap |
| Leave, drop the node, and start another in the same process | Only if every thread, pool and driver context ends | None | None | Not built: the old storage thread could still write while the new store opens, and no test covers two nodes in one process |
| Leave, then `exec` a process that waits | Yes | None | None | Chosen |

A pause is thus a departure and a restart, which the simulator and the cluster tests already cover. The process ID stays, so
systemd and `local` notice nothing. The cost is a return's: the stage is read from disk and caught up. The new process gets
only `--data-dir`, because the first command's options would undo `limit`. Only the holder of the directory's lock writes
`node.json`: the node, or else the command.

In one run of a small stage on a loaded machine, `pause` took 0.7 s and `resume` 0.4 s. The last holders of a stage paused after 30 s with a
warning, and the run continued when they resumed.

The upload rate changes in place: `--max-upload 1mbit` lowered it from 42.6 to 1.03 Mbit/s. Threads, memory and disk restart the node, because thread pools, the allocator's budget and
the store read them once.

## The monthly cap

The cap counts QUIC's wire bytes in both directions, as most providers do, and pauses at 99%, because the handover sends
data too. Spreading the cap over the month as a rate was not built: a replica exchanges its gradient every step whatever
its share, so a low rate buys almost no work. The count is written every minute and after every 1% of the cap.

## Far too slow

The genesis does not say how fast the other volunteers are. A rule against the link alone would refuse laptops in every
small CPU run, and a rule against the step's time alone would refuse every machine in a run with long steps. So both must
hold: over 60 s for an equal share, and under a fifth of the tokens/s of 100 Mbit/s. A GPU is assumed to be fast enough.
The thresholds are a judgement. For the 8B model, 16 threads of this machine give an estimated 1,083 tokens/s against the link's 17,655,
and 387 s a step.

## `doctor`'s traffic

It is `estimate`'s figure for a run in which everyone has this machine. The first version assumed round trips of 80 ms, and predicted 8 TB a month
where a node on links of 20 ms sent at the rate of 28 TB. It now uses the contacts' round trip.

## Reachability

`doctor` dials itself through the relay from a second identity. A dial-back by a voter would also test a firewall, but
would let anybody who knows the run ID direct the voters' packets at an address, so it was not built.
