# A loop that another thread would have ended was called endless

Ids: b2-jail-15
State: fixed
Found by: an independent test of the jail, on 88c8937c

## How it showed

A Go program whose goroutines allocate ended in a fifth of a second at home. Its job failed with "it is in a loop that can never end", in the collector.

## Cause

A state that came twice was taken for proof of an endless loop, unless another process or a timer could interrupt it. Other threads were left out, though they only lacked a turn.

## Fix

Where the job used to fail, the thread's turn now ends if another is ready. If the others all wait, the clock first moves to the earliest timeout. The job fails only if there is none.
It would have been shorter to count threads in `MayBeInterrupted`. That was not built: the trial also asks it, so it could change programs that ran rightly, and each such wait would cost billions of instructions.

## Test

`TestALoopThatAnotherThreadEndsIsNotEndless` in `internal/sandbox/jail/whole` fails without the fix.
`TestASpinThatTheJailCannotSeeIsReportedWithItsPlace` demands the same words as before. Its second thread now waits for ever: it used to get no turn, and would now end before the report.
The tester's script passes.

## Cost

A loop that is truly endless now runs to the job's bound on steps if a second thread loops too, or keeps waking from a sleep.

## Attempt to break it

An independent tester: Two threads of a C program spun on calls for each other, after a sleep, with legs of five steps. The job ended with the native output. No Go program was tried.
