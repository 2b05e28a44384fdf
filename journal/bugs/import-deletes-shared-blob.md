# `import` deleted intact weights from the Hugging Face cache

**Found by** an independent tester of imports.

**Symptom.** An import by name called the weights that `huggingface_hub` 2.10 had downloaded corrupt, and deleted the file that repositories
share. While the hub was unavailable, the only copy was gone.

**Cause.** The expected SHA-256 came from the name of the canonical path. In that library's cache, `blobs/SHA256` is a link to a file that
is named by its Xet hash, which also has 32 bytes. Where a snapshot holds copies, as on Windows, the name was no hash at all, so every
import by name failed.

**Fix.** The hash is the name of the snapshot link's own target. For a copy, it is the hub's ETag, or offline the name of a blob. Only the
repository's own entries are ever deleted, and nothing is while the hub is unavailable. Copies were tested on Linux, not on Windows.

**Test.** `test_intact_cache_is_used_in_every_layout` and `test_corrupt_weights_are_replaced_in_every_layout` in `tests/python/test_hub.py`.
