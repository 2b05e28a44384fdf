# The 8B recipe in half the time

## Problem

A boundary of an eighth of the width, the codecs and staleness waste most of a scale model's tokens
([balanced-8b.md](balanced-8b.md)). The goal was the final loss of 0.4.0's recipe in half the time, at equal parameters.

## Screening

8 stages of `recipe-small.toml`'s shape, 500 steps of 4,096 tokens of Linux source, synchronous and uncompressed, one or two seeds.

| Change | Validation loss |
| --- | --- |
| None | 3.592 |
| QK-norm | 3.604 |
| QK-norm, and a boundary of RMSNorm, trained encoder and trained decoder | 3.650 |
| QK-norm and token shift | 3.380 |
| QK-norm and key shift | 3.348 |
