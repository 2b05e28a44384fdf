# Details of operating a run

The exact rules behind the [founder's guide](../../docs/guide/founder.md) and [operations](../../docs/reference/operations.md), as of 0.5.0.
[checkpoints.md](checkpoints.md) has those of checkpoints, rollbacks and divergence.

## The estimate

`estimate` prints the run's tokens/s and duration, and for a replica of each stage its memory, GPU memory, disk space, disk
writes, upload and monthly traffic. *Equivalent tokens/s* discounts the rate by what narrow boundaries, codecs and stale weights cost in scale models; the
output lists each factor and its evidence. `configs/` also has a 1B and a 3B model for the same scenario. The scenario describes the volunteers; without one they have four CPU threads,
100 Mbit/s and 80 ms. Memory is what admission will require, and the step time is the planner's prediction.
A GPU with too little memory for its stage is an error. Churn, faults,
packet loss and machines whose CPU is busy are left out. Set `model.vocabulary_size` to the tokenizer's size, because no
dataset is read. With overlapped steps, 73% of a downlink counts as usable. [Performance](../../docs/reference/performance.md#the-8b-model) has the present
estimate's error at the real size. Earlier versions of it were 15% below to 35% above the rates of four small [runs](../rehearsal.md#the-estimate), and 51% above
a build before 0.5.0 on [32 stages of the real size](../whole-collective.md#32-stages-of-three-replicas).

## Formation

`genesis.json` is public and holds no weights. Its digest is the run ID, so it cannot be edited afterwards. `init`
prints how many vetted volunteers the run needs. Training starts by itself once they have joined. `propose start` starts it with three a
stage, or `--replicas N`; each then has more work, which `estimate --replicas N` shows. Open volunteers add
compute to the unguarded stages, but count toward no quorum.

## Invitations

| Kind | Signed by | Usable by | Stages |
| --- | --- | --- | --- |
| Open | One founder | Whoever has the token, once | `placement.unguarded_stages`, up to 32 members a stage. If that is empty, `invite` refuses. |
| Vetted | A majority of founders, or a vetter | The named key, which becomes an operator | Any, or the vetter's |
| Machine | An operator | Whoever has the token, once | The operator's |

- An invitation expires after 7 days, or `--expires-in`. A member that loses its disk rejoins with the same key and its
  old token, even an expired one, or with a new invitation of the same kind. A first voter's is a vetted one.
- A token names the relay and the members to contact. With `--genesis` those are the first voters. Once they have left,
  add `--data-dir DIR` of any node to name the voters of its ledger, or pass `--contact PUBLIC_KEY@HOST:PORT`.
- `sign` prints what it signs to standard error. Check a token first with `sign --dry-run`.
- `shapeshift status` shows a notice when a stage needs vetted volunteers. A waiting volunteer sees its position and
  the reason there.
- If the notice says that a stage's saves still depend on open members, the run was created by a release that counted
  them. Those members keep counting until the stage has `minimum_stage_size` available vetted replicas, so invite that
  many. The draw sends them there.

## Applications

- A majority of founders must each approve, or one vetter with `--vetter-key`. These commands connect to the voters.
- An applicant writes its own name, so confirm its key with that person. Its node joins within a minute of the approval.
- The list marks applicants that share an address or a subnet (IPv4 /24, IPv6 /48) with a member or another applicant, or
  that hide it behind the relay. A VPN evades the marks.
- The token's contacts keep up to 1,024 undecided applications, 16 a subnet, for 14 days after each node last asked.
  A founder's `applications reject` frees slots, and `propose revoke TOKEN` stops new applications.
- If those contacts are no longer voters, add `--token TOKEN`.

## Proposals

- `extend` stretches the learning-rate schedule, and can continue after `end-training`.
- `learning-rate --factor F` takes 0 to 10 and replaces any earlier factor. It applies at once and survives rollbacks, or
  starts at `--from-step N`. `--warmup-steps N` raises it from 0.
- `revoke` takes a token or its ID.
- `remove` waits while the ledger needs that identity's vote. The removed node receives nothing further, and exits.

## Changes of settings

These rules hold for settings and for datasets:

- With `--from-step N`, step `N` is the first with the change. A rollback to an earlier step undoes it until the run reaches
  `N` again. Without the option, the change applies from the next step, and also to the steps that a rollback repeats.
- A change replaces whatever was scheduled for the same setting from its step on. The ledger holds up to 64 changes, and
  refuses one that would make the settings of any step invalid.
- Submitting a change discards the unsaved steps, and its first step waits until the previous one is saved.
- A version keeps the `rope_theta` of the step that produced it, also as a checkpoint. The loss rises for a while after a change, which can count as a divergence. Published models get the present chat template.
- `status` lists the changes to come. In JSON they are `pending_changes`, beside the present `changed_settings` and `datasets`.

Longer sequences, larger microbatches or batches and a larger cache need more memory, which admission has not checked. Run `estimate`
with the new settings first. A node that cannot hold the larger microbatches, or an equal share of the larger batch, takes no training work and says so in its
`status`, but still votes, so that the change can be undone. The weights of the stages in
work credit keep the first sequence length.

## Changes of datasets

Each of up to 16 directories is an output of `prepare` with the run's tokenizer, which
`--tokenizer FIRST_DATASET` selects, of text or of conversations. The weights are relative shares of the sequences, which every batch meets to within
one. Each dataset continues where the run last left it. A mixture with conversations also sets `serving.chat_template` to theirs. Divergence
detection starts from a new baseline.

`--first-dataset` is the dataset of the genesis. The command links or copies each other one into its subdirectory `DIGEST`.
That subdirectory must reach the `--dataset` or `--dataset-url` of one member of stage 0, from which the others fetch it.
If you have uploaded it already, `--uploaded` makes the command read only the manifests.

Nodes open every scheduled mixture in advance, and the datasets that a rollback to a listed checkpoint needs. `status` of a
member of stage 0 shows a notice while a dataset is missing. From its first step, training waits for it. Nodes keep earlier datasets on disk.

## Replacing a founder's key

1. A majority signs `propose replace-founder OLD_PUBLIC_KEY NEW_PUBLIC_KEY`. The old key's signature then no longer counts
   on proposals or unused invitations. Members, operators and vetters stay.
2. `submit` writes `founder-changes.txt` to its `--data-dir`. Everyone who signs with `--genesis` copies it beside
   `genesis.json`.
3. If the run has accounts, a remaining founder runs `propose reseal-names --data-dir DIR`, so that the new key can read
   their names. Other remaining founders should sign it, because the new key cannot check that each account keeps its name.
   Until then no account can be created, no further key replaced, and no account found without `--data-dir`. The old key can still
   test guesses of the names that exist, but of no later one. A proposal that creates an account, and was written for the earlier founders, has to be proposed again.

## Outcomes of proposals

| `submit` or `propose --data-dir` reports | Exit code | Meaning |
| --- | --- | --- |
| `Committed` | 0 | This action has taken effect, once and for good. |
| `Nothing new was applied`, with the earlier action and its time | 0, or 1 if that is over a day old | An equal proposal committed after its outcome was unknown. A later one may have reverted it. Repeat `propose` only to apply the action again. |
| `cannot ...`, with the reason | 1 | It has not taken effect, for example because it has expired or another action has used its ID. |
| `already executed` | 1 | It took effect earlier. In a file of proposals it is skipped, and the others decide the exit code. |
| `is recorded, but has not taken effect yet`, with the cause | 1 | The ledger has executed a pin, a rollback or a publication, whose checkpoint was not ready within 30 s. A publication that only awaits the losses of later steps has no timeout while the run trains. |
| `the outcome ... is unknown`, with the cause | 1 | It was submitted, no commit was seen within 30 s (58 s for a recovery), and it may still commit. Or a node without a coordinator refuses a proposal that an earlier attempt may have committed; the message includes that refusal. |

After an unknown outcome or an interruption, repeat the command with the same `--data-dir`. `DIR/pending-proposals` remembers
the proposal until its commit has been reported, so it takes effect once, and the next equal command is a new proposal.
A proposal that had `--id`, or was submitted as signed text, is continued only by that ID.
While an equal deposit or payout is pending, `submit` refuses one that was created without `--id`, because both would count.
It only warns about one that has its own `--id`, or that release 0.3.0 or earlier created.
A signed proposal can also be submitted again through any other node. To replace one that has expired, pass the ID from
the message to `propose --id`: of all proposals with one ID, at most one takes effect.
The ledger records the action of each ID. For an ID that release 0.3.0 or earlier executed, a command cannot
tell another action from its own. After a replacement of a founder, the same can hold for the account of a proposal that was written with `--genesis`,
or before the replacement.

## An operator's machines

- Whoever has a machine invitation can use it once, and receives the stage. Keep it secret. `revoke-machine` also takes
  an invitation, used or not. Until the operator's first machine has joined, it needs the invitation itself. All such operators together can make 1,024 revocations.
- The operator's key need not be on any machine. For the first one, pass the vetted invitation as `--vetting TOKEN`, with
  `--genesis FILE` or any node's `--data-dir`. That machine must join before the vetted invitation expires.
- A machine learns its stage only after it has spent its invitation, and exits if that stage does not fit.
- To replace a machine, start the new one, and stop or revoke the old one once `status` shows the new one as available.
  Any number of operators may do so at once. A revocation waits while the old machine
  has one of the last copies of the saved step, a checkpoint or a dataset, or the ledger needs its vote. If the command times out meanwhile,
  keep the machine running and repeat the command.
- A revoked node exits with code 11. A stolen operator key needs the founders: `propose remove OPERATOR_PUBLIC_KEY` removes
  all its machines and bars new ones.
- An operator can have 1,024 machine identities and revocations in all.
- A stage admits 256 machines beyond each operator's first, and always an operator's second. Above that a new machine exits
  with its invitation unspent, and a returning one waits. Many machines that join at once slow their stage until they have caught up.

## What counts operators

| Subject | Rule |
| --- | --- |
| Saves, seeds, consensus and ratifications | One vote an operator, cast by its *voting machine*. "Two replicas" means two operators |
| Stage sizes for the draw, formation, warnings and the `Vetted` column of `status` | Operators |
| Verified answers | Two operators a stage |
| Verdicts | One vote an operator. A verdict on one machine ends the revenue share of the operator's past work, and a third bars new machines |
| Reports of invalid tensors | One reporter an operator |
| Work credit, revenue and payouts | Under the operator's key |
| Pacing | A machine is exempt while its operator has another active one |

All machines compute. The voting machine is the operator's first vetted replica. The vote passes to another when that one leaves,
is revoked, or is evicted after `membership.eviction_timeout`; until then an operator whose voting machine is down counts as
absent.

## Vetters

The default stages are an eighth of all but at least one, never the first or the last, and those with the fewest vetters; `--stages`
names others. They never change. A later proposal changes the quota, and `--quota 0` stops new operators without removing
the present ones. `exposure --identity VETTER_PUBLIC_KEY` lists them.

## Recovery

While a majority of any stage is unreachable, the run waits, and it resumes by itself when they return. If they are gone
for good:

| Lost | Way forward |
| --- | --- |
| Majorities, but a quorum of the validators and one voter of stage 0 remain | The survivors continue after a quarter of `membership.eviction_timeout` and at least 10 s, if two operators of the stage hold the saved version, or at once after `propose remove` of the lost identities. |
| That quorum | A recovery: the founders sign a restart of the ledger. It also ends a fork. |

1. Start every surviving node. `--dry-run` changes nothing. It prints the newest ledger of each history, its holders in
   stage 0, the silent replicas, and whether a loss is possible.
2. Name one running machine of each operator of stage 0 with `--voter`, of which one must hold the saved version. Sign the proposal as
   above, and submit it through a survivor's node.
3. The first voter stops the run, checks the conditions below, and starts a new *generation* with those voters
   (protocol). The other nodes follow without a restart. Unsaved work is discarded, and
   epoch numbers skip 1,000,000. A stage without a majority evicts its silent replicas, which can return later.
4. Invite vetted volunteers until every stage has at least three replicas. With one replica a stage cannot save.

| The founders also sign | Default with `--data-dir` | With only `--genesis` |
| --- | --- | --- |
| `--ledger`, the history to continue. Entries that extend it by the time of the submission are kept | The newest ledger of the first voter's history | The first voter's ledger |
| `--generation`, above that of every earlier recovery that has requested promises | The next one | 1 |
| `--accept-loss` | No | No |

A refusal ends the command with its reason, and the run resumes if it can.

| Refusal | After | Remedy |
| --- | --- | --- |
| No quorum of the validators answers, so silent ones could have committed a later save, deposit or charge; a possible validator of an unfinished recovery is silent; a generation is skipped; more than `f` of the answers are from empty disks; or a member holds or knows of another history | 5 s | Start the missing nodes, or sign `--accept-loss` |
| Another recovery has used the generation | At once | Sign the `--generation` that the message names |
| More than `f` running operators have a newer ledger that the first voter cannot obtain, even with `--accept-loss` | 10 to 40 s | Name one of them as the first `--voter` |
| Two histories continue the signed ledger | At once | Sign one with `--ledger` |
| A named voter, the signed ledger, or a holder of some stage's saved version is missing | 50 s | Start it. After 40 s without a fork, a holder of a checkpoint suffices; the run then stays stopped until a holder returns or the founders roll back |

If the outcome is unknown, for example because the first voter has failed, start it again or recover with other voters.
Of two concurrent recoveries of one generation, the one that expires later continues, unless the other has requested promises.

Without `--accept-loss`, a node follows only if the new ledger descends from its own. Any other node stops and keeps its ledger and its
weights until a recovery with `--accept-loss`. If its history is worthless, as after an abandoned upgrade, its owner can instead
move `state/` away and rejoin.

After `--accept-loss`:

- **A node follows unless its history has continued after the recovery's seal.** A follower keeps its ledger and its weights
  until the new generation has saved a version. Until then `--dry-run` lists that history as archived, and a further
  recovery with its `--ledger` returns to it.
- **A node stops and keeps its ledger and its weights** if its last save, proposal or charge is later than the seal, or it has reported a
  newer ledger that the first voter could not obtain, and its history has a save, a
  proposal or a charge that the recovery lacks. The nodes of the new generation warn of it, and `--dry-run` lists both
  histories. Only a further recovery with `--accept-loss`, from either history, ends that.
- **A node that returns with lost entries lists the IDs of the lost deposits** and other proposals in its `status`, also
  after a restart. The list is in commit order, includes the entry on which its validator was locked, and gives the account and
  the amount of each deposit and revocation. Each is the `--id` that its `propose` or `top-up` has printed, and is equivalent to the text that was
  passed. Repeat that command with it, which applies it at most once.
- **A lost removal ends no node if its proposal expires before the recovery's.** If it names the first voter, the history that has it
  stops. A removal that expires later, as one does that was signed later, or an operator's revocation, still ends the node.
- **Unused invitations are void,** because a lost entry may have spent them. Issue new ones with `invite --data-dir`, or
  with `invite --genesis` and the `--generation` that `--dry-run` prints. That names the history too, so an invitation is void in any
  other. Members, and further machines of their operators, need none.
- **Recover on only one side of a partition.** Two recoveries of one generation halt every node when it heals, until the
  founders choose one history.
