# `Committed` for a proposal whose ID another action had taken

**Found by** independent testing of 61933e7, twice: the clients' record, and the clients.

**Symptom.** Two `top-up` commands with one `--id` and different accounts both printed `Committed` in 53 of 60 pairs. One deposit
never arrived. A lagging node made the window as long as its outage.

**Cause.** The ledger kept only the executed IDs, and a command took the presence of its ID for its own commit.

**Fix.** With `SafetyRules` the ledger keeps two 8-byte digests for each ID: of the action's effect, and of the ID of the account that
it names. A command compares them in a confirmed ledger, and otherwise exits with 1. `is_equivalent` uses the same effect digest, so the
two cannot disagree. An ID that was executed before protocol version 34 has no digests, and keeps the old behavior.

A digest of the signed action does not work: each founder seals a name differently, and a retry by another founder would be told to
deposit again. The first version had one digest over the effect and the account. It would have called a retry foreign after
`reseal-names`, when a name that the replaced founder has sealed matches no account. A read barrier only narrows the window.

**Tests.** `proposals::deposit_whose_id_another_account_takes_is_not_reported_as_committed`, and the seeded
`proposals::random_proposals_with_retries_forks_and_colliding_ids_apply_as_reported`. Both fail with the binary of 0.3.0.
`model_detects_colliding_ids_of_the_previous_protocol_version` runs the seeded test with the ledger rules of 0.3.0. The seeded test also
failed when the command's other two bugs were put back one at a time: a second proposal after a retry, and a confirmation by index alone.
