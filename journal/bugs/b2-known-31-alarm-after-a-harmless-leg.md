# A right output got an alarm after a false but harmless leg

Ids: b2-known-31
State: fixed, unless the true run has another number of legs
Found by: an independent test of the known issues, on 88c8937c

## How it showed

Two colluders flipped a bit in the second leg of four. It never reached the output, yet an audit raised an alarm.

## Cause

A leg's output is its whole state, and any difference in it condemned the job.

## Fix

The job is held while trusted workers replay the later legs from the true state. Only another final output raises the alarm (`astray.go`). The outputs of the legs in between are withheld.
A job that has no output yet still ends with an alarm at once. So does one whose true run ends in an earlier or a later leg.

## Test

`TestTheLastLegDecidesWhetherAFalseOneGetsAnAlarm` in `internal/protocol/ledger` has the hold, and the alarm on a wrong output.
`TestAFalseLegThatDoesTheOutputNoHarmBringsNoAlarm` has the harmless leg. `TestKnownBugARightOutputGetsAnAlarmIfTheTrueRunEndsInAnEarlierLeg` and the scenario `forged_end_endless` of `check` show what is left. The script that first showed the bug passes on real processes.

## Cost

A true alarm comes later, by a trusted replay of the rest of the run. Disputes that are open in the later legs end with no verdict, as at an upgrade.

## What else was tried or weighed

The first form of this fix had three faults. It drew untrusted parties for legs that only a replay can judge, which the search between legs found. It rewrote a replay's root, which the checker of the ledger forbids. The signed root now stays, and the record says what it counts for.
And `audit` ended early and called a wrong output right, because it counted the replays that had begun from the false state. `legs.txtar` showed that, and `TestAReplayFromAFalseStartBearsNothingOut` guards it.

One replay of the whole run could take days, with no leg to go on from. To stop as soon as the two states meet again would save replays, but needs one more rule. Neither was built.

## Attempt to break it

An independent tester: Colluders forged harmless and harmful legs, in runs of 3 to 20 legs, found by audits and by recalls. We added node kills and pauses, a node's lost blobs, an outside trusted worker and its quarantine, a lost output, a drop, a cancel and reinstatements. Every wrong output got its alarm and no right one did, but in mid-replay `report` calls the wrong output right (b2-astray-5).

## A second reader

Not yet tried: if the true run ends in an earlier leg, compare that replay's output with the accepted one. A longer run needs new legs. The kit's excuse covers one scenario and one message, but does not count the legs.

## Why the rest stays open

That comparison belongs in `laterLegsDecide`, which runs as entries are applied. An entry that raises an alarm today would then raise none, so a log of the listed release would replay to another state.
It therefore needs a new version of the ledger's rules, and this release's were closed. It also needs a rule for the legs that the true run never reaches, and for their receipt. It was not built. No wrong output is accepted, and `retry` gives a new result.
