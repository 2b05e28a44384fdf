# A newcomer with one shard sometimes cannot leave (open)

**Found by** `test_new_replicas_train_without_copying_the_dataset`, in one of four runs, while other tests loaded the machine. The newcomer without a
`--dataset-url` exited with 1 after SIGINT: no other member had verified a whole copy of the dataset.

I first guessed that it had finished its background copy. It had one shard, as it did in a passing run. The README's known issue covers this case: a holder of
a partial copy cannot leave while the others have only unverified URLs. The outcome probably depends on whether the ledger has recorded that copy by then.
The test is unchanged, so it can fail again.
