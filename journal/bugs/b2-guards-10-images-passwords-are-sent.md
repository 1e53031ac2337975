# An image's `PGPASSWORD` and `CDSAPI_KEY` went to the workers

Ids: b2-guards-10
State: fixed
Found by: an independent test of roles, privacy and bad input, on 88c8937c

## How it showed

They were listed and sent at once. `exec --file` also sent the key that `release key` writes.

## Cause

A word such as PASSWORD counted only after an underscore, and that kind of key was not on the list.

## Fix

Those words count anywhere in a name, and the key is on the list.

## Test

The new cases in `internal/storage/secret/secret_test.go` fail without the fix. The script that showed the bug passes.

## Cost

A harmless variable with such a name must be renamed.

## What else was tried or weighed

`PASS` and `KEY` alone are left out, since models have a `LOW_PASS` and a `SORT_KEY`.

## Attempt to break it

An independent tester: The original script passes. No other variable was tried.
