# Tell a long job from a slow machine

## The problem

A deadline fails in both directions. A healthy job of 60 s, whose trial took a few seconds, missed its deadline and ran three times. With one slower machine it cost a trusted replay too.
And a batch of known length waited for over three runs on a machine that was 20 times too slow, while the others idled.

A third symptom had the same cause. `drill attack lying-colluders+inflated-slots+one-party` passed its limit of 1% of trusted work in 3 to 5% of its runs, with up to 1.32%. Its base is 0.46%, and each replay adds 0.09. We logged each lapse and replay.
The drill's machines are paced, so the referee timed a run at 5 to 45 ms, where they took 4 s. The liars commit at once, so their checks were drawn with deadlines of 3 s, and each honest party let up to 30 lapse.
It then needed half a minute to work through them, and the leader gave up on each after 24 s. So it was a draw that lapsed, and the referee had not stood in.

## The rules

The steps of one program are about the same work. So their pace tells what the elapsed time cannot (35b89734, `schedule/patience/pace.go`).

1. While a batch's length is unknown, each signed step puts the deadline off by four times the referee's time for a step, up to 512 times the trial and 15 minutes.
2. A late run that keeps a usual pace is waited for, if its deadline was too short for the job.
3. Once a batch has started all its jobs, a run that is six times too slow is late after half a run.
4. The wait for a lapsed draw starts again each time that its party takes another. It is still at most half of the time that the batch has left.

## The figures

Four simulated jobs of 60 s ran on three owners of four slots, and one more machine. Each cell is the range of those of six seeds in which that machine got a run.

| trial | that machine's speed | minutes before | after | replays before | after | extra runs before | after | by rule |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 s | 1 | 1.5 to 2.7 | 2.0 | 0 | 0 | 3 to 4 | 0 | 1 |
| 2 s | 0.4 | 2.5 to 3.5 | 3.5 | 1 | 0 | 2 to 5 | 0 | 1 and 2 |
| 60 s | 0.05 | 5.6 to 6.3 | 2.7 to 2.9 | 1 | 1 | 1 | 1 | 3 |

The first two rows are mostly slower now. The needless run had overlapped with the first, and often served as its check.
Promise 2 leaves no way round the slow machine but a replay, so with no trusted worker the batch still waits.

Rule 4 took the replays in `TestAPartyThatIsWorkingThroughLapsedDrawsCostsNoReplay` to none.

## What it costs, and what failed

Sections cost nothing to make up. So a staller can now hold a job for 15 minutes, but only while its batch's length is unknown. A limit of 128 deadlines would be days for a long trial, so we first used only a fixed time.
But a flipped bit that made a job of ten steps endless then held it for all 15 minutes, so the limit also follows the trial.
A job that is longer than that still gets a run beside its first, unless the lab gives `--run-time`.

Rule 3 first went by the worker's own time, so a claim of slowness could bring a deadline forward. `TestNoClaimMovesADeadline` caught that. It now needs 20 s by the leader's clock too.

We thought of letting a draw's deadline grow with the estimate, as an attempt's does. But those draws lapse at 3.9 s, and the first honest run ends at 4.5 s.
