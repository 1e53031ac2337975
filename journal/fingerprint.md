# A fingerprint made of AES rounds

**Problem.** A trace has a fingerprint of every state, so that a bit which flips once is named at its step. A step of the night's model takes
1.25 µs and its state has 3 KB, so the fingerprint is most of what a commitment costs. In a prototype of the jail, XXH3 made a run 1.17 times as long as the bare
model's. The limit for the whole night is 1.15.

A fingerprint need not withstand forgery ([why](commitment.md)). It has to catch accidents, be the same on every machine and in every build,
and be short enough to write twice: in Go for the referee, and in C for the jail.

**The contenders.** `program/testdata/fingerprints.c` times each against a bare step, by turns, and takes the median of 301. It then flips a random bit of the
field, takes one step so that the damage spreads, and counts how often the low 32 bits stay the same. That is what a flip in the middle of a step looks like.
On an Intel Xeon with AVX-512, with other work on the machine:

| | 8 x 8 | 16 x 16 | 64 x 64 | missed, of 961,000 at 16 x 16 |
| --- | --- | --- | --- | --- |
| XXH3, from its own header, with AVX-512 | 1.155 | 1.076 | 1.126 | 0 |
| CRC-32C, four streams | 1.099 | 1.101 | 1.106 | 0 |
| a plain sum in eight lanes, AVX2 | 1.091 | 1.036 | 1.018 | 2,714 |
| Fletcher's sum, AVX2 | 1.103 | 1.030 | 1.028 | 42 |
| the same, with its two halves mixed apart | 1.101 | 1.037 | 1.025 | 28 |
| the same, with XOR for the second sum | 1.102 | 1.037 | 1.027 | 55 |
| the same, with a shift in the second sum: 128, 256 and 512 bits wide | 1.10, 1.13, 1.20 | 1.08, 1.06, 1.08 | 1.07, 1.05, 1.06 | 2 |
| **one AES round a block, in eight lanes, with AES-NI** | **1.083** | **1.037** | **1.028** | **0** |
| the same with VAES, 256 bits wide | 1.076 | 1.031 | 1.022 | 0 |

**Decision.** AES-NI (b818ccd). It costs half as much as XXH3, as little as a plain sum, and it missed none of 4.7 million accidents on the three grids. On an AMD EPYC, during a
calm night, it had 3% of the jailed processes' samples. VAES would save 0.6 points, but older processors lack it, so the jailed program would have to be told which machine it is on.
ARM has the same round, and other processors use tables. The tests compare the assembly, the C and the tables.

**Wrong guesses.** We expected Fletcher's sum to win, since its weights keep changes in different places from cancelling. But the model conserves mass and its stencils are symmetric, so
the damage from a flip is often just the pattern that such a sum cannot see. One accident in 23,000 would have been named a step late. We also expected wider vectors to be faster. At 512 bits
every sum was slower than at 256.

No contender avoids the work. Hashing only every few steps is cheaper, but then a flip that the worker cannot repeat has no exact step.
