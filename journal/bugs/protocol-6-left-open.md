# Limits of recalls that are left open

Ids: protocol-6, known-37

State: open, each with an argument that no full fix is possible. [known-34](known-34-false-alarm.md) and [known-51](known-51-referee-out-of-memory.md) were here too.

Found by: the review of 7d183a9, the protocol and the known limits

## How it showed

The README's known issues describe each.

## Cause

- protocol-6: a liar can make its first wrong step look like drift. If a drift exposed nobody, that would be a gamble with no risk.
- known-37: the length of an executable's run is its workers' claim, and is as sure as their root.

## Fix

None.

### protocol-6

**First attempt:** an attempt with a drift verdict exposed nobody. A liar could then leave a lost gamble by a staged drift (`TestALiarCannotLeaveALostGambleByAStagedDrift`), and a wrong output of two drifters lost its alarm (`TestMachinesThatAreKnownToDriftAreNotSuspendedForASharedRoot`). It was undone.

**The review's proposal** was to follow the whole trace with the drifter's own sums, and to expose it only if that fails. That cannot work either. A drifted output is a wrong output, and colluders can add in
another order on purpose. Their trace is then an honest drifter's, byte for byte, and so is every answer. A rule that spares the one spares the other, and they could gamble as often as they liked, with a new worker each time.

**Second attempt:** we gave such traces what that check would give them, which is no exposure, without building the check. The known test passed. `TestAGambleWithNothingButADriftIsRecalledWhenAnotherIsLost` failed, with a wrong
output that stayed accepted. So the choice is between needless runs and wrong outputs, and we keep the runs. An executable cannot drift.

### known-37

Two of its three parts are [fixed](known-37-another-stretch.md). The third is collusion that is never found out. To claim a longer run, two colluders need one wrong step, at a place of their choice. The same roots and answers
would be true of a program that differs in that step alone. So any rule that does not take that step either pays them, or underpays the honest workers of that program. A cap by the time held fails too, since they can hold a job up to its deadline.
Only a replay is sure to take the step. With `--trusted-share 1` no false length is paid (`TestATrustedShareOfOnePaysNoLengthThatIsOnlyClaimed`), and an audit or a recall that finds one takes the pay back.

## Test

`TestKnownBugAnHonestDriftPutsItsPartyInDoubt` and `TestKnownBugColludersArePaidForTheLengthThatTheyClaim` in `internal/protocol/ledger` are marked as expected to fail.

## Cost

None.

## Attempt to break it

An independent tester, on 7214b2c, read the first arguments. None of those showed that no fix is possible.

Another checked the second attempts and their arguments, on 18ce5f0.

- **protocol-6 holds.** With the exposure taken from a drift verdict, the named test did fail with a wrong output that stayed accepted. A true drift is a wrong output, so the recalls are not needless. It knows no fix that is left to try.
- **known-37 holds**, for certainty: a step that nobody takes cannot be known. It does not rule out better odds. A trusted replay of the runs that claim far more steps than the rest of their batch would cap the gain, and was not tried.
