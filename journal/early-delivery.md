# The first delivers while it is checked

## The problem

A job was asked for its output only once two roots agreed. One delivery in a hundred is sampled, and its worker must then rebuild a state and upload it.
In a simulated batch of 100 jobs, 99 ended within 2.08 run times, and the last took up to 2.51.

## The options

| option | |
| --- | --- |
| Ask early for the output, and later for the sample. | Not built. The sample is the slow part. |
| Ask every first early. | Not built. In the middle of a batch nobody waits, and an output whose root is refuted would have been stored for nothing. |
| **Ask with the grant of the check, near a batch's end** (05ab7c61) | Chosen. All 20 seeds then took 2.07, and with [hints](hints.md) the median fell from 1.64 to 1.38. |

The finding is only kept. The ordinary rules accept it, so they needed no change, and the exhaustive search plays both with the same checks.
One of its moves has a lying finisher commit and be quarantined before the job is accepted. With a kept output the commit itself accepts the job, while that machine is still trusted, and the move failed the search. It is now played only where the job does wait.

## What an attack on paper changed

We meant to forget every early answer that gave no output. One cheat could then have had the referee re-run invented states for nothing, where it took two parties before.
So a stretch that differs refutes the root at once, and an early question counts in its owner's budget. A kept output can also be lost before the check ends, and is then asked for again.

## What it costs

A liar learns whether its job is sampled before its checker commits. If that is an accomplice, and the sample will find the lie, the accomplice can commit the truth and stay clean.
That is at most one lie in 16 of a step function's, or one in 100 of an executable's. No lie is likelier to be accepted, since the job stays in the sample and the root keeps its stretch.
