# `--accept-loss` gave up work from after its seal

**Found by** an independent tester of forks, on release 0.5.0. The clock's case was known from the design.

**Symptom.** A history that took a deposit and pinned a checkpoint after the seal followed, and deleted both, because it had fewer entries than
the seal's base. A first voter whose clock was ahead had the same effect.

**Cause.** Any ledger with the base's generation number and a lower index counted as its ancestor. The seal's time was one node's clock. By reading,
the digest of a history's results also covered only the number of its proposals, so two different deposits looked alike.

**Fix.** Ancestry is [exact](lineage-takes-rival-for-descendant.md). The seal has the lower median of the answering members' clocks, and the digest covers
every proposal's ID and the saved version's digests. A converted ledger has no endorsement, and so had no bound at all, which a tester of
departures showed too. It now keeps the time of 0.5.0's endorsement. One of an older release counts as committed when its node first had it.

**Found in this fix** by a tester of forks: at first 0.5.0's time was dropped too, so a straggler of a signed loss halted after the upgrade. And the
[exception for unconfirmed entries](../history-proofs.md#ledgers-of-earlier-releases) also applied to an upgrade with `--accept-loss`, which gave up
three confirmed charges from after the seal.

**Cost.** A node of a release up to 0.4.0 with lost entries that was down during the recovery halts, and needs a second one. With two answers, one clock that is
behind halts nodes needlessly (`known_issue_lost_members_follow_a_recovery_despite_one_slow_clock`). So do fast clocks of half of a lost quorum, as an independent tester of
the clients found: a block's time is the upper median of its certificate's votes (`known_issue_lost_members_follow_a_recovery_despite_two_fast_clocks`).

**Tests.** `rival_histories::shorter_rival_of_the_base_keeps_its_work_from_after_the_seal` and `first_voter_whose_clock_is_ahead_does_not_extend_the_accepted_loss`;
the migration's `converted_ledger_keeps_the_time_of_its_last_endorsement`, and the ledger's `upgrade_continues_stragglers_of_earlier_releases_unless_their_contents_differ`.
