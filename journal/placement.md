# The draw, pacing and containment

## Assignment before pacing

Newcomers may receive 8 of 32 stages in an epoch, and a surge of 100 must still be serving within a few epochs.

| Option | Surge of 100 | Verdict |
| --- | --- | --- |
| Draw only among the stages already open in this epoch | 1 epoch | Not built: a joiner picks its stage by timing, and 8 stages get everyone. |
| Draw among all stages, and stop admitting at the ninth | About 11 epochs (estimate) | Not built: too slow. |
| Draw for everyone at once, then release stage by stage (chosen) | 2 rotations | 23 open stages need 3 epochs for a surge of any size. |

With 640 whole nodes in the lockstep test cluster, all 100 were available replicas 7.2 simulated seconds after they
started. Returning members go through the same queue. Otherwise 23 evicted identities could return together and take
every open stage of one epoch.

## Randomness

| Option | Who can steer it |
| --- | --- |
| The coordinator draws | The coordinator |
| Hash of a majority's signatures | The coordinator, by choosing the majority; any signer, by choosing its nonce |
| Threshold signatures | Nobody, but it needs a key generation at every change of stage 0. Not built. |
| Commit and reveal in the ledger (chosen) | A contributor can force one new draw, from which it is excluded |

Voters send their secrets to each other as well, and only a majority can declare one absent. Otherwise the coordinator
could drop a secret from the ledger and repeat the draw until it liked the result. An exclusion ends when the other
voters are no majority without the excluded one. The draw takes three entries: 0.4 simulated seconds from the start of
2,048 nodes until all had a stage.

## Depletion under a 3 to 1 draw

On the ledger alone, 4 random members of 640 left in each of 1,000 epochs and were replaced by joiners of the same kind.
Over five seeds the smallest stage had 10 to 12 replicas and the largest 28 to 30, against a target of 20. The ledger
grew from 60 KB to 404 KB, about 86 bytes per identity, because the exposure record never forgets one.

Vetted identities go to guarded stages first. Drawn over all 32 stages, only 28% of them would land where they are
needed. The price is that a coalition's vetted identities land there too.

The simulator found that a member that was down while the run formed lost its slot to a later joiner, came back, and
left another stage one short for good (1 of 300 seeds). Absent members now keep their slots until every slot has been
assigned once.

## The control

`placement.disable_defenses` removes guarding and pacing and always fills the smallest stage. Then 50 open identities
hold all 32 stages in one epoch. With the defaults, 50 and 200 identities held no guarded stage and received at most 8
stages in an epoch, under each of five strategies.

## Containment limits

A limit relative to the other replicas would be tighter, but a false report moves work and evicts honest nodes, and an
embedding shard's norm is legitimately zero or not depending on the tokens. So the limits are absolute.

Wrong guess: that activations stay near 1, for which the first default was 1e4. With 32 stages of the default model, a
limit of 10 stalled the run within 40 steps, with two stages' replicas reported in turn. Limits of 100, 10 and 100
(activations, gradients, weight gradients) refused nothing in 32 steps. Long runs were not measured, so the defaults
are 1e6, 1e4 and 1e5: they stop overflow and corrupted memory, not poisoning.
