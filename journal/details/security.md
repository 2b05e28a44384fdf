# Details of the defenses

The exact rules and measurements behind the [security design](../../docs/design/security.md), as of 0.5.0. Measurements are of earlier builds.

## The four layers

| Layer | Rule | Bounds |
| --- | --- | --- |
| Invitations | Joining spends a signed, single-use invitation that expires. An open one needs one founder. A vetted one names its invitee and needs a majority of founders, or a vetter that they have confined to some stages. A machine's needs its operator. | The number of identities, and who is vetted |
| One stage for life | The validators draw the stage of an [operator](../../docs/reference/operations.md#operators) or an open identity after its invitation is spent. It never changes, and all the operator's machines inherit it. | A coalition holds at most one stage per operator or open identity |
| Guarded stages | Every stage goes only to vetted identities, unless the founders list it in `placement.unguarded_stages`. `init` opens none by default. `local` and `audit` open stage 1 of three or more, as does an older genesis that lacks the setting. | A full copy needs at least one operator per guarded stage |
| Pacing | In one epoch, new and returning members receive at most a quarter of the stages. The others wait, which triggers a rotation. A stage below `minimum_stage_size`, and the further machines of an operator with an active one, are exempt. | Identities that download and leave |

### Open members

Open identities cost nothing, so they compute but decide nothing.

| Decision | Who counts |
| --- | --- |
| A save, a boundary's seed, a change of a replica set, the start of the run | Vetted replicas, in both the numerator and the denominator |
| Validating, answering a recovery | Vetted replicas |
| Leading a stage, proposing a seed | Vetted members. The coordinator takes only signed registrations from an open member's report |
| Suspending a vetted replica for bad tensors | Vetted reporters |

A stage has at most `placement.max_open_members_per_stage` open members at a time, 32 by default. Further ones wait,
with their invitations unspent, and `status` tells them why. All open members can vanish at once without losing a saved
step.

### Certificates

A commit tolerates few faulty validators, so no sender relies on it alone. Before a node sends weights, optimizer state,
gradients, activations, targets or seeds, it asks the peer for its certificate, and checks once that:

1. the invitation belongs to this peer, and its signatures lead to the founders, through its operator and vetter if any;
2. the invitation is vetted if the stage is guarded, and the founders have appointed its vetter for that stage;
3. more than two thirds of the validators have [ratified](../../docs/design/consensus.md#ratifications) the stage, which is its operator's;
4. the certified stage may receive this kind of data from the sender's own.

| Data | Goes only to |
| --- | --- |
| Weights, optimizer state, weight gradients, initial seeds, the claims and sketches of a [check](verified-work.md#a-check) | The sender's stage |
| Activations | The next stage |
| Activation gradients | The previous stage |
| Targets | The last stage, from stage 0 |
| A boundary's seed | The two stages at that boundary |

The ledger can only withhold: a peer that is waiting, evicted or removed receives none of these.

If a recovery repeats a draw and gives a volunteer another stage, its node exits with code 11. It must join again with a new
identity and invitation.

### Evidence

The coordinator proposes each entry together with evidence. Every validator checks it against the ledger, and votes
against an entry with false evidence, which replaces the coordinator. Its `status` then has a warning with the entry and the reason.
Other nodes receive no evidence, and no ledger stores it ([journal](../command-evidence.md)).

| Command | Evidence | Without it, a coordinator could |
| --- | --- | --- |
| A save | Acknowledgements from a quorum of every stage, by their present processes. They determine the digests, holders, loss and credit, and must name the recorded seeds and equal checksums | Save weights that nobody holds, mix epochs, or hide a divergence |
| A replica set | A signature, in the present attempt, of each holder of the saved version that the ledger does not record | Hand a stage to members that lack it |
| A registration | The member's signature | Fence a node, or redirect its traffic |
| An admission | The invitation | Create vetted members, which count toward quorums |
| A lease update, final charges | The gateway's signature | Charge, or release a pinned version, in another gateway's name |
| A contradiction | Three signed results of one stage for one input, of which two operators' agree | Nothing |
| A lease's expiry, the [check](../../docs/reference/operations.md#checkpoints) of a version | The signature of a member of stage 0 | Nothing more, as long as it is such a member |
| A report of checkpoints, datasets or an invalid tensor; a request for access | The member's signature, at most 1,024 ledger indices old | Have the last copy of a checkpoint or a dataset leave, or evict members on invented reports |
| A verdict, a founders' proposal, a vote of the draw, a ratification | Signatures within the command, which every node verifies | |
| Plans, depths, availability, rotations, seed commitments, aborts, penalties of leads | None | Stall the run, choose who gets work, or change the pace of rotations |

### The relayed ledger

No single member can forge anything about the ledger or the coordinator. Entries and snapshots need
[a quorum's signatures](consensus.md#blocks), and so does the block that names the coordinator and its term. A joiner accepts its
first ledger only from a peer that it has asked. A restart's [document](consensus.md#signed-restarts) needs the founders'
signatures and the seal of a first voter that is not removed.

A recovery that lacks one of the receiver's replacements of a founder needs a majority of the receiver's present founders.

The coordinator signs its name again every 3 s, with its ledger index. A member whose lead has not brought it to a new
such index for 12 s ranks that lead last for 10 minutes.

### The draw

A majority of the validators commits to secrets, the last commitment freezes the joiners and the stages' sizes and capacities, and the secrets
then determine the stages. Nobody knows the outcome while the inputs can change. One that withholds its secret
forces one new draw and is excluded from it.

| Situation | Stage drawn |
| --- | --- |
| The run is forming | One of the smallest stages that lack members. A vetted identity gets the best of three samples |
| A stage is below `minimum_stage_size` | The smallest such stage, without pacing |
| Otherwise, for a vetted identity | The better of two uniform samples |
| Otherwise, for an open identity | Any unguarded stage; the most depleted is three times as likely as the fullest |

The better stage is the one that the joiner's region does not [dominate](../lost-regions.md), and then the one that lacks more members and capacity. Joiners *claim* their
speed, region and memory, and nobody verifies that ([journal](../placement-by-capacity.md)):

- A claim of speed or region, with any timing, makes a stage at most twice as likely as a uniform draw does. While the run forms, a
  region also excludes the stages in which it has reached its limit.
- A claim of little memory excludes only the stages with the most parameters, and at most half of the stages.
- The first draw waits while volunteers keep arriving. It exchanges joiners among the stages that it fills by itself to
  balance them. Nothing distinguishes those stages beforehand, so no claim can select one.

A vetted identity draws among all stages, whose sizes then count vetted members only. Guarded stages go first beyond the
slots of a forming run, and among equally depleted stages.

### Containment

A receiver refuses a tensor that is malformed, not finite, or above a norm limit, and reports the sender. The ledger
moves the sender's microbatches to the other replicas of its stage. After three reports, each within 100 steps of the
last, the sender is suspended for 16 epochs, and each further suspension is twice as long. A voting replica then only loses its work,
unless a majority of some stage has reported it. An eviction never takes a stage below its quorum, and each member can be the only reporter in one
suspension at most.
Refusals of several vetted senders in one step [pause the run](../../docs/reference/operations.md#divergence) instead.
With overlapped steps, a stage's reports of the last 100 steps are compared too. While they name two or more voting
replicas, an eviction takes 12 reports. They are discarded once they name a quorum and, for each sender, two other
operators have reported the remaining senders. One member's false reports can therefore only delay a suspension. With overlapped steps, it
also takes 12 reports unless two of the refused steps were saved without an abort.

Results that pass these limits are [recomputed in samples](verified-work.md).

### The exposure record

`shapeshift exposure --data-dir DIR` lists every identity that was ever admitted, its stage, operator and vetter, and
the epochs of which it was allowed to receive that stage. For a vetted member they include those of the retained
[checkpoints](../../docs/reference/operations.md#checkpoints), which can predate its admission. Any member can query it.

## Limits

- **Unguarded stages are as good as public.** Open identities can collect all of them, and one founder can issue any
  number of open invitations. The [extraction audit](audit.md#results) measures how much training that saves them.
- **Vetting must keep a coalition out of the guarded stages.** A full copy needs one operator per guarded stage,
  but a single late stage already saves far more training than stage 1.
- **Only vetting tells people apart.** A person with two vetted keys has two stages, or two votes. A corrupt vetter's
  operators hold all its stages, and where they are a majority they can lose or falsify saved steps. Two of them in a
  stage can falsify answers.
- **Pacing stops only identities that leave.** One that stays follows every rotation of its stage.
- **Two copies of a stage give the transforms between their epochs,** exactly, however much training lies between them.
- **Neighbors see a boundary.** A member receives the activations, gradients and seeds of its two boundaries, including
  those next to a guarded stage. With `boundary_kind = "token_features"` it also receives the text.
- **A Byzantine coordinator can disrupt.** While it saves steps, it can omit registrations and promotions, and withhold work. Its other
  omissions and its evictions are [checked](../checked-coordinator.md). None of this gives an identity a second stage or an open identity a guarded one.
- **Some commands have no proof.** A gateway's signature shows who has charged an account, not that a customer has asked, and
  one gateway's check decides whether a version is served.
- **Former validators** can [mislead](../../docs/design/consensus.md#limits) a node whose ledger predates their departure. A node without a ledger
  takes a peer that dials it as a source only after its contacts have failed for 10 s.
- **Withheld work cannot be proved.** A replica that withholds results or proofs is only
  [quarantined](verified-work.md#withheld-work), keeps its credit, and can delay a step by a few seconds after each quarantine. By
  false reports it can keep one honest peer from working. A claim of a long job delays the quarantine by up to 10 minutes.
  A lead can report its members as slow, or let only one step through in each stall timeout.
- **A forged [version checksum](protocol.md#local-repair) costs two aborts** before it is traced, and the other end of the
  forger's link may be quarantined first.
- **A recovery with `--accept-loss` can give up an admission.** Its invitation becomes void, but the run no longer knows
  which stage that identity has held. A new invitation for the same person can draw a second stage.
- **[Verified work](verified-work.md) finds persistent errors, after they have been applied.** Saved steps are not undone.
  Not caught:
  - errors within the limits, which are about 6% of a tensor's norm with 8-bit codecs, and the reported training loss;
  - rare errors, which the sample misses. A producer signs only when it is challenged, so modified code can decline to
    prove a fifth of its results without a quarantine, or almost half in a stage of three;
  - anything in a stage with only two operators, or with a dishonest majority, which can also remove honest replicas. An
    accomplice that approves everything delays a verdict, on weight gradients by hundreds of steps;
  - with the whitened reduction, noise of up to 85% of a contribution's norm, because only its producer has the
    quantization residual. A larger difference from the sketches gives a quarantine, and no verdict. A shard owner's own
    contribution is not checked;
  - a whole update that a vetted replica offers to peers that lack a shard sum.
- **Containment's limits are absolute,** so a run that outgrows them [pauses](../../docs/reference/operations.md#divergence). A tensor just under
  a limit can get the next stage reported.
- **Verified answers tolerate one wrong operator a stage.** Not caught: two operators of one stage that return the same
  wrong bits, by collusion or through a common bug; a gateway that alters the prompt or the answer of its own clients;
  and weights that training has poisoned. A Byzantine replica can also delay requests
  by a few timeouts, and its gateway may then suspect a correct neighbor for two
  minutes. A replica with a wrong inference result is [excluded from serving](serving.md#verified-answers), but not removed.
- **Distillation** from paid answers is limited only by their price, and by the founders' grant of top log-probabilities.
  With `echo`, any account gets the probability of a chosen token at the price of a prompt token. The
  [audit](audit.md#results) measures both.

## Tests

`cargo test -p shapeshift-simulator --test scripted` runs whole nodes in one process against coalitions, forged ledgers
and certificates, equivocating validators, replayed invitations, bad tensors and wrong results. On real processes, `founders.rs`,
`quorums.rs`, `verdicts.rs` and `secrets.rs` in `crates/cli/tests/cluster` check proposals, open members, verdicts, and that no file holds a seed
or, [checkpoints](checkpoints.md#limits) aside, an earlier epoch. The [journal](../placement.md#which-test-checks-which-claim) names the test of each claim.

Key files, state and control sockets are accessible only to their owner, and a key file that others can read is refused.
