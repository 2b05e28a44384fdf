# Nodes that returned to sole survivors blocked all confirmations

**Found by** a script from independent testing of e41ee72 (recovery), whose setup failed.

**Symptom.** After a recovery with one survivor a stage, the lost nodes returned together. The run trained with full stages, but never
confirmed anything again.

**Cause.** [Evidence against a recovery](ended-generation-confirms-after-disk-loss.md) had to be of one kind in all unretired sets of a stage.
The survivor's set of one had a verified half but can have no strict quorum. The new set of three had a strict quorum but only one
verified member. Neither a retirement nor a verification is possible without a confirmation.

**Fix.** A recovery has a majority of one set, so each set may have either kind.

**Test.** `recovery::sole_survivors_confirm_after_the_lost_nodes_have_returned_together` in the scripted simulator.
