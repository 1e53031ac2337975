# A worker's limits on memory and disk

A machine must not be given more than it can hold. The figures are from a busy 32-core machine. An executable now [counts with its trial's peak](setting-aside.md).

## Limits

A largest state (`--max-state`) said nothing of 32 slots with one each, or of traces that wait for a partner. It became
`--memory` and `--disk`, and sums that follow from the job, so that the leader needs no report of what is free and cannot
act on a stale one.

The first sums charged each running job 4 states (3bf1ece). That was wrong both ways: 8 slots were charged 32 states where
they use 11, and a machine that had gone on to small jobs had nothing set aside to answer about a large one. Now a run is
charged one state, and the worker three of the largest that it holds.

The trap is that a trace stays until its job closes. Three machines whose disks are full of first attempts wait for each
other for ever, and without its guard the test of this does. Reserving one trace's room for second attempts cures it. A
fleet in which every disk is full of jobs that all need a third run could still be stuck; we had not seen one until [known-21](bugs/known-21-full-disks.md).

## Memory

With states of 256 MiB, a slot is allowed 1,174 MB. The first measurement was 829 MB, and we nearly stopped there. But one
delivery in 16 opens two states, which three jobs seldom draw. With every delivery made to, and
twice the jobs:

| | a worker and its children | a coordinator |
| --- | --- | --- |
| as it was | 1,358 MB | 1,645 MB |
| **the child frees each state once the parent has it** | 1,100 MB | 1,642 MB |

That is four states, with no slack but the 100 MB. Going lower means writing opened states to disk, and a second kind of
answer all the way from the prover to the upload, so it was not built.
