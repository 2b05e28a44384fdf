# Moving work away from a machine that stalls

## Problem

On 160 rented machines, the hypervisor took over 14% of the CPU time from 29, and 51% from one. That machine's last pass of a step waited about 200 ms, where a typical one waits 2.
It kept its equal share, because speeds are estimated from the lower quartile of job times, which preemption does not reach. Its heartbeats were mostly punctual enough to avoid a quarantine.

Release 0.5.0 was faster there. Its [false estimates of uplinks](uplink-evidence.md) were lowest on such machines, so it had moved their work by accident.
Fixing those estimates had removed that effect.

## Options

| Option | Result |
| --- | --- |
| Choose good machines beforehand | The best 120 of twelve minutes earlier, with 15 replicas a stage, took 3.72 s a synchronous step. All 160 took 3.65 and 3.94 s. Stolen shares correlated by 0.61 over a minute, and by 0.29 over eight |
| Start each stage's ranges at another replica, so that the leads are not all on one route | 3.36, 3.24 and 3.89 s, against 3.32, 3.28 and 3.40 in alternating runs. The leads' route had been last by 0.2 to 0.3 s, but it had also crossed slow machines. Removed |
| The mean of job times instead of the lower quartile | Not tried again: [it concentrated the work](planning.md#noise) on a busy machine |
| **The mean time from a pass's submission to its result, believed only for an outlier** | Kept |

A replica reports the mean of up to 512 passes of the last minute. In a stage with at least eight reports, one above 25 ms and six times the median counts as its compute time.
The usual candidates then give it little or no work. Its samples expire after a minute, so it gets work again and is measured again.
The thresholds were chosen once, from the distributions above, and not tuned.

A replay of recorded delays had predicted only 35 to 160 ms from excluding the worst tenth in seven of eight runs, and 360 ms in the eighth. So I first decided against this.
That was wrong for a cluster with one very slow machine, and only the comparison with 0.5.0 showed it.

## Result

`dorado` with two steps in flight, 640 nodes under churn, the same machines. The nine runs of 68 s followed each other, and each figure is the mean step from step 3.

| Build | Runs, by their order | Step, s |
| --- | --- | --- |
| Without this change | 1, 3, 7 | 3.10, 3.20, 2.49 |
| 0.5.0 | 2, 5, 8 | 2.32, 2.37, 2.48 |
| With it | 4, 6, 9 | **2.15, 2.16, 2.20** |

## Limits

- An outlier earns less for about a minute at a time, and each return of its share slows a few steps. The runs above were too short to show that return.
- It still owns a shard of the reduction.
- Stages of fewer than eight replicas and [long steps](interleaved-shares.md) are not covered.
