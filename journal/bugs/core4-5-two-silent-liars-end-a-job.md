# Two silent liars ended a job as unresolved, while the honest workers were busy

Ids: core4-5, break-ledger8-2
State: fixed
Found by: an independent tester of the core, on 50c21cca

## How it showed

The honest owners were busy with long runs, or were cut off for 80 s. A job had a trusted replay with the true root. Two idle liars were then given it 63 times, and after 54 s it was unresolved for good.

## Cause

Beside a replay, any party may be drawn. A root that the replay overrules does not stand, so the job asked for another run at once. Each party may fail a job 32 times, which for two is all of its attempts.
Giving the job back did the same, in a test of the ledger.

## Fix

It is the rest that [checker5-2](checker5-2-drifters-run-one-job-again.md) brought. Once a job has had 16 attempts and a trusted replay stands, a party rests from it if two of its runs differed from the replay or were given back.
The rest grows from a minute to 16. The replay must not have left a question unanswered, since the program may then be the cause.

**The second fix** leaves a module's run out of that count only once it has a drift verdict, which is what builds that differ give. The first left out all of them.

## Test

`TestTwoHostilePartiesCannotUseUpAJobsAttemptsWhileTheHonestOnesAreAway` in `internal/protocol/ledger` fails without the fix, in both ways. The tester's two scripts pass.
`TestLiarsThatRunTheModuleRestToo` fails without the second fix.

## Cost

If no honest worker takes the job for about six hours, two hostile parties still use up its attempts, and more parties do so sooner. An honest party that has twice given such a job back waits for up to 16 minutes.

## Attempt to break it

An independent tester, on 4066586b, started the liars with `--wasm-only`, and they ended the job in 54 s as before. That is break-ledger8-2, and the second fix is for it.

The second fix: the same tester, on 7e8d8219, ran its script again, which passed. Two owners that ran the module and added in another order had 24 runs in two minutes, and the job was then accepted.
A program whose builds really differ still ended its six jobs in 16 s. By reading, two cheats that run the module and earn a `drift` verdict for every run are never rested, and could still use up a job's attempts. The real cheats did not manage that.
