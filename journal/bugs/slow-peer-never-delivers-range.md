# Dataset ranges and imported files never arrived from a slow peer

**Found by** the project itself, in a search for fixed timeouts that a slow link exceeds.

**Symptom.** A scripted peer that needed 25 s for a chunk never completed a range or an imported file. Neither did one that needed 12 s for its first chunk and 2 s for the others.

**Cause.** A chunk had 10 s. The retry then queued behind the chunks of the abandoned requests, whose arrival did not count as progress, and timed out in turn.

**Fix.** The timeout is three times the recent wait for a chunk, between 10 and 130 s. The answer to an abandoned request counts as progress for the later ones.

**Cost.** A source that fails after slow answers is replaced after up to 130 s instead of 10 s. A dataset's peer is still replaced as soon as the ledger marks it as unavailable.

**Tests.** `range_arrives_from_a_slow_peer_after_a_timeout` and `imported_file_arrives_from_a_slow_peer` in `node/src/dataset/tests.rs`.
