# Deadlines for runs of unknown length

## The problem

A [deadline](deadlines.md) was the time of a few steps, multiplied by the job's steps. A job that [runs to its exit](run-to-the-exit.md) has only a bound. Its program's trial
may have taken a second, where the job takes hours. A worker's progress says how far it has come, and nothing of how far is left.

## The options

Each figure is one seed of the simulator, with 24 parties of one slot and a trial of 1 s. The scenarios were an early form of `TestJobsOfUnknownLength`. Only the third column was landed (d912f73).
A batch's figures are its ratio and its wasted runs. Ratios differ by about 0.04 between seeds.

| | take the bound for the length | take the trial's length | **that, and the two rules below** | those, and let the fleet's progress lengthen deadlines without limit |
| --- | --- | --- | --- | --- |
| 160 jobs of 15 minutes | 1.06, 0 | 1.12, 9 | **1.13, 21** | 1.06, 0 |
| 160 jobs of 10 to 1,000 s (a trial of 10 s) | 1.39, 0 | 1.85, 28 | **1.86, 76** | 1.86, 30 |
| 160 jobs of 2 minutes, and four machines that only claim progress | not over in a day | 1.14, 15 | **1.13, 25** | 1.14, 12 |
| 6 jobs of 15 minutes | 33 minutes | 49 | **59** | 49 |
| one job of 4 hours | 7.7 hours | 7.9; 13 runs wasted, 6 honest runs taken back | **9.0; 4 wasted** | 9.0; 4 wasted |
| the same, on three parties of 30 machines | 7.7 hours | 4.1; 31 wasted, 15 honest workers suspected | **5.2; 3 wasted** | 5.2; 3 wasted |
| the same, on two machines | 7.7 hours | not over in a day | **7.7** | 3.9 |

The bound is best for an honest fleet, because it is no deadline at all. One machine that claims progress then holds a job for as long as it likes. So we guess low, since
a late run goes on and costs its worker nothing. But two old rules assumed that no guess is more than about a hundred times too low.

- **A run was taken back after 128 deadlines.** With two machines, the job could never end. An executable's run that makes progress is now taken back only once its job has a result, and the runs that gave it have a time.
- **Deadlines doubled at most twice for each party.** With few parties, late runs piled up toward the job's limit on attempts. A new run is now allowed as long as the oldest late one has had, and
  seven times that until the batch has its first result. A staller gains no more than a doubling from that, except at the start of a batch.

The last column is faster still, and we left it out. Half of the weight could then put every deadline off for ever by claiming progress, and cheats can hold half when no sizes are declared.

We also tried drawing a late first run's checker at once, without waiting for the run that had taken its place. Over five seeds, six jobs took 2.6 to 4.2 run times with that, and 2.8 to 3.5 without. It was not landed.

## What is left

- A small batch that is far longer than its trial, on an idle fleet, wastes about three runs for each job, and can take nearly twice as long as it should. `submit --run-time` avoids that.
- A job's own `steps` no longer lengthen its deadline, even if they are exact.
- Suppose that colluders win every draw of a job, and that the honest run is over 128 times as long as its deadline and as theirs. It is then taken back, with suspicion, before it can raise an alarm.
- A machine that claims progress for ever keeps its attempt until the job has a result.
