# `sweep --after` with 20,000 unnamed rows takes 17 s, and took 0.3 s

Ids: b2-stages-11
State: fixed in part
Found by: an independent attempt to break the fixes of tables and nights

## How it showed

Other (cost), and a regression. That is on loopback, with `--as-file`. At a round trip of 50 ms, the requests alone would take a minute (computed, not run).

## Cause

`texts` (ensemble/batchrows.go) makes a request and opens `Blobs` for each row.

## Fix

No scratch folder is made for small texts, and 64 requests run at once. One request for each row remains.

## Test

The script of the find, which allows 5 s, passed in its one run. It is not kept, since it depends on the speed of the machine.

## Cost

None.

## What else was tried or weighed

Nothing.
