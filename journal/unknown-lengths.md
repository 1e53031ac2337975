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

## What a hostile review found

Colluders need no time to agree that a job exits in its first step. The first rule then took their two runs for the job's length, and gave the honest runs 128 deadlines.
With a job of two hours and a trial of 1 s, the wrong result then never got its alarm, in any of three ways (`TestAFalseEarlyExitCannotKeepTheTrueRunFromEnding`).

| the true run is | what happened | the rule now |
| --- | --- | --- |
| a late one | It was taken back, and its worker was suspected. | It goes on until over half of the weight has finished runs of the usual length, or for a week. |
| that of a recall | The same, for each of many runs. | A recall has the rules of a job with no result. |
| an audit's replay | Each missed its deadline and was taken back: 62 replays of a one-hour job, and no result. | A trusted run that makes progress is never late. |

We thought of keeping every late run for a week. But then a machine that only claims progress would make honest workers keep their traces for that long, in every batch.

## What is left

- A small batch that is far longer than its trial, on an idle fleet, wastes about three runs for each job, and can take nearly twice as long as it should. `submit --run-time` avoids that.
- A job's own `steps` no longer lengthen its deadline, even if they are exact.
- An executable may go back 31 times and still count as making progress, because the jail does so after a slow step. The old limit of three took honest runs back. With no limit, a staller kept a job open in seed 54 of `RunToTheirExit`.
- Suppose that colluders win every draw of a job that is some hundreds of times as long as the others of its batch. The late honest run is then still taken back, with suspicion. A recall or an audit finds the lie.
- A machine that claims progress for ever keeps its attempt until the job has a result. In a batch too small for half of the fleet, it keeps it for a week, or until the batch is dropped.
- Until a batch has a result, each such machine that is drawn makes the next deadline eight times as long. One job of 10 s took up to 46 minutes over 16 seeds when half of the volunteers did that, and a step function's up to 2.4.
- A false early exit makes honest checkers miss their deadlines, which can lead to a trusted replay. With a seventh of the weight doing that in 160 long jobs, replays were 0 to 2.3% of the work over 18 runs.
- A worker that keeps its answers "on their way" is allowed the upload of each, which is 17 minutes or more for an executable. That keeps decided jobs open, and failed seed 2308 of `RunToTheirExit`.
  A witness whose root is refuted now gets no time to upload. Any other question still does.
