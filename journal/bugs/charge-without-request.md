# A gateway can charge an account without a request (open)

- **Found by:** the project itself, from the design.
- **Symptom:** A gateway that takes the hash of an API key from its ledger can charge that account.
- **Cause:** A lease update has the gateway's signature, and nothing of the customer's.
- **Not fixed:** It needs requests that customers sign.
- **Test:** the expected failure `known_issue_gateway_cannot_charge_without_a_request`.
