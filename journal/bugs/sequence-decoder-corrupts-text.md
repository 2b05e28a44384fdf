# A `ByteLevel` decoder inside a `Sequence` corrupted answers

**Found by** an independent tester of clients and connectors.

**Symptom.** The three tokens of `中` were answered as U+FFFD, and a strict schema with `Zürich` failed.

**Cause.** `get_token_bytes` recognized only a top-level `ByteLevel` decoder.

**Fix.** It looks inside sequences.

**Test.** `byte_level_decoder_inside_a_sequence_gives_the_same_bytes` in `crates/data/tests/tokenizers.rs`.
