# A relay's host name was resolved with an outdated configuration

- **Found by:** independent testing of f175d61 (home networks).
- **Symptom:** A node never reached its relay if `/etc/resolv.conf` was written after the node had got its IP address.
- **Cause:** iroh's resolver reads that file and `/etc/hosts` only at its start and when the network changes.
- **Fix:** Each lookup uses a new resolver.
- **Rejected,** by reading: `getaddrinfo`, whose blocking calls cannot be cancelled during an outage.
- **Cost:** A relay's name was no longer cached in the process, which caused [another bug](relay-name-has-no-cache.md).
- **Test:** `test_relay_name_resolves_after_a_change_of_the_system_configuration` in `tests/python/test_home_networks.py`, which changes `/etc/hosts`.
