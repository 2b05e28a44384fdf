# One committee instead of five quorum protocols

## Problem

Raft in stage 0 tolerated no lying or forgetful voter. Witnesses, confirmations, pledges, the voter chain and fork surveys each
repaired one consequence with a quorum of its own, and ten expected failures remained. With [Tendermint](bft-engine.md), a
commit is final, so they could go. [consensus.md](../docs/design/consensus.md) has the result and its safety argument.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the committee comes from | A function of the ledger: the voting replicas of four stages | A command that changes it: the ledger and the engine could disagree, which was Raft's joint consensus |
| Where ratifications live | In the ledger: one pending statement, and signatures as a command | The engine's own, which sign a block. A ledger stores no blocks, so a node could not check that the block is an ancestor of its snapshot |
| What a certificate is | A stage and an invitation. The gate asks its own ledger whether that stage is ratified | A list of signatures: it needs a chain of committees, which was the voter chain |
| The read barrier | A commit of the gateway's own command, as before | The engine's height query: it does not cover the gateway's own pending charges, and a gateway need not validate |
| Eviction of a voting validator | Validators vote against the block | A rule of the ledger: the set of votes in a certificate is the proposer's choice |
| The idle interval | 1 s, so that votes show which validators are live and the ledger's time advances | |

## Wrong guesses

- **A coordinator that commits is a working one.** Seeds 6 and 61 cut it off from stage 0. The other stages kept it in office, and
  stage 0 got no work. Voters now complain, and validators object once a majority of stage 0 has.
- **Two minutes without a save show a stalled coordinator.** Each replacement restarted the coordinator's own 10-minute timeout for a
  long job, so that job was never aborted. The objection now waits 12 minutes, and doubles.
- **Stage 0 needs three replicas.** Validators that failed one after another then stayed in the committee until they were a third,
  and admission stopped. The minimum is two.
- **A removal is safe if the remaining validators voted recently.** Two had crashed just before. It now needs their votes since the
  submission, and a leaver stays while the quorum needs it.
- **The proposer reaches every validator.** One without that link saw each quorum, but got the block only at its next poll, so its
  leases took over a second. It now asks a validator that has precommitted.
- **A recovery loses nothing if the silent validators are no quorum.** Three of six were silent, and one old disk among the others
  completed their quorum. Bare majorities must resume after a restart, so they cannot wait to rule that out. A recovery that
  accepts no loss now needs the answers of a quorum.
- **The lying coordinator tested the validators.** Its own engine dropped each forgery before proposing it, so 40 seeds passed
  without one refusal. A scripted test that waited for the refusals showed that.
- **Random crashes test the lock.** They exposed a deleted vote log in 1 of 40 seeds. With a power loss right after the first
  commit of an entry, they do in 26.

## What became worse

- After the loss of a third of the validators at once, newcomers wait for their return or for the founders. That includes one of
  three first voters before the run has formed. A simple majority during formation would have been a second rule.
- A validator with a full disk cannot vote, so full disks in stages 1 to 3 can stop the ledger.
- A recovery that fewer than `q` validators answer needs `--accept-loss`.
- The validators connect to each other, which is 79 connections each at 4 x 20.
- More than `f` old disks can fork the run. Nodes then halt.

## Measurements

The sources of `protocol`, `ledger`, `node`, `consensus` and `bft` lost 7,884 lines and gained 3,231. That excludes the engine's
2,500 lines, which were already in the tree. Fourteen expected failures became ordinary tests; that of a delay above the largest
margin passed only because nothing commits, and [is one again](switch-tests.md#second-review).

Of 2,110 seeds on several builds of the switch, in all of the simulator's modes, one failed. In seed 104009, a second recovery lacked the first
ledger of a generation that had committed nothing, which the checker now allows. That diagnosis rests on the violation's index; later builds
do not reproduce it. The last 740 of those seeds ran with the final recovery rule and checkers. Forty of the earlier ones had the ineffective lying coordinator. Another 340 seeds with invalid messages caused no panic.

| Planted bug | Seeds that report it |
| --- | --- |
| Old disks and absent validators form a quorum | 25 of 60 |
| A restart deletes the vote log | 26 of 40 |
| A forged command has acceptable evidence | 20 of 20 |
| A recovery's promise is not stored | 11 of 100 |

The harness plants these through disks and keys, not in the validators' source.

## Remaining work

- Run 20,000 new seeds. One takes about 2 s of a core.
- Let an invitation name a recent height and digest, so that a former committee cannot mislead a joiner.
- **Private balances are not built.** Every member applies every entry and checks the digest of the whole ledger. It needs entries
  and a state digest in two parts, and a validator must fetch the private part before it votes. The engine's private commands,
  read barrier and ratification are unused; delete the last two.
- The objection to an eviction covers only validators, and only committees of at most 128.
- A coordinator that saves steps can omit other commands. The engine's pool detects that, but commands bypass it.
