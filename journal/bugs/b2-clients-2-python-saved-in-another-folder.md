# Python's `download` returned paths that held last night's outputs

Ids: b2-clients-2
State: fixed
Found by: an independent test of the clients and connectors, on 88c8937c

## How it showed

The folder was `run/../outputs`, and `run` was a link. The files went into an `outputs` beside the link.

## Cause

Each command cleaned its path as the system would. The bridge did not, so `filepath.Join` removed `run/..` as text.

## Fix

`DownloadTo` cleans the path itself, and the bridge does so before it takes the lock.

## Test

`TestAFolderIsWhereTheSystemSaysThatItIs` in `client` fails on 88c8937c. The script that first showed the bug passes.

## Cost

None.

## Attempt to break it

An independent tester: Ran the script that first showed it, which passes. Tried no other paths from Python.
