# One invitation gave two stages in two histories with one generation number

**Found by** an independent tester of forks, on release 0.5.0.

**Symptom.** Volunteers joined generation 1 of one side of an outage. The other side then recovered as generation 1 too, and drew another stage for the
same tokens. An identity had two adjacent stages of one step.

**Cause.** An invitation named only a generation's number.

**Fix.** It names a generation's ID, which adds 48 bits of the first ledger's history digest in the same signed field, so no token's format changes.
An ID is void in a history that lacks it. Bare numbers stay valid for the generations that earlier releases have begun.

**Cost.** After a recovery, `invite --genesis` needs the `--generation` that `propose recover --dry-run` prints, instead of the number.

**Open.** A fork within one generation has one ID. It admits anybody only if more than a third of a committee signs in both histories.

**Tests.** `rival_histories::invitation_is_void_in_another_history_with_its_generation_number`, and the ledger's `generation_id_is_valid_only_in_its_history_and_until_an_accepted_loss`.
