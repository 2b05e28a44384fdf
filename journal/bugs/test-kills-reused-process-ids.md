# A test killed other tests' nodes through reused process IDs

**Found by** the CI of 030e9ad, in the cluster suite.

**How it showed.** `invitation_from_a_stopped_node_names_the_voters_of_its_stored_ledger` failed twice, both times
within the whole suite. One of its voters printed nothing after step 3 and did not answer `status`. Alone, the test
passed 36 of 36 runs.

**Cause.** `restarted_nodes_of_a_fork_follow_the_recovery_of_the_other_side`, which runs at about the same time, killed
six nodes, restarted them, and later sent SIGKILL to their first process IDs again. The suite starts so many threads
that the 32,768 IDs wrap around, and `kill` with the ID of any thread ends its whole process. The test also never
restarted those nodes a second time, although it meant to.

**Wrong guesses.** The first failure was taken for a slow `status` under load, and the test was changed to wait for an
available voter. That only turned the failure into a timeout. Next came a deadlock between the event loop of stage 0
and the network thread, but no order of locks allows one. The same cluster then ran 370 times without a failure. It
failed once while the suite ran beside it: two nodes ended by SIGKILL. `strace -e trace=kill` on the suite showed four
of 984 calls with `ESRCH`, all from the fork test.

**Fix.** The test drops the processes that it has started. `NodeEntry::kill_process` signals a process only if its
command line names the node's directory.

**Test.** `kill_process_ignores_a_process_that_has_the_pid_of_an_ended_node`.
