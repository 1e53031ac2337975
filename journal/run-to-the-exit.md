# Jobs that run to their exit

## The problem

An executable's job had to give its exact number of steps, or it failed. A model with an adaptive time step cannot know that number, and with
automatic steps no lab can. The number was also an input to nearly everything else: the stretches, the sections, the checkpoints, the samples and the pay.

The first version (e92c62c) did the obvious thing. An exit makes an [end](failures.md), as a failure does, and the end repeats up to a large bound. That gives right
verdicts, and everything else goes wrong. The first column is worked out from that commit's layout, for a run of 300 steps and its bound of 10,000,000.

| | the old layout, with a large bound | now (d912f73) |
| --- | --- | --- |
| rounds | 5, and 9 with a bound of 2^40. Promise 5 allows a run of one step 4. | 2, with either bound |
| a silent liar costs the referee | the whole run, which is one stretch | 32 steps at most |
| samples that fall on the run, and not on its padding | 1 in 19,500 | all |
| checkpoints in the first million steps | none | by the clock |
| the owner is paid for | 10,000,000 steps | 300 |

## The options

| option | why, or why not |
| --- | --- |
| Lay the tree out by the length that the worker commits to. | Two workers that disagree about the length then have different trees, and no subtree of one can be compared with the other. It needs a second kind of dispute, and a liar chooses its own sections. Not built. |
| Lay it out by the length of the trial. | A job may be a thousand times as long, or as short. Not built. |
| **Let a state's place decide its stretch and its section.** | Two traces have one shape for as long as they agree, and no claim changes it. The sizes grow with the place, so they are right for every length at once. |

Three details make it work.

- **The last leaf holds only the end, and hangs directly under the root.** The rest is a complete tree. So every answer shows that leaf's hash, and a receipt's path is two hashes.
- **An outline stops where the run does**, and then gives the end, from which a node works the padding out. It has 220 bytes for 20 steps, 1,212 for 1,000 and 7,356 for 600,000.
  To check one takes about eight times as long as a step function's (370 and 48 µs, on a busy machine).
- **A dispute starts from the two outlines**, which the ledger has already. That saves the rounds from the root down to the section, which were the ones that grew with the bound.

## What a false length could buy

| the lie | what stops it |
| --- | --- |
| The true root, with an outline that claims another length. The ledger keeps the first outline of a root, so this would move the sample and the pay. | Our first sketch allowed it: with an end in the last section, no padding was left to check it by. The last leaf is always padding, so a root has one outline. |
| The true end, repeated for a long time, and then another end. The first wrong state is deep in the tree, and finding it would take more rounds than the real length allows. | The outlines show that the liar holds a whole section of the other side's end. It is asked to open that state, which is a bad proof, in one round. |
| An end "in step 500,000" from state 6 on. It costs nothing to make, and every stretch of it passes a sample. | To open an end before its step is a bad proof. |
| Two colluders share a long false run, and one goes silent, so that the referee re-runs a long section. | The [limit on an examination](../internal/coordinator/verifier/limits.go) was there already: a minute, and four times as long as the witness held the job. |
| A short length in the last leaf, and the true states up to there, so that every sample is true. | At first nothing did; a hostile review found it. A sampled stretch that reaches the claimed end must now end in it. |
| A very short run, so that it is sampled less often. | One job in 1,000 has its only stretch re-run. No stretch of a longer run has a better chance. |

Every kind of cheat, with the new `early` and `endless`, plays an honest worker and each other kind in `ledger/exit_test.go`, with bounds from too low to 2^40.
The simulator's nights of faults have a second series with such jobs. A run of 1,500 of its seeds found a worker that never answered: its trace file had lost its end,
so it searched for a checkpoint backward from a bound of 2^40. Reading for more of that kind, we found that a witness stepped through every state of a section of padding. Both now stop at once.

## Checkpoints

Equal legs need the length. The trace file only grows, and a worker sets its disk aside in advance, so the number of checkpoints must be fixed too. Each leg is now as long as
all before it. We first doubled all the way to two weeks (d912f73), which set aside 11 to 13 times the memory for every attempt, also for a run of ten seconds that waited for its check. A worker
uses half of its free disk by default, and 12 VMs with 8 GB free each ran nothing: a run that writes 4 MB had 3.1 GB set aside. Now there are at most eight, the last two further apart.
A worker keeps only as many as a quarter of its disk allows for all its slots, and a finished run keeps only the room that its time allowed. The same job then needs 0.6 GB on those VMs (7c0184f).
So the leader cannot count on any checkpoint, and allows a whole run for an answer that needs a state.

## The default bound

It is 600,000 steps. Automatic steps grow to a second each, so that is about a week. The first guess of 10,000,000 assumed steps of 50 ms, and would have been four months.
A program with `--function` and steps of a millisecond reaches it in ten minutes, and is told to raise `steps`. A run that reaches its bound is not taken again from its last checkpoint, as other failures are, since that could take days.

## What is worse, or left

- A restart loses up to half of a run, or three quarters after some hours. With an exact `steps` it lost an eighth and ten minutes. A machine that is never up for a whole leg makes no progress. The cure is to free old checkpoints, which [has been done since](reused-checkpoints.md).
- A section is up to a sixteenth of the run before it, where it was a 32nd of the whole run.
- Colluders who win a draw can claim the bound as their length, and are paid for it until the result is overturned.
- If both sides lie, the rounds follow from the shorter of their two lengths, and not from the real one. If an outline has gone with a dropped batch, they follow from the bound.
- A program that never exits holds several slots for a week, unless the lab gives `steps` or `submit --deadline`.
