# `sweep --after` with 20,000 unnamed rows takes 17 s, and took 0.3 s

Ids: b2-stages-11
State: open
Found by: an independent attempt to break the fixes of tables and nights

## How it showed

Other (cost), and a regression. That is on loopback, with `--as-file`. At a round trip of 50 ms, the requests alone would take a minute (computed, not run).

## Cause

`texts` (ensemble/batchrows.go) makes a request and opens `Blobs` for each row.

## Fix

No scratch folder is made for small texts, and 64 requests run at once. It was not timed again. One request for each row remains.

## Test

`check/bugs/open/stages/11-sweep-after-is-fifty-times-slower.sh` is expected to fail.

## Cost

None.

## What else was tried or weighed

Nothing.
