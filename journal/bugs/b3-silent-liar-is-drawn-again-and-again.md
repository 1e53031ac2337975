# With two parties, a silent liar was drawn again and again

Ids: b3-size-2
State: fixed
Found by: an earlier study of large states, on 810e1c4c

## How it showed

An executable with 1 GiB ran on two parties, one of which lied and never answered. Its root was refuted, and it was given the job again. There was no outcome after 11 minutes, while a trusted slot was idle.

## Cause

The honest root needed a second party, and there was only the liar's. In a step function a refuted run leaves its root owed, which brings a trusted replay. In an executable it does not, since that cannot be a drift.
So the replay came only after 16 attempts. The rule that rests a party after four equal lies made that worse: with `--both-at-once`, the referee stands in for no draw, so the job just waited out each rest.

## Fix

A job asks for a trusted replay as soon as a party is drawn for it again whose earlier run was refuted and has no verdict (`liarIsBack` in `game/wants.go`). Such a party goes last in every draw, so that happens only where there is hardly another.
Parties are still drawn meanwhile, since there may be no trusted worker that can run the job.

## Test

`TestASilentLiarThatMustBeDrawnAgainDoesNotHoldUpItsJob` has the real scheduler, runs of 0.1 s and answers that time out after 5 s. The four cases of an executable failed:

| the liar | its runs, and the time to an outcome, before | after |
| --- | --- | --- |
| is drawn, and repeats its lie | 7, and 12 min 46 s | 1 or 2, and 2 s |
| is drawn, and tells new lies | 15, and 12 s | the same |
| runs at once, and repeats its lie | 10, and none in an hour | the same |
| runs at once, and tells new lies | 15, and 71 s | the same |

## Cost

Only a trusted replay can convict a silent liar, so the job would have had one after its acceptance. Now that one also ends the job. It costs more where the liar's party has honest machines whose run would have done: see below.

## What else was tried or weighed

A replay as soon as any silent liar is refuted would be simpler. But in a large fleet the next party's run is quicker than the queue for a trusted slot, and the witness can wait for an idle one.
To ask whether any other party exists does not do: it may be offline, or have a hundredth of the liar's weight.

## Attempt to break it

An independent tester simulated 100 jobs with two seeds, and silent liars that lie in every job. No promise broke.

| the fleet | replays before | after |
| --- | --- | --- |
| 3 and 10 parties, in four nights | 4, 41, 4, 14 | the same |
| 4 parties, with the liar in the largest | 8 | 10 |
| 2 parties, and the liar has three honest siblings | 78, in 24 minutes | 99, in 29 minutes |
| 2 parties, and the liar is alone in its own | It had not ended after 3 hours. | one for each job, in 63 minutes |
