# A trusted machine's flipped bit refuted the true root of a cancelled job

Ids: b2-witnesses-2
State: fixed
Found by: an independent attempt to break the naming of liars, on 972b1e0e

## How it showed

An honest worker refuted a silent liar, and the lab cancelled the job. The search for a witness was put off, which freed the honest trace. A trusted machine came later, and flipped a bit in its replay.
The true root was marked as refuted, and the honest worker's earlier results were recalled. No release has this bug: it came with [the search](../owed-opponents.md).

## Cause

`settleUnended` refutes what a replay overrules once no dispute is left. That relies on an honest worker's being there to dispute, and this one had been told to free its trace.

## Fix

A replay that the search brought refutes nothing by its word. It is called as the witness against each root that it overrules, and the referee re-runs the section. That refutes whichever is wrong.
A witness against an executable's liar that is refuted or barred is now replaced, like one that is lost.

## Test

`TestAWitnessThatFlipsABitRefutesNoTrueRootOfACancelledJob` failed first. The script that first showed the bug passes.

## Cost

The referee re-runs one section for each such root. A trusted machine that flips in every run can use up the job's four witnesses. Then it and the liar are refuted, but have no verdict.

## What else was tried or weighed

To skip the refutation was weighed. The wrong root would then stand, and overrule the true one.

The first form replaced only a witness that was refuted. In the test, the faulty machine's second, sound replay convicted that machine, so it could not testify, and the liar escaped.
