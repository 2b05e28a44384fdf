# Packed conversations attended to each other despite `document_separator`

**Found by** an independent tester of training.

**Symptom.** On replies that only the preceding conversation predicts, the loss fell to 0.204, where masks allow no less than 0.924. It is
now 0.992.

**Cause.** Only texts are stored with the separator. A conversation is stored as its template renders it.

**Fix.** When a sequence is read, the separator replaces the last input of each conversation, which has no target. That also holds for
stored datasets and for an explicit token ID.

**Cost.** The loss of such a run rises once after the upgrade, by what the model had gained from its neighbors.

**Test.** `test_masks_hide_the_preceding_conversation` in `tests/python/test_conversation_datasets.py`, and
`every_conversation_is_one_document_with_unchanged_targets` in `crates/data/tests/conversations.rs`.
