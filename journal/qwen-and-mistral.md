# Importing Qwen and Mistral

**Biases and gains act on attention heads, whose basis no rotation transforms.** Folding therefore skips them, and they say
nothing about a boundary's transform. Qwen3's gains cannot be multiplied into a matrix as the other gains are: they lie
between an RMSNorm and RoPE.

**They are frozen.** They are fewer than 0.01% of the weights. Training them would add a third kind of parameter to the
optimizer, the gradient exchange and the codecs. As frozen matrices at the end of the layout, they need no new format.

**The backward pass recomputes the projections before the RMSNorm.** That is about 7% more work in a block of Qwen3-0.6B, and
keeps the tape and every memory estimate unchanged.

**A sliding window limits the context instead of masking.** Up to the window, attention is the same. Of these models, only
Mistral 7B v0.1 has one (4,096), so a mask in every attention kernel would serve almost nobody.

**The tests use small random models.** Published Qwen and Mistral weights have not been run.
