# A slow member got probe microbatches, and again every 10 minutes

**Found by** reading 61933e7.

**Cause.** A replica without a measured compute time gets four microbatches, whatever its uplink. After 600 s without work it
also stopped reporting its uplink, and so counted as fast again.

**Fix.** The uplink is always reported, and a replica whose uplink is 8 times slower than the median gets no probe. The cost: a
rate that was measured that low by mistake is corrected only by other uploads, such as state transfers, or by a restart.

**Test.** `give_no_work_to_the_only_replicas_that_report_a_slow_uplink` in `simulator/tests/scripted/stragglers.rs`.
