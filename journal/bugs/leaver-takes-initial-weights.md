# A leaver exited while the save of the initial weights counted its copy

**Found by** the simulator: seed 328 with `--departures`, on an intermediate build.

**Symptom.** A replica of a stage of two exited with 0, and its machine was deleted. The first save committed 1.7 s later, with one copy of that stage.

**Cause.** The departure rule protects the saved version, and the ledger had none yet. The leaver's acknowledgement was already in a proposed entry.

**Fix.** A replica that holds the initial weights stays until their rotation is saved or aborted, or it is evicted.

**Test.** `departure_rule::holders_of_the_initial_weights_stay_while_their_save_is_in_flight`.
