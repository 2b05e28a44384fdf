# Tests that the switch to Tendermint changed

An independent review compared all test names and assertion counts, and read the changes to the seeded simulation and its checkers. It did not read the bodies
of the ported scripted tests. By name, every deleted test is of a deleted mechanism or has a successor. It also found these, which the lists below lack:

- Three checkers had become weaker across generations. They were restored, which the [second review](#second-review) has confirmed.
- The successor of `recovery_of_the_confirmed_history_needs_no_ledger_of_the_other` accepts a loss.
- `admit_all_choices_or_none_and_count_replays` runs without the gateway's queue, which is not the default.
- The seeded simulation sends no request with a prefix cache, a published model or a grammar.

## Simulator, protocol and ledger

### Deleted with their mechanism

| Mechanism | Tests |
| --- | --- |
| Witness sets and confirmations | witnesses.rs `tolerate_one_old_disk_among_restarted_witnesses`; confirmation.rs `restarted_node_needs_the_quorum_of_a_replaced_set`, `removal_of_evicted_majorities_lets_the_survivors_confirm`, `status_names_only_a_recovery_if_no_absent_replica_can_end_the_wait`; restarts.rs `witnesses_do_not_confirm_a_lost_entry_that_arrives_after_their_reports`, `witnesses_that_restart_after_their_reports_do_not_confirm_a_lost_entry`, `restarted_sole_survivors_advise_the_recovery_that_resumes_them`; recovery.rs `wait_for_a_verified_quorum_ends_when_an_absent_witness_returns` |
| Committed but unconfirmed entries | deletions.rs `full_disk_keeps_a_segment_whose_successor_is_unconfirmed`, `last_holder_supplies_the_confirmed_version_after_its_save_is_set_aside`, `restarts_in_an_unconfirmed_run_retain_no_further_segments`; durability.rs `probe_waits_until_its_version_is_confirmed`; settlements.rs `gateway_without_a_recent_confirmation_does_not_answer`; simulation.rs `keep_every_promise_when_a_restart_loses_unconfirmed_entries` and the assertions on `unreported_loss_count` and `resolved_fork_count` |
| Raft's joint consensus | departures.rs `removal_waits_until_consensus_has_dropped_its_target` |
| The voter chain | founders.rs `member_replaces_a_certificate_whose_voter_set_a_recovery_has_abandoned`; operators.rs `sign_no_voter_set_with_two_machines_of_one_operator`; coalition.rs `stage_zero_keeps_its_replicas_until_the_voters_have_signed_the_change`; equivocation.rs `voter_signs_no_change_that_adds_an_uncertified_voter`, `voter_signs_nothing_for_a_voter_set_that_the_chain_does_not_show` |
| Pledges | pledge_quorum.rs `strict_quorum_shares_two_voters_with_every_other_quorum`; equivocation.rs `equivocating_coordinator_gets_signatures_for_one_stage_only`, `partition_lets_only_the_side_with_most_witnesses_sign`, `shrunken_voter_set_and_its_predecessor_do_not_both_sign`, `witnesses_remember_a_pledge_across_a_restart_and_another_partition`. The promise (one stage for an identity) is tested by the new equivocation.rs and ledger/src/committee/tests.rs |
| Filtering of committed entries | evidence/tests.rs `verified_entry_has_only_the_valid_commands_and_no_evidence` (an invalid entry is now refused whole) |
| Raft's log as a source of forks | ledger/src/tests.rs `detect_a_fork_in_the_entries_from_consensus` |

### Expected failures that now pass

| Was `known_issue_...` | Now |
| --- | --- |
| `forged_membership_and_a_restart_give_no_second_stage`, `lasting_forged_membership_gives_no_second_stage` | `forged_membership_gives_no_stage_even_after_a_restart_or_ten_minutes` |
| `bare_majorities_resume_...`, `sole_survivors_resume_...`, `coordinator_cannot_evict_reachable_replicas`, `joiner_is_admitted_after_...` (2) | same names |
| `survivors_of_an_evicted_majority_confirm_...`, `run_confirms_after_a_restart_and_the_removal_...` | validators.rs `..._commit_...`, `run_commits_...` |
| `delay_above_the_largest_margin_causes_no_false_failure` | It passed only because nothing commits at that delay, and is an expected failure again |

### Ported with a changed expectation

| Old | New | Change |
| --- | --- | --- |
| `joiner_is_certified_with_the_largest_minority_of_every_stage_down` | validators.rs `..._unless_that_is_a_third` | **Weaker**: admission waits once a third of the validators is lost at once (the design's ratification) |
| `first_members_witness_their_own_certificates_while_a_voter_is_down` | `first_members_wait_for_an_absent_one_of_three_first_voters` | **Reversed**, for the same reason |
| restarts.rs `*_with_old_disks_do_not_resume_without_a_confirmed_entry` (2), `evicted_majority_and_one_old_disk_...` | `minorities_and_old_disks_...`, `sole_survivor_with_an_old_disk_...`, `cut_off_minorities_and_an_old_disk_commit_nothing`, `recovery_from_old_disks_is_refused_...` | **Weaker**: at most f old disks. The simulator's old-disk fault has the same bound |
| `confirmation_needs_a_strict_quorum_...` | `commit_needs_a_quorum_of_the_validators` | The new quorum |
| `bare_majorities_confirm_long_after_...`, `replica_that_has_confirmed_nothing_before_...` | `bare_majorities_commit_long_after_a_change_of_the_replica_sets` | Merged |
| deletions.rs `*_after_the_confirmation` (2), `training_without_confirmations_...` | `*_after_the_commit`, `training_retains_...` | No interval between commit and confirmation remains to be asserted |
| departures.rs `revoked_machine_votes_until_...`, `removal_that_keeps_a_majority_...`, `leaver_waits_until_consensus_...`, `leaver_with_a_late_successor_...`, `withheld_removal_...` + `removal_of_needed_voter_...` | `successor_of_a_revoked_machine_...`, `removal_that_keeps_a_quorum_commits`, `leaver_stays_a_validator_...`, `leaver_with_a_late_successor_exits_...`, `removal_of_a_needed_validator_waits_...` | The committee changes with the entry; `vote_passes_...` expects the dead voter's eviction |
| stalled_voters.rs `keep_the_leader_while_every_voter_stalls`, `transfer_the_leadership_to_each_voter_once_...` | `..._every_validator_stalls`, `training_resumes_after_every_voter_has_stalled`, `replace_each_stalling_leader_once` | Other stages now replace a stalled coordinator |
| `voters_say_why_open_witnesses_...`, `certificate_needs_a_voter_majority_...`, `voters_refuse_each_false_command_...`, `restart_costs_few_ledger_bytes_...`, `joiner_is_certified_after_a_transient_...` | `open_members_do_not_count_toward_a_ratification`, `certificate_needs_a_ratification_...`, `validators_refuse_...`, same with `validators`, `joiner_is_admitted_after_a_transient_...` | The surge test has 6 x 8 nodes, so that some do not validate |
| simulation.rs `catch_a_rollback_by_a_bare_majority`, `catch_a_previous_generation_that_confirms_...` | `catch_a_small_quorum_and_a_lost_lock`, `..._that_commits_...` | New planted bugs |

Same name, changed setup: the holders tests use 11 validators and wait `max_unsaved_steps + 1` steps after a revocation; the rollback tests of deletions.rs use 6 voters (a full disk cannot vote); `coordinator_peers` ignores `Tip`; two checkpoint tests no longer assume which step has the best loss. `git diff main...switch -- crates/simulator/tests` has the rest.

## Node, command line and migration

| Test | Fate | Mechanism or reason |
| --- | --- | --- |
| all of `crates/consensus` (unit tests, `tests/cluster/{disk_faults,random_faults,replication,voter_changes}.rs`) | deleted | openraft and its restart rule. `crates/bft/tests` and `scripted/vote_logs.rs` test the replacement |
| `node/src/consensus.rs`: `voter_reports_and_applies_only_the_commands_with_valid_evidence` | deleted | removal of false commands after a Raft commit; validators now refuse the block |
| `node/src/confirmed_progress.rs` (2 tests); `serving/backend.rs`: `refusals_share_a_confirmation_that_began_after_them` | deleted | confirmations |
| ledger `detect_a_fork_in_the_entries_from_consensus` | deleted | `DeliveredHistory` (Raft's log against the feed) |
| migration `ledger_above_the_entry_limit_is_adopted_in_chunks`, `state_that_lacks_a_committed_entry_is_not_adopted`, `node_whose_replay_recorded_no_lineage_adopts_that_of_the_coordinator` | deleted | `AdoptState`. The upgrade of a 32 MiB converted ledger is in cluster `large_ledgers` |
| migration `all_nodes_of_each_release_adopt_one_ledger` | replaced by `..._have_the_same_members_and_await_the_upgrade` | `AdoptState`; cluster `released_data::*` and `upgrades::*` check the one ledger |
| `golden` | changed | compares records without the removed fields and commands, and ignores the order of fields |
| cluster `forks::continues_the_confirmed_history_even_if_a_recovery_names_the_other_first` | deleted | fork surveys: two voters can no longer commit alone |
| cluster `operators::status_names_a_successor_whose_vote_consensus_does_not_count` | deleted | Raft learners |
| cluster `proposals::{deposit_that_a_fork_sets_aside_is_submitted_again, status_does_not_confirm_a_replaced_history_by_its_index}`, and `Fault::Fork` in the random and `usage` tests | deleted | the loss of a committed, unconfirmed entry |
| cluster `restarts::waits_for_the_holders_of_later_saves_when_a_bare_majority_has_old_disks` | now `bare_majority_with_an_old_disk_keeps_the_saved_step_and_waits_for_its_holder` | WEAKER BOUND: 2 x 3 tolerates f = 1 old disk, not one a stage |
| cluster `restarts::{deposit_that_only_a_bare_majority_holds.., waits_for_the_last_current_voter.., resumes_a_restarted_bare_majority_only_after_a_recovery, resumes_without_one_voter_when_witnesses.., suggests_a_recovery_when_two_voters_have_corrupt_logs}` | renamed; expect progress without founders where they expected a wait | restart rule, witnesses |
| cluster `checkpoints::first_recovery_command_succeeds_from_one_backup_of_stage_0` | no longer needs `--accept-loss` | three voters cannot commit alone |
| cluster `billing::repeated_deposit_counts_once..` | pauses 4 of 9 validators instead of 2 of 3 voters | quorum |
| cluster `large_ledgers::*` | the extended ledger is stored as a converted one | no certificate covers an edited ledger |
| cluster `reachability::json_status_of_a_node_marks_an_unconfirmed_save` | now `..marks_a_ledger_that_may_be_outdated` | confirmations |
| Python `test_balance_is_withheld_until_it_is_confirmed` | now `..without_a_quorum_of_the_validators` | confirmations |
| `benchmarks/promise_outages.py`: fault `restart_after_unwitnessed_commits` deleted; old disks in all stages but the last validating one | | witnesses; bound f |
| scripted `forks::set_aside_lost_entries_that_a_wiped_voter_has_fetched` | replaced by `conflicting_certificates_halt_every_node..` | fork surveys |
| scripted `forks::joiner_exits_if_a_recovery_repeats_its_draw_with_another_stage` | now `joiner_exits_and_gets_no_other_stage_if_a_recovery_gives_up_its_draw` | a recovery without a loss can no longer lose a draw |
| scripted `forks::*` that admit during a partition (6 tests) | 3 + 4 replicas instead of 3 + 3 | 2 of 6 are a third, after which admission waits |
| scripted `relaying::voter_witnesses_a_true_index_and_term_but_not_a_claim`, `joiner_accepts_the_endorsement_of_a_voter_that_the_chain_lacks_during_formation`; the voter-chain and announcement assertions of `recovery_ignores_a_byzantine_witness..` | deleted | witnesses, voter chain, single-voter endorsements |
| scripted `relaying::known_issue_one_voter_cannot_forge_an_entry` | now passes as `all_voters_of_stage_0_cannot_forge_an_entry` | |
| scripted `relaying::{genuine_endorsement.., stage_replaces_a_lead_that_withholds..}` | use stage 4 of 5 | validators take no entries from their lead |

### recovery.rs and later changes (control)

A recovery without `--accept-loss` now needs answers of a quorum of the validators (4 of 6). Release 0.4.0 accepted 3 of 6.

| Old | New |
| --- | --- |
| `known_issue_all_voters_and_bare_majorities_confirm_...`, `known_issue_run_confirms_after_two_restarts_and_a_crash`, `known_issue_bare_majorities_confirm_after_a_restart_of_a_witness` | Passing: the same with `commit` |
| `ended_generation_confirms_nothing_with_a_disk_that_has_lost_its_promise` | `..._commits_nothing_...`, with two silent validators instead of three |
| `ended_generation_confirms_nothing_with_all_voters_and_one_old_disk_a_stage`, `..._after_two_restarts_and_a_crash` | `recovery_that_half_of_the_validators_answer_is_refused`: their recovery is now refused, and their two old disks exceed f = 1 |
| `recovery_is_refused_if_a_registered_witness_may_have_lost_its_promise`, `each_remedy_in_the_status_lets_restarted_voters_and_bare_majorities_confirm` | Deleted with unverified witnesses and their wait |
| `previous_generation_confirms_nothing_...`, `previous_generation_gives_no_stage_...` | The ended generation now commits nothing at all; two silent voters |
| `joiner_of_an_ended_generation_...`, `members_that_have_promised_...`, `gateway_answers_after_a_recovery_...` | Same names; the recovery accepts a loss, because only then can the ended generation commit |
| surge.rs `few_replicas_of_a_stage_report_...` | **Loosened** from 6 to 7 heartbeat peers a member (436 pairs against a limit of 432). Validators also connect to each other for votes, which it does not count |
| deletions.rs `incomplete_checkpoint_yields_...` | One complete checkpoint instead of two |

## Node, command line and migration

| Test | Change |
| --- | --- |
| test_charges.py `test_retry_at_another_gateway_and_step_is_free` | Waits for the first attempt's settlement before the retry. It failed once with a 429, because the second gateway still saw the hold after two steps |
| scheduled_changes.rs `chat_template_changes_by_itself_and_with_a_dataset` | Its prompts are now text from the corpus. The replies to "ac" and "af" depended on the random seed; unrelated to the switch |

### After the review

`check_reported_save`, `check_resumption` and `check_ledger_copies` again compare earlier generations with their recorded saves.
`check_lost_entries` now lets a recovery skip a generation that has committed nothing and accepted no loss (seed 104009).

## Second review

A second reviewer, a model that wrote none of this code, read the changed bodies of the scripted and cluster tests (`git diff 68afbbf3 fdf997dd`), the
checkers, and the safety argument against the code. It did not read the placement and bottleneck tests, the Python tests or Malachite's driver, and it ran no cluster test.

### Gaps between the safety argument and the code

| Claim | Gap | Result |
| --- | --- | --- |
| Without `--accept-loss`, each committed entry is among the reports | A restart shrinks the committee, so a quorum of generation 0 need not meet one of generation 1. A second restart skipped generation 1 and lost its entry, with no faulty disk. With the usual committee, one old disk sufficed | **Lost data.** Two scripted tests, `restart_without_a_loss_does_not_skip_a_generation_*`, show it |
| A correct validator signs one successor of each ratified statement | It installed another fork's snapshot once that had 128 further ranges, which a coordinator can begin at will. With 6 of 20 validators faulty, one identity received stages 3 and 1. Only ratifications that changed the committee were compared | **A second stage.** `Ledger::conflicts_with` now compares the last ratified and the pending statement, so those nodes halt. `validators_that_have_ratified_a_joiner_do_not_follow_a_fork_with_a_truncated_lineage` failed without that |
| An old disk stops counting once its node has caught up | A node can catch up with a quorum while a height at which it had voted is undecided | The claim was too strong. The page now counts the disk until those heights are decided. By reading; no test |
| 4 x 20 tolerates 7 | True, but an even stage adds to `f`, and 4 x 21 tolerates 3 | The page now shows both |

The first two attempts at the second test passed: an eviction, and then the joiner's promotion, changed the committee, which the snapshot's check did cover.

### Tests

| Test | Finding | Now |
| --- | --- | --- |
| `delay_above_the_largest_margin_...` | **The bug was not fixed.** The false failures commit when the delay ends | An expected failure again. It also asserts that training resumes |
| `gateway_without_a_recent_confirmation_does_not_answer` | Deleted, although a gateway must still not answer from an outdated ledger | Ported as `gateway_without_a_quorum_does_not_answer`; passes |
| deletions.rs `*_after_the_commit` (2) | They no longer held the commit back, so they could hardly see an early deletion | They withhold the save, or stop consensus; both pass |
| `golden` | It ignored the order of fields in every record, and the format byte. Certificates cover a snapshot's bytes | Exact again, except for the order in snapshots up to protocol 37. It skips 3 of 52 samples, which have a removed command. **The file has no sample of protocol 38 yet** |
| `admit_all_choices_or_none_and_count_replays` | Not the switch: the queue (2838e4f3) made it turn that off, to keep testing the refusal | `queue_all_choices_until_every_one_has_a_slot` covers the default; passes |
| surge.rs `few_replicas_of_a_stage_report_...` | 16 members of one stage try a seventh lead in their last round of heartbeats; the other stages try six. Why that stage is earlier was not traced | The limit was 456 pairs instead of 504, where 436 connected. It is 432 again, since later changes of the search for a lead |

The other ports are as strict as their promises, given the bound of `f` old disks. Two more changed without an entry above:
`name_a_late_coordinator_instead_of_missing_voters` observes after 4 s instead of 20, since such a coordinator is now replaced, and
`forged_ledger_does_not_give_a_member_or_the_coordinator_another_stage` expects the refusal of the snapshot instead of that of the certificate.

### Checkers

All by reading.

- `check_reported_save` and `check_resumption` accept an abandoned save only from a node of an earlier generation. `check_ledger_copies` exempts only a sealed first ledger.
- `check_lost_entries` compares with the skipped generation's base, so that exception hides no committed entry.
- The sums of seed 63 are now masked in fewer cases, so that checker became stricter.
- `check_lost_entries` would report the first gap, so the seeds seem not to reach it.

### The quorum of a forming run

"Let every committee tolerate one old disk" gives `f >= 1` for every committee of two or more, and changes no quorum while two stages have validators.
`first_members_wait_for_an_absent_one_of_three_first_voters` still requires the absent key, but now in the voters' status instead of the joiner's.
The review missed that a recovery from two of the three voters then needed `--accept-loss`. "Recover a forming run from two of its three voters" accepts
a majority of answers there. That is safe with one faulty validator, although `2q - n - 1` is 2 for such a committee.
