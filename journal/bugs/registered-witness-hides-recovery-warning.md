# A registered witness with an old disk suppressed a recovery's warning

**Found by** independent testing of e41ee72 (recovery).

**Symptom.** One side of a partition recovered and confirmed a deposit. One of its witnesses got its backup and started on the other
side, which confirmed nothing and advised a recovery. That recovery lacked the deposit and printed no warning.

**Cause.** The survey suspected only unregistered processes of an [old disk](recovery-from-old-disks-without-warning.md). An ended
generation still commits registrations, so a registration does not show that the disk is current.

**Fix.** A member is suspected until it is [verified](ended-generation-confirms-after-disk-loss.md). Its promise verifies it only in the
next generation, so a repeated survey warns again. A twin: once that side had evicted the other holder, the survey saw a complete
replica set. It now applies the rule of confirmations, which covers all unretired sets.

**Cost.** A recovery warns, and takes 12 s, whenever its answers could not rule out an earlier one. Verification needs protocol version 35.

**Test.** `recovery::recovery_warns_if_a_registered_witness_may_have_lost_its_promise` in the scripted simulator.
