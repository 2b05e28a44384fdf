# The guides differed from the program

- **Found by:** a model that founded and used a run with only the archive and its guides, and a test of treasurers with `--accept-loss`.
- **Worst symptom:** The documented `statement` command had no `--key`, so it silently listed one volunteer. It now says what it omits.
  A refusal was rejected, because volunteers read their own row that way.
- **Stop strings** are billed, as in other APIs, and the guides now say so. In 12 requests to a local cluster, streamed or not, the
  ledger charged exactly the tokens up to the stop string's end.
- **[`doctor`](doctor-passes-unusable-tokens.md)** and **[mistyped keys](mistyped-key-is-accepted.md)** were fixed only in part at first.
- **`treasury --id`** was rejected. The ID is a hash of a nonce that the ledger does not keep, so a repetition cannot clear the notice
  of a lost command. The messages now say so.
- **Documented only:** the minimum reservation of 256 tokens, reading the accounts only beside a node, the failure messages in a node's
  first seconds, and the errors when a whole run stops.
- **Tests:** `volunteer_sees_only_own_credit_and_no_customer_name`, `key_file_may_have_a_byte_order_mark_or_be_utf16`,
  `init_refuses_a_public_key_that_keygen_cannot_have_printed`, `reports_a_missing_signature_and_an_expiry`,
  `status_names_a_stopped_replica` and `inactive_leaver_does_not_report_a_rejoin`.
