//! Corpus preparation, token shards and batch sampling.
