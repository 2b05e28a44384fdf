# A recovery was refused while the last holder replayed its log

**Found by** an independent tester at the real size.

**Symptom.** `propose recover --accept-loss` said after 50 s that no running replica held the saved step, although one did. With a
checkpoint on its disk, the recovery would have continued without that step after 40 s.

**Cause.** A report could not say that its sender was still loading, and both timeouts were fixed.

**Fix.** The report says so. While a stage has no other holder, the first voter neither refuses, nor accepts a checkpoint, nor
discards a locked entry, for up to an hour. It tells the submitting node, and the command prints that and keeps waiting.

**Cost.** The members stay suspended for the replay.

**Test.** The scripted `replaying_holders::recovery_neither_refuses_nor_accepts_a_checkpoint_while_the_last_holder_replays`.
