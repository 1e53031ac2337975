# Limits of recalls that are left open

Ids: protocol-6, known-34, known-37

State: open, each with an argument that no full fix is possible. That of known-34 leaves [a fix to try](#attempt-to-break-it). [known-51](known-51-referee-out-of-memory.md), which was here too, is fixed.

Found by: the review of 7d183a9, the protocol and the known limits

## How it showed

The README's known issues describe each.

## Cause

- protocol-6: a liar can make its first wrong step look like drift. If a drift exposed nobody, that would be a gamble with no risk.
- known-34: once the accepted root is refuted, one party's output decides whether there is an alarm.
- known-37: the length of an executable's run is its workers' claim, and is as sure as their root.

## Fix

None.

### protocol-6

**First attempt:** an attempt with a drift verdict exposed nobody. A liar could then leave a lost gamble by a staged drift (`TestALiarCannotLeaveALostGambleByAStagedDrift`), and a wrong output of two drifters lost its alarm (`TestMachinesThatAreKnownToDriftAreNotSuspendedForASharedRoot`). It was undone.

**The review's proposal** was to follow the whole trace with the drifter's own sums, and to expose it only if that fails. That cannot work either. A drifted output is a wrong output, and colluders can add in
another order on purpose. Their trace is then an honest drifter's, byte for byte, and so is every answer. A rule that spares the one spares the other, and they could gamble as often as they liked, with a new worker each time.

**Second attempt:** we gave such traces what that check would give them, which is no exposure, without building the check. The known test passed. `TestAGambleWithNothingButADriftIsRecalledWhenAnotherIsLost` failed, with a wrong
output that stayed accepted. So the choice is between needless runs and wrong outputs, and we keep the runs. An executable cannot drift.

### known-34

**First attempt:** an alarm needed a second party or a trusted replay. That holds back every true alarm for a run, and for good where no trusted worker can make it. A second party also only takes one more cheat.

**Second attempt:** an alarm needed a trusted replay, unless the cluster had no trusted worker or three replays had failed. The known test passed, and eleven others of the ledger failed. In nine, a wrong output had no alarm yet,
although the referee had refuted its root and an honest worker had delivered the true one. In `TestRecallsEndRightWhateverOrderThingsHappenIn`, some recalls never ended. It was undone.

**Why no fix is free.** Take a refuted root with output X, and a third party's root with output Y. Either X is wrong and that party is honest, or X is right and that party has lied at a later step of its own choice.
The two cases look the same until somebody trusted has taken that step, and so all of them. Until then, a rule gives an alarm in both or in neither. Neither means that the lab can still fetch a wrong output, with a warning, and build
on it, and cannot `retry` it. That would follow every true alarm, for as long as thousands of replays take. Both means that one true output is computed again, and that needs three cheats. We keep the smaller harm.

### known-37

Two of its three parts are [fixed](known-37-another-stretch.md). The third is collusion that is never found out. To claim a longer run, two colluders need one wrong step, at a place of their choice. The same roots and answers
would be true of a program that differs in that step alone. So any rule that does not take that step either pays them, or underpays the honest workers of that program. A cap by the time held fails too, since they can hold a job up to its deadline.
Only a replay is sure to take the step. With `--trusted-share 1` no false length is paid (`TestATrustedShareOfOnePaysNoLengthThatIsOnlyClaimed`), and an audit or a recall that finds one takes the pay back.

## Test

`TestKnownBugAnHonestDriftPutsItsPartyInDoubt`, `TestKnownBugOnePartysWordCanRaiseAFalseAlarm` and `TestKnownBugColludersArePaidForTheLengthThatTheyClaim` in `internal/protocol/ledger` are marked as expected to fail.

## Cost

None.

## Attempt to break it

An independent tester, on 7214b2c, read the first arguments. None of those showed that no fix is possible.

Another checked the second attempts and their arguments, on 18ce5f0.

- **protocol-6 holds.** With the exposure taken from a drift verdict, the named test did fail with a wrong output that stayed accepted. A true drift is a wrong output, so the recalls are not needless. It knows no fix that is left to try.
- **known-37 holds**, for certainty: a step that nobody takes cannot be known. It does not rule out better odds. A trusted replay of the runs that claim far more steps than the rest of their batch would cap the gain, and was not tried.
- **known-34 holds only for the moment of the alarm.** It shows that an alarm which comes at once can be false, and not that it must stay. Today it does stay: in a test of the ledger, an audit of such a job asked for no replay.
  **A fix is left to try:** raise the alarm at once, as now, also ask for a trusted replay, and withdraw the alarm if that gives the accepted output. No true alarm would wait. It would cost a replay for each alarm that rests on one party,
  and the withdrawal would have to reach the jobs that were built on the output, the receipts and the clients. The eleven failures of the second attempt were not run again.
