# The scale model of the 8B recipe

## Problem

The `convergence` example had its own settings and defaults, so it could differ from the run that a configuration gives, and it
needed Cargo.

## Choice

`reference --emulate-cluster` derives everything from the run's configuration. In `cli/tests/cluster/overlap.rs` its losses are within
0.1% of an uncompressed cluster's, at two and six steps in flight, with rotations and a crash.

`recipe-small.toml` has all 32 stages, 20 replicas and a boundary of an eighth of the width. Earlier scale models with codecs had four
replicas and a quarter.

| 0.4.0's recipe, 1,000 steps of 7,680 tokens | Seed 1 | 2 | 3 | Mean | Time on four shared cores |
| --- | --- | --- | --- | --- | --- |
| Synchronous and uncompressed | 3.163 | 3.175 | 3.147 | 3.162 | 19 min |
| Emulated | 3.423 | 3.427 | 3.416 | 3.422 | 29 min |

Codecs and staleness cost 8.2%. The learning rates are the defaults and are not tuned, the run sees about one token a parameter,
and no full-width run exists yet. The file now has [a later recipe](recipe.md).

## Against a real cluster

128 node processes of 0ff5425a trained this model on four cores, without emulated links: four replicas, shifts in all stages, every
microbatch stale, and 500 steps at the rates of 1,000. The run took 35 minutes, with 70 rotations and 16 killed nodes.

| Run | Validation loss |
| --- | --- |
| The cluster, seed 1 | **3.352** |
| Emulated with four replicas, seed 1 | 3.327 |
| Emulated with 20 replicas, seeds 1 to 3 | 3.326, 3.335, 3.293 |

The difference of 0.75% is less than the seeds' range of 1.3%, but the cluster is above all of them. Its training loss was 0.06 higher at
step 100, and 0.025 from step 300. `--emulate-cluster` omits rotation, which explains a part: with one every 7 steps, the emulation was
0.03 higher at step 100, where it was stopped, and the screen ended 0.25% higher. The private basis may suit the whitened reduction less
than the initial one. Lost residuals were not examined. The file's own 20 replicas and 1,000 steps have not run on a cluster.
