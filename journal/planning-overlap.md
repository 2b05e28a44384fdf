# Planning for several steps in flight

## Problem

On uneven, lossy links `peer` saved 11,287 of a possible 39,800 tokens/s. A 20 Mbit/s replica got up to 110 of 256
microbatches while a 200 Mbit/s one got none, and plans took 110 s to settle. The [search](planning.md) shortened one
step's latency, so it preferred a slow replica nearby to a fast one far away. Dead bands made 50 and 200 Mbit/s look like
100 for six steps.

## The model

With steps in flight, each stage bounds the period by its busiest processor or uplink, by its reduction and update, and
by its cycle divided by one more than its lag. The cycle is the round trip to the last stage, plus the batch's time
through the busiest later replica, plus the reduction. That closed form is 0% to 27% above a discrete-event simulation of
many steps in most cases below, and up to 9% below it. The simulation is too slow for the coordinator, so it is a test.

## Searches

Simulated periods in seconds, as means over six random draws, with round trips of 20 and 120 ms. These are **predictions**.

| Cluster, steps in flight | Synchronous search | Proportional ranges | Regional routes | Then rerouting (**kept**) |
| --- | --- | --- | --- | --- |
| `uneven`, 2 | 2.66 | 2.58 | 2.47 | 2.41 |
| `uneven`, 8 | 2.03 | 2.21 | 1.99 | 2.00 |
| `peer` on real links, 2 | **1.45** | 2.04 | 1.70 | 1.58 |
| `peer` on real links, 8 | 1.14 | 0.61 | 0.56 | 0.55 |
| `commons`, 8 | 0.91 | 0.63 | 0.57 | 0.56 |

Regional routes give each replica a quota by capacity and fill it over short links first. Rerouting then lowers the sum of
the twelfth powers of all bounds. It gains little at depth 8, but it is also what repairs an existing plan: after a
failure, under a fifth of the links are new. It cannot concentrate routes from a proportional start, as the third row
shows, so up to three steps in flight it starts from the synchronous routes, which gives 1.45 there.

A power mean hid a slow contributor with a small share, which then stayed in the last stage and set its cycle. Weighting
it by its inverse capacity gained up to 4%. Five times as many sweeps gain 0% to 5%, and successive reviews do them
anyway. One search takes 14 ms at 32 x 4 and 60 ms at 32 x 20, on a loaded machine.

## Stages without lag

The stages that do not lag run passes and reduction in turn, so their number binds more than the depth does.
Predicted periods for two placed draws of `peer` on real links and for `commons`:

| Steps in flight | Stages without lag | Mean lag | Periods, s |
| --- | --- | --- | --- |
| 4 | 6 | 1.62 | 0.82, 0.88, 0.83 |
| 4 | 2 | 1.88 | 0.65, 0.66, 0.58 |
| 5 | 4 | 2.19 | 0.72, 0.78, 0.69 |
| 5 | 1 | 2.44 | 0.51, 0.57, 0.50 |

## What real runs added

A plan applies only after the steps in flight, so every wrong input costs that many slow steps. These changes were made
together, and none has a measured gain of its own.

| Seen at depth 8 | Change |
| --- | --- |
| The first plan gave shards and an equal share to 10 Mbit/s uplinks: 6.4 s a step by its own later prediction | Declared uplinks and claimed speeds stand in for measurements: 2.2 s on the same draw |
| A lightly loaded 10 Mbit/s uplink reported 17, and one of 30 reported 68 | `--uplink` bounds the report, and the planner takes the median of five |
| A new coordinator replaced a good plan before any stage had reported | It waits for the reports |
| A failed replica's work went to the others by their shares, so an idle fast one got none (from the code) | The plan carries each replica's capacity |

Two more causes lay outside the planner. Queues that served eight steps in order of arrival delayed the first save of
`uneven` to 33 s; oldest step first made it 10 s. The straggler rule took a queue of several steps for a fault, and
excluded up to seven healthy replicas, which raised the predicted step from 2 to 15 s.

## Depth

A run starts at its cap. The coordinator lowers the depth when, in five consecutive reviews, the predicted cycles at the
lower depth fit the bottleneck's work with a margin of 25%, and the measured period is within 25% of the prediction. It
raises the depth at once otherwise, and each increase doubles the reviews that the next decrease needs.

## Measured

`peer` on real links saved 38,133 tokens/s with failures, and `uneven` gained little or nothing
([benchmark-runs.md](benchmark-runs.md#with-six-steps-in-flight)). The depth, placement and the congestion controller
changed too, so the planner's own share of the gain is known only from the simulation. That simulation is optimistic:
for `uneven` it predicts 2.0 to 2.4 s a step, and real runs took 3.2 to 5.8 s.

## Not built

- **Feedback from paths.** The planner knows uplinks and round trips, but not a single path's throughput or a downlink.
  It does not route around a path that is slower than its uplink.
- **Replanning steps in flight.** It would repeat every stage's reduction.
