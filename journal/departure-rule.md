# One rule for departures

## Problem

Four places decided whether a node may go: the leaver's exit, the coordinator's eviction of a leaver, its check of a removal, and
the process's timeout before a pause. Independent testers found eight ways through them, from a lost model to admission that
stopped for good. They had three causes in common.

1. Each place protected another subset of what a run needs. None counted the two thirds of a ratification, and three skipped a forming run.
2. Two of them gave up after a timeout, and reported success.
3. All took `is_live` in the ledger for presence. That lags a crash by the failure timeout and a grace period of up to 60 s, and never notices a hung disk.

## The rule

`DepartureCheck::describe_shortage` takes the members that go, their copies, and two predicates for presence. It checks the saved version,
the checkpoints, the datasets, the commit quorum, and two thirds of the ratified, the pending and the resulting committee. A committee
counts only if one of the members has yet to sign in it. No timeout ends the wait with success.

An exit and a removal differ in two parameters. A leaver needs a quorum of other holders, and a removal one, because a stage of two must be
able to lose a hostile member. The target of a removal that is silent for the eviction timeout is given up, because it may be stolen or lost.

The coordinator evicts a leaving validator only if two thirds of the resulting committee are present. The leaver's own check could not
replace that: once the smaller committee is ratified, the leaver cannot help it any more.

## Evidence of presence

| Option | Crash before the departure | Hung disk | Outcome |
| --- | --- | --- | --- |
| The ledger's `is_live` | Missed for up to 70 s | Missed | Release 0.5.0 |
| No grace period while a node leaves, and a longer barrier | Missed for the adaptive timeout of up to 10 s, plus the margin | Missed | Not built |
| Votes that arrive after the request | Noticed | Noticed | Only validators vote, and an evicted leaver receives no votes. The coordinator requires them in addition |
| A request, which the peer answers once its disk has the ledger of that time | Noticed | Noticed | Chosen |

It costs one round trip and one sync, and a message a second to each peer while a departure waits. A reply counts for 3 s, so a crash
during the handover's last 3 s equals a crash just after it.

## Early evictions

With the two thirds enforced, a leaver would wait for the eviction of every crashed validator, which takes 60 s of its 30 s. Absent validators
are therefore evicted after 10 s if a departure waits for that, and after a quarter of the timeout if they have used half of the margin.

The first version applied the second rule to a single absent validator. In two stages of three, every restart of 15 s then cost an
eviction, and `distant_replacement_says_why_it_waits_and_joins_at_the_eviction` failed. The rule now needs two.

## Pauses

| Option | The run | The volunteer | Outcome |
| --- | --- | --- | --- |
| Pause after 30 s with a warning | Stops if the node is one of its stage's last two | Gets the machine back | Release 0.5.0 |
| Stay a leaver until the handover succeeds | Stops too, because a leaver gets no work | Gets nothing | Not built |
| Keep working, and repeat the handover | Continues | Is told why, and can still press Ctrl-C | Chosen |

Replicas with one schedule start their handovers in the same second, and each then finds that the others have left. They cancel, and repeat
after a random delay. A monthly cap is money, so its last percent bounds the wait.

A paused process has no network, so it cannot apply the rule. It reads the result that its predecessor has stored. A missing result counts
as a failure, which also covers a crash and a full disk.

## Pauses without a confirmation

The first version equated "may pause" with "the directory can be deleted". A node that was offline, or whose run had stopped admitting,
therefore never paused, although its process was of no use to the run. A pause keeps the directory, so it now has a third outcome,
`PausePhase::Unconfirmed`: the process stops, the result is stored as a failure, and an exit returns 1.

| Option while admission is stopped | Outcome |
| --- | --- |
| Waive the two thirds for exits too | Not built: validators that return would find a deleted signer, and admission would never resume |
| Waive them for a removal as soon as the ledger lists a third as not live | Not built: a removal during a short outage would do the same |
| Waive them for a pause after 20 s, and for a removal after the eviction timeout | Chosen |

A start must tell an unconfirmed pause from a crash during a deferred one. A third value in the result's file would make a node with a
full disk restart forever, so the process passes a hidden `--restarted` to its successor instead. Any other start repeats the handover.

An offline node cannot know that others have paused during the same outage. If a stage's replicas all do that, the run stops until one
resumes, and loses nothing.

The founders need no override for a member that withholds a dataset. A timeout could not tell it from a slow upload of the only copy, and a
change of the dataset without a first step already ends the wait, also with pinned checkpoints.

## The seeded check

Every seed that ends without a recovery or a lasting partition, and with two thirds of its validators, must now admit a volunteer too.
With `--departures`, each random fault also brings one to three departures, pauses, removals or hung disks. A machine that is permitted
to go is deleted, and must not have had the last copy of the saved version or of a complete checkpoint. All others then lose power, and
the run must save, rotate and admit. That mode damages no disks, and removes members only under a long eviction timeout.

Its first 150 seeds found [one bug](bugs/forming-run-loses-needed-voter.md) in the new rule. The next 450 found two more, each of which
stopped a forming run:

- A volunteer left while the ledger was stalled, and an entry in flight then made it a validator. Every member that can become one now
  waits for the read barrier.
- A removal counted the signature of the previous removal's target, whose reply was still valid. Removed members no longer count.
