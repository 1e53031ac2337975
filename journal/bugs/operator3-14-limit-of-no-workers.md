# `owner add --workers 0` lifted the limit to 50,000

Ids: operator3-14
State: fixed
Found by: an independent tester of the operator's procedures, on 00d50ebd

## How it showed

An owner at its limit of 1 was given `--workers 0`, and two more machines enrolled.

## Cause

The ledger reads 0 as the default.

## Fix

The command refuses 0, as `owner invite` does for `--uses`. In the API, 0 still means the default.

## Test

`TestALimitOfNoWorkersIsRefused` fails without the fix. The tester's script passes.

## Cost

None.

## Attempt to break it

An independent tester read the change, and reran the script on 707707ae, which passes. They tried nothing else.
