# A slow step goes on in translation, and is not taken again

## The problem

A step must not run more than a limit of instructions. At full speed nothing counts them, so [time stood in for the count](automatic-steps.md): a step that outlasted its patience went back to the last checkpoint, and
the next eight ran in translation. But time cannot tell a program that passes no meter from a host that is slow. On [the large night](runs/the-large-night-at-true-sizes.md), hosts took 20 s to hand out 4 GiB, and one run in nine took three times as long.

The limit is part of every root, so it could not change.

## The options

| option | |
| --- | --- |
| Count only the user's time | Not built. Linux splits a process's time by sampling, so that is no bound. It also leaves stalls of the host, and slow instructions. |
| Allow a time for each page fault | Not built. Only the least cost of a fault may be taken off, and the trouble is faults that cost a hundred times that. |
| Only shorten the caution after a slow step | The run would still go back, which can cost 45 minutes. |
| **Go on in translation from where the process is** | `whole/bound.go`. |

At three quarters of its patience, the process enters a translation at whichever instruction the tick has found it. Until then it is charged 64 instructions for each nanosecond, and from then on only what it runs.
A quarter of the limit is 24 times what a step with meters runs at the usual speed. So a slow host never uses that up, and the step stands. A program that passes no meter does, and goes back as before.

The count is read at each tick, and never set. A process on a [detour](generated-code.md) may be between the load and the store of its count, and would undo a new one.

After going back, only that step is translated. From the second time on, the instance also stays in translation for a multiple of the time that it has just lost.

## What it gains

`measure/coast.c` with 190 MB and 16 steps. A loop of `rep stosb` of about 2.7 s, before the arrays are filled, stood in for slow page faults. These are seconds of processor time, on a busy machine, in two runs each. All states were the same.

| | a0b6ae58 | now |
| --- | --- | --- |
| without the slow loop | 7.6, 8.0 | 7.3, 7.7 |
| with it | 14.6, 14.7 | **10.0, 10.6** |

The large night has not been run again.

## What it costs

A program that runs to the limit without a meter first spends a quarter of the limit in translation for nothing, once for each process. One that meets a meter within that quarter no longer goes back at all.
A host that stands still for over a quarter of the patience between two ticks still sends the step back.

## A bug beside it

Going back ran every earlier step at full speed, [even one that only the limit had ended](bugs/b5-jail-1-going-back-ran-past-a-limit.md).

## An independent attempt to break it

It stepped from 1 to 1,024 instructions into every timed step, and then entered translation: about 1,600 times, at over 400 addresses, in loops, ranks, x87 code and 400 random programs that generate code. No state differed.
With ticks of 1 ms and an alarm at the first, the tests passed too. It did not aim at the middle of a `rep`, where the new test does stop.
