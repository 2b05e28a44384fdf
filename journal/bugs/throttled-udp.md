# Throttled UDP did not switch to the relay

- **Found by:** an independent tester of home networks.
- **Symptom:** Behind a router that passed 25 kB/s of UDP, no message of 17 kB returned within a second for 90 s, although the relay was idle.
- **Cause:** iroh prefers any direct path that still answers.
- **Fix:** An own `PathSelector` ranks a throttled address below the relay. A node marks a peer's address after 10 s in which the path has lost a tenth of its packets,
  and at least 30, with a backlog for half of the time. Only that pair moves, so a throttled peer cannot move its neighbors' other traffic.
  A full or lossy link meets the same condition, so the move is a trial. It ends after any 10 s in which the relay neither delivers 1.5 times as much nor has a backlog
  1.5 times less often. A move lasts 10 minutes, as does the wait after a failed one, and each further one twice as long, up to 4 hours.
- **Measured:** In six runs between two emulated homes, the echoes were back after 2.0 and 19.6 to 21.8 s. Each direction moves by itself, and the echoes load the second one
  only after the first has moved. A first version restarted its window at each reconnection, which heavy loss causes, and took 25 to 50 s in four runs.
- **Rejected,** on paper: restarting as a relay-only node, which moves every pair.
- **Cost:** iroh selects a path only when one opens or closes, so each move reconnects and loses that pair's messages in flight. The selector is an unstable feature,
  so iroh is pinned to 1.7. Only tensors and queued messages count as a backlog.
- **Tests:** `test_throttled_udp_uses_the_relay`, and those in `network/src/throttling.rs`. A real link that is full was not tried.
- **Still open in a training run.** An independent rerun of the original case, with 25 kB/s for one volunteer, failed four times of five: 75 s later the node had no work. By reading, the rule needs 30 lost
  packets and a backlog at one peer, whereas such a node spreads little traffic over six peers and soon loses its work. Judging the loss of all direct paths together is untried.
  `known_issue_node_whose_loss_is_spread_over_six_peers_tries_the_relay` shows the first half of that reading on samples, not the training run.
