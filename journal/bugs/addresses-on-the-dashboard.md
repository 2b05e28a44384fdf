# The dashboard showed the dataset's URL and the node's addresses without a key

**Found by** independent testing of 61933e7, twice: the connectors, and the dashboard.

**Cause.** The overview copied the wait reasons of `status`, which is for the node's owner.

**Fix.** The overview drops the node's addresses, and everything after the fixed text of a dataset's failure. Removing only the URL would have left the
host names in TLS errors and the endpoint of `s3.toml`.

**Test.** `overview::tests::overview_has_neither_an_address_nor_the_url_of_the_dataset`.
