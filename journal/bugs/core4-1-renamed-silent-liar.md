# A silent liar's results under its earlier name were not recalled

Ids: core4-1, core4-7
State: fixed
Found by: an independent tester of the core, on 50c21cca

## How it showed

Two colluders had a wrong output accepted. One was restarted with the same key and another name, lost a gamble, kept silent, and was refuted. Nothing of the first batch was recalled, `wait` exited 0, and `report` said `yes`.

## Cause

Only a conviction looked at a machine's other names. An exposure, a drift in mid-run and a refuted result each searched one worker's record alone.

## Fix

Each of them now makes a backlog of the results of every other worker with that key. What those workers had been given until then ends no recall.
A cheat that takes a new key and a new name together is another machine, as before.

**The second fix** has each worker's record keep its last eight keys, and goes by those too. That only recalls results. A hold still follows the present key alone.

## Test

`TestASilentLiarsResultsUnderAnEarlierNameAreRecalled` and `TestAColludersResultsUnderAnEarlierNameAreRecalled` in `internal/protocol/ledger` fail without the fix. The tester's script passes.
`TestALiarsEarlierNameIsRecalledThoughEitherNameHasANewKey` fails without the second fix, and the script of core4-7 passes with it.

## Cost

More recalls for a machine that has had several names. Those of its other names are not spared if the program turns out to be the cause. A worker's record has a new field, of up to eight keys.

## Attempt to break it

The same tester, on c9746981, ran the first script again, which passed. It then wiped the liar's disk after the lost gamble, so that its second name got a new key, and the first was not recalled. That is core4-7, and the second fix is for it.
By reading, a machine that was never judged ends no more recalls under the name that was exposed, but can under another. That is left, since a new key gives it the same.

The second fix: another independent tester, on 4066586b, ran both scripts again, which passed, and read the change. It found no way to lose a backlog of another name.
By reading, a drift that exposes nobody still takes the trust only from the replays of the name that showed it. That needs a trusted machine that is renamed and trusted again, and was not run.
