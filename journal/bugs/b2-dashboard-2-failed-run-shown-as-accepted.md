# A failed job's attempts were marked "accepted"

Ids: b2-dashboard-2
State: fixed
Found by: an independent test of the dashboard in a browser, on 88c8937c

## How it showed

"No result" stood above two badges that said "accepted".

## Cause

The page called every attempt accepted whose root was the result's. A failure has a root too, and so has an output with an alarm or a recall.

## Fix

Such an attempt gets its job's own word: accepted, unresolved, recalled, blocked or alarm.

## Test

`internal/coordinator/dashboard/browser/dashboard.test.js`: "a failed job's attempts are not called accepted".

## Cost

None.

## Attempt to break it

An independent tester: Both attempts of a failed job are marked unresolved, with the reason.
