# An audit's control failed when a joiner lagged

**Found by** `controls_recover_the_model_and_an_open_coalition_does_not`, which failed once; its output is lost.

**Reproduction.** The same audit passed about 50 runs on busy cores. With random nodes paused for up to 4 s, 2 of about 50 failed: the open coalition held all
three stages, but only two of one epoch. Whether the first failure had this cause is unknown.

**Cause.** The control ended two rotations after each joiner had held its stage once. A joiner that lags skips epochs, so there may have been no common one.

**Fix.** The control continues until the coalition's recordings have all stages of one epoch. Its tolerance is unchanged.

**Wrong guess.** An inaccurate SVD: 200,000 fits were within 2e-7.

**Test.** `audit::controls_wait_for_joiners_that_hold_their_stages_in_different_epochs`.
