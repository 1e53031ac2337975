# A fingerprint made of AES rounds

The way that the lanes are folded has [changed since](#folding-in-pairs-and-not-vaes).

**Problem.** A trace has a fingerprint of every state, so that a bit which flips once is named at its step. A step of the night's model takes
1.25 µs and its state has 3 KB, so the fingerprint is most of what a commitment costs. In a prototype of the jail, XXH3 made a run 1.17 times as long as the bare
model's. The limit for the whole night is 1.15.

A fingerprint need not withstand forgery ([why](commitment.md)). It has to catch accidents, be the same on every machine and in every build,
and be short enough to write twice: in Go for the referee, and in C for the jail.

**The contenders.** `internal/protocol/program/fingerprint/testdata/fingerprints.c` times each against a bare step, by turns, and takes the median of 301. It then flips a random bit of the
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

## Folding in pairs, and not VAES

An independent check proposed VAES again, with twice as many lanes. We timed it against cheaper changes, on an AMD EPYC, as medians of 1,601 turns.

| at 16 x 16 | times a bare step |
| --- | --- |
| as it was: eight lanes, folded in a chain | 1.035 |
| the same function, computed with VAES | 1.035 |
| a new function with 16 lanes and VAES, 256 and 512 bits wide | 1.023, 1.025 |
| **eight lanes, folded in pairs, with AES-NI** (f0b7f51†) | **1.026** |
| eight lanes and no folding at all, as a bound | 1.025 |

We had thought that the loop over the state was the cost. A third of it was the fold, whose 17 rounds each waited for the last. In pairs the longest path has
9. At 8 x 8 that takes 1.092 to 1.058, and it missed none of 4.7 million accidents. VAES would save 0.3 points more. But the jail makes
VAES fault on every machine, so that no state can depend on the host, and that is not worth an exception.

## The rest of a step function's run

About 5% of a run's samples were outside the jailed program: 0.6 points in SHA-256, 0.5 in copying the marks, 1.0 in Go's monitor thread, and most of the rest in
moving 1.7 MB of trace to the worker's disk.

- The monitor polls every 20 µs whenever the child is awake. Giving the child 2 ms of timer slack (56f3453†) saved 0.6 and 0.8 points in two comparisons.
- A tighter loop for the marks took 0.52 points to 0.49, and was dropped. The time is spent waiting for memory.

With both changes, 30 runs of the ocean take **1.047** times the processor time of the bare model, counting every process, where they took 1.068. Those
are medians of five, each with the three variants on one core at once ([why](huge-pages.md#how-it-was-measured)).
