# With saturated uplinks, a restarted replica fell further behind for good

**Found by** independent testing of 61933e7 (durability). With `--max-upload 1500kbit` everywhere, its lag grew to 112 steps in
150 s, and `status` gave no reason.

**Cause.** Transfers got one byte for every four of training. A source uploads about one update a step for its reduction, so two
sources sent half an update a step. The notice counted only snapshots.

**Fix.** Transfers get one byte for each byte of training, and the notice also appears when the lag has grown over 30 s. The cost:
during a transfer, training on a saturated source has half of its uplink instead of four fifths, for a shorter time.

**Tests.** `bulk_keeps_half_of_the_upload_limit` in `network/src/scheduler.rs`, and `tell_a_replica_that_its_lag_grows` in
`simulator/tests/scripted/catching_up.rs`.
