# `propose dataset` installed files that nodes could not read

**Found by** an independent tester of clients and connectors.

**Symptom.** The proposal committed and training stopped, because the manifest had mode 0600 under a web server, or because the shards were
dangling links.

**Cause.** The manifest was written like a node's private copy. A hard link to a relative symbolic link dangles. By reading, shards that
were copied across file systems were not synced either.

**Fix.** `DatasetManifest::link_files` links the resolved files, syncs copies, verifies the destination, and writes the manifest last with
the umask's mode. The sync has no test.

**Test.** `test_run_switches_to_other_conversations_and_back` in `tests/python/test_conversation_datasets.py`.
