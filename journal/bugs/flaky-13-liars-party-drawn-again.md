# A new leader gave a job to the party that had just lied about it

Ids: flaky-13

State: fixed

Found by: a developer's run of `TestScripts/drill_disputes`, on 97587cfe under heavy load

## How it showed

The drill found two disputes and two verdicts in one job, where it wants one. With ten drills at a time on two cores, that showed in 3 of 200 runs. Both verdicts were right. It also failed a run of `.ci/run`.
In about one run in a hundred, also on 50c21cca, one job did not end within two minutes instead. That was not traced. Under the drill's month-long timeouts, a draw on a party that is then convicted would take hours to lapse.

## Cause

A party that has failed a job goes last in its draws. But a new leader ranks only those whose workers it has heard from. In the run that was read, it drew within its first moments, and the job went to the liar's second machine, though a third owner was online.

## Fix

For its first second, a leader holds no draw for a job that has a verdict. It waits as long before it calls anybody late. The drill is unchanged.
An owner that takes longer to find the new leader can still be passed over.

## Test

`TestANewLeaderWaitsForTheRollCallBeforeItDrawsALiarsPartyAgain`, which failed without the fix. In 400 runs of the drill's first wave, starved as above, neither failure showed. Without the fix, 400 runs had four of the first kind and two of the second.

## Cost

Such a job waits up to a second more after an election.

## Attempt to break it

An independent tester, on f4b78dbc, ran 150 jobs on three nodes, with three honest owners and one that had 21 lying machines. The leader was killed ten times, mostly just after a verdict.
All jobs were accepted, and the 36 verdicts were all against the liar, at its step, and in 36 different jobs. That is one run, and it does not show that a draw fell in a leader's first second. By reading, a job that is passed over is looked at again in the next sweep.
