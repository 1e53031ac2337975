# A silent liar's results under its earlier name were not recalled

Ids: core4-1
State: fixed
Found by: an independent tester of the core, on 50c21cca

## How it showed

Two colluders had a wrong output accepted. One was restarted with the same key and another name, lost a gamble, kept silent, and was refuted. Nothing of the first batch was recalled, `wait` exited 0, and `report` said `yes`.

## Cause

Only a conviction looked at a machine's other names. An exposure, a drift in mid-run and a refuted result each searched one worker's record alone.

## Fix

Each of them now makes a backlog of the results of every other worker with that key. What those workers had been given until then ends no recall.
A cheat that throws its key away is another machine, as before.

## Test

`TestASilentLiarsResultsUnderAnEarlierNameAreRecalled` and `TestAColludersResultsUnderAnEarlierNameAreRecalled` in `internal/protocol/ledger` fail without the fix. The tester's script passes.

## Cost

More recalls for a machine that has had several names. Those of its other names are not spared if the program turns out to be the cause.

## Attempt to break it

Not yet made.
