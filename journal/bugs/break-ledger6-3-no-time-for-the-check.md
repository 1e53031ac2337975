# A machine that had flipped a bit had no time to own up to it

Ids: break-ledger6-3
State: fixed
Found by: an independent tester of the fixes about hostile programs, on 649606fe

## How it showed

A C program had seven long steps, full of calls and shifts. A worker flipped a bit in the last. With runs of 20 s, the dispute was abandoned after 227 s, and there was no verdict. 00d50ebd names the step after 73 s.

## Cause

Since [break-blame-2](break-blame-2-draw-that-changes-no-fingerprint.md) the accused checks the stretch's earlier steps before it answers. That took about seven times as long as they had run, and the leader allowed nothing for it.
So it went round the answer, and called the other worker as a witness. The referee had to check the same steps, passed its own limit, and gave the dispute up.

## Fix

`ReplayTime` allows eight times those steps for the last question about an executable. The leader doubles that, as it does all such times.

**The second fix** is for the referee's own limit, which was a minute and four runs. A section can be a whole run, and the referee may take it twice and check it once, which is ten runs. For an executable the limit is now a minute and 16 runs.

## Test

`TestTheLastAnswerAboutAnExecutableHasTimeForItsCheck` in `internal/protocol/trace`. Without the fix: `the last of seven steps has 2m0s`. With it, the real worker was named at step 7 after 186 s, in one run.

`TestAnExecutablesSectionHasTimeToBeRunTwiceAndChecked` in `internal/coordinator/verifier` fails without the second fix. On real processes, with runs of 22 s and a liar that never answers, 50c21cca gave the section up after 2m26s.
With the fix, the liar was refuted 212 s after the start. That is one run of each.

## Cost

A cheat that falls silent only at the last question is waited for longer: by up to 14 runs in the first stretch, and by at most a quarter of a run at step 2,000.
Since the second fix, a cheat in an executable can spend 16 times as much of the referee's time as it has held the job, where it was four times.

## Attempt to break it

An independent tester, on 6b6bf19e, ran the first script again, and the flip was named. By reading, the new time cannot wrap round, and only the last question gets it.

It then had the worker lie in that step and never answer, in one run. The referee gave the honest witness's section up after 2m22s. After 330 s the job had no result, the liar was not refuted,
and it had been given the job twice more. Nothing wrong was accepted, and the honest worker earned no suspicion. The second fix is for that.

The second fix: another independent tester only read it, on 4066586b, and found nothing.

A third, on f4b78dbc, ran it once on real processes, with runs of 12 s and a liar in the last step that never answers. Both of the liar's attempts were refuted 122 s after the submission, and the honest worker earned no suspicion.
Runs so short may also fit the old limit, so this shows only that the fix does no harm there.
