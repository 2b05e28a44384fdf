# When an uplink's estimate counts as its capacity

## Problem

[Identical replicas got very unequal shares](bugs/lower-bound-becomes-uplink-capacity.md). A temporary trace of every acknowledgement confirmed the cause.
Of 48 nodes with unlimited links on two cores, 46 declared themselves saturated, at 0.35 to 35 Mbit/s. With true rates of 4, 15 and 100 Mbit/s, the
100 Mbit/s nodes ended at 1 to 34, and some got no work while 4 Mbit/s nodes had 48 microbatches. Scheduling delays were 30 to 60 ms at the median.

## Options

The traces were replayed against rules that need three trains of at least 200 ms. "Excess" is the queue that a link at the bound would have had.

| Excess, least fraction of the bound, allowed growth | False, of 72 nodes | True, of 24 | Seconds to confirm 4 Mbit/s |
| --- | --- | --- | --- |
| 30 ms, 0.85, 10% | 0 | 5 | 7 to 17 |
| 15 ms, 0.85, 10% (**kept**) | 3 | 5 | 1 to 8 |
| 15 ms, 0.9, 5% | 1 | 6 | 3 to 8 |
| 0, 0.9, 5% | 7 | 6 | 2 to 8 |

With 5%, a true capacity was confirmed too late in `fills_a_link_with_jitter_and_uneven_paths`, and its queue exceeded that test's limit.
An overload also confirms, because a sender that its window limits has no excess. A confirmation expires in proportion to its evidence, which bounds both the life
of an error and the cost of measuring a slow link again. A padding probe for idle links was not built: it needs a new message, and measures one peer's downlink.

## Results

Four stages of six replicas with undeclared uplinks of 4, 15 and 100 Mbit/s, on three cores of a shared and heavily loaded machine. The runs alternated, and
cover the 24 s after the first save. The ranges overlap, so they show no loss and establish no gain.

| Build | Saved tokens/s |
| --- | --- |
| Before | 22,400, 17,100, 27,300 |
| After | 31,200, 29,100, 19,300 |

Of 48 identical replicas on two cores, 2 had under a third of a share in one run, against 13 to 23 before. None was idle, and the largest share was 1.3 times the equal one.

## What failed

- **Filtering only the report.** Shares were equal, but throughput fell from about 9,700 to 2,800 tokens/s in one run each. The planner had been avoiding the
  nodes that a false estimate throttled to about 0.5 Mbit/s. Trains below 24 KB now set no capacity, and pacing discards an unconfirmed one.
- **Discarding it in the filter alone.** The copy that is retained for a busy downlink kept pacing at the false rate, and some 4 Mbit/s links were unconfirmed after 20 s.
- **Renewal by short trains** left one of 48 replicas with a fifth of a share for the whole measurement, presumably because noise renewed a false confirmation. Only long trains renew one now, but the next run still had two such replicas.

## Limits

- A false confirmation remains possible on an overloaded machine. Two of eight 100 Mbit/s nodes were confirmed at about 40 Mbit/s in one run.
  In the estimator's simulation, acknowledgements that start to arrive 60 to 120 ms late look like a queue, and five of six seeds confirm under 5% of the link
  (`known_issue_overloaded_machine_reports_no_false_capacity`). The stricter rules above confirmed true capacities too late.
- A link that is never busy for 200 ms counts as fast, so it can lengthen a step by about that much.
- `local` used to declare its emulated rates, which hid false estimates. Now only a link class with `declares_uplink` does. The cluster tests of placement, planning and bottlenecks set it, which keeps their conditions.
- [Runs on separate machines](limits-on-many-machines.md) have the shares of 640 nodes.
