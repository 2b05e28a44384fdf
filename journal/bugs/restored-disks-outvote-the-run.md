# Restored disks outvoted the run (partly open)

**Found by** the project's own review of the switch to Tendermint, by reading.

**Symptom.** After a stop of everything in 3 x 3, three restored and three lagging nodes were a quorum, and forked the ledger. Release 0.4.0 survived
one old disk in each stage. A restored validator could also vote again at an undecided height, although a peer had reported its precommit.

**Cause.** A started validator voted as soon as a bare quorum had reported heights that it had reached, and ignored the reported precommits.

**Fix.** [Three rules](../lost-votes.md): a started validator inherits the reported lock, a node that a later ledger contradicts counts as wiped,
and a bare quorum of restarted validators waits 30 s for more.

**Still open.** If more than `f` backups are as new as the lagging nodes, or differ from them by few entries without a restart, no running node can
tell. They fork the ledger unless an intact node starts within those 30 s (`known_issue_restored_and_lagging_nodes_wait_without_a_limit`).

**Cost.** After a stop of everything, a run with at most two thirds of its validators resumes 30 s later.

**Tests.** The scripted `old_disks::restored_and_lagging_nodes_wait_for_a_node_with_the_last_entry`, and `old_disks` in `crates/bft`.
