# A stopping node answered 200 to a submission that it never stored

Ids: operator3-18

State: fixed

Found by: an independent tester of the operator's tools, on 00d50eb

## How it showed

Callers submitted with curl while a node got SIGTERM. Some got HTTP 200 with an empty body, and their batches did not exist. Once, an honest worker exited on such an answer, which it took for that of another version.

## Cause

A request that came after the node had begun to stop was not passed on, and nothing was written. The HTTP server makes a 200 of that.

## Fix

The request is aborted, so the caller sees what it would of a killed node. Three other handlers return with no answer, but only once their caller has gone.

## Test

`TestAStoppingNodeDoesNotAnswerAsIfItHadServedACall` fails without the fix. The tester's script now passes.

## Cost

None.

## Attempt to break it

An independent tester read the change. The script showed the bug on 707707ae. On 196fde08 one run could not open its connections in time on a busy machine, and the next passed, with 799 submissions.

Another read it too. On 6586a969 the script passed: all 1,100 submissions that got 200 were there.
