# The second night of `exec` was trusted although it was built on a wrong output

Ids: client-9, known-4
State: fixed
Found by: the review of 7d183a9, the clients and the known limits

## How it showed

Night 2 was given `--file 'restart=runs/{..}/restart'`. When night 1 got alarms, `report` still said `yes` of night 2, and a further `exec` went on from the wrong files.

## Cause

`exec` uploaded every file as a plain input, so the cluster did not know where it came from.

## Fix

`exec` looks for a memo above each input. If the input still has the digests of a saved output, the job names that output, and the ledger passes alarms and recalls on
(`cmd/twinstep/execorigin.go`). That also holds for a file that the model opens by itself below its folder. `exec` refuses an input that has an alarm, and exits 3 while one is recalled.

Those of a dropped batch were [missed at first](operator-4-drop-cut-the-chain.md). So were those that the model opens outside its folder, which travel in the program.
Each job now says that it was built on all of those, and `retry` refuses it after an alarm, since it would read the same copy. Past 100,000 such pairs, or 512 for a job, each job names the files that `exec` guesses to be its own, and some of the others.
So at first an alarm on one output could miss a job that had read it, if it was another member's. Now each such job also names the whole batch, as `BATCH/`. The ledger lists it
once for that batch, and alarms, recalls, `report` and `retry` follow that list too (`ledger.Walk`). It covers alarms that come later; the named outputs refuse the submission for one that came before.
A copy elsewhere, or a folder that `results --out` saved, has no memo and is a plain input.

## Test

`TestAnAlarmReachesTheExecThatWasBuiltOnTheOutput`. Without the fix it printed `got 0 alarms` and `exited 0, not 3`. So did `TestAnAlarmReachesTheExecWhoseProgramHoldsTheOutput`, without the second part.
At first a job of a large night did not even name its own output: `TestEachMemberOfALargeNightIsBuiltOnItsOwnOutput` printed `member 1 is not built on its own`.
The reproduction prints `the alarm was passed on`.

Without whole batches, `TestEachMemberOfALargeNightIsBuiltOnEveryOutputThatItMayRead` printed `member 0 may read 1000 outputs, and names 100`. `TestAnAlarmReachesEveryJobThatIsBuiltOnAWholeBatch`
follows an alarm through two such nights, and through `retry`. No test has a night of over 300 real jobs, or an alarm in the middle of a submission.

## Cost

`exec` reads the list of results of each batch that its inputs came from, twice. The cluster keeps those outputs for as long as the later batch needs them.
An alarm on one output in the program also marks members that never read it.

In a large night, a later alarm or recall on any job of the earlier batch marks every member, even if the program does not hold that job's output. The ledger's rules have changed, and `copied` takes `BATCH/`.

## Attempt to break it

An independent tester, on 03a9e80, reran the reproduction. An output that is the next night's standard input passed no alarm on: [break-client-4](break-client-4-input-from-last-night.md). The tester then made the change for large nights that is described above, which nobody has attacked.

The second fix, of whole batches: an independent tester, on 8c6bdd8, reran the reproduction, which passes, and ran a night of 330 members on the outputs of another, outside its folder, before and after that batch was dropped.
Both exited 0. No alarm was raised in it.

Another, on 68ac7950, had two colluders get member 200 of such a first night wrong. The second night had 330 members, and a third had 3. After the audit, all 333 had an alarm, `report` said no, `retry` refused, and the second night's
`exec` exited 3. Once the first night was repeated, the second ran all 330 again and exited 0. Member 200 was in a batch of its own, with the other 329 cancelled there. Nothing was found.
