# Statements that contradicted each other or followed a failure

A reading of release 0.5.0's documents listed their contradictions, and every limit that had been added since an early build. Each was compared with the present code. "By reading" means that the
code or the named test was read, and nothing new was run.

## Contradictions

| Statements | The code | Result |
| --- | --- | --- |
| Without a majority the run waits, or continues after 15 s, or after the eviction timeout | It shrinks the stage after a quarter of that timeout, and at least 10 s, if two operators hold the saved version | P5 and the details say so. Waiting would be the weaker promise |
| A save needs a majority, but a shrunk stage saves with two | A majority of the present replicas, and at least two | P1 says so. The brief requires two, and [shrinking](lost-regions.md) is what survives a region's loss |
| `estimate` was up to 33%, 35% or 51% too fast | Those are of different runs and builds | The manual has one figure, and the details date the others |
| An error is free, but a failed stream's completed choices are charged | They are charged | All pages say so. They were delivered, so a client that can provoke an error would get them free |
| An unpaid answer needs a crash in the last write, or has four causes | Several causes | The manual [lists them all](../docs/limitations.md#inherent-limits) |
| Answers are under two pipeline depths old, or ten minutes older | A cache hit keeps its version | The manual and the changelog say so. Another version cannot use that cache |
| `probe` scores the newest saved version, or a checkpoint | The checkpoint that answers after a divergence | `--help` says so |
| Ctrl-C takes at most 30 s, or 30 s more | More only while a gateway's charges are neither committed nor on disk | The guide says so. Exiting would lose them. The service allows 75 s |
| The limits of disk and traffic had unstated exceptions | `--dataset-url`, `--http`, and datasets of up to 256 MiB | The first [now counts](bugs/traffic-cap-omits-dataset-url.md). The guide and `--help` name the others. The last one remains, because a run needs a copy to start |
| Pacing has no exceptions, or two | Depleted stages and an active operator's further machines | The manual says so. The first would otherwise stop the run, and the second receives no new stage |
| A lossless recovery needs a quorum, or a majority of one stage | A quorum. A ledger of 0.4.0 or earlier needs half of every stage and a majority of one | The manual had already been corrected |
| The check of 0.5.0 covers the promises | It had no power loss, full disk, `--accept-loss` or wrong clock, and two needless 503s | Its summary says all of that |

## Limits that followed a failing run

| Limit | Cause fixed? |
| --- | --- |
| Overload marked live replicas as failed | [Mostly](bugs/false-failures-under-overload.md). In one simulated run with a delay of 20 s for 50 minutes, no step was saved in the first 5, and 22 in the next 40. One of ten samples had an unavailable replica. No timeout tells every late replica from a dead one |
| One old disk forked a forming run, so formation needs all three first voters | [Yes](bugs/old-disk-forks-forming-run.md), and the requirement is inherent: two quorums of two among three share only one voter, which may have the old disk |
| 2,048 nodes saved no step | Yes. [They save](limits-on-many-machines.md) on 160 machines |
| Requests waited 25 s after a stage restarted without one replica | [Yes](bugs/lost-pins-block-new-requests.md) |
| A gateway's first slow write blocked its API | [Yes](bugs/slow-append-blocks-api.md) |
| Restoring a lost stage stopped at admission | No. It needs a recovery if the stage was a third of the validators. A smaller threshold would let both sides of a partition admit one identity to different stages, which breaks P3 |
| Requests got a 503 while a name moved | [Yes](bugs/moved-name-refuses-waiting-requests.md), unless the template's text or the context differs |
| Several gateways exhausted the caches | Yes (`oldest_answers_of_several_gateways_finish_although_they_outgrow_the_memory`) |
| Throttled UDP, and the wrong bottleneck | [The first](bugs/throttled-udp.md) only partly, and [the second](bugs/overstated-uplink-hides-bottleneck.md) |
| A restarted holder of a partial dataset could not leave, and verified stores were downloaded again | [Yes](bugs/partial-copy-delays-a-leaver.md) |

All rows but the first, and that of throttled UDP and the bottleneck, are by reading.

## Other weakened statements

| Statement | State |
| --- | --- |
| Only `f` old disks are tolerated, the ledger needs a quorum of four stages, and admission two thirds of the validators | The price of [Byzantine consensus](../docs/design/consensus.md#the-bound), which replaced one that trusted its leader |
| An upgrade stops all nodes | By design, so that no rule depends on a version |
| A stage shrinks after 15 s | By design, as above |
| Published models need spare memory. `--accept-loss` revives revoked keys | The required memory now covers a published model. Revocations [are repeated](bugs/accepted-loss-revives-revoked-key.md), but the other side of a partition cannot know them |
| Lower speeds and higher traffic | Corrections of measurements. [Performance](../docs/reference/performance.md) has the present ones |
| Stop strings are charged, `--max-upload` can mean no work, and `already executed` exits with 1 | Intended, and documented |
| `doctor` missed used tokens, `init` mistyped keys, and `limit` too small a budget | Fixed, for `init` only with the checksum: [`doctor`](bugs/doctor-passes-unusable-tokens.md), [`init`](bugs/mistyped-key-is-accepted.md), [`limit`](bugs/limit-accepts-too-little-memory.md) |
| A gateway can charge without a request, and a former treasurer can test names | [The first](bugs/charge-without-request.md) and [the second](bugs/former-signers-test-names.md) have their files |
| Draft models evaded `--max-memory`. A checkpoint from before the first rotation cannot be published | The first is fixed. The second [lacks the private basis](published-models.md) that lets it rotate |
| A killed node's history can lack its last events | Inherent unless the node waits for that file, which would let a slow disk stall it. The manual says so |
| The manual had dropped that no member can crash a node | Restored. P2 and P4 keep their assumptions, which are true limits |
