# A recall stood still beside idle workers

Ids: b2-stress-13
State: fixed
Found by: an independent test of the scheduler and the workers, on 88c8937c

## How it showed

A recall got no third run for over three minutes, beside 96 idle slots. That the large run had the cause below is an inference from a smaller script.

## Cause

A draw lapsed once none of its party's workers could run the job. But the wait for its root was cut short only if the party had no worker at all.

## Fix

Both ask `partyCanRun`.

## Test

`TestAPartyWhoseWorkersCannotRunAJobIsNotWaitedFor` failed first. The script that first showed the bug passes.

## Cost

A party whose only machine is still being admitted may now cost a replay, where it was waited for.

## What else was tried or weighed

A cap on the draw's allowance would only have shortened the stall. It was not built.

## Attempt to break it

An independent tester: The script passes, and the change was read. No other input was tried.
