# A simulated node halts without a conflict

- **Found by:** 10,000 new seeds of `--rival-histories`, from 4,000,000, on the code of release 0.6.0. The other 9,999 passed.
- **Symptom:** In seed 4003533, node 0 halts although the checker knows of no history that conflicts with its own. A halted node keeps its data, and no seed lost an entry.
- **Open:** The cause is untraced, and may be the checker's. No fix was tried.
- **Test:** `known_issue_node_of_seed_4003533_halts_only_for_a_conflict`.
