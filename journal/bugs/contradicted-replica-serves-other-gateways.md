# A contradicted replica serves the other gateways

**Symptom.** A gateway avoided a replica whose result two other operators had contradicted, for an hour and in its own memory.
Every other gateway, and the same one after a restart, kept using it and counting its attestations.

**Fix.** The gateway proposes `Command::Contradiction` until the ledger has it. No router then chooses that process, and no
gateway counts its attestation. A restart clears the mark, because it reloads the weights and checks their digest.

| Option | Why not |
| --- | --- |
| A verdict, which removes the member | Attestations are MACs, so only one gateway can verify them. Its word must not remove anybody |
| A quarantine, as the expected failure asserted | One gateway could take training work and credit from any member. Training has its own checks |
| Reports of two gateways | A run with one busy gateway would never exclude anybody |
| Signed attestations | 3 ms a traversal at the gateway |

A report [now needs signed results](gateway-excludes-honest-replicas.md). Two false witnesses can exclude honest replicas, but never more than half of a stage's operators,
and never its last two.

**Tests.** `contradicted_replica_serves_no_gateway_until_it_restarts` replaces the expected failure. It checks the routes of
all gateways instead of the availability flag. `false_contradictions_leave_two_operators_in_every_stage` checks the bound.
