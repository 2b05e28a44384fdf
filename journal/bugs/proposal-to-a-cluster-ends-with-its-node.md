# A proposal to a local cluster ended when one node exited

- **Found by:** repeated runs of the cluster suite on f175d61, at a load of 200 on 32 cores.
- **Symptom:** `billing::gateway_that_is_removed_charges_every_complete_answer` failed once. `propose remove --data-dir cluster` reported an
  unknown outcome, "the node has stopped", although the removal had committed and eight nodes ran.
- **Cause:** Each poll selects a node, usually the coordinator, and then sends it several requests. The proposal removed that node, which exited
  between two of them. Any failed request ended the command.
- **Fix:** After a failed request the command selects a node again, and continues until its deadline if that is another one.
- **Cost:** Through the directory of a single node that hangs, the unknown outcome is reported one request timeout later.
- **Test:** `proposals::proposal_to_a_local_cluster_continues_after_the_selected_node_exits`. The billing test is unchanged.
