//! One pipeline stage: forward and backward passes, optimizer, transforms and codecs.
