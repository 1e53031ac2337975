# `drill disputes` failed on overloaded cores, though the cluster was right

Ids: b3-ci-1
State: fixed
Found by: CI, at a load of 250 on 32 cores

## How it showed

One job of 6,000 "became 2 disputes and 2 verdicts". Both verdicts were just, and the job was accepted with the true output.

## Cause

The drill wants one dispute for each job. A first run that has taken over 2 s is asked for its output while it is checked, and only an overloaded machine makes these runs that slow.
The referee re-runs the last 64 steps of a delivery. This liar had drawn step 19,944 of 20,000, so it was refuted before its dispute. The job then needed a second party, and there was only the liar's, which lied again.

The record showed it: the later attempt was the dispute's left side, which happens only if the earlier one no longer stands.

## Fix

The drill loses the liars' deliveries, as it loses the answers that it holds. Nor does a delivery count any longer as a dispute that has been held. Liars still lie at any step, and no check has changed.

It also lengthens the timeout for progress while it holds, as it did that for answers. A starved run that was closed had spoiled the drill in the same way. `--usual-timeouts` brings both back before the crash.

## Test

In a build that always asks for an early delivery, with every lie in the last 14 steps, `drill disputes --jobs 60` failed with the same message before, and passes now.
A first try, with runs that sleep for 2.2 s in batches of 1 to 6 jobs, did not bring the failure about, and we did not find out why. We have not brought the closed run about again.

## Cost

None.
