# A leaver counted a holder that had crashed

**Found by** the project itself, as the cost of [an earlier fix](leaver-exits-on-stale-ledger.md).

**Symptom.** A leaver exited with 0 while one of the holders that it counted had crashed. `propose remove` did not wait for a
dataset's last source.

**Cause.** The ledger lists a crashed replica as live for its timeout and grace period. Removals were exempt from the check of
datasets, because the founders can supply one again.

**Fix.** The [departure rule](../departure-rule.md) asks every holder. The exemption is gone: founders who can supply the dataset
do so first.

**Cost.** One round trip and one sync for each departure. A leaver with broken links to its peers exits with 1.

**Test.** The scripted `departure_rule::leaver_does_not_count_a_crashed_holder_that_the_ledger_lists_as_live`, and
`holders::removal_of_the_last_source_of_a_dataset_waits_for_another_copy`, which replaces a test of the exemption.
