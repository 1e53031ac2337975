# A referee that ran out of memory earned an honest worker suspicion

Ids: known-51
State: fixed
Found by: the review of 7d183a9, the known limits

## How it showed

Only read at first. In a test of the scheduler, a worker whose answer could not be judged earned as much suspicion as one that gave none.

## Cause

An answer on which the referee's process was killed counted as lost. The worker sent it again until its question timed out, and the leader did not know that it had come.

## Fix

A node tells the leader which answers it was not fit to judge. Such a question is tried again and times out as before, but that brings no suspicion.

The review proposed an outage. That would stop the clock on every question about the program, and a hostile state can kill the process too. So one cheat could have kept all those jobs open.

## Test

`TestTheLeaderHearsOfAnAnswerThatTheRefereeWasUnfitToJudge` in `internal/coordinator/fleet` and `TestAnAnswerThatTheRefereeWasUnfitToJudgeBringsNoSuspicion` in
`internal/protocol/schedule` fail without the fix. The first is given the error of a killed process, and uses up no memory.

## Cost

A cheat whose state kills the referee's process escapes the suspicion for that one timeout, as one whose state makes the program fail always has. Its root is still judged in its absence, and its owner's budget is still charged.
That budget is charged for an honest worker's attempt too, for about two run times. `Heartbeat` and `Silence` have one more field each.

## Attempt to break it

An independent tester, on 18ce5f0, killed a real node's process each time that it judged a delivery, about 280 times in 90 s. Neither honest worker earned suspicion. On ace4183 both did. The job was accepted once the kills stopped.
Meanwhile it was run 18 times, as before, and `twinstep job` still says that those attempts "left a question unanswered". A kill within a dispute was not tried, nor a change of leader.
