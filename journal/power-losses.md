# Power losses under Tendermint

## Question that one machine cannot answer

A killed process keeps its page cache, so no test on one machine shows that `votes.log` and `ledger.log` are synced before a vote or a
report leaves the node. The simulator models that with an in-memory disk, which the real `Store` could contradict. Do saves, deposits and
answers survive real losses of unsynced writes, on single machines, on a quorum, and on all at once?

The smallest cluster that answers it has 12 machines: four validating stages of three replicas.
