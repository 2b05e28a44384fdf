# A forming run's needed voter exited with 0

**Found by** two independent testers, of restores and of a volunteer collective.

**Symptom.** Two of three first voters left one after the other with exit code 0, and the ledger stopped. The only holder of the
dataset could leave too.

**Cause.** Every check of a departure returned early without a saved version.

**Fix.** The [departure rule](../departure-rule.md) skips only what does not exist yet. The first version exempted a first voter
whose ledger had no entry. Three of 150 seeds refuted that, and in one the others had already committed with its vote.

**Cost.** A first voter before the first entry, and the last two voters of a forming run, take 30 s to stop, and exit with 1.

**Test.** The scripted `departure_rule::needed_voter_of_a_forming_run_stays` and `last_dataset_source_of_a_forming_run_stays`.
