# A recovery without `--accept-loss` replaced any earlier history

**Found by** independent testers of restores and of forks, on release 0.5.0.

**Symptom.** One directory from an abandoned upgrade or recovery made eight nodes adopt its ledger. The saved step fell from 74 to 20, a
deposit was gone, and every copy of a pinned checkpoint was deleted. A plain recovery did the same to an offline generation whose number
it had skipped.

**Cause.** A node halted only if the seal accepted a loss and its own history exceeded it. Any other higher generation replaced any history,
although the lineages proved that committed entries were missing.

**Fix.** The default is inverted ([decision](../history-proofs.md)): a node follows only if `Ledger::continues_history` or a signed loss
covers its ledger. A recovery that skips a generation needs `--accept-loss`. A first voter's exemption now applies only to the seal that its
present process has made.

**Cost.** A single node with an abandoned history stops the nodes that lack its generation, until the founders sign a recovery with `--accept-loss`.

**Tests.** `rival_histories::directory_of_an_abandoned_recovery_replaces_no_later_work`, `two_plain_recoveries_do_not_replace_an_offline_generation` and
`recovery_that_skips_a_generation_needs_an_accepted_loss`.
