# The first voter of a recovery could omit committed entries (open for upgrades)

- **Found by:** the project itself, from the design.
- **Symptom:** Without `--accept-loss`, a lagging honest replica followed a recovery that lacked a committed proposal.
- **Cause:** Only the first voter saw the members' reports, so a follower could compare the new ledger only with its own.
- **Fix:** The founders' proposal names the committee, and a seal is valid only if more than `f` of it have [countersigned](../verified-restarts.md).
- **Cost:** One round trip, and 32 bytes of the proposal for each validator. A recovery is refused if at most `f` of those hold the newest ledger.
- **Still open:** An upgrade, whose nodes have unequal copies of the ledger (`known_issue_first_voter_cannot_forge_the_first_ledger_of_an_upgrade`).
- **Tests:** `verified_restarts::*`. The recoveries of the seeded simulations are verified too.
