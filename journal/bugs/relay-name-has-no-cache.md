# A relay's restart during a DNS outage stopped the run

- **Found by:** independent testing of 6cbcff3 (home networks).
- **Symptom:** Volunteers without UDP saved no step during 65 s without a name server, although the relay's record had a TTL of an hour.
- **Cause:** Since c6e991a, each lookup built a resolver with an empty cache.
- **Fix:** The resolver is kept while the contents of `/etc/resolv.conf` and `/etc/hosts` are unchanged. A network change still replaces it.
- **Cost:** A relay that moves to another IP address is found only after its record's TTL, as before c6e991a.
- **Test:** `keep_resolver_until_the_configuration_changes`.
