# Telling drift from a fault

Honest machines may add in different orders. If 0.5% of pairs disagree that way, a night has 200 disputes in which nobody
is at fault. They must blame nobody, cost little, and let no drifted result through.

## Options

| | why not |
| --- | --- |
| Accept results within a tolerance | A cheat could hide in it at every step, and the model is chaotic. |
| Rule drift if the states are close after one step | A flipped low bit is closer than most drift. |
| Search the nearby sums for one that explains the state | The bound spans half a million values or more on 1024 x 1024, at one step each. |
| **The worker declares its sums, under its root** | Chosen. It costs 4 bytes a step, and the referee one more step. |

Only the last was built (0cd22f4). A step is drift if the declared sums lie within the bound for any order, and taking the
step with them gives the worker's state in every bit. So a flip in a field is a fault even in a step that also drifts.

The sums have a second use. A worker whose order is not repeatable rebuilds its states by stepping with them.

## The bound

The textbook bound for *n* terms, *nu* / (1 - *nu*) with *u* = 2^-24, is a third too wide on 2048 x 2048. Two better ones
hold for any order and grouping, and the ocean takes the smaller:

- (*n* - 1) *u* times the exact sum (Jeannerod and Rump, 2013);
- (*n* - 1) halves of the result's last place, since no term is negative. This is up to twice as tight.

Terms that are zero do not count. A test builds the worst order, which reaches the bound, and finds the next float refused.
On 16 x 16 the bound is 127 last places, where summing in reverse was seen to move the sum by 10. A hardware fault that
moves only the sum, and by less than that, is ruled drift: its result is refused all the same.

Reverse, pairwise, blocked and shuffled orders are ruled drift, and the lowest bit of each field is a wrong step at its
step. All but the first are tested on grids from 2 x 2 to 1024 x 1024.

## Cost

200 drift disputes over 200,000 steps, with their signature checks and a spot check each, on a busy machine:

    go test ./internal/referee -run '^$' -bench Drift

| | the referee's time |
| --- | --- |
| one level a round (cffa8aa) | 0.65 s |
| two tiers (e7a0680) | 0.34 s |

## Two drifters who agree

They have one root, so there is no dispute. A delivery therefore re-runs the first and the last stretch strictly, and on a
sample of jobs one more, drawn after the commitment. A machine with another order shows it in most steps, so the first
stretch catches it. **What this misses:** two machines that drift alike only in steps that nobody re-runs.

## Garbage behind a drift

A cheat can drift once and then stop computing, so that the dispute ends in a blameless verdict. Its result is refused
either way. A spot check re-runs one later stretch with its declared sums, and fails in proportion to the share of stretches
that are garbage. **What this misses:** a single wrong step behind a drift is found once in as many checks as there are
stretches, and a cheat can say "unavailable". A failed spot check names no first wrong step, so it is not a verdict.
