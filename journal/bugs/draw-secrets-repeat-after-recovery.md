# A recovery could repeat draw secrets that a lost history had revealed

**Found by** a review of release 0.5.0, by reading.

**Symptom.** Two restarts from one ledger revealed the same secrets for their first draws, so a member of one could predict the other's stages.

**Cause.** A secret derived from the key, the run and the round. A restart skips only 100 rounds, and rival restarts skip the same ones.

**Fix.** After a restart, the derivation covers the seal's digest. It costs nothing.

**Test.** `rival_histories::rival_restarts_reveal_different_draw_secrets`.
