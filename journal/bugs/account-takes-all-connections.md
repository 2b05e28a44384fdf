# One account took all connections of a proxy

- **Found by:** an independent tester of [the API's memory limits](gateway-exceeds-max-memory.md), which caused it.
- **Symptom:** With a tight `--max-memory`, 128 concurrent requests of one account gave every other account and `/health` a 503.
- **Cause:** One address could hold 71 connections, far fewer than an account's share of the slots, and that limit knows no accounts.
- **Fix:** An account gets a 429 once its open requests leave a quarter of an address's connections, or 64. Such a 429 closes its connection.
- **Test:** `one_account_leaves_connections_of_its_address_to_the_others`.
