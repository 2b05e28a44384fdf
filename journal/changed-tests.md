# Review of the tests that changed after 0.3.0

A model that wrote none of these changes read every line that the commits after 61933e7 removed from a test, a checker or a
harness. It ran only what says so below. Earlier reviews are in [promise-check.md](promise-check.md#review-of-changed-tests).

New signatures and expected failures that became plain tests kept their workloads and assertions, and are not listed.
f1fa0bb changed no existing test. `ack_frequency.rs` was deleted together with its feature.

## Strictness was lost, and is restored

| Commit | Change | Now |
| --- | --- | --- |
| 41f2afe, 98be8e9 | A checkpoint's loss was compared exactly, then within 1e-6. The test was wrong: it compared two encodings of one `f32` | The bits of the `f32` must be equal |
| 53c00a6 | The HTTP dataset test accepted an absent loss. [The product was wrong](bugs/rounded-loss-taken-for-no-loss.md) | The loss is required |
| d7d4c1f | The simulator draws the codec of 10, 100, 1,000 or 10,000 steps, so the new default took the step of 1.0 out of all seeds | 300 replaces 100, which gives those seeds their former codec |
| c00f316 | The resumption with a copy of the model gained `--config` | Both forms run |
| 6c6d261, 9992852 | The test of pins on full disks bounded a disk's files by 6, then the ledger's list by 5, then a disk's listed files by 5. The last is right, since a stage may list more than one disk holds, and the sixth listed file was [the product's bug](bugs/pin-keeps-replaced-checkpoint.md). But nothing bounded unlisted files any more | Both limits apply to each disk. 12 of 12 runs pass under load, and the peak in three observed runs was 5 files |

## Weaker, and kept

| Commit | Change | Judgment |
| --- | --- | --- |
| 4e6d519 | A destroyed holder returns if a survivor that the save does not list, and that has not learned of it, deletes a file | Read by a second model, not run. The fault was wrong: it spared a copy that the protocol never counted and destroyed every recorded holder. The exemption is a little wider than that case, because it also covers an unlisted replica that has voted for the version. It applies only between a loss of majorities and the recovery; recorded holders and all other deletions are checked as before |
| d7d4c1f | The 2% bound on default whitening follows the finer default, and gains a case; the cluster test pins its former step | The product was wrong. No test bounds the loss of the defaults from 300 steps on, which [reached +2.7%](whitened-reduction.md) |
| e4c8ce3, e41ee72 | Two tests cut their witnesses off instead of restarting them | They required [a confirmation that can be lost](bugs/ended-generation-confirms-after-disk-loss.md). The former workload is an expected failure, and the quorums are the same |
| 550dae6 | A recovery is submitted again after its refusal | Intended, since that recovery now warns. The version that it must reach is the same |
| 004d2f8 | `retained_version_outlives_...` runs at protocol version 33 | With promises, the old generation cannot make the 20 saves that it needs. `previous_generation_confirms_nothing_...` and `retained_version_is_deleted_...` cover the present version |
| 7deb8cf | The history checker accepts another parent of a saved digest | The checker was wrong. It exempts only an attempt before a valid one, and a test shows that limit |
| 53c00a6 | The simulator's new lane for data reads takes no time | No seed has a slow read. Only scripted and cluster tests delay one |
| d5a9bff, 5e04037 | The test of provisional members became an expected failure, and was split | An undone fix, which is listed as open |
| 8cded94 | Two new tests wait for 16 or 20 steps, instead of 4 steps and 2 rotations. The dataset test's `--max-disk` fell from 1GB to 69MB | The disk test was wrong, since it rotates once an hour. The dataset test no longer shows that rotation continues while the leaver waits. The lower limit ensures its premise, that no reader can copy the dataset; its assertions are the same |

## As strict

| Commit | Change | Judgment |
| --- | --- | --- |
| fa2f8e3 | Usage allows one charge for each key, instead of each key and step | The product was wrong, and the upper bound is tighter. The rollback test keeps the former rule; `charge_once_for_bounded_number_of_steps_and_rollbacks` has the new one. The promise check did not know the new 409, and now accepts it only for the client that reuses one key |
| c8197e6 | `json_status_of_a_node_marks_an_unconfirmed_save` repeats until a save is unconfirmed | The test was wrong once replicas confirmed in the background. Every attempt now checks the warning in both directions. It no longer rotates |
| af33848, 47e3967 | The simulator accepted any abandoned history | [Restored earlier](bugs/checker-accepts-any-set-aside-history.md) |
| 8992818 | A further rollback keeps the skip | The test had asserted the bug. It still checks repeated batches |
| 8d68556 | Bulk traffic keeps half of the uplink, not a fifth | Intended, with the same band |
| b473c2f, 7467d1b | Read errors in every file fail the start | Intended; the second commit restores the case of one bad file |
| 82a7a8d, be5c5d9, 02edc8e | Expected failures moved, or became tests of a real run | The same or more |
| b2e7d0d | The released dataset's test asks for the released targets | The same assertion; new tests cover the omitted targets |
| b25cd3f, b4562d3, 52d1039 | Another unknown tokenizer class; `--create`; an import without a shape | New refusals, each with a test |
| 6997094 | The distant learner's test waits until its wait reason is gone | The reason must still appear and end, within the same 1,200 ticks |
| 3d53f13 | The slow source's test delivers its chunks directly | It had intercepted them again. The byte limit catches a second copy |
| a6c97cc | `--recovery-crashes` has no lasting cuts | As for lost majorities, whose recovery needs reachable voters. Other seeds are unchanged |
| 236dab2, 458db7c, efe9ae9, bed9b09, a115441, 891d96f, a25f1b9, 3cae5e6 | Setups that now reach the state that their test names | The same or further assertions |
| 9992852 | The test of pins on full disks measures a checkpoint after step 0, and chooses its rollback target again after one kind of refusal | The test was wrong: step 0 has no momentum, so the disk was below the intended 10.5 snapshots, and a target may rightly expire. Any other refusal fails, and the retries have a timeout |
| 7c1f56a | The random proposals moved into a function | The same seed, cases and assertions. The new run at protocol 33 must fail in a case with a collision |
| c34f000 | The test of a freed segment has a larger stage | The product is still wrong for the former workload, which is again the expected failure that it was before 9eed3d7, with the same assertion. The larger stage is an additional case |

## Changes around recoveries and departures

Other reviewers read these; none wrote the change.

| Commit | Judgment |
| --- | --- |
| 17a57dc | The fault was wrong. The exemption is slightly looser than its case, because any corrupt file exempts a non-holder |
| e2c75f6 | The product was wrong, but `leaving_gateway_exits_only_after_its_charges` is less strict: it no longer covers an evicted leaver. 8d22deb restores that as `evicted_leaver_exits_only_after_its_charges` |
| 9e216a9, c625012 | The checker was wrong. Its exception needs both a later generation and an identity that this generation lacks. A partial sweep of `--recovery-crashes` below seed 2100 reached it three times, and the scripted test of such a joiner now checks the exit reason. The removed cluster test is restored. Its scripted replacement also passes without f00af2a |
| be771be, 78598b5: confinement | As strict. Every message with state still records and checks the stage, and so do an ended generation's seeds and certificates. Only public messages stopped counting, as in 0.3.0 |
| 78598b5: recovery | The checker was wrong, but the change was too wide: it took the required saves from the disk, and so accepted a survivor that had reported a sync without making it. Those saves are required again |
| c12e004 | The same assertions, and the same workload unless the server reports overload after 10 s. Only a message that its sender has counted as dropped is repeated |
| 67d9ccc, 7c9052e, 8d22deb, 713092c, b10d4b9 | As strict: extracted setups, a signature and a comment |
| df531a6, 8d1c36b, adc1e83 | Stricter: two expected failures became plain tests, and a loss is compared by its bits |

Up to 967a107, the commits that this file does not name changed only imports, signatures, shared setups, expected failures, the release that
the upgrade test starts from, and a sole voter's restart, which needs witnesses since 46675f2.

## The mixed-device test

`devices::mixed_cluster_trains_rotates_survives_a_kill_and_serves` required [a confirmation that can contradict another](bugs/two-restarts-and-a-crash-confirm-nothing.md).
It still restarts a replica of stage 1 on the CPU and at once kills another, but restarts the voter only after that replica has confirmed an entry.
Its workload, seed, limits and assertions are the same, and the CPU voter must now also be available before step 30. The former order is a scripted expected failure.
Another model checked the change and accepted it. The checks of devices are as strict, but the two restarts no longer overlap on real processes.
The limit of step 30 still depends on time, with a wide margin: both nodes were available at steps 4 to 6 in 12 passing runs on four busy cores, nine of them three at a time.
With a release build on CPUs only, as a stand-in for a fast machine, they were at steps 7 to 8 in three runs. No idle machine was tried.

To find other tests that can reach that wait, 118 cluster tests ran with a build in which a confirmation never verifies a process. Only
`checkpoints::diverged_run_serves_a_good_checkpoint_and_finishes_with_a_lower_rate` waited, in 12 of 13 runs, and in none of 12 without that change.
It restarts every node and then removes the replicas of stage 1, and now first waits for their confirmations. The Python tests were only read: those
that restart a witness bring back its whole stage.

`devices::gpu_and_cpu_nodes_serve_the_same_bits` once timed out at a load of 300 on 32 cores, and is unchanged. Its `local` command, with an empty
shader cache and nine busy loops a core, finished in 258 s against the limit of 240 s. It took 89 s to open the GPU and 128 s more to save step 1,
but 1 s for the next two steps: the software driver compiles each shader at its first use. Without the loops it takes 29 s, and 20 s with a filled
cache. Disabling LLVM's optimizations or the driver's threads did not reliably shorten it.

## Changes with protocol version 36

Other models than the authors read these.

| Change | Verdict |
| --- | --- |
| 02d43e1, a0c3cf1, 7f3041a, a81d1ce, bb19b77 | Stricter: expected failures must now pass |
| c940de2, 8bf6f27 | As strict |
| 96325ff aims the faults at the planted bug `ReportUnconfirmed` | The seeds and the limit are the same. A [control](bugs/planted-bug-is-seldom-exposed.md) without the planted bug was missing, and has been added |
| b40c440 waits for the charges after a second signal | The amount is still exact. That it commits before the reservations are released is no longer checked, and was never promised |
| d19bcf9 waits for a joiner's ledger file, which was missing in 2 of 16 runs | The test was wrong: nothing promises the file by then. The size limit is the same |
| `test_progress_of_a_long_step` waits for each stage in turn | It timed out once, because it needed both stages partly finished in one sample. In five of eight traced steps, no sample fell between the first gradient in stage 0 and the end of stage 1. Each condition is unchanged, and stage 0 must now also be behind stage 1 |
| `invitation_from_a_stopped_node_*` waits for available voters | It failed once under load, because it accepted the status of a node that had not answered. [Another test had killed that node](bugs/test-kills-reused-process-ids.md). If a voter has exited, the test still fails |
| `restarted_nodes_of_a_fork_*` kills the restarted processes | It sent its second SIGKILL to the IDs of the first processes, so the second restart never happened |
| The cluster harness allocates voters' ports below the ephemeral range, and the audit's test signals only live nodes | A parallel test could take a released port, and an ended node's process ID can be reused. No assertion changed, and the change was checked independently |
| The simulator's `check_reported_save` accepts a late entry of the previous generation | Seed 413: the old generation committed a save at 51.56 s, a recovery's crashed voter returned at 51.62 s, and a replica applied that entry at 51.63 s. The checker had already forgotten the version, although it had accepted the same event from another replica at 51.60 s. Nothing had confirmed the save. The digest must still be the committed one, and the entry's index that of an earlier generation. Independent check: the checker was wrong, because `Event::Saved` means committed, not confirmed, and the replacement is as strict. Later commits have shifted seed 413, so it was replayed on the failing build: the trace is the same up to the violation, and the seed passes. The checker had never looked for a confirmation *after* the recovery; `check_abandoned_confirmations` now does, and found none in that replay. No planted bug exercises it: in 60 seeds of `SkipPromise`, the earlier check reported all six losses |

## Earlier failures and looser limits

| Case | Result |
| --- | --- |
| The surge of 200 dials | [Reproduced; the test was wrong under overload](bugs/surge-test-under-overload.md) |
| The gradient check at the default learning rate | [The tool was wrong, and is corrected](bugs/gradient-check-at-peak-rate.md). Seed 15816 is [rounding](simulator.md#checking-quantized-steps) |
| The audit's controls | [Reproduced and fixed](bugs/audit-control-without-common-epoch.md) |
| The planted deletion, 80% to 55% | Kept. The checks together still need 80%; a seed ends at its first violation, so the lower floor only attributes it |
| A verdict's step | Kept. The injector follows the highest step that it has seen, so it also alters an earlier step that an abort repeats |
| The straggler's restart | Restored earlier, as `moves_the_work_of_a_replica_that_returns_as_a_straggler` |
| The NaN test's failovers | Kept. A faulty replica shows only when it first gets a stream, so one failover each is the least possible bound |
| 490aeea, a6b845d: random routing | Kept. Both tests need the node to have work. The first also lost its progress check between the cut and the quarantine |
| 5fabea4: the signal waits for an open stream | Kept. Without one, the error event that it asserts cannot occur |
| 4aec2b1: the check on separate machines | Kept. It extends a timeline only over consecutive epochs of the superseded step |
| `long` was rerun | It had failed for lack of evidence, not for a violation. It can fail so again, because the clients export consecutive steps only by chance |
| The soak's restart time | Not repeated. Its rule compares wall times, and no idle machine was available |

Of the areas that the promise check [omits](promise-check.md#not-checked), independent testing of 61933e7 found [bugs](bugs) in full disks, wrong
clocks, relays, damaged manifests, divergence, passing votes, upgrades, chat and credit. This review saw no such record for large transfers.

## Arguments that no fix exists

| Bug | Judgment |
| --- | --- |
| [A lost gateway's answers](bugs/charge-lost-with-gateway.md) | It holds for a crash between the last write and the disk write. A record before the write would charge a broken answer, and so would charging a stream as it goes. The 250 ms between records, and the release of a lost gateway's funds, are choices: they bound the syncs, and how long a crash blocks a balance |
| [Diverged versions](bugs/diverged-version-served-before-pause.md) | It holds only together with the promise that a request gets the newest saved version. Answering from a version whose loss is known would remove the first bad answers, but a probe would then be older than a confirmed save |
| [Bare majorities with a restarted witness](bugs/ended-generation-confirms-after-disk-loss.md) | It holds while a recovery may finish with a bare majority of a stage. Two such majorities can share one member, and the running nodes cannot tell its restart from its lost promise. A short outage proves nothing, because a promise takes one message. The alternative is a recovery that needs all three replicas of some stage, when a run needs it most |

## Changes with the removal of the last version gates

No other model has checked these.

| Change | Reason |
| --- | --- |
| Six tests of retries' charges expect one charge for all steps | They ran with a flag that no ledger sets any more. The new amounts are the documented ones |
| `report_progress_after_long_wait_for_first_token` became `count_wait_for_pin_toward_progress_timeout` | It asserted the restart of the timeout at a pin, which was the bug. The test of queued prompts now requires `Progress` |
| Scripted clusters count `Progress` apart from other responses | It is now sent after 500 ms, and tests wait for a first response |
| The test of peers without block hashes is deleted | Only 0.2.0 was such a peer |
| Three expected failures of skips by 0.3.0 expect a refusal, and then the same batch | That release did not record the skip's checkpoint |
| The reproductions of reused positions and of a revoked key sign `--accept-loss` | Their recoveries are otherwise refused. The first passes. The second gets answers, which is the known issue of such a recovery |

Counting the open members of a run of 0.1.0 as one operator was tried and undone: its stored runs have a stage of only open members, and
could then neither be probed nor answer. `FoldKind::Full` remains in the model, whose tests create the states of old releases with it.

## The reproductions of earlier bugs under Tendermint

Of 130 scripts, 117 passed unchanged at fdf997dd, and the fixes of chat templates have since changed the setup of two more. Earlier copies of four were less strict than
their originals, and are withdrawn. An independent reader found some of the present copies [weaker too](#independent-readings-of-these-changes). Each passes, and so does its control without the trigger.

| Reproduction | Why it did not pass | Now |
| --- | --- | --- |
| A recovery from minorities | The recovery is refused | It accepts only the refusal that names `--accept-loss`, and all voters must keep the deposit. Fails on 0.4.0 |
| A revoked key on a superseded side | The same | That refusal must leave the revocation unreported. In a second run with seven replicas of stage 1, the recovery must commit, and the cut-off side, which still has two replicas of each stage, must not answer. Both fail on 0.4.0 |
| Second machines in a recovery | The same | It signs `--accept-loss`, and also requires that they keep the saved step |
| Reused positions | The same | It signs `--accept-loss` after killing the majority, which would otherwise halt. Both histories must have probes of five common steps |
| A false fork after a recovery | The same, and the script read Raft's log to see whether it had hit the race | It signs `--accept-loss`. Each of the 40 starts with an empty disk is followed by a restart and a check of all nodes |
| Answers after an eviction | Five of ten validators are no quorum | After the same kills, the run must answer, or else stop, name the recovery and answer after it. That fails on 0.4.0. If the same five die in two waves, it must answer without the founders |
| A forgotten previous replica set | Three of ten validators neither evict nor commit | The same faults must lose no reported deposit. In a second run the committee shrinks to a bare quorum, whose deposit must survive a start of the other six with one old disk |
| A renewed allowance | Two voters cannot commit | Only the submitter's incoming links are cut. The first attempt must still commit with an unknown outcome |
| An overlapping retry | A prefix cache keeps the pin whose end is the trigger | Prefix caches are off |
| Undone steps in TensorBoard | The validation's tag names its size, whose default has grown | The former size is configured |
| Sorted arguments of a tool call | A taught call has the API's text | That text must keep the order. So must a call that is only context, which is compared with `transformers` as before |
| Template expressions | A template that omits the messages is refused | It prints them after the expression |
| A slow divergence | In 2 of 11 runs, the script's [reference of a healthy loss](checked-versions.md) selected another checkpoint than the ledger's | Every run must keep the ledger's choices, and recommend a loss within 1.25 times the healthy one. Runs repeat until both references agree, and the original condition then decides. 8 of 8 pass, and 3 of 3 fail on 0.4.0 |

The bugs of the rows that do not name 0.4.0 were in 0.3.0, on which the copies were not run. The copy for reused positions once got no probe on one side of the
recovery, under heavy load, probably because that had committed [without a holder of the saved step](open-leads.md). It allows 25 s for the first probe.

These scripts are unchanged:

| Reproduction | Result |
| --- | --- |
| The backup of a departed member | Passes, now that a rollback adds the recovery that newcomers need |
| Concatenated Parquet files | Passes with `pyarrow` installed |
| Free answers after a gateway's crash | Allows none. One answer was free in 150 kills, and 11 in 15 kills of 0.4.0. So it can still fail, through the [window after the last write](bugs/charge-lost-with-gateway.md) |
| Throttled UDP | Still failed in 4 of 5 runs after [the first move to the relay](bugs/throttled-udp.md) |

`check_machines.py` no longer fits the gradients of steps at which [that fit fails without any fault](power-losses.md#the-fit-was-wrong). Its tolerance is the same.

`names_stay_unique_between_the_treasurer_and_every_founder` required that a founders' creation changes the treasurer's account. It now requires a refusal,
and makes the change with an update.

## Changes after release 0.5.0

Independent testers read each of these changes. The table has those that they found weaker or reversed; they found the others as strict as before.

| Test | Change | What it no longer shows |
| --- | --- | --- |
| `stopped_node_exports_a_saved_version_that_precedes_its_ledger` | The export may be one step past the last recorded write, because a kill can precede the event | That every exported version has its event |
| `paused_holder_exits_successfully_only_after_a_handover` | A restarted node now hands over first | Resuming, pausing again and then exiting with 0 |
| `removal_of_the_last_source_of_a_dataset_waits_for_another_copy` | Reversed: the removal waits | |
| `recovery_that_needs_a_replaced_founder_halts_once_it_meets_the_other_history` | Replaces an expected failure. The recovered side halts, because following it would return a stolen key's authority | |
| `boundary_folds::overlapped_steps_rotate_*` | Drops quarantine commands, which further writes had provoked | Rotation beside a straggler's return |
| `checkpoints::rollback_waits_until_*` | Disks are completely full, because the vote log now shrinks on a nearly full one | The nearly full disk |
| `vote_logs`, `rival_histories` | Wait out the 30 s of a bare quorum | |
| The planted bug `LostLock` | The harness prevotes in the engine's place | That the engine itself can lose a lock |
| `test_a_name_moves_and_is_withdrawn` | Names the checkpoint's epoch | Moving a name without `--epoch` |

An independent reader found these changes at least as strict, without running them:

- The proposals of `HistoryRun` expire in the order of their signing.
- A ledger test of rollbacks required that a new answer waits while two diverged or abandoned versions are pinned. It now requires the served version at once.
- The expected failure for two published checkpoints of one step required different values of `step` and `epoch`, [which two names cannot have](bugs/republished-step-has-same-label.md).
  Its successor compares the reported checkpoints. That of the required memory forced a limit of one version; its successor takes the required count, and also checks the long answer.
- `test_caches_drafts_and_grammars_give_no_wrong_answer_or_charge_under_faults` required answers from two epochs, but its load lasted 3 to 5 s, and a hit
  keeps its prefix cache's epoch. In one observed run, the cluster went from epoch 4 to 7 while 56 of 64 answers had epoch 4. The load now continues through a
  rotation after the faults, and a fifth account without caches joins it. The assertions are the same.

`rival_returns::removal_that_is_signed_after_a_recovery_ends_its_members` asserted that the old history silently ends a recovered one, which was
[the bug](bugs/lost-removals-end-recovered-history.md). Its replacement requires a halt first, and the same removals once the founders have chosen that history.
An independent reader found it as strict.

Three tests relied on a plain recovery from two of three first voters, which was [a bug](bugs/restored-voters-recover-forming-run.md). An independent reader found them at least as strict.

| Test | Change |
| --- | --- |
| `vote_logs::forming_run_recovers_from_two_of_three_first_voters_only_with_an_accepted_loss` | Requires the refusal, and then the same result with `--accept-loss` |
| `departure_rule::volunteer_leaves_a_forming_run_that_was_recovered` | Recovers with `--accept-loss` |
| `rival_histories::recovery_from_the_genesis_replaces_no_history` | Requires a refusal and a continuing run, where it accepted a halt |

`rival_histories::rival_restarts_reveal_different_draw_secrets` read the secrets from the validators' direct messages, which a prompt draw no longer sends.
It reads them from the proposed entries, with the same assertions. An independent reader found it as strict.

Five tests changed with the fixes of [overload](overload.md). An independent reader found one of them weaker, whose assertions were then restored. It did not judge `test_full_gateway_stays_within_max_memory`.

| Test | Change |
| --- | --- |
| `first_slow_append_does_not_block_the_api` | Required another thread for the append. It now requires that 99 later answers are delivered during it |
| `append_on_the_calling_thread_only_until_an_append_is_slow` | Replaced by a test that each append precedes the next answer, on the same thread. `appends_after_a_finished_slow_one_run_in_the_background` has its original assertions |
| `test_full_gateway_stays_within_max_memory` | Requires 48 answers instead of 64, because one account's share at that budget is now 54 requests |
| `disk_check_covers_a_large_ledger`, `memory_check_covers_a_large_ledger` | Pass the ledger's size, and also require that a small ledger is accepted |

`replay_of_version_38_fails_only_for_a_charge_whose_reservation_it_has_refused` required an error that was [the bug](bugs/repeated-charge-blocks-upgrade.md).
Its replacement requires that the same ledgers open.

`keep_every_promise_on_a_thousand_seeds` left seed 941 to a strict expected failure for a while. [That bug](bugs/reports-pass-through-one-voter.md) is fixed, and the test runs every seed again.

These serving tests changed:

| Test | Change |
| --- | --- |
| `known_issue_late_charge_covers_its_whole_answer` | Required usage above the quota, or that a lost gateway's funds stay reserved, both of which other tests forbid. Its replacement requires the whole charge once the quota allows it |
| `refuse_overlapping_retry_instead_of_charging_it_for_later_step` | Required the 429 that was [the bug](bugs/retry-overlapping-charge-is-refused.md). Its replacement requires an answer and one charge |
| `no_lost_pin_delays_a_new_request` of the ledger | Requires that the memory covers all pins. Its condition for the served version was weaker for a while, and is restored |
| `known_issue_unpaid_work_at_one_gateway_counts_at_the_others` | Is a plain test, which waits for the commit of the cancellations before it asks the other gateway. No message can have reached that gateway earlier |
| `known_issue_retry_at_another_gateway_waits_for_the_charge` | Replaced by a retry that does not wait, and by `retry_that_the_hold_does_not_cover_waits_for_the_charge` |
| `never_exceed_quota_or_balance` | Also extends and reduces reservations |

These changes came with the fixes of memory limits.

| Test | Change |
| --- | --- |
| `known_issue_trained_boundary_follows_same_curve_with_rotation` | Its bound of 0.5% [fails without any rotation too](bugs/loss-of-approximations.md). The replacement compares rotation with a control, and bounds the bias |
| `known_issue_required_memory_covers_a_share_above_the_equal_one` | It required memory for a whole batch. Its replacements require that no replica gets more than it can hold, and that half of a stage holds the batch |
| `founders_can_undo_a_batch_that_exceeds_the_memory_of_every_voter`, and the same for sequences | The nodes lower their limits after the proposal, which would now be refused |

`deposit_to_an_unknown_account_is_not_reported_as_executed` expected "cannot verify" for the correct name after one resealing. That name [now resolves](bugs/former-signers-test-names.md), so
it expects the exact answer. `replaced_founders_deposit_to_an_unknown_account_is_not_reported_as_executed` replaces a founder twice to reach the same limit, with unchanged
assertions, and copies `founder-changes.txt` as the manual requires.

Three expected failures became ordinary tests with the setup that their fix needs.

| Test | Change |
| --- | --- |
| `first_voter_cannot_omit_the_entries_after_the_signed_ledger` | Its proposal names the committee, as `propose recover --data-dir` does, and the replica must not follow at all |
| `newcomer_refuses_a_false_ledger_of_a_former_committee` | Its invitation has the anchor of `invite --data-dir`. The newcomer must also join afterward |
| `ledger_commits_while_half_of_the_validators_have_full_disks` | Its nodes reserve space as real ones do. It continues with all disks full, 300 entries and a restart |

Three tests of `containment.rs` changed with the rules for [false reports](bugs/false-reports-evict-honest-replicas.md) and
[aborted attempts](bugs/sole-refused-sender-is-suspended.md).

- `repeat_sender_is_suspended_and_training_is_unaffected` required an eviction. It now requires the suspension, and that the sender has no work at any later moment.
- `false_reports_by_one_member_evict_at_most_one_replica` is now `..._suspend_at_most_one_replica`, and requires that all five keep their votes.
- `minority_that_keeps_sending_invalid_tensors_is_evicted_with_overlapped_steps` required an eviction after three aborted attempts, which was the bug. It now requires
  one after three saved steps, and after 12 aborted attempts.

`save_steps_although_a_replica_forges_checksums` is contained in `forger_of_checksums_loses_its_work`.

After an independent review, `test_full_gateway_stays_within_max_memory` requires 64 answers again, from three accounts and two addresses, which fill the gateway.
The replay of version 38 has a test of its remaining guard (`replay_of_version_38_fails_if_it_drops_a_leading_save`), and requires that a charge without a reservation has no effect.

`honest_coordinator_is_not_replaced_for_a_replica_that_only_other_validators_reach` required that a replica without any link to stage 0 stays, which
[was a bug](bugs/refuting-majority-stops-stage.md). Its answers now reach one voter, and the assertions are unchanged.

Seed 92 with crashing voters of a recovery reported that a node resumed from an unsaved version. The recovery had applied a locked entry with both that save and the node's registration, and the simulator
judged the registration before it had recorded the entry. It now records the entry first, and judges the same.

The tutorial asked its chat model without waiting for the last step to be served, and under load got an answer from before the fine-tuning. It now waits; the test's assertions are the same.

### Independent readings of these changes

Two independent readers have since read every change above, from the replay of version 38 on, without running it. The weaker tests of the first reading were restored. The second found these weaker, and they are kept:

| Test or checker | What it no longer shows |
| --- | --- |
| `repeat_sender_is_suspended_and_training_is_unaffected` | An eviction, since a suspended replica now keeps its vote |
| `minority_that_keeps_sending_invalid_tensors_is_evicted_with_overlapped_steps` | That three aborted incidents suffice; it takes twelve |
| `honest_coordinator_is_not_replaced_for_a_replica_that_only_other_validators_reach` | The case without any link to stage 0 |
| `rotation_changes_the_curve_of_a_trained_boundary_no_more_than_rounding` | A bound for each step |
| `replaced_founders_deposit_to_an_unknown_account_is_not_reported_as_executed` | The case with one replacement |
| `founders_can_undo_a_batch_that_exceeds_the_memory_of_every_voter`, and its twin for sequences | That a running node with a limit receives the setting |
| `check-history` | Any save in a range that one node reports as given up |
| The simulation's invitations and recoveries | The forms without `--data-dir` |
| `check_machines.py` | Gradients after step 3,000 |

The second reader also found these adapted reproductions weaker than their originals:

| Reproduction | Why |
| --- | --- |
| Answers after an eviction | It accepts a stopped run that `--accept-loss` continues |
| Two of recoveries and forks | One does not show that it hit its race. In the other, one run is vacuous and one has another trigger. Neither ran on a faulty binary |
| The slow divergence | It repeats up to six times, until it agrees with the ledger on the last healthy checkpoint |
| A revoked key on a superseded side | One run is vacuous, and with `--accept-loss` the key still works |
| Two published checkpoints of one step | It tells them apart only by `checkpoint_epoch` |
| Reused positions | Its present copy pauses the run before the cut, and kills the majority. The pause was added after a recovery had committed [without a holder of the saved step](open-leads.md) |
| Skipped steps that overflow | It no longer reaches the overflow, because `propose configure` refuses its settings for memory |

`rollback_that_is_repeated_during_its_recovery_applies_once` required an empty directory of pending proposals after killing a command. Beside a busy disk, 14 of 36 runs failed, each
for the temporary file of a record that the kill had interrupted. The test now requires that no record remains. An independent reader found that as strict.

`newcomer_refuses_a_false_ledger_of_a_former_committee` also asserted that the forgery succeeds without an anchor. That case is now the expected failure
`known_issue_newcomer_without_an_anchor_refuses_a_false_ledger_of_a_former_committee`, which fails the suite if the forgery stops working.

## The depth of a link-bound run

`link_bound_cluster_divides_work_by_uplink_and_lowers_its_depth` timed out in CI. The coordinator lowers the depth only if five reviews in a row measure
a step of at most 1.25 times the prediction, which was 1.125 s there. CI's steps took 1.06 to 1.9 s, so keeping the depth was right, and the test
asserted the machine's speed. On nine overloaded cores, 3 of 1,100 reviews allowed a lower depth.

The cluster test keeps the division of work and the check of the history. `depth::link_bound_run_lowers_its_depth_and_continues` shows the lower depth in
simulated time, and also requires that it takes effect without an abort. Its uplinks are only reported, because a limit in the scripted network made the
repairs of late tensors collapse the run. So no test shows any more that real steps are fast enough for a lower depth, or changes the depth on real processes.

## Concurrent cluster tests

The cluster tests ran 32 at a time, which saturates 32 cores. With other load beside them, four of 294 failed in one run: two commands got no reply in 10 s, the
software GPU did not finish in 240 s, and repeated uploads exceeded `estimate` by 57%. At most one test for two cores now runs at once. No test's limit or
workload has changed, but the suite exposes the product to less accidental overload.

## The reading before release 0.6.0

An independent reader compared every test that changed for the release. Only that of the link-bound run is weaker. The reproductions were adapted again, because
the earlier copies were not kept. 11 of the 18 are as strict as their originals, and four of those were seen to fail on a faulty release. The other seven are among
the weaker ones above. Three copies are new and as strict: a plain recovery beside a known fork, a departure from a recovered forming run, and a script that guessed an
epoch's number.
