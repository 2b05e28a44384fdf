# A founder's replacement hid a recovery

**Found by** independent testing of c625012 (recovery), as a lead from the code.

**Symptom.** One side of a partition replaced a founder, and the founders recovered on the other. Both sides continued after the partition had healed.

**Cause.** Nodes refused every proof, and every snapshot from a non-voter, that lacked one of their replacements. The rule keeps replaced keys from
starting a generation, but it also refused recoveries that needed no such key.

**Fix.** Such a recovery is accepted if a majority of the receiver's present founders has signed it.

**Cost.** The recovery gives up the replacement like any other entry of that side, so the founders must repeat it.

**If the recovery needs the replaced key,** following it would return a stolen key's authority over the run, and until release 0.5.0 both sides
continued. Now the recovered side stops. The other answers its document with the signed replacements, and a node halts once more than `f`
operators have shown replacements after which its own restart lacks a majority. The present founders then choose a history. One such
answer does not suffice, because a coordinator sees a replacement before it commits. A tester of forks found that the first version
missed the case in which the recovered side had replaced a founder too, because it read only changes that continued its own.

**Tests.** The scripted `forks::generation_that_has_replaced_a_founder_follows_a_recovery_of_the_other_founders` and
`recovery_that_needs_a_replaced_founder_halts_once_it_meets_the_other_history`.
