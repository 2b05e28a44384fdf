# A stage of 30 replicas paused for seconds in the gather

**Found by** independent testing, with stages of 3 and 30 replicas on loopback and no fault.

**Symptom.** About every tenth step, the whole stage waited for 2 to 12 s between `contributed` and `gathered`. Other steps took 0.1 s. A stage of 20 never paused.

**Cause.** A save opens a new step. A contributor that had the save could finish that step's passes before the save reached a shard's owner, above all an owner
without microbatches. The owner accepted the contribution, because the step was within `STEP_TOLERANCE`. But it creates a reduction only for the steps that its own
ledger has opened, so it dropped the contribution, and the stage waited for the retry. A sum was dropped in the same way. Tensors were already deferred.

Two things are inferred and were not measured: that 33 nodes differ from 23 because relays delay their entries, and that the timeout margin of a busy machine
stretched the retry beyond its 1 s.

**Fix.** `check_message` defers a contribution or a sum for a step beyond the open ones while the sender's ledger is ahead. The existing limits of deferred messages apply.

| 33 nodes on 4 shared cores, 35 to 37 s | Saves | Pauses above 1.5 s |
| --- | --- | --- |
| Before | 48, 56, 50 | 5, 6, 6 |
| After | 384, 337, 352 | none |

**Test.** `lagging_ledgers::contribution_that_precedes_the_owners_ledger_is_sent_once`.
