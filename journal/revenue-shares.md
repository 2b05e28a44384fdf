# Revenue shares that never shrink

## Problem

Version 1 divided lifetime revenue by lifetime work whenever `usage` ran. A volunteer who stopped saw its revenue fall from
75 to 35 to 24 while others trained, so nothing could be paid out safely.

## Options

Compared on paper; only the last was built.

| Option | Cost of a charge | Why not |
| --- | --- | --- |
| Pay only the route that served the answer | One update a stage | Training, most of the work, would earn nothing. |
| Divide when a period closes | None | Shares still shrink within the open period. |
| Divide every charge by largest remainder | One update per identity, on every node | A charge of 100 among 640 volunteers always goes to the same 100. |
| A running sum of revenue per unit of work | One division, and a sum over the accounts | Chosen. |

The sum has 64 fractional bits. Rounding it down would show 9 each for 30 units among three equal volunteers. It is
rounded up instead, and the excess, less than the total work divided by 2^64, is deducted from the next charge. The whole
parts therefore never exceed the revenue, and fewer units than there are volunteers stay unallocated. A property test checks
both, with work up to 2^58 and revenue up to 2^63. Starting the sum with a version 1 run's lifetime revenue gives the figures
that version 1 last showed.

## Periods

The ledger has no clock, and its size must not grow with time. Founders close a period by a proposal, the ledger stores the
running totals, and a statement is the difference of two. It keeps 25 sets of totals or 8,192 rows, which is about eleven
periods for 640 volunteers, and at least two sets. Payouts are one running total per identity.

## Operations instead of tokens

In the 8B configuration, last-stage nodes did nine times the arithmetic of middle ones for equal revenue. Counting raw
operations would overflow the pool's 64-bit work: 500 billion tokens of an 8B model are 1.2e22 multiply-adds. It would
also need every stored credit converted. The unit is therefore a token of the average stage, which leaves a step's total
work and all earlier credit as they were.

Pure operation counts gave a first stage without a block 2% of the average, because an embedding is a lookup. Its
volunteers cannot choose their stage, and also run consensus, so a stage counts as at least a quarter of the mean.
