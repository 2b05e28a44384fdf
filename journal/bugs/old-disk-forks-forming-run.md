# One old disk forked a forming run

**Found by** Byzantine seed 58. While a run formed, its three voters had `q = 2` and `f = 0`. A disk that was restored to that time formed a second quorum with
a voter that had been cut off.

**Fix.** `q` is at least `(n + 2) / 2`, so every committee of two or more tolerates one old disk. Only a single stage of odd size changes. Admission already needed
all three voters, so formation lost no availability, but a joiner's `status` can no longer name the absent one; the voters' does.
`one_old_disk_does_not_fork_a_forming_run` forks without the fix.

The first version made a recovery without `--accept-loss` need all three answers, which a tester found. Two suffice: one of them is correct, and has precommitted every entry.
Its test also showed that such a recovery waited for an answer of each stage, even of one without members. A forming run now needs only its validators.

The larger quorum also differs from that of the first ratified committee, so an empty second history now ratifies a change of its own. Its first voters then
rejected the real ledger instead of halting, which `second_history_of_first_voters_ends_once_the_run_reaches_them` caught. A ledger without any admission now
checks a conflicting snapshot from the genesis. Giving the first committee the same quorum would be simpler, but changes what the first statements sign.
