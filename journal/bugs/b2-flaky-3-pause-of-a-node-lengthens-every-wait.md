# One pause of a node made it wait many times too long for a lost worker

Ids: b2-flaky-3
State: fixed
Found by: a run of CI on an overloaded machine, on 73c1dd27

## How it showed

In `TestALostPairIsReplayed` a killed worker's run of 9 s was still "running" after two minutes. `status` said that 0.4 hours of trusted work were owed.

## Cause

The referee timed 5 ms of a run by the wall clock, and multiplied that by the run's length. Any pause of the node in those 5 ms was multiplied too: 3 s made a run of 10 s into one of 83 hours.
The slowest sample sets the deadlines, and a run may be silent for half of that time. We infer this cause from the 0.4 hours, since the test kept no log.

## Fix

The referee times two stretches, and the quicker one counts. One pause can spoil only one of them.

## Test

`TestAPauseOfTheNodeDoesNotLengthenItsEstimateOfARun` in `internal/protocol/referee` puts a pause in each step in turn, and failed first.

## Cost

Each of a batch's three samples takes 5 ms longer, or one step if that is longer.

## What else was tried or weighed

- Processor time in place of the wall clock: the three kinds of program would each need their own meter, and a run that waits for its disk would look too quick.
- The median of the three samples: a batch of one job has only one, and the slowest is used because jobs really differ.

A node that is starved in both stretches still overestimates. It is then that slow.
