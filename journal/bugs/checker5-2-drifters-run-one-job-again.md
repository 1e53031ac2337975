# Two honest drifters run one job 64 times, and it is given up

Ids: checker5-2

State: fixed in part; [checker7-1](checker7-1-drifters-job-is-never-accepted.md) is what is left

Found by: the independent check of the promises, on 649606f

## How it showed

The only two owners online added in the same other order, and had passed the admission test. The referee refuted their delivery, and the job went to the same two again, though each had a `drift` verdict on it.
After 64 runs and 63 disputes it ended as unresolved. No output was wrong, and nobody was blamed. 00d50eb does the same, but [known-19's fix](known-19-drifting-alike.md) catches more such deliveries.

## Cause

A party was kept from a job only while it had a run under way or a root that stood. All 63 runs gave the same refuted root. The trusted replay came after 16 of them, and could not end the job, since a result needs two parties.

## Fix

Once four runs of a job have given one refuted root, each party that gave it rests from that job. The rest is a minute, and doubles with each further run, up to 16 minutes. Its weight stays in the draws, as it does when it rests after lapsed ones.
A machine of another party gets the job at once, and `status` says what the job waits for. Runs of a build that does not decide are left out, so a program whose two builds differ still ends soon, with that reason.

**Not built:** to keep a worker from a job for good after a drift verdict on it. No verdict comes before the 17th run, since all roots are the same until then. And a drift that passes would leave a cluster of two owners with a job that never ends.
Nor is a job accepted on a trusted replay alone, since every receipt promises two parties.

## Test

In `internal/protocol/ledger`, `TestAJobOnWhichItsOnlyOwnersDriftWaitsForASoundMachine`, `TestAJobIsGivenToItsDriftersAgainInCaseTheyHaveBeenMended` and `TestAJobOnWhichEverybodyDriftsForGoodStillEnds` fail without the fix.
`check/bugs/fixed/drifters-job-ends.sh` had 6 runs in 150 s, and the job was still open.

## Cost

If no sound machine comes, the job still ends as unresolved after 64 runs. With two owners that now takes about eight hours, where it took seconds. A sound machine of a resting party waits for up to 16 minutes.

## Attempt to break it

An independent tester, on 4066586b, ran the script again, which passed. On 7e8d8219, two owners that add in another order were alone with a job of a program with two builds for two minutes.
They had 15 runs with the native build and 24 with the module, and a sound machine then ended the job. A program whose builds really differ still ended its six jobs in 16 s, with that reason, as on 50c21cca.
