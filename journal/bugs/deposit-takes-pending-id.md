# A deposit took the ID of another pending deposit

**Found by** independent testing of cb327ef, the clients' record.

**Symptom.** A deposit with `--id`, or a signed one, ended with an unknown outcome. An equal deposit without `--id` printed `Committed`, and the first one's retry printed
`already executed`. Only one was credited.

**Cause.** A command without `--id` continued any pending record with an equal action.

**Fix.** A record's file name says whether the user supplied its ID, and such a record is continued only by that ID. The records of earlier releases do not say, and count as generated.

**Test.** `proposals::deposit_without_an_id_does_not_take_the_supplied_id_of_a_pending_one`.
