# A page that got no answers looked live

Ids: b2-dashboard-3
State: fixed
Found by: an independent test of the dashboard in a browser, on 88c8937c

## How it showed

64 s after SIGSTOP to `twinstep dashboard`, the page still said "running, 27%".

## Cause

`fetch` had no limit, and the next question waited for the last answer. An error in the middle of an answer was not shown either.

## Fix

A question fails once no byte has come for 15 s, and the page says that it is out of date.

## Test

`internal/coordinator/dashboard/browser/dashboard.test.js`: "a page that has had no answer for a minute says so".

## Cost

None. A download of a file has no such limit, since its first byte can take long.

## What else was tried or weighed

A limit on the whole answer is one line, but a slow link would never show a page.

## Attempt to break it

An independent tester: 20 s after SIGSTOP the page says that it is out of date, and it recovers by itself after SIGCONT.
