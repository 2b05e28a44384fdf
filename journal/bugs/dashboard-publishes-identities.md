# The dashboard published each identity's stage and credit

- **Fix:** Without an API key, `/overview.json` replaces identities by keyed hashes, in messages too.
- **Rejected:** A rule in the nginx configuration leaves the default open. Trusting loopback clients would trust every client
  of a local proxy. Requiring a key for the whole page would take it from volunteers, who have none.
- **Tests:** `test_identities_need_an_api_key`.
