# A token with `--contact` named no relay

**Found by:** Independent testing of 61933e7 (leads).

**Symptom:** Its volunteer ran without the relay, and `--relay-only` failed.

**Cause:** `invite` copied the given contacts unchanged.

**Fix:** It appends the genesis's relays to each contact that names none.

**Test:** `rejoining::token_with_a_given_contact_names_the_relay`.
