# A server that answers a whole-file range with 200 was unusable

**Found by** an independent tester of imports.

**Symptom.** No step was saved, because the manifest is read whole.

**Cause.** `HttpSource::read_range` required status 206.

**Fix.** It accepts 200 for a range that starts at 0 and holds the whole body. Every byte is verified anyway.

**Test.** `status_200_is_accepted_only_for_a_range_that_covers_the_file` in `crates/node/src/dataset/http_source.rs`.
