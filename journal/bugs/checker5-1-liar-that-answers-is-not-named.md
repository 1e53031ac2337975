# A liar that answered got no verdict, since the honest side could not

Ids: checker5-1, checker6-1, core4-2

State: fixed, wherever a trusted replay can be had

Found by: the independent check of the promises, on 649606f. The next such check (checker6-1) and an independent tester of the core (core4-2) each staged it on 50c21cca

## How it showed

Twice in one run of the kit. The honest workers' disks had been cut short or rolled back, so their disputes with a liar were abandoned. The lie was refuted by a stretch, the true root was accepted, and the job closed.
The liar still had its trace, and got no verdict. No output was wrong, and nobody honest was blamed. A liar whose own disk is wiped before it answers gets none either.

At first it could not be repeated. The later stagings pause the liar until its job is accepted, and then wipe or stop every holder of the true root. The liar came back, answered, got no verdict, and went on getting work.

## Cause

A verdict takes a dispute, and a dispute takes both sides' answers. An accepted job got no further run, so it closed once the honest side had fallen silent.

One of the first two cases, in `commands`, was more likely a silent liar (known-27). Its dispute ended in the first round, and `twinstep job` shows only "refuted" of an attempt that is both refuted and silent.

## Fix

A job may be about to close with a refuted attempt that can still answer, and no standing one that can. It then gets one audit of the cluster's own, and that replay disputes with the liar.
The leader gives the audit up if no trusted worker has taken it in 15 minutes. The replay is an ordinary audit's, so one that flips a bit refutes nothing.

**Not built:** to rule on the liar's answer alone. That could name a later step than the first wrong one, if the liar has forged its fingerprints.

### What is left

With no trusted worker that can run the job, or if that replay's trace is lost too, there is still no verdict. The lie is refuted all the same, and its worker's results are recalled.

## Test

`TestAFaultyMachineIsNamedThoughEveryHonestTraceIsLost` and `TestALiarInARecallIsNamedThoughItsOpponentIsLost` in `internal/protocol/ledger` fail without the fix. Three tests beside them guard its bounds.
`TestKnownBugALiarIsNotNamedIfItsOpponentsAreLostAndNoReplayCanBeHad` shows what is left. Both testers' scripts pass, in one run each.

## Cost

At most one trusted replay for such a job. Meanwhile its result counts as recalled, so `wait` waits: for 15 minutes, if no trusted worker takes it. A job has a new field.

## Attempt to break it

An independent tester, on 4066586b, found that this audit could hold up a recall for ever: [break-ledger8-1](break-ledger8-1-recall-waits-for-an-opponent.md), which is fixed.
It also ran both earlier scripts and the kit's `honest_side_lost` again, which passed.
