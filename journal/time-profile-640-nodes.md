# Where the time goes on 640 nodes

## Baseline: release 0.5.0

The benchmark is `dorado`: 32 stages of 20 replicas, the stand-in model, 131,072 tokens a step, and 15% churn an hour. Each column is one run of
fbcd8e9a, on 160 two-core virtual machines (AMD Zen 5) with four nodes each. Packets had 1,500 bytes, and round trips of 80 ms were shaped outside
the product. A machine had 400 Mbit/s, and a node `--max-upload 100mbit`. The hypervisor took a median of 7% of the CPU time, and at most 42%.
`check-history` passed on both runs.

| 640 nodes | Synchronous, 100 steps | Two steps in flight, 50 of 4,000 steps |
| --- | --- | --- |
| Mean step | 3.85 s: **34,028 tokens/s** | 1.98 s: 66,200 tokens/s |
| Limit: 62 hops of 40 ms, divided by the steps in flight | 2.48 s, so **1.55 times the limit** | 1.24 s, so 1.60 times |
| Validation loss; `reference` | 1.0658; 1.0651 | not finished |
| Forward passes done: 50%, 90% and all nodes, in s from the step's start | 0.97, 1.71, 2.15 | 1.21, 1.83, 2.17 |
| Backward passes done | 2.42, 3.27, 3.67 | 2.77, 3.43, 3.81 |
| Reduction done | 3.22, 3.68, 3.83 | 3.14, 3.80, 3.99 |
| Save known | 4.47, 4.49, 4.60 | 4.54, 4.56, 4.65 |
| Backward passes within one stage, after its first replica | 0.49, 0.91, **0.99** | 0.29, 0.47, 0.52 |
| The median node beyond stage 3: computing; network threads; uplink busy | 1.5%; 3.1%; 3.2% | 5.1%; 5.6%; 10% |
| The node at 90% | 7.5%; 5.7%; 12% | 7.0%; 6.9%; 13% |
| A machine's disk busy, median | 1.4% | 1.6% |
| The coordinator's control traffic | 17 Mbit/s | 27 Mbit/s |
| 100 clients, 4 tokens an answer: median; slowest 1% | no load | 2.5 s; 4.2 s, in the last 40 s of those steps |

Shares are of the whole time, not only up to the 90%. Nodes wait for over 80% of it, mostly for their neighbors' tensors.

**The last ones had more work.** In the synchronous run, a stage's last replica had a median of 2.9 times an equal share, and in 61% of the cases one of
the three largest of 20. On equal links, the largest share often took 10 MB of upload a step, or 0.8 s of its link, where an equal one takes 2.3 MB. Some replicas
had none. Slower machines add less: a tensor takes 1.3 ms at the median and 71 ms at 99%. The nodes had no `--uplink`, as by default, and
false estimates of their uplinks are the suspected cause. Equal shares gained nothing on 48 nodes, and have not been tried on 640.

**Faults and limits,** in that order in the second run, under the paid load:

| Event | Result |
| --- | --- |
| The coordinator is suspended | No save interval above 5 s |
| 20% of the machines are cut off for 45 s | None above 5 s; 8 s after their return |
| 40% are cut off for 100 s | 29 s without a save, while stages shrink; 9 and 11 s after their return |
| Every machine loses power, and restarts after about 4 s | Intervals of 7 and 11 s |
| Half are cut off for 80 s | No quorum. The next save comes about 7 s after the partition ends |
| 640 more nodes join at once: 159 validators | Intervals of 24 and 19 s. Then 2.6 s a step, and **a new coordinator every 6 s, without end.** Entries fall from 4 a second to 1, and answers take 7.2 s |
| 768 more join: about 230 validators | **One save in seven minutes,** on machines that are 43% busy. Stopping the clients does not help, and neither does killing those nodes: none is evicted within 100 s |
| First run, 640 nodes, stage 0 limited to 20 Mbit/s | Five changes of the coordinator in a minute, at least |

Of 14,624 answers, 13,531 shared their prompt, step and epoch with another, and none differed. All 33 deposits applied once. The charges exceeded the
recorded answers by one request, probably one that was cut off when the clients were stopped.
