# The whole collective at the real size

## Questions that one machine cannot answer

A real stage takes 6 GB, so one machine holds at most 18 replicas, and the scaled rehearsals shrink the bytes and the rates.

1. Do four full stages, on 71 machines with three cores and links shaped outside the product, reach the share of the link limit
   and the memory of the scaled rehearsals? Two cores would have 8 GiB, which is less than stage 0 demands.
2. What do all 32 stages on 640 such machines save in a second, with joins, crashes and the loss of the coordinator?
3. The first run showed a skew among replicas that the scaled rehearsals lack, and three replicas a stage cannot show what
   [interleaved shares](interleaved-shares.md) gain. What do the changes against both gain on four full stages, side by side?
