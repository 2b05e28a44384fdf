# Repeated forgeries slow the ledger

- **Found by:** the simulation with a lying coordinator. Seeds 3, 20, 32, 33 and 59 of 60 missed the deadline for progress.
- **Symptom:** In seed 20, successive failovers took 8, 10, 34, 55 and 37 s, although no link or disk was slow.
- **Cause:** When only a bare quorum runs, the proposer's prevote for its own forgery leaves the nil prevotes one short of a quorum. Every
  validator then waited for the prevote timer, and its expiry doubled the [extension of all timeouts](../adaptive-timeouts.md). With aggregation, the
  proposer also kept its prevote to itself until another timeout.
- **Fix:** More than `n - q` nil prevotes end the wait at once, because no later prevote can give the block a quorum, and the proposer broadcasts
  its vote. They extend nothing if they arrive before a proposal could have timed out. Without that condition, the validators that a slow proposal had
  reached kept their short timeouts, and `proposer_stops_changing_on_any_uplink` failed.
- **Remaining:** Fewer objections can fail a round together with absent validators. That still looks like slow votes, and extends the timeouts.
- **Test:** `refused_proposals_extend_no_timeout_of_a_bare_quorum`, `keep_every_promise_with_a_lying_coordinator`.
