# The scale model of the 8B recipe

## Problem

The `convergence` example had its own settings and defaults, so it could differ from the run that a configuration gives, and it
needed Cargo.

## Choice

`reference --emulate-cluster` derives everything from the run's configuration. In `cli/tests/cluster/overlap.rs` its losses are within
0.1% of an uncompressed cluster's, at two and six steps in flight, with rotations and a crash. With lossy codecs, the command has not
been compared with a cluster.

`recipe-small.toml` has all 32 stages, 20 replicas and a boundary of an eighth of the width. Earlier scale models with codecs had four
replicas and a quarter.

| 0.4.0's recipe, 1,000 steps of 7,680 tokens | Seed 1 | 2 | 3 | Mean | Time on four shared cores |
| --- | --- | --- | --- | --- | --- |
| Synchronous and uncompressed | 3.163 | 3.175 | 3.147 | 3.162 | 19 min |
| Emulated | 3.423 | 3.427 | 3.416 | 3.422 | 29 min |

Codecs and staleness cost 8.2%. The learning rates are the defaults and are not tuned, the run sees about one token a parameter,
and no full-width run exists yet. The file now has [a later recipe](recipe.md).
