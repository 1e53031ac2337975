# Two replays that never answered refuted a true result

Ids: core2-6, a twin of protocol-1

State: fixed

Found by: an independent tester of the core

## How it showed

A true result was audited. A trusted machine with a lasting fault gave a wrong root twice, and never answered. The accepted root was then refuted for good, and its two honest owners were suspended.

## Cause

After two replays had failed as witnesses, a third was not awaited: their word was taken. And in a job with an outcome, a silent replay still overruled other roots, so no sound run could be the witness against it.

## Fix

Silence refutes nothing. A silent replay overrules other roots only if it has the accepted one, which also ends the twin in a job that was stopped. Another run is the witness against it.
After three such replays a recall gets no more. It goes to a third party or is blocked, and a new audit tries again.

**The second fix.** One replay was still taken at its word if the accepted root's outline had gone with a dropped batch. The tester had only read that. In a test, one flipped bit in an audit then refuted both honest roots.
It takes a job with a small input, which can be audited for ever. Such a job now keeps its outlines, and no replay refutes an accepted root by itself. To refuse those audits would have turned away what works.

## Test

`TestReplaysThatNeverAnswerRefuteNoAcceptedRoot` in `internal/protocol/ledger` fails without the fix. The twin has no test of its own. `TestOneBadReplayRefutesNoTrueResultOfADroppedBatch` fails without the second fix.
The tester's script waited for a refutation or a suspension, and neither comes now. It was mended to go on after three silent replays, and to require that `wait` exits 0. It passes.

## Cost

A wrong result whose true replays all fail to answer gets no alarm until some run answers. Its batch is not whole meanwhile.
A drop no longer frees the outlines of jobs with small inputs. For 200,000 steps that is 60 hashes a job, or 77 MB for a night of 40,000.

## Attempt to break it

An independent tester, on 010b547, read the change, and reran the mended reproduction, which passes. In [random entries](../runs/tester-break-ledger2.md), a faulty replay did refute true results of dropped batches.

The second fix: an independent tester, on e194e56, read it and reran the reproduction, which passes. No job stayed open in [random entries](../runs/tester-break-ledger3.md) with drops and audits, whose trusted workers were sound.
No drop was taken to its end on real processes, since that takes a day.
