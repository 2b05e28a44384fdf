# A step that lacked a peer's result stalled without a reason in `status`

**Found by** independent testing of 62b3678 (home networks), with a packet filter that passed only small datagrams.

**Symptom.** On real processes, one volunteer's router began to drop UDP packets above a size. At 1,400 and 1,280 bytes, QUIC reduced its datagrams and the run
continued. At 1,000 bytes, which is below QUIC's minimum of 1,200, heartbeats arrived but tensors did not. Nothing was saved for about 30 s, with no
reason in `status`. The volunteer was then quarantined for withholding, and training resumed.

**Cause.** A replica told only the coordinator which result it lacked.

**Fix.** If `status` has no other reason, it names that result's sender once the step has made no progress for 10 s and has lasted three times as long as recent
ones. The sender may itself be waiting, and then names the next one. The stall stays, because until the attempt's timeout a missing result cannot be told from a slow one.

**Tests.** `name_the_replica_whose_result_a_stalled_step_lacks` and `report_no_missing_result_during_steps_that_are_always_long` in `simulator/tests/scripted/withholding.rs`.
