# Tell a machine's speed from a job's length

## The problem

In [the hard nights](hard-nights.md) the last jobs were long ones on slow machines, and runs that had been queued behind another. We drew every machine's runs on a time line, and found three causes.

- **The leader had one number for two unknowns.** It took a machine's slowness to be its time over the declared length. A machine that had met a badly declared job looked twice as quick or slow as it was, and nothing was known until a run had ended.
- **It did not use what it had seen.** A check was expected to take the declared time, though the same job had just been run.
- **It granted the next run when the declared time was up.** That run then waited for ten seconds or more, became late, and got a spare.

## The rules

| | |
| --- | --- |
| steps | An executable's steps are about the same work in every job. So a machine's slowness is its time for a step over the median, after eight steps. If each machine's runs agree better by their declared lengths, as they may when a lab marks its own steps, those are used. |
| the first run | A job's length is its first run's time over that machine's slowness. One worker's word moves no deadline, budget or time limit. |
| no grant behind a guess | The leader tracks by how much half of the runs miss their estimates, starting from a quarter. A run is never expected to have less than that to go. If it is over a second, nothing is granted behind the run. This replaces a fixed limit of 256 s. |
| the longest check first | A party makes its longest check first. Whether a slow machine may take one is judged for that job, and a ranking counts each debt at its own length. |
| the quickest first | Idle machines are served in three rounds, by speed, since jobs start longest first. |
| draws that bound nothing | A run that checks nothing, or whose job has a replay, is drawn among the first eighth of the ranking. That holds for a critical job's first two draws. |
| a late run's end | A late run that is about to end is waited for once: half a run before a spare, or a sixteenth before a replay. A replay is called off if the late check ends and agrees. |

[What each gained](runs/hard-nights-by-change.md) has the figures. Runs that are short, or that keep to their estimates, are still granted ahead.

## What lost

Each is the mean of 60 to 100 simulated seeds, whose error is about 0.015.

| | `few_runs` | `changing_fleet` | `many_lost` |
| --- | --- | --- | --- |
| Put the last draws off until a party is about to be idle, longest first (b2707bef) | 1.80 to 1.79 | 1.53 to 1.50 | 2.02 to 2.00 |
| Rank the parties afresh for each length of job | 1.82 to 1.83 | 1.50 to 1.50 | |
| Keep a long check from a slow machine while its party has shorter ones | 1.85 to 1.84 | 1.49 to 1.48 | 1.86 to 1.86 |
| A party first makes the runs of jobs that have no root yet, and any job that is behind goes before a new one | 1.97 to 1.97 | | 1.89 to 1.88 |
| Fit a line through declared and true lengths, 40 seeds (b802afb0, removed in 340d4368) | 1.84 to 1.83 | 1.46 to 1.50 | 1.84 to 1.87 |

A draw falls on half of the weight. So to serve one idle machine takes about as many draws as there are waiting jobs, and putting them off changes only their order.

## Wrong guesses

- **That better declared lengths were the key.** With no loss and no liar, `few_runs` has 1.63. With every length declared exactly it has 1.61. The longest job takes half of the limit on the quickest machine, and then waits for half of the weight to come free.
- **That the first wave mattered most.** We let quick machines pass their admission test first, as real ones tend to, so that they took the longest jobs. That gained 0.01 in `few_runs`, 0.04 in `changing_fleet` and 0.08 in `many_lost`, after its own half second.
  So workers report no speed from that test. A fleet that is new to the leader still starts in the order of admission, and the simulator's test takes no time.
- **That the quickest machine is always the best first.** For a small batch with [hints](hints.md), serving by speed crowded the checks onto machines of one slot in 6 seeds of 60. Such batches are left out, and none of the 60 does so now.

## What stands in the way

A long job's check is drawn last, when every machine has just begun a shorter one. Only setting that run aside would help, since the winner is not known before.
`changing_fleet` keeps its machines busy for about 1.2 times the limit, with the workers' own costs, and its last run is one draw's bad luck later.
