# Downloads failed on a steady, slow link

Ids: b2-clients-15
State: fixed
Found by: an independent test of the clients, on 88c8937c

## How it showed

At 1 Mbit/s, `results --out` said "no answer".

## Cause

Each fetch had a limit on its time, but eight shared the link.

## Fix

A fetch has no such limit. Its requests already end by silence.

## Test

`TestADownloadHasNoTimeLimit` failed first.

## Cost

A node whose disk hangs sends keep-alives for up to ten minutes, and a download now waits that long for it.

## What else was tried or weighed

Uploads still have a limit of 32 KiB/s for the whole call, which also covers the request that follows them.

## Attempt to break it

An independent tester: Read the fix and reran the original script, which passes. No other input was tried.
