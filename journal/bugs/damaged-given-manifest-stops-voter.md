# A changed digit in the manifest of `--dataset` stopped a voter at every start

- **Found by:** independent testing of f03709e (the record of requests).
- **Symptom:** A voter that had trained from the directory exited with a wrong digest, although its peers had the file.
- **Cause:** A node takes a wrong manifest for damage only if it has its own copy, and it stored only fetched manifests.
- **Fix:** It stores the manifest from any source.
- **Test:** `node_restarts_after_damage_to_the_manifest_of_its_given_directory` in `node/src/dataset/tests.rs`.
