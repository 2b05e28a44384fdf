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

## Which test checks which claim

`cargo test -p shapeshift-simulator --test scripted` runs whole nodes in one process. The tests are in
`crates/simulator/tests/scripted/`, and `crates/cli/tests/cluster/founders.rs` repeats the founders' part on real
processes.

| Claim | Test |
| --- | --- |
| With 32 stages and 640 members, 50 or 200 open identities never hold a guarded stage, and receive at most 8 stages in an epoch, under five strategies (ledger only) | `open_coalition_never_holds_a_guarded_stage_and_receives_a_quarter_of_the_stages_an_epoch` |
| Open members are bounded, and form, save, witness, lead and evict nothing | `open_members::*`, and `crates/cli/tests/cluster/quorums.rs` |
| Without the defenses, 50 identities hold all 32 stages of one epoch | `without_the_defenses_fifty_identities_hold_every_stage_of_one_epoch` |
| Restarts, wiped disks and partitions give no second stage | `open_nodes_receive_only_their_own_stage_across_restarts_and_partitions` |
| A forged ledger or certificate gives no stage | `forged_ledger_does_not_give_a_member_or_the_coordinator_another_stage`, `forged_certificate_is_refused_by_every_sender` |
| A coordinator that shows each voter another ledger gets one assignment signed, also across partitions, restarts and forged evictions | `equivocation::*` |
| A founder alone cannot vet an identity or pass a proposal | `certificate_needs_a_voter_majority_an_invitation_and_vetting_for_a_guarded_stage`, `proposal_needs_a_majority_of_this_run_and_executes_once` |
| A coordinator, gateway or lead that asks for every state and seed gets only its own | `coordinator_gateway_and_stage_lead_receive_nothing_beyond_their_neighbors` |
| The relay carries only ciphertext | `relay_sees_identities_but_no_plaintext`, in `crates/network` |
| Forged entries, snapshots, announcements and witness claims are refused, and a withholding lead is replaced | `relaying::*`, and `simulate --byzantine-member` |
| Replayed, expired, revoked and undersigned invitations are refused | `replayed_expired_revoked_and_undersigned_invitations_are_refused` |
| Requests for another stage, and from a removed identity, are refused | `request_for_another_stage_is_refused`, `removed_identity_receives_nothing_further` |
| No seed reaches a disk, an event or an unrestricted message | `seeds_reach_no_disk_event_or_public_message` |
| On real processes, no file holds a seed or an earlier epoch, and equal options give different seeds | `crates/cli/tests/cluster/secrets.rs` |
| A surge of 100 is admitted after two rotations, and churn depletes no stage | `surge_of_one_hundred_is_active_after_two_rotations`, `churn_leaves_no_stage_depleted` |
| Bad tensors are redone elsewhere, and their sender is evicted | `repeat_sender_is_suspended_and_training_is_unaffected` |
