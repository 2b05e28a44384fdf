# A gateway could exclude half of each stage's operators from serving

- **Found by:** the project itself, from the design.
- **Symptom:** The validators accepted a contradiction on the signature of any member of stage 0.
- **Cause:** Attestations are MACs, which convince only their gateway. [Signing all of them](contradicted-replica-serves-other-gateways.md) would cost 3 ms a traversal.
- **Fix:** Replicas sign their results only in a stream with a third lane, which follows a disagreement. A contradiction needs three of them: one input digest, the accused process's
  output, and another output from two operators of its stage. The input digest also covers the targets and masks that the gateway sends the last stage, with which it could
  otherwise make correct replicas differ. In stage 0 it is salted, so that later stages cannot guess the tokens from it.
- **Cost:** One signature and two digests for each stage and chunk of such a stream. A replica that withholds its signature, or a later one that removes it, leaves each gateway to find and avoid
  the wrong replica by itself.
- **Tests:** `gateway_cannot_exclude_a_replica_on_its_own_word`, and the ledger's `contradiction_needs_two_other_outputs_for_the_same_input`.

## A restart always cleared the exclusion

- **Found by:** an independent review, by reading.
- **Fix:** With evidence, the ledger can count. After the third contradiction, a restart clears it only if the stage would otherwise have too few operators.
- **Test:** `restart_does_not_clear_a_third_contradiction`.
